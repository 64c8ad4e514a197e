package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Looks inside JSON, with the engine's {@linkplain JavaFunction functions in Java}. A {@code jsonb} is its normal text. */
public final class JsonOperators {
    private static final String BOTH = " T=json|jsonb";

    private JsonOperators() {}

    static void register(Registry registry) {
        registry.define("->(T, text) T" + BOTH, JsonOperators::path);
        registry.define("->(T, int4) T" + BOTH, JsonOperators::path);
        registry.define("->>(T, text) text" + BOTH, JsonOperators::path);
        registry.define("->>(T, int4) text" + BOTH, JsonOperators::path);
        registry.expand("#>(T, _text) T" + BOTH, (typing, arguments) -> listedPath(typing, "_extract_path", arguments));
        registry.expand(
                "#>>(T, _text) text" + BOTH,
                (typing, arguments) -> listedPath(typing, "_extract_path_text", arguments));
        for (String type : List.of("json", "jsonb")) {
            functions(registry, type);
        }
        registry.define(
                "is json(T) bool T=text|json|jsonb",
                Literals.cast(JavaFunction.JSON_VALID.sql("{0}"), SqlType.BOOLEAN));
        jsonbOperators(registry);
    }

    private static void functions(Registry registry, String type) {
        UnaryOperator<String> typed = signature -> signature.replace("J", type);
        for (String steps : List.of("", ", text...")) {
            registry.define(typed.apply("J_extract_path(J" + steps + ") J"), JsonOperators::path);
            registry.define(typed.apply("J_extract_path_text(J" + steps + ") text"), JsonOperators::path);
        }
        JavaFunction unquote = type.equals("json") ? JavaFunction.JSON_TEXT_AT : JavaFunction.JSONB_TEXT_AT;
        UnaryOperator<String> unquoted =
                list -> "list_transform(" + list + ", lambda item: " + unquote.sql("item") + ")";
        String elements = list(JavaFunction.JSON_ELEMENTS);
        registry.define(typed.apply("J_typeof(J) text"), JavaFunction.JSON_TYPE.sql("{0}"));
        registry.define(typed.apply("J_array_length(J) int4"), "len(" + elements + ")");
        registry.define(typed.apply("J_array_elements(J) J"), elements);
        registry.define(typed.apply("J_array_elements_text(J) text"), unquoted.apply(elements));
        registry.define(typed.apply("J_object_keys(J) text"), list(JavaFunction.JSON_KEYS));
        // The second columns of json_each and its kin, whose first is the keys.
        registry.define(typed.apply("J_each value(J) J"), list(JavaFunction.JSON_VALUES));
        registry.define(typed.apply("J_each_text value(J) text"), unquoted.apply(list(JavaFunction.JSON_VALUES)));
    }

    private static void jsonbOperators(Registry registry) {
        String has = Literals.cast(JavaFunction.JSONB_HAS.sql("{0}", "%s"), SqlType.BOOLEAN);
        String hasEach = "CASE WHEN {0} IS NOT NULL THEN %s list_contains(list_transform({1}, lambda item: "
                + has.formatted("item") + "), %s) END";
        registry.define("?,jsonb_exists(jsonb, text) bool", call -> ofDocument(call, has.formatted("{1}")));
        registry.define("?|,jsonb_exists_any(jsonb, _text) bool", hasEach.formatted("", true));
        registry.define("?&,jsonb_exists_all(jsonb, _text) bool", hasEach.formatted("NOT", false));
        registry.define(
                "@>(jsonb, jsonb) bool",
                call -> ofDocument(
                        call, Literals.cast(JavaFunction.JSONB_CONTAINS.sql("{0}", "{1}"), SqlType.BOOLEAN)));
        registry.expand("<@(jsonb, jsonb) bool", (typing, arguments) -> typing.call("@>", arguments.reversed()));
        registry.define("||(jsonb, jsonb) jsonb", JavaFunction.JSONB_JOINED.sql("{0}", "{1}"));
        edits(registry);
        registry.define("jsonb_strip_nulls(jsonb) jsonb", JavaFunction.JSONB_WITHOUT_NULLS.sql("{0}"));
        registry.define("jsonb_pretty(jsonb) text", JavaFunction.JSONB_PRETTY.sql("{0}"));
        registry.define(
                "jsonb scalar(jsonb, text) text",
                "CASE WHEN " + JavaFunction.JSON_TYPE.sql("{0}") + " NOT IN ({1}, 'null') THEN "
                        + Template.error("22023", "cannot cast a jsonb value of another type")
                        + " ELSE nullif({0}, 'null') END");
    }

