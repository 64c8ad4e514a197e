package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Looks inside JSON in text. PostgreSQL returns an object or an array as it was written, or in an order of its own, and
 * DuckDB would rewrite it. So a chain of {@code ->} is never a value: it becomes a path, which the function after it uses.
 */
final class JsonPaths {
    private static final String KIND =
            "CASE json_type({0}, place) WHEN 'VARCHAR' THEN 'string' WHEN 'BIGINT' THEN 'number' WHEN 'UBIGINT' THEN 'number' WHEN 'DOUBLE' THEN 'number' ELSE lower(json_type({0}, place)) END";
    private static final String LENGTH = "CASE WHEN json_type({0}, place) <> 'ARRAY' THEN "
            + Template.error("22023", "the JSON value is not an array") + " ELSE json_array_length({0}, place) END";

    /** A string counts as a key of the array that holds it, and of itself. */
    private static final String HAS_KEY =
            "CASE json_type({0}, place) WHEN 'OBJECT' THEN list_contains(json_keys({0}, place), {1})"
                    + " WHEN 'ARRAY' THEN list_contains(CAST(json_extract(json_extract({0}, place), '$[*]') AS VARCHAR[]), CAST(to_json({1}) AS VARCHAR))"
                    + " ELSE CAST(json_extract({0}, place) AS VARCHAR) = CAST(to_json({1}) AS VARCHAR) END";

    private JsonPaths() {}

    static void register(Registry registry) {
        for (String step : List.of("text", "int4")) {
            registry.define(
                    "->>(T, " + step + ") text T=json|jsonb",
                    call -> at(
                            call,
                            new Scalar.Call(
                                    "->", call.arguments(), call.argument(0).type()),
                            JsonPaths::value));
            registry.define("->(T, " + step + ") T T=json|jsonb", _ -> {
                throw Errors.unsupported("a JSON object or array as a result", "End the path with ->>.");
            });
        }
        registry.expand("#>(T, _text) T T=json|jsonb", (typing, arguments) -> follow(typing, "->", listed(arguments)));
        registry.expand(
                "#>>(T, _text) text T=json|jsonb", (typing, arguments) -> follow(typing, "->>", listed(arguments)));
        for (String type : List.of("json", "jsonb")) {
            registry.expand(
                    "%1$s_extract_path(%1$s, text...) %1$s".formatted(type),
                    (typing, arguments) -> follow(typing, "->", arguments));
            registry.expand(
                    "%1$s_extract_path_text(%1$s, text...) text".formatted(type),
                    (typing, arguments) -> follow(typing, "->>", arguments));
            registry.define("%1$s_typeof(%1$s) text".formatted(type), call -> at(call, call.argument(0), _ -> KIND));
            registry.define(
                    "%1$s_array_length(%1$s) int4".formatted(type), call -> at(call, call.argument(0), _ -> LENGTH));
            registry.define(
                    "%1$s_array_elements_text(%1$s) text".formatted(type),
                    call -> at(call, call.argument(0), JsonPaths::elements));
        }
        registry.define("?(jsonb, text) bool", call -> at(call, call.argument(0), _ -> HAS_KEY));
        registry.define("@>(jsonb, jsonb) bool", call -> at(call, call.argument(0), _ -> contains()));
    }

    private static List<Scalar> listed(List<Scalar> arguments) {
        if (!(arguments.getLast() instanceof Constant(List<?> keys, var _)) || keys.isEmpty()) {
            throw Errors.unsupported("a JSON path that is empty or not a constant");
        }
        List<Scalar> steps = new ArrayList<>(List.of(arguments.getFirst()));
        keys.forEach(key -> steps.add(new Constant(key, SqlType.TEXT)));
        return steps;
    }

    /** The document comes first, then the keys. A number among them could be a key or an index. */
    private static Scalar follow(Typing typing, String lastOperator, List<Scalar> arguments) {
        Scalar found = arguments.getFirst();
        for (int index = 1; index < arguments.size(); index++) {
            if (!(arguments.get(index) instanceof Constant(String key, var _)) || key.matches("\\s*[-+]?\\d+")) {
                throw Errors.unsupported("a step of a JSON path that is a number or not a constant", "Use -> for it.");
            }
            found = typing.call(index == arguments.size() - 1 ? lastOperator : "->", found, arguments.get(index));
        }
        return found;
    }

