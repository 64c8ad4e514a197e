package io.minitable.sql.function;

import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.Coercions;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Makes {@code json}. A value is its text. */
public final class JsonFunctions {
    private JsonFunctions() {}

    static void register(Registry registry) {
        registry.expand("to_json(any) json", (typing, arguments) -> toJson(typing, arguments.getFirst()));
        registry.define("json string(text) text", "CAST(to_json({0}) AS VARCHAR)");
        registry.defineLenient(
                "json key(text) text",
                call -> call.fill(
                        "CASE WHEN {0} IS NULL THEN " + Template.error("22004", "null value not allowed for object key")
                                + " ELSE CAST(to_json({0}) AS VARCHAR) END"));
        registry.define("trusted json(text) json", "{0}");
        registry.define(
                "json number or time(text) text",
                "CASE WHEN regexp_matches({0}, '[:IN]') THEN '\"' || regexp_replace(regexp_replace({0}, ' ', 'T'),"
                        + " '(:.*[-+]\\d\\d)$', '\\1:00') || '\"' ELSE {0} END");
        registry.expand("json_build_array(any...) json", JsonFunctions::array);
        registry.expand("json_build_object(any, any...) json", JsonFunctions::object);
    }

    private static Scalar toJson(Typing typing, Scalar value) {
        SqlType type = typing.resolved(value).type();
        Scalar text = typing.convert(value, SqlType.TEXT);
        if (Coercions.isString(type.kind()) || type.is(PgType.UUID) || type.is(PgType.DATE)) {
            return typing.call("trusted json", typing.call("json string", text));
        } else if (type.isInteger() || type.is(PgType.NUMERIC) || type.is(PgType.BOOL) || type.is(PgType.JSON)) {
            return typing.call("trusted json", text);
        }
        if (type.is(PgType.FLOAT4)
                || type.is(PgType.FLOAT8)
                || type.is(PgType.TIMESTAMP)
                || type.is(PgType.TIMESTAMPTZ)) {
            return typing.call("trusted json", typing.call("json number or time", text));
        }
        throw Errors.unsupported("JSON of a value of type " + type);
    }

    private static Scalar array(Typing typing, List<Scalar> arguments) {
        List<Scalar> parts = new ArrayList<>(List.of(Constant.text(", ")));
        arguments.forEach(argument -> parts.add(element(typing, argument)));
        return enclosed(typing, "[", typing.call("concat_ws", parts), "]");
    }

    private static Scalar object(Typing typing, List<Scalar> arguments) {
        if (arguments.size() % 2 != 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("argument list must have even number of elements");
        }
        List<Scalar> parts = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index += 2) {
            parts.add(Constant.text(index == 0 ? "{" : ", "));
            parts.add(typing.call("json key", typing.convert(arguments.get(index), SqlType.TEXT)));
            parts.add(Constant.text(" : "));
            parts.add(element(typing, arguments.get(index + 1)));
        }
        parts.add(Constant.text("}"));
        return typing.call("trusted json", typing.call("concat", parts));
    }

    /** {@code json_agg}, where {@code fold} makes an aggregate with the clauses of the one that was written. */
    public static Scalar aggregated(Typing typing, Scalar value, BiFunction<String, List<Scalar>, Scalar> fold) {
        Scalar elements = fold.apply("string_agg", List.of(element(typing, value), Constant.text(", ")));
        return enclosed(typing, "[", elements, "]");
    }

    /** {@code json_object_agg}, in the same way. */
    public static Scalar aggregatedObject(
            Typing typing, List<Scalar> pair, BiFunction<String, List<Scalar>, Scalar> fold) {
        Scalar key = typing.call("json key", typing.convert(pair.getFirst(), SqlType.TEXT));
        Scalar entry = typing.call("concat", key, Constant.text(" : "), element(typing, pair.getLast()));
        return enclosed(typing, "{ ", fold.apply("string_agg", List.of(entry, Constant.text(", "))), " }");
    }

    private static Scalar enclosed(Typing typing, String start, Scalar text, String end) {
        return typing.call(
                "trusted json", typing.call("||", typing.call("||", Constant.text(start), text), Constant.text(end)));
    }

    private static Scalar element(Typing typing, Scalar value) {
        return typing.call("coalesce", typing.convert(toJson(typing, value), SqlType.TEXT), Constant.text("null"));
    }
}
