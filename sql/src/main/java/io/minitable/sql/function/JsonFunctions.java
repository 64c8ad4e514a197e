package io.minitable.sql.function;

import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Makes {@code json}, with PostgreSQL's spacing. A {@code jsonb} is made as {@code json} and then cast. */
public final class JsonFunctions {
    private static final SqlType JSON = SqlType.of(PgType.JSON);
    private static final SqlType JSONB = SqlType.of(PgType.JSONB);
    private static final String ROW = "json row";

    private JsonFunctions() {}

    static void register(Registry registry) {
        registry.define("json string(text) text", JavaFunction.JSON_STRING.sql("{0}"));
        registry.defineLenient(
                "json key(text) text",
                call -> call.fill(
                        "CASE WHEN {0} IS NULL THEN " + Template.error("22004", "null value not allowed for object key")
                                + " ELSE " + JavaFunction.JSON_STRING.sql("{0}") + " END"));
        registry.define("trusted json," + ROW + "(text) json", "{0}");
        registry.define(
                "json number or time(text) text",
                "CASE WHEN regexp_matches({0}, '[:IN]') THEN '\"' || regexp_replace(regexp_replace({0}, ' ', 'T'),"
                        + " '(:.*[-+]\\d\\d)( BC)?$', '\\1:00\\2') || '\"' ELSE {0} END");
        registry.alias("row_to_json(json) json", "to_json");
        registry.alias("array_to_json(array) json", "to_json");
        maker(registry, "to_J(any) J", (typing, arguments) -> toJson(typing, arguments.getFirst()));
        for (String parameters : List.of("()", "(any...)")) {
            maker(registry, "J_build_array" + parameters + " J", JsonFunctions::array);
            maker(registry, "J_build_object" + parameters + " J", JsonFunctions::object);
        }
    }

    private static void maker(Registry registry, String signature, BiFunction<Typing, List<Scalar>, Scalar> make) {
        registry.expand(signature.replace("J", "json"), make);
        registry.expand(
                signature.replace("J", "jsonb"),
                (typing, arguments) -> typing.convert(make.apply(typing, arguments), JSONB));
    }

    private static Scalar toJson(Typing typing, Scalar value) {
        SqlType type = typing.resolved(value).type();
        if (type.kind().isArray()) {
            return ofList(typing, value, ",");
        }
        Scalar text = typing.convert(value, SqlType.TEXT);
        return typing.call(
                "trusted json",
                switch (type.kind()) {
                    case INT2, INT4, INT8, NUMERIC, BOOL, JSON, JSONB -> text;
                    case FLOAT4, FLOAT8, TIMESTAMP, TIMESTAMPTZ -> typing.call("json number or time", text);
                    case BPCHAR, INET -> typing.call("json string", TextFunctions.output(typing, value));
                    default -> typing.call("json string", text);
                });
    }

    private static Scalar ofList(Typing typing, Scalar array, String separator) {
        Scalar list = typing.byName(array);
        Scalar element =
                element(typing, new Scalar.Raw("member", List.of(), list.type().element()));
        String joined = ArrayFunctions.joined("list_transform({0}, lambda member: {1})", Template.text(separator));
        return enclosed(typing, "[", new Scalar.Raw(joined, List.of(list, element), SqlType.TEXT), "]");
    }

    private static Scalar array(Typing typing, List<Scalar> arguments) {
        List<Scalar> parts = new ArrayList<>(List.of(Constant.text(", "), new Constant(null, SqlType.TEXT)));
        arguments.forEach(argument -> parts.add(element(typing, argument)));
        return enclosed(typing, "[", typing.call("concat_ws", parts), "]");
    }

    private static Scalar object(Typing typing, List<Scalar> arguments) {
        if (arguments.size() % 2 != 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("argument list must have even number of elements");
        }
        return typing.call("trusted json", objectText(typing, arguments, " : ", ", "));
    }

