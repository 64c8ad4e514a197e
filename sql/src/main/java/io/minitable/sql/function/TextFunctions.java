package io.minitable.sql.function;

import io.minitable.sql.parse.Keywords;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;

/** Functions on text, and {@code gen_random_uuid}. */
public final class TextFunctions {
    /** DuckDB builds a padded or repeated string outside of its memory limit, so the size is checked first. */
    public static final int MAX_BUILT_BYTES = 1 << 16;

    private static final Constant SPACE = Constant.text(" ");

    private TextFunctions() {}

    static void register(Registry registry) {
        measures(registry);
        pieces(registry);
        joins(registry);
        // The C library leaves ß alone, where DuckDB has a capital for it.
        registry.define(
                "upper(text) text",
                "CASE WHEN contains({0}, 'ß') THEN "
                        + ArrayFunctions.joined(
                                "list_transform(string_split({0}, 'ß'), lambda part: upper(part))", "'ß'")
                        + " ELSE upper({0}) END");
        registry.same("lower(text) text", "translate(text, text, text) text", "gen_random_uuid() uuid");
        // DuckDB reverses graphemes, and PostgreSQL code points.
        registry.define(
                "reverse(text) text",
                "CASE WHEN strlen({0}) = length({0}) AND NOT contains({0}, chr(13)) THEN reverse({0}) ELSE "
                        + ArrayFunctions.joined("list_reverse(regexp_extract_all({0}, '(?s).'))", "''") + " END");
        registry.define(
                "initcap(text) text",
                ArrayFunctions.joined(
                        "list_transform(regexp_extract_all({0}, '(?s)[\\pL\\p{Nd}]+|.'),"
                                + " lambda word: replace(upper(left(word, 1)), 'ẞ', 'ß') || lower(substr(word, 2)))",
                        "''"));
        registry.define(
                "replace(text, text, text) text",
                call -> call.fill(boundedReplacement(
                        call,
                        "replace({0}, {1}, {2})",
                        "(strlen({0}) - strlen(replace({0}, {1}, ''))) // greatest(strlen({1}), 1)",
                        0)));
        registry.define(
                "chr(int4) text",
                "CASE WHEN {0} = 0 THEN " + Template.error("54000", "null character not permitted")
                        + " ELSE chr({0}) END");
        registry.define(
                "to_hex(T) text T=int4|int8",
                call -> call.fill(
                        call.argument(0).type().is(PgType.INT4)
                                ? "lower(hex(CAST({0} AS BIGINT) & 4294967295))"
                                : "lower(hex({0}))"));
        registry.define(
                "quote_ident(text) text",
                "CASE WHEN regexp_full_match({0}, '[a-z_][a-z0-9_]*') AND NOT regexp_full_match({0}, "
                        + Template.text(String.join("|", Keywords.quotedInOutput()))
                        + ") THEN {0} ELSE '\"' || replace({0}, '\"', '\"\"') || '\"' END");
        registry.define(
                "quote_literal(text) text",
                "(CASE WHEN contains({0}, '\\') THEN 'E''' ELSE '''' END"
                        + " || replace(replace({0}, '\\', '\\\\'), '''', '''''') || '''')");
        registry.expand(
                "quote_literal(any) text",
                (typing, arguments) ->
                        typing.call("quote_literal", typing.convert(arguments.getFirst(), SqlType.TEXT)));
        registry.expand(
                "quote_nullable(any) text",
                (typing, arguments) ->
                        typing.call("coalesce", typing.call("quote_literal", arguments), Constant.text("NULL")));
        registry.define(
                "parse_ident(text) _text",
                "list_transform(regexp_extract_all({0}, '\"([^\"]|\"\")*\"|[^.\\s]+'), lambda part:"
                        + " CASE WHEN starts_with(part, '\"') THEN replace(part[2:-2], '\"\"', '\"') ELSE lower(part) END)");
    }

    private static void measures(Registry registry) {
        registry.same(
                "length,char_length,character_length,bit_length,ascii(text) int4",
                "strpos(text, text) int4",
                "starts_with(text, text) bool");
        registry.define("with padding(bpchar) text", "{0}");
        registry.alias("position(text, text) int4", "strpos");
        registry.alias("^@(text, text) bool", "starts_with");
        registry.define("octet_length(T) int4 T=text|bpchar", "strlen({0})");
    }

