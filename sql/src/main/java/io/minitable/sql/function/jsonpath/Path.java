package io.minitable.sql.function.jsonpath;

import io.minitable.core.json.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of a path, which gives a sequence of JSON values. */
sealed interface Path {
    record Literal(Json value) implements Path {}

    /** {@code $}, {@code @} or {@code last}. */
    record Keyword(String name) implements Path {}

    record Variable(String name) implements Path {}

    /** {@code .key}, or {@code .*} if there is none. */
    record Member(Path of, @Nullable String key) implements Path {}

    /** {@code .**} */
    record Descendants(Path of) implements Path {}

    /** {@code [1, 3 to last]}, or {@code [*]} if there are no ranges. */
    record Elements(Path of, List<Range> ranges) implements Path {}

    record Range(Path first, Path last) {}

    record Method(Path of, String name) implements Path {}

    record Filter(Path of, Test test) implements Path {}

    record Arithmetic(String operator, List<Path> operands) implements Path {}

    /** A comparison, a junction, {@code exists}, {@code is unknown} or {@code starts with}; or {@code like_regex}, with its pattern and flags. */
    record Test(String operator, List<Path> operands) implements Path {}
}
