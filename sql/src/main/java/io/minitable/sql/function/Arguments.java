package io.minitable.sql.function;

import io.minitable.types.value.Interval;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The arguments of a call in one row. Only {@link #isNull} and {@link #orNull} may be asked about one that is NULL. */
public interface Arguments {
    int count();

    boolean isNull(int index);

    /** An integer, a truth as 0 or 1, a date in days from 1970, a timestamp in microseconds from 1970, or a time in those from midnight. */
    long whole(int index);

    /** The double nearest to any number. */
    double real(int index);

    /** An integer, or a fixed numeric at the scale of its type. */
    BigDecimal decimal(int index);

    /**
     * Any value. Every integer is a {@code Long}, a floating numeric a {@code Double}, and either kind of timestamp a {@code
     * LocalDateTime} in UTC. The other types are as {@link io.minitable.types.value.PgType} says, but read a text with {@link #text}.
     */
    Object value(int index);

    default @Nullable Object orNull(int index) {
        return isNull(index) ? null : value(index);
    }

    default String text(int index) {
        return value(index).toString();
    }

    default Interval interval(int index) {
        return (Interval) value(index);
    }

    default List<?> list(int index) {
        return (List<?>) value(index);
    }
}
