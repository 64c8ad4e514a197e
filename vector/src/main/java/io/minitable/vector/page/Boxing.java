package io.minitable.vector.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.Cells;
import io.minitable.core.ColumnType;
import io.minitable.core.Micros;
import io.minitable.core.json.Json;
import io.minitable.sql.compute.PackedDoubles;
import io.minitable.types.SqlType;
import io.minitable.types.batch.EngineInterval;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.vector.scan.Unsupported;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Java objects and the numbers and cells of a {@link Column}. It takes the objects of SQL or of DuckDB, and gives
 * those that {@code EngineValues.toSql} takes. As in DuckDB, an infinite date or time is the largest number or its negation.
 */
public final class Boxing {
    private static final long INFINITE_DAYS = Integer.MAX_VALUE;
    private static final long INFINITE_MICROS = Long.MAX_VALUE;
    private static final int NANOS_IN_A_MICRO = 1_000;

    private Boxing() {}

    /** For the {@link Encoding#INTEGER} types other than numerics. */
    static long integerOf(Object value) {
        return switch (value) {
            case Double _, Float _ -> throw new Unsupported("type");
            case Number number -> number.longValue();
            case Boolean truth -> truth ? 1 : 0;
            case LocalDate date -> Math.clamp(date.toEpochDay(), -INFINITE_DAYS, INFINITE_DAYS);
            case LocalTime time -> Math.ceilDiv(time.toNanoOfDay(), NANOS_IN_A_MICRO);
            case LocalDateTime time -> microsOf(time.toInstant(ZoneOffset.UTC));
            case Instant instant -> microsOf(instant);
            default -> throw new Unsupported("type");
        };
    }

    private static long microsOf(Instant instant) {
        try {
            return Micros.of(instant);
        } catch (ArithmeticException infinite) {
            return Long.signum(instant.getEpochSecond()) * INFINITE_MICROS;
        }
    }

    public static Object valueOf(long number, SqlType type) {
        return switch (type.kind()) {
            case BOOL -> number != 0;
            case FLOAT4 -> (float) Double.longBitsToDouble(number);
            case FLOAT8 -> Double.longBitsToDouble(number);
            case NUMERIC ->
                type.isFixedNumeric()
                        ? BigDecimal.valueOf(number, type.scale())
                        : (Object) Double.longBitsToDouble(number);
            case DATE ->
                Math.abs(number) != INFINITE_DAYS
                        ? LocalDate.ofEpochDay(number)
                        : number > 0 ? LocalDate.MAX : LocalDate.MIN;
            case TIME -> LocalTime.ofNanoOfDay(Math.min(number * NANOS_IN_A_MICRO, LocalTime.MAX.toNanoOfDay()));
            case TIMESTAMP, TIMESTAMPTZ ->
                Math.abs(number) != INFINITE_MICROS
                        ? LocalDateTime.ofInstant(Micros.toInstant(number), ZoneOffset.UTC)
                        : number > 0 ? LocalDateTime.MAX : LocalDateTime.MIN;
            default -> number;
        };
    }

    /** The cell that a block would store. For an interval, see {@link IntervalCells}. */
    public static byte[] cellOf(Object value) {
        return switch (value) {
            case String _, byte[] _, UUID _ -> Cells.encode(value);
            case EngineInterval(int months, int days, long micros) -> cellOf(new Interval(months, days, micros));
            case Interval span -> IntervalCells.of(span);
            case PackedDoubles numbers -> numbers.cell();
            case List<?> elements ->
                Cells.encode(elements.stream().map(Boxing::storable).toList());
            default -> throw new Unsupported("type");
        };
    }

    private static @Nullable Object storable(@Nullable Object element) {
        return switch (element) {
            case Temporal time -> integerOf(time);
            case List<?> _, Interval _, EngineInterval _ -> throw new Unsupported("type");
            case null, default -> element;
        };
    }

    public static Object valueOf(byte[] cell, SqlType type) {
        return switch (type.kind()) {
            case BYTEA -> cell;
            case UUID -> Cells.decode(ColumnType.UUID, cell, 0, cell.length);
            case INTERVAL -> IntervalCells.read(cell);
            case PgType kind when kind.isArray() && PackedDoubles.isCell(cell) -> PackedDoubles.ofCell(cell);
            case PgType kind
            when kind.isArray() ->
                Json.parseStrings(new String(cell, UTF_8)).stream()
                        .map(text -> text == null ? null : elementOf(text, type.element()))
                        .toList();
            default -> new String(cell, UTF_8);
        };
    }

    private static Object elementOf(String text, SqlType type) {
        return switch (type.kind()) {
            case BOOL -> Boolean.valueOf(text);
            case BYTEA -> HexFormat.of().parseHex(text);
            case UUID -> UUID.fromString(text);
            case FLOAT4 -> Float.valueOf(text);
            default ->
                switch (Encoding.of(type)) {
                    case INTEGER -> type.isFixedNumeric() ? new BigDecimal(text) : valueOf(Long.parseLong(text), type);
                    case FLOAT -> Double.valueOf(text);
                    case CODE -> text;
                };
        };
    }
}