    /**
     * Fills a template, which depends on whether the type is {@code jsonb}. In it {@code {0}} is the whole document,
     * {@code place} the path to the target, and {@code {1}} the call's last argument, if it has two.
     */
    private static String at(Invocation call, Scalar target, Function<Boolean, String> template) {
        List<Scalar> steps = new ArrayList<>();
        Scalar document = target;
        while (document instanceof Scalar.Call inner && inner.name().equals("->")) {
            steps.addFirst(inner.arguments().getLast());
            document = inner.arguments().getFirst();
        }
        boolean binary = document.type().is(PgType.JSONB);
        List<String> arguments = new ArrayList<>(
                List.of(text(call, document), call.arguments().size() == 1 ? "NULL" : text(call, call.argument(1))));
        String path = "'$'";
        for (Scalar step : steps) {
            path = "invoke(lambda place: " + longerPath(step, binary).replace("{1}", "{" + arguments.size() + "}")
                    + ", " + path + ")";
            arguments.add(call.printer().apply(step));
        }
        return Template.fill("invoke(lambda place: " + template.apply(binary) + ", " + path + ")", arguments);
    }

    private static String text(Invocation call, Scalar value) {
        return call.printer()
                .apply(
                        value instanceof Scalar.Cast cast && cast.type().is(PgType.JSONB)
                                ? new Scalar.Cast(cast.value(), SqlType.of(PgType.JSON))
                                : value);
    }

    private static String elements(boolean binary) {
        return "list_transform(range(CAST(" + LENGTH + " AS BIGINT)), lambda slot: invoke(lambda spot: "
                + value(binary).replaceAll("\\bplace\\b", "spot") + ", place || '[' || slot || ']'))";
    }

    /** Only for a flat object on the right. Numbers that are written differently are compared as doubles. */
    private static String contains() {
        String refusal = Template.error(
                "0A000", "@> is supported only with an object of strings, numbers and booleans on its right");
        String numbers = "('BIGINT', 'UBIGINT', 'DOUBLE')";
        String equal = "CASE WHEN json_type(wanted) IN ('OBJECT', 'ARRAY') THEN " + refusal
                + " WHEN json_type(found) <> json_type(wanted) AND json_type(found) IN " + numbers
                + " AND json_type(wanted) IN " + numbers
                + " THEN CAST(found AS DOUBLE) = CAST(wanted AS DOUBLE) ELSE coalesce(CAST(found AS VARCHAR) = CAST(wanted AS VARCHAR), false) END";
        String step = longerPath(Constant.text(""), true).replace("{1}", "entry");
        String wanted =
                "invoke(lambda root: " + step.replace("{0}", "{1}").replaceAll("\\bplace\\b", "root") + ", '$')";
        return "CASE WHEN json_type({0}, place) IS NULL OR {1} IS NULL THEN NULL WHEN json_type({1}) <> 'OBJECT' THEN "
                + refusal
                + " ELSE json_type({0}, place) = 'OBJECT' AND NOT list_contains(list_transform(json_keys({1}), lambda entry: invoke(lambda found, wanted: "
                + equal + ", json_extract({0}, " + step + "), json_extract({1}, " + wanted + "))), false) END";
    }

    /** A {@code jsonb} scalar is its own first and last element. Of equal keys PostgreSQL takes the last, DuckDB the first. */
    private static String longerPath(Scalar step, boolean binary) {
        if (step.type().isInteger()) {
            String element = "place || '[' || CASE WHEN {1} < 0 THEN '#' ELSE '' END || {1} || ']'";
            return binary
                    ? "CASE WHEN {1} IN (0, -1) AND json_type({0}, place) NOT IN ('OBJECT', 'ARRAY') THEN place ELSE "
                            + element + " END"
                    : element;
        }
        return "CASE WHEN len(list_filter(json_keys({0}, place), lambda name: name = {1})) > 1 THEN "
                + Template.error("0A000", "a JSON key that occurs twice in its object is not supported")
                + " ELSE place || '.\"' || replace(replace({1}, '\\', '\\\\'), '\"', '\\\"') || '\"' END";
    }

    /** DuckDB would print a fraction anew, so it is read from a copy of the document in which numbers are strings. */
    private static String value(boolean binary) {
        String quoted = ArrayFunctions.joined(
                "list_transform(regexp_extract_all({0}, '(?s)\"(\\\\.|[^\"\\\\])*\"|[-\\d][-+.\\deE]*|[^-\\d\"]+'), lambda token:"
                        + " CASE WHEN regexp_matches(token, '^[-\\d]') THEN '\"' || token || '\"' ELSE token END)",
                "''");
        String written = "json_extract_string(" + quoted + ", place)";
        String normalized = "invoke(lambda digits: CASE WHEN regexp_matches(digits, '[eE]') THEN "
                + Template.error(
                        "0A000", "->> of a jsonb number with an exponent is not supported: cast to json instead")
                + " ELSE regexp_replace(digits, '^-([0.]+)$', '\\1') END, " + written + ")";
        return "invoke(lambda kind, found: CASE WHEN kind IN ('OBJECT', 'ARRAY') THEN "
                + Template.error("0A000", "->> of a JSON object or array is not supported")
                + " WHEN kind = 'DOUBLE' OR (kind = 'BIGINT' AND found = '0') THEN " + (binary ? normalized : written)
                + " ELSE found END, json_type({0}, place), json_extract_string({0}, place))";
    }
}
