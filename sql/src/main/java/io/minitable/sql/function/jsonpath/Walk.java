package io.minitable.sql.function.jsonpath;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.Json.Kind;
import io.minitable.core.json.JsonbWriter;
import io.minitable.sql.function.jsonpath.Path.Descendants;
import io.minitable.sql.function.jsonpath.Path.Elements;
import io.minitable.sql.function.jsonpath.Path.Filter;
import io.minitable.sql.function.jsonpath.Path.Keyword;
import io.minitable.sql.function.jsonpath.Path.Literal;
import io.minitable.sql.function.jsonpath.Path.Member;
import io.minitable.sql.function.jsonpath.Path.Method;
import io.minitable.sql.function.jsonpath.Path.Range;
import io.minitable.sql.function.jsonpath.Path.Test;
import io.minitable.sql.function.jsonpath.Path.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a path through one document. In lax mode, an array stands for its elements, any value for an array of itself, and what is missing is no error. */
final class Walk {
    /** Filters inside filters multiply their work, and nothing can cancel one row's. */
    private static final long MAX_CHARACTERS_READ = 100L * JsonbWriter.MAX_CHARACTERS;

    private static final int CHARACTERS_FOR_A_VALUE = 200;

    private final Json root;
    private final Json variables;
    private final boolean isStrict;
    private final JsonPath.Patterns patterns;
    private long charactersRead;

    Walk(Json root, Json variables, boolean isStrict, JsonPath.Patterns patterns) {
        this.root = root;
        this.variables = variables;
        this.isStrict = isStrict;
        this.patterns = patterns;
    }

    /** {@code current} is what {@code @} means, and {@code last} the last index of the array whose subscript this is. */
    List<Json> values(Path path, Json current, int last) {
        return switch (path) {
            case Literal(Json value) -> List.of(value);
            case Keyword(String name) -> List.of(name.equals("$") ? root : name.equals("@") ? current : Items.of(last));
            case Variable(String name) ->
                List.of(Optional.ofNullable(variables.member(name))
                        .orElseThrow(() ->
                                SqlState.UNDEFINED_OBJECT.error("could not find jsonpath variable \"" + name + "\"")));
            case Member member -> each(unwrapped(member.of(), current, last), value -> members(value, member));
            case Descendants(Path of) -> each(values(of, current, last), this::descendants);
            case Elements elements ->
                each(values(elements.of(), current, last), value -> elements(value, elements, current));
            case Filter(Path of, Test test) ->
                each(
                        unwrapped(of, current, last),
                        value -> Boolean.TRUE.equals(holds(test, value, last)) ? List.of(value) : List.of());
            case Method(Path of, String name) ->
                each(
                        name.matches("type|size") ? values(of, current, last) : unwrapped(of, current, last),
                        value -> List.of(Items.apply(name, value, isStrict)));
            case Path.Arithmetic(String sign, List<Path> operands)
            when operands.size() == 1 ->
                each(unwrapped(operands.getFirst(), current, last), value -> List.of(Items.signed(sign, value)));
            case Path.Arithmetic(String operator, List<Path> operands) ->
                List.of(Items.combined(
                        operator,
                        unwrapped(operands.getFirst(), current, last),
                        unwrapped(operands.getLast(), current, last)));
            case Test test -> List.of(Items.of(holds(test, current, last)));
        };
    }

    private List<Json> each(List<Json> values, Function<Json, List<Json>> step) {
        List<Json> results = new ArrayList<>();
        for (Json value : values) {
            spend(value);
            for (Json result : step.apply(value)) {
                spend(result);
                results.add(result);
            }
        }
        return results;
    }

    private void spend(Json value) {
        charactersRead += CHARACTERS_FOR_A_VALUE + value.text().length();
        if (charactersRead > MAX_CHARACTERS_READ) {
            throw SqlState.LIMIT_EXCEEDED.error("a JSON path visits too much of its document");
        }
    }

    private List<Json> unwrapped(Path path, Json current, int last) {
        return each(
                values(path, current, last),
                value -> !isStrict && value.kind() == Kind.ARRAY ? value.elements() : List.of(value));
    }

    /** What comes of a step that does not fit its value. After {@code .**} most do not, so that is no error even in strict mode. */
    private List<Json> misfit(Path before, String code, String message) {
        if (isStrict && !descends(before)) {
            throw new SqlState(code).error(message);
        }
        return List.of();
    }

