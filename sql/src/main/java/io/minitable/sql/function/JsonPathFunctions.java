package io.minitable.sql.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.json.Json;
import io.minitable.core.json.JsonbWriter;
import io.minitable.sql.function.jsonpath.JsonPath;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.TextValues;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions and operators that take a {@link JsonPath}, which is given as text. */
final class JsonPathFunctions {
    private static final Cache<String, JsonPath> COMPILED = CacheBuilder.newBuilder()
            .maximumWeight(1 << 20)
            .<String, JsonPath>weigher((text, _) -> 1_000 + text.length())
            .build();

    private JsonPathFunctions() {}

    static void register(Registry registry) {
        Constant noVariables = new Constant("{}", SqlType.of(PgType.JSONB));
        for (String function : List.of("exists", "match", "query", "query_array", "query_first")) {
            String name = "jsonb_path_" + function;
            String result = function.startsWith("query") ? "jsonb" : "bool";
            registry.define(name + "(jsonb, text, jsonb, bool) " + result, JsonPathFunctions::inWorker);
            registry.alias(name + "(jsonb, text, jsonb) " + result, name, new Constant(false, SqlType.BOOLEAN));
            registry.alias(name + "(jsonb, text) " + result, name, noVariables);
        }
        registry.alias("@?(jsonb, text) bool", "jsonb_path_exists", noVariables, Constant.TRUE);
        registry.alias("@@(jsonb, text) bool", "jsonb_path_match", noVariables, Constant.TRUE);
        // The standard's functions, as the parser leaves them. The last argument is the type of a value, or the kind of
        // wrapper.
        registry.define(
                "standard json_value,standard json_query(jsonb, text, jsonb, bool, text) text",
                JsonPathFunctions::inWorker);
        registry.define(
                "json record(T) T T=json|jsonb",
                "CASE WHEN NOT regexp_matches({0}, '^\\s*[{{]') THEN "
                        + Template.error("22023", "only a JSON object can be made a record") + " ELSE {0} END");
    }

    private static String inWorker(Invocation call) {
        if (call.argument(1) instanceof Constant(String path, var _)) {
            var _ = new JsonPath(path);
        }
        return InWorker.JSON_PATH.call(call);
    }

    /** Takes the function's name, the document, the path, its variables, and whether to ignore the document's errors. */
    static @Nullable Object apply(List<String> given) {
        String name = given.getFirst();
        boolean isSilent = Boolean.parseBoolean(given.get(4));
        JsonPath path = COMPILED.asMap().computeIfAbsent(given.get(2), JsonPath::new);
        try {
            List<Json> found = path.query(Json.of(given.get(1)), Json.of(given.get(3)), JsonPathFunctions::matches);
            return switch (name) {
                case "jsonb_path_exists" -> !found.isEmpty();
                case "jsonb_path_query_first" ->
                    found.isEmpty() ? null : found.getFirst().text();
                case "jsonb_path_query_array" -> JsonbWriter.array(found);
                case "jsonb_path_query" ->
                    JsonbWriter.array(found.stream()
                            .map(value -> new Json(Json.quoted(value.text())))
                            .toList());
                case "jsonb_path_match" -> {
                    require(
                            found.size() == 1 && found.getFirst().text().matches("true|false|null"),
                            "22038",
                            "single boolean result is expected");
                    yield found.getFirst().unquoted(Json::text);
                }
                case "standard json_value" ->
                    found.isEmpty()
                            ? null
                            : value(found, PgType.ofCatalogName(given.getLast()).orElse(PgType.TEXT));
                default -> found.isEmpty() ? null : wrapped(found, given.getLast());
            };
        } catch (MinitableException failure) {
            if (!isSilent
                    || !(JsonPath.isOfDocument(failure)
                            || (name.startsWith("standard") && failure.state().isDataException()))) {
                throw failure;
            }
            return name.matches("jsonb_path_query(_array)?") ? "[]" : null;
        }
    }

    /** The cast that follows must not fail, since by default an error gives NULL. */
    private static @Nullable String value(List<Json> found, PgType type) {
        require(found.size() == 1, "22034", "JSON path expression in JSON_VALUE must return single scalar item");
        require(
                found.getFirst().isScalar(),
                "2203F",
                "JSON path expression in JSON_VALUE must return single scalar item");
        String text = found.getFirst().unquoted(Json::text);
        if (text != null && (type == PgType.JSON || type == PgType.JSONB)) {
            return found.getFirst().text();
        } else if (text != null) {
            var _ = TextValues.parse(type, text, ZoneOffset.UTC);
        }
        return text;
    }

    private static String wrapped(List<Json> found, String wrapper) {
        require(
                found.size() == 1 || !wrapper.isEmpty(),
                "22034",
                "JSON path expression in JSON_QUERY must return single item when no wrapper is requested");
        return found.size() > 1 || wrapper.equals("unconditional")
                ? JsonbWriter.array(found)
                : found.getFirst().text();
    }

    private static void require(boolean holds, String code, String message) {
        if (!holds) {
            throw new SqlState(code).error(message);
        }
    }

    /** Here a dot takes no line's end unless the flag {@code s} says so, and {@code m} only moves the anchors. */
    private static boolean matches(String text, String pattern, String flags) {
        if (!flags.matches("[ims]*")) {
            throw Errors.unsupported("a flag of like_regex other than i, m and s");
        }
        String lines = flags.contains("s") ? (flags.contains("m") ? "w" : "s") : flags.contains("m") ? "n" : "p";
        return Boolean.TRUE.equals(
                PosixFunctions.apply(List.of("regexp_like", text, pattern, (flags.contains("i") ? "i" : "") + lines)));
    }
}