    private static Scalar objectText(Typing typing, List<Scalar> keysAndValues, String colon, String comma) {
        List<Scalar> parts = new ArrayList<>(List.of(Constant.text("{")));
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            parts.add(Constant.text(index == 0 ? "" : comma));
            parts.add(member(typing, keysAndValues.get(index), colon, keysAndValues.get(index + 1)));
        }
        parts.add(Constant.text("}"));
        return typing.call("concat", parts);
    }

    /** A key has the text that it would have as a value. */
    private static Scalar keyText(Typing typing, Scalar key) {
        return switch (key.type().kind()) {
            case BPCHAR -> TextFunctions.withPadding(key);
            case TIMESTAMP, TIMESTAMPTZ ->
                typing.call("btrim", typing.convert(toJson(typing, key), SqlType.TEXT), Constant.text("\""));
            default -> typing.convert(key, SqlType.TEXT);
        };
    }

    private static Scalar member(Typing typing, Scalar key, String colon, Scalar value) {
        return typing.call(
                "concat", typing.call("json key", keyText(typing, key)), Constant.text(colon), element(typing, value));
    }

    /**
     * A whole row, given as its columns' names and values by turns. An outer join that finds no row gives NULL, which
     * looks like a row of NULLs unless a column is known to have none.
     */
    public static Scalar row(Typing typing, List<Scalar> namesAndValues, boolean hasKey) {
        List<Scalar> values = IntStream.range(0, namesAndValues.size() / 2)
                .mapToObj(index -> namesAndValues.get(2 * index + 1))
                .toList();
        Scalar allNull = Scalars.and(
                values.stream().map(value -> typing.call("is null", value)).toList());
        String refusal =
                Template.error("0A000", "JSON of a subquery's row whose columns are all NULL is not supported");
        Scalar absent = new Scalar.Raw(Literals.cast(hasKey ? "NULL" : refusal, SqlType.TEXT), List.of(), SqlType.TEXT);
        return typing.call(ROW, typing.call("case", allNull, absent, objectText(typing, namesAndValues, ":", ",")));
    }

    public static boolean isAggregate(String name, List<Scalar> arguments) {
        return arguments.size() == 1
                ? name.matches("jsonb?_agg")
                : arguments.size() == 2 && name.matches("jsonb?_object_agg");
    }

    /** {@code json_agg} and its kin, where {@code fold} makes an aggregate with the clauses of the one that was written. */
    public static Scalar aggregated(
            Typing typing,
            String name,
            boolean distinct,
            List<Scalar> arguments,
            BiFunction<String, List<Scalar>, Scalar> fold) {
        Scalar value = arguments.getLast();
        Scalar json;
        if (arguments.size() == 2) {
            if (distinct) {
                throw Errors.unsupported(name + " with DISTINCT");
            }
            Scalar member = member(typing, arguments.getFirst(), " : ", value);
            json = enclosed(typing, "{ ", fold.apply("string_agg", List.of(member, Constant.text(", "))), " }");
        } else if (distinct) {
            json = ofList(typing, fold.apply("array_agg", arguments), ", ");
        } else {
            json = enclosed(
                    typing, "[", fold.apply("string_agg", List.of(element(typing, value), separator(value))), "]");
        }
        return typing.convert(json, name.startsWith("jsonb") ? JSONB : JSON);
    }

    /** Rows and arrays each get a line. */
    private static Scalar separator(Scalar value) {
        boolean isRow = value instanceof Scalar.Call call && call.name().equals(ROW);
        return Constant.text(isRow || value.type().kind().isArray() ? ", \n " : ", ");
    }

    private static Scalar enclosed(Typing typing, String start, Scalar text, String end) {
        return typing.call(
                "trusted json", typing.call("||", typing.call("||", Constant.text(start), text), Constant.text(end)));
    }

    private static Scalar element(Typing typing, Scalar value) {
        return typing.call("coalesce", typing.convert(toJson(typing, value), SqlType.TEXT), Constant.text("null"));
    }
}
