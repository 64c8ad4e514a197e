package io.minitable.sql.parse;

import io.minitable.sql.parse.Token.Kind;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.TypeName;
import java.util.List;
import java.util.Map;

/** Parses the names of types, and maps the standard's spellings to the catalog's. */
final class TypeParser {
    private static final int MAX_REAL_BITS = 24;

    /** The types of information_schema, as the types on which they are based. */
    private static final Map<String, String> DOMAINS = Map.of(
            "cardinal_number", "int4",
            "character_data", "varchar",
            "sql_identifier", "name",
            "time_stamp", "timestamptz",
            "yes_or_no", "varchar");

    private TypeParser() {}

    static TypeName parse(Tokens tokens) {
        boolean quoted = tokens.at(Kind.QUOTED_NAME);
        List<String> parts = tokens.dottedAfter(tokens.identifier());
        String name = parts.getFirst().equals("information_schema")
                ? DOMAINS.getOrDefault(parts.getLast(), parts.getLast())
                : parts.getLast();
        boolean varying = tokens.accept("varying");
        if (name.equals("double")) {
            tokens.expect("precision");
        }
        List<Integer> modifiers = tokens.at("(")
                ? tokens.parenthesizedList(() -> Math.clamp(tokens.integer(), Integer.MIN_VALUE, Integer.MAX_VALUE))
                : List.of();
        TypeName type = quoted || parts.size() > 1
                ? new TypeName(name, modifiers, false)
                : standard(tokens, varying ? "varchar" : name, modifiers);
        return arraySuffix(tokens) ? new TypeName(type.name(), type.modifiers(), true) : type;
    }

    private static TypeName standard(Tokens tokens, String name, List<Integer> modifiers) {
        return switch (name) {
            case "smallint" -> new TypeName("int2", modifiers, false);
            case "int", "integer" -> new TypeName("int4", modifiers, false);
            case "bigint" -> new TypeName("int8", modifiers, false);
            case "real" -> new TypeName("float4", modifiers, false);
            case "double" -> new TypeName("float8", modifiers, false);
            case "boolean" -> new TypeName("bool", modifiers, false);
            case "decimal", "dec" -> new TypeName("numeric", modifiers, false);
            case "float" ->
                TypeName.of(!modifiers.isEmpty() && modifiers.getFirst() <= MAX_REAL_BITS ? "float4" : "float8");
            case "char", "character" -> new TypeName("bpchar", modifiers.isEmpty() ? List.of(1) : modifiers, false);
            case "timestamp", "time" -> new TypeName(name + zoneSuffix(tokens), modifiers, false);
            case "serial", "bigserial", "smallserial" ->
                throw Errors.unsupported("type " + name, "There are no sequences: make keys in the application.");
            default -> new TypeName(name, modifiers, false);
        };
    }

    private static String zoneSuffix(Tokens tokens) {
        return !tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone") ? "tz" : "";
    }

    private static boolean arraySuffix(Tokens tokens) {
        boolean array = tokens.accept("array");
        while (tokens.accept("[")) {
            if (tokens.at(Kind.NUMBER)) {
                tokens.integer();
            }
            tokens.expect("]");
            array = true;
        }
        return array;
    }
}
