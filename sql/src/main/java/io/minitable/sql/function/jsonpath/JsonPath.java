package io.minitable.sql.function.jsonpath;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import java.util.List;

/** A compiled path. Any thread may use it. */
public final class JsonPath {
    private final Path path;
    private final boolean isStrict;

    /** Tests a text for {@code like_regex}. */
    public interface Patterns {
        boolean matches(String text, String pattern, String flags);
    }

    /** Fails with 42601 if the text is no path. */
    public JsonPath(String text) {
        var parser = new PathParser(text);
        this.isStrict = !parser.accept("lax") && parser.accept("strict");
        this.path = parser.whole();
    }

    /** Whether an error is one that a silent call ignores, such as a missing key in strict mode. */
    public static boolean isOfDocument(MinitableException failure) {
        return failure.state().code().matches("2203.|22012|22003");
    }

    /** The values that it finds in a {@code jsonb}. The variables are an object's members. */
    public List<Json> query(Json document, Json variables, Patterns patterns) {
        if (variables.kind() != Json.Kind.OBJECT) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("\"vars\" argument is not an object");
        }
        return new Walk(document, variables, isStrict, patterns).values(path, document, -1);
    }
}