    private static void pieces(Registry registry) {
        registry.same("left,right(text, int4) text", "ltrim,rtrim(text, text) text");
        registry.define("btrim(text, text) text", "trim({0}, {1})");
        for (String name : List.of("btrim", "ltrim", "rtrim")) {
            registry.alias(name + "(text) text", name, SPACE);
        }
        registry.define("substr,substring(text, int4) text", "substr({0}, CASE WHEN {1} < 1 THEN 1 ELSE {1} END)");
        registry.define(
                "substr,substring(text, int4, int4) text",
                "CASE WHEN {2} < 0 THEN "
                        + Template.error("22011", "negative substring length not allowed")
                        + " WHEN {1} < 1 THEN left({0}, greatest(CAST({1} AS BIGINT) + {2} - 1, {2} - {2})) ELSE substr({0}, {1}, {2}) END");
        registry.define(
                "split_part(text, text, int4) text",
                "CASE WHEN {2} = 0 THEN " + Template.error("22023", "field position must not be zero")
                        + " WHEN {0} IS NULL OR {1} IS NULL OR {2} IS NULL THEN NULL"
                        + " WHEN {1} = '' THEN CASE WHEN abs({2}) = 1 THEN {0} ELSE '' END ELSE split_part({0}, {1}, {2}) END");
        registry.define(
                "overlay(text, text, int4, int4) text",
                "CASE WHEN {2} < 1 THEN " + Template.error("22011", "negative substring length not allowed")
                        + " ELSE left({0}, {2} - 1) || {1} || substr({0}, greatest({2} + {3}, 1 + {3} - {3})) END");
        registry.expand(
                "overlay(text, text, int4) text",
                (typing, arguments) -> typing.call(
                        "overlay",
                        arguments.get(0),
                        arguments.get(1),
                        arguments.get(2),
                        typing.call("length", arguments.get(1))));
    }

    private static void joins(Registry registry) {
        registry.same("||(T, T) T T=text|bytea");
        for (String operands : List.of("(text, any)", "(any, text)")) {
            registry.expand("||" + operands + " text", (typing, arguments) -> {
                if (arguments.stream()
                        .anyMatch(argument -> argument.type().kind().isArray())) {
                    return typing.call(
                            arguments.getFirst().type().kind().isArray() ? "array_append" : "array_prepend", arguments);
                }
                return typing.call(
                        "||",
                        arguments.stream()
                                .map(argument -> typing.convert(argument, SqlType.TEXT))
                                .toList());
            });
        }
        for (String name : List.of("concat", "concat_ws")) {
            registry.defineLenient(name + "(text...) text", Registry::sameCall);
            registry.expand(
                    name + "(any...) text",
                    (typing, arguments) -> new Scalar.Call(
                            name,
                            arguments.stream()
                                    .map(argument -> output(typing, argument))
                                    .toList(),
                            SqlType.TEXT));
        }
        registry.define(
                "repeat(text, int4) text",
                call -> call.fill("CASE" + tooLong(call, "strlen({0}) * {1}") + " ELSE repeat({0}, {1}) END"));
        for (String name : List.of("lpad", "rpad")) {
            registry.alias(name + "(text, int4) text", name, SPACE);
            registry.define(
                    name + "(text, int4, text) text",
                    call -> call.fill("CASE" + tooLong(call, "{1}")
                            + " WHEN {2} = '' AND {1} > 0 THEN left({0}, {1}) ELSE " + name + "({0}, {1}, {2}) END"));
        }
    }

    /** A value as a result column would show it, which for a boolean is not what its cast gives. */
    static Scalar output(Typing typing, Scalar value) {
        if (value.type().is(PgType.INET)) {
            return typing.call("shown inet", value);
        }
        Scalar text = value.type().is(PgType.BPCHAR) ? withPadding(value) : typing.convert(value, SqlType.TEXT);
        return value.type().is(PgType.BOOL) ? typing.call("left", text, Scalars.integer(1)) : text;
    }

    /** A {@code char(n)} as text, with the spaces that a cast drops. */
    public static Scalar withPadding(Scalar value) {
        return Scalars.call("with padding", value);
    }

    /**
     * Guards a template that puts its third argument in the place of each match in its first. Matches are counted only if
     * the text is long enough to grow too much.
     *
     * @param copies how many times the replacement repeats what was matched
     */
    static String boundedReplacement(Invocation call, String template, String matches, long copies) {
        if (!LargeValues.lengthens(call.argument(2))) {
            return template;
        }
        String copied = copies > 1 ? " + strlen({0}) * " + (copies - 1) : "";
        return "CASE WHEN strlen({0}) * strlen({2}) <= " + MAX_BUILT_BYTES + " THEN " + template
                + tooLong(call, "(" + matches + " - 1) * strlen({2})" + copied) + " ELSE " + template + " END";
    }

    private static String tooLong(Invocation call, String bytes) {

        return " WHEN " + bytes + " > " + MAX_BUILT_BYTES + " THEN "
                + Template.error("54000", call.name() + " would add over " + MAX_BUILT_BYTES + " bytes");
    }
}
