package io.minitable.sql.syntax;

import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.stream.Stream;

/** Resolves the types that statements name. */
public final class TypeNames {
    private static final int MAX_FRACTION_DIGITS = 6;
    private static final int MAX_CHARACTERS = 10_485_760;

    private TypeNames() {}

    /** Of the modifiers, this keeps only those of a numeric. */
    public static SqlType resolve(TypeName name) {
        if (name.name().equals("timetz")) {
            throw Errors.unsupported("time with time zone");
        } else if (name.name().matches("bit|varbit")) {
            throw Errors.unsupported(
                    "a string of bits", "A text can be made a number, as in ('x' || md5(url))::bit(32)::int.");
        } else if (name.name().equals("jsonpath") && !name.array()) {
            return SqlType.TEXT;
        }
        PgType kind = PgType.ofCatalogName(name.name())
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error("type \"" + name.name() + "\" does not exist"));
        SqlType type = name.modifiers().isEmpty() ? SqlType.of(kind) : modified(kind, name.modifiers());
        return name.array() && !kind.isArray() ? type.array() : type;
    }

    private static SqlType modified(PgType kind, List<Integer> modifiers) {
        int first = modifiers.getFirst();
        if (kind == PgType.NUMERIC && modifiers.size() <= 2) {
            int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
            if (first < 1 || scale < 0 || scale > Math.min(first, SqlType.MAX_DIGITS)) {
                throw Errors.unsupported(
                        "numeric(" + first + "," + scale + ")",
                        "The scale is from 0 to the precision, and at most 38.");
            }
            return SqlType.numeric(first - scale, scale);
        }
        boolean valid = switch (kind) {
            case VARCHAR, BPCHAR -> first >= 1 && first <= MAX_CHARACTERS;
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> first >= 0;
            default -> false;
        };
        if (!valid || modifiers.size() > 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("invalid modifier for type " + kind.sqlName());
        }
        return SqlType.of(kind);
    }

    /** The type of a column in {@code CREATE TABLE}. */
    public static ColumnType columnType(TypeName name) {
        SqlType type = resolve(name);
        if (type.kind().isArray() && !type.kind().isVector()) {
            return columnType(new TypeName(type.kind().element().catalogName(), name.modifiers(), false))
                    .array();
        }
        int modifier = name.modifiers().isEmpty() ? -1 : name.modifiers().getFirst();
        return switch (type.kind()) {
            case NUMERIC -> ColumnType.numeric(modifier, type.scale());
            case BPCHAR -> new ColumnType(ColumnType.Kind.CHAR, modifier, 0);
            case VARCHAR -> ColumnType.varchar(Math.max(modifier, 0));
            default ->
                Stream.of(ColumnType.Kind.values())
                        .filter(kind -> kind.sqlName().equals(type.toString())
                                && (modifier < 0 || modifier >= MAX_FRACTION_DIGITS))
                        .map(ColumnType::of)
                        .findFirst()
                        .orElseThrow(() -> Errors.unsupported(
                                "a column of type " + type + (modifier < 0 ? "" : " (" + modifier + ")"),
                                "Use text, varchar, char(n), smallint, integer, bigint, real, double precision, numeric(p,s), boolean, date,"
                                        + " timestamp, timestamptz, bytea, uuid, jsonb, or an array."));
        };
    }
}