    private static boolean descends(Path path) {
        return switch (path) {
            case Member member -> descends(member.of());
            case Elements elements -> descends(elements.of());
            case Filter filter -> descends(filter.of());
            default -> path instanceof Descendants;
        };
    }

    private List<Json> members(Json value, Member step) {
        if (value.kind() != Kind.OBJECT) {
            return misfit(
                    step.of(),
                    step.key() == null ? "2203C" : "2203A",
                    "jsonpath member accessor can only be applied to an object");
        } else if (step.key() == null) {
            return childrenOf(value);
        }
        Json found = value.member(step.key());
        return found == null
                ? misfit(step.of(), "2203A", "JSON object does not contain key \"" + step.key() + "\"")
                : List.of(found);
    }

    private static List<Json> childrenOf(Json value) {
        return value.isScalar()
                ? List.of()
                : value.kind() == Kind.ARRAY
                        ? value.elements()
                        : value.members().stream().map(Json.Member::value).toList();
    }

    private List<Json> descendants(Json value) {
        return Stream.concat(Stream.of(value), each(childrenOf(value), this::descendants).stream())
                .toList();
    }

    private List<Json> elements(Json value, Elements step, Json current) {
        if (isStrict && value.kind() != Kind.ARRAY) {
            return misfit(step.of(), "22039", "jsonpath array accessor can only be applied to an array");
        }
        List<Json> all = value.kind() == Kind.ARRAY ? value.elements() : List.of(value);
        List<Json> picked = new ArrayList<>(step.ranges().isEmpty() ? all : List.of());
        for (Range range : step.ranges()) {
            int first = Items.index(values(range.first(), current, all.size() - 1));
            int last = Items.index(values(range.last(), current, all.size() - 1));
            if (first < 0 || first > last || last >= all.size()) {
                picked.addAll(misfit(step.of(), "22033", "jsonpath array subscript is out of bounds"));
            }
            IntStream.rangeClosed(Math.max(first, 0), Math.min(last, all.size() - 1))
                    .forEach(index -> picked.add(all.get(index)));
        }
        return picked;
    }

    /** Null is unknown. */
    private @Nullable Boolean holds(Test test, Json current, int last) {
        Path left = test.operands().getFirst();
        if (!test.operator().matches("&&|\\|\\||!|is unknown")) {
            try {
                return test.operator().equals("exists")
                        ? Boolean.valueOf(!values(left, current, last).isEmpty())
                        : holdsForSome(test, current, last);
            } catch (MinitableException failure) {
                if (!JsonPath.isOfDocument(failure)) {
                    throw failure;
                }
                return null;
            }
        }
        Boolean first = holds((Test) left, current, last);
        if (test.operator().equals("is unknown")) {
            return first == null;
        } else if (test.operator().equals("!")) {
            return first == null ? null : !first;
        }
        Boolean decisive = test.operator().equals("||");
        Boolean second =
                decisive.equals(first) ? first : holds((Test) test.operands().getLast(), current, last);
        return (second == null || decisive.equals(second)) ? second : first;
    }

    /** Lax mode is content with one pair that passes, where strict mode also needs all pairs to be comparable. */
    private @Nullable Boolean holdsForSome(Test test, Json current, int last) {
        Set<@Nullable Boolean> outcomes = new HashSet<>();
        List<Json> lefts = unwrapped(test.operands().getFirst(), current, last);
        for (Json right : unwrapped(test.operands().get(1), current, last)) {
            for (Json left : lefts) {
                spend(left);
                boolean areStrings = left.kind() == Kind.STRING && right.kind() == Kind.STRING;
                outcomes.add(
                        switch (test.operator()) {
                            case "starts with" -> areStrings ? left.string().startsWith(right.string()) : null;
                            case "like_regex" ->
                                areStrings
                                        ? patterns.matches(
                                                left.string(),
                                                right.string(),
                                                ((Literal) test.operands().getLast())
                                                        .value()
                                                        .string())
                                        : null;
                            default -> Items.compare(test.operator(), left, right);
                        });
            }
        }
        return (outcomes.contains(null) && (isStrict || !outcomes.contains(true))) ? null : outcomes.contains(true);
    }
}
