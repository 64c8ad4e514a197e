package io.minitable.sql.function;

import static java.util.stream.Collectors.joining;

import io.minitable.core.Micros;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Writes types and constants in DuckDB's SQL. This is the only way that a user's text gets into that SQL. */
public final class Literals {
    private Literals() {}

    /** A {@code timestamptz} is a plain timestamp in UTC, so that nothing depends on DuckDB's time zone. */
    public static String type(SqlType type) {
        return switch (type.kind()) {
            case BOOL -> "BOOLEAN";
            case INT2 -> "SMALLINT";
            case INT4 -> "INTEGER";
            case INT8, OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> "BIGINT";
            case FLOAT4 -> "FLOAT";
            case FLOAT8 -> "DOUBLE";
            case NUMERIC -> type.isFixedNumeric() ? "DECIMAL(" + type.precision() + "," + type.scale() + ")" : "DOUBLE";
            case BYTEA -> "BLOB";
            case DATE, TIME, INTERVAL, UUID -> type.kind().name();
            case TIMESTAMP, TIMESTAMPTZ -> "TIMESTAMP";
            default -> type.kind().isArray() ? type(type.element()) + "[]" : "VARCHAR";
        };
    }

    public static String cast(String sql, SqlType type) {
        return "CAST(" + sql + " AS " + type(type) + ")";
    }

    static String text(String value) {
        return Sql.text(value);
    }

    public static String of(Constant constant) {
        SqlType type = constant.type();
        return switch (constant.value()) {
            case null -> cast("NULL", type);
            case String text -> text(text);
            case Boolean truth -> truth.toString();
            case Integer number when number >= 0 && type.is(PgType.INT4) -> number.toString();
            case Number number when number.equals(-0.0) || number.equals(-0.0f) -> negativeZero(type);
            case BigDecimal number ->
                cast(text(type.isFixedNumeric() ? number.toPlainString() : number.toString()), type);
            case byte[] bytes -> "unhex('" + HexFormat.of().formatHex(bytes) + "')";
            case LocalDate date -> "(DATE '1970-01-01' + " + Math.toIntExact(date.toEpochDay()) + ")";
            case LocalDateTime time -> timestamp(time.toInstant(ZoneOffset.UTC));
            case Instant instant -> timestamp(instant);
            case Interval span ->
                "(to_months(" + span.months() + ") + to_days(" + span.days() + ") + to_microseconds(" + span.micros()
                        + "))";
            case List<?> elements
            when elements.size() >= LongLists.MIN_ELEMENTS && LongLists.canPack(type.element()) ->
                LongLists.packed(elements, type);
            case List<?> elements ->
                cast(
                        elements.stream()
                                .map(element -> of(new Constant(element, type.element())))
                                .collect(joining(", ", "[", "]")),
                        type);
            case Object other -> cast(text(other.toString()), type);
        };
    }

    /** DuckDB takes two expressions for one if their constants are equal, as 0 and -0 are. What may fail is no constant to it. */
    private static String negativeZero(SqlType type) {
        return "(CASE WHEN false THEN error('') ELSE " + cast("'-0'", type) + " END)";
    }

    private static String timestamp(Instant instant) {
        return "make_timestamp(" + Micros.of(instant) + ")";
    }
}