    private static void edits(Registry registry) {
        String texts = "CAST(to_json({1}) AS VARCHAR)";
        registry.define(
                "-(jsonb, text) jsonb",
                JavaFunction.JSONB_WITHOUT.sql("{0}", "'[' || " + JavaFunction.JSON_STRING.sql("{1}") + " || ']'"));
        registry.define("-(jsonb, _text) jsonb", JavaFunction.JSONB_WITHOUT.sql("{0}", texts));
        registry.define("-(jsonb, int4) jsonb", JavaFunction.JSONB_WITHOUT_ELEMENT.sql("{0}", "CAST({1} AS VARCHAR)"));
        registry.define("#-(jsonb, _text) jsonb", JavaFunction.JSONB_EDITED.sql("{0}", texts, "'null'", "'DELETE'"));
        String edit = JavaFunction.JSONB_EDITED.sql(
                "{0}", texts, "{2}", "CASE {3} WHEN true THEN '%s' WHEN false THEN '%s' END");
        registry.define("jsonb_set(jsonb, _text, jsonb, bool) jsonb", edit.formatted("REPLACE_OR_ADD", "REPLACE"));
        registry.alias("jsonb_set(jsonb, _text, jsonb) jsonb", "jsonb_set", Constant.TRUE);
        registry.define(
                "jsonb_insert(jsonb, _text, jsonb, bool) jsonb", edit.formatted("INSERT_AFTER", "INSERT_BEFORE"));
        registry.alias("jsonb_insert(jsonb, _text, jsonb) jsonb", "jsonb_insert", new Constant(false, SqlType.BOOLEAN));
    }

    /** A template for the list of texts that a function gives. */
    private static String list(JavaFunction function) {
        return "json_extract_string(" + function.sql("{0}") + ", '$[*]')";
    }

    /** A cast of a {@code jsonb} number or boolean. */
    static Scalar toScalar(Typing typing, Scalar value, SqlType type) {
        Scalar text = typing.call("jsonb scalar", value, Constant.text(type.is(PgType.BOOL) ? "boolean" : "number"));
        return typing.convert(type.isInteger() ? typing.convert(text, PgType.NUMERIC) : text, type);
    }

    private static Scalar listedPath(Typing typing, String suffix, List<Scalar> arguments) {
        List<Scalar> path = new ArrayList<>(List.of(arguments.getFirst()));
        switch (arguments.getLast()) {
            case Constant(List<?> steps, var _) -> steps.forEach(step -> path.add(new Constant(step, SqlType.TEXT)));
            case Scalar.Call array when array.name().equals("array") -> path.addAll(array.arguments());
            case Scalar.Parameter unknown -> path.add(new Scalar.Parameter(unknown.number(), SqlType.TEXT));
            default -> throw Errors.unsupported("a JSON path that is computed", "Write its steps as ARRAY[a, b].");
        }
        return typing.call(arguments.getFirst().type().kind().catalogName() + suffix, path);
    }

    /** A chain of steps is one call, which normalizes only what it finds. */
    private static String path(Invocation call) {
        List<String> steps = steps(call.name(), call.arguments(), call.printer());
        Scalar document = call.argument(0);
        boolean binary = document.type().is(PgType.JSONB);
        while (document instanceof Scalar.Call inner && inner.name().matches("->|jsonb?_extract_path")) {
            steps.addAll(0, steps(inner.name(), inner.arguments(), call.printer()));
            document = inner.arguments().getFirst();
        }
        steps.addFirst(call.printer().apply(asWritten(document)));
        JavaFunction function = call.type().is(PgType.TEXT)
                ? (binary ? JavaFunction.JSONB_TEXT_AT : JavaFunction.JSON_TEXT_AT)
                : (binary ? JavaFunction.JSONB_AT : JavaFunction.JSON_AT);
        return function.sql(steps.toArray(String[]::new));
    }

    /** Each step says whether it is a key, an index, or either. */
    private static List<String> steps(String name, List<Scalar> arguments, Function<Scalar, String> printer) {
        return arguments.stream()
                .skip(1)
                .map(step -> (step.type().isInteger() ? "'i'" : name.startsWith("->") ? "'k'" : "'e'") + " || "
                        + printer.apply(step))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static String ofDocument(Invocation call, String template) {
        return Template.fill(
                template,
                call.printer().apply(asWritten(call.argument(0))),
                call.printer().apply(call.argument(1)));
    }

    /** The text before its cast, for a function that checks its document itself. */
    private static Scalar asWritten(Scalar document) {
        return document instanceof Scalar.Cast cast && cast.value().type().is(PgType.TEXT) ? cast.value() : document;
    }
}
