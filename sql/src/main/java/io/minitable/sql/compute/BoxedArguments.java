package io.minitable.sql.compute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Micros;
import io.minitable.sql.function.Arguments;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.value.ValueOrder;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of some expressions, as objects in the form of SQL or of DuckDB. */
public record BoxedArguments(List<@Nullable Object> values, List<Scalar> expressions) implements Arguments {
    @Override
    public int count() {
        return values.size();
    }

    @Override
    public boolean isNull(int index) {
        return values.get(index) == null;
    }

    @Override
    public long whole(int index) {
        return wholeOf(value(index));
    }

    /** A value as {@link Arguments#whole} gives it. */
    public static long wholeOf(Object value) {
        return switch (value) {
            case Number number -> number.longValue();
            case Boolean truth -> truth ? 1 : 0;
            case LocalDate date -> date.toEpochDay();
            case LocalTime time -> Math.ceilDiv(time.toNanoOfDay(), 1_000);
            case LocalDateTime time -> Micros.of(time.toInstant(ZoneOffset.UTC));
            default -> Micros.of((Instant) value);
        };
    }

    @Override
    public double real(int index) {
        return ((Number) value(index)).doubleValue();
    }

    @Override
    public BigDecimal decimal(int index) {
        return ValueOrder.exact((Number) value(index));
    }

    @Override
    public Object value(int index) {
        return requireNonNull(
                Bodies.boxed(values.get(index), expressions.get(index).type()));
    }
}
