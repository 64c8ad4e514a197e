package io.minitable.sql.fragment;

import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate of some of a group's rows, which can be merged with that of the others. It leaves out the rows where an
 * argument is NULL or the filter is not true. Without rows, a count is 0 and everything else is NULL.
 */
public record PartialAggregate(
        Function function, List<Scalar> arguments, @Nullable Scalar filter) {
    public enum Function {
        /** Of no argument or one. */
        COUNT,
        /** Exact for integers and fixed numerics, in up to 38 digits. Floats are added as doubles. */
        SUM,
        /** Of any ordered type, booleans included. */
        MIN,
        MAX,
        /** Of two doubles, which are the same for a variance: the sum of (x - mean of x) * (y - mean of y). */
        CO_MOMENT,
        /** How often each value occurs, of a type that {@link ValueCounts} has codes for. */
        VALUE_COUNTS
    }

    public PartialAggregate map(UnaryOperator<Scalar> mapper) {
        return new PartialAggregate(
                function, arguments.stream().map(mapper).toList(), filter == null ? null : mapper.apply(filter));
    }

    /** Whether it is a state of counted values, and not one number or string for each group. */
    public boolean isState() {
        return function == Function.VALUE_COUNTS;
    }

    /** Whether some rows' part can be taken out of it again by subtraction. */
    public boolean isAdditive() {
        return function == Function.COUNT || function == Function.SUM || isState();
    }

    public SqlType type() {
        return switch (function) {
            case COUNT -> SqlType.BIGINT;
            case SUM -> {
                SqlType values = arguments.getFirst().type();
                yield values.isInteger() || values.isFixedNumeric()
                        ? SqlType.numeric(SqlType.MAX_DIGITS, values.scale())
                        : SqlType.DOUBLE;
            }
            case MIN, MAX -> arguments.getFirst().type();
            case CO_MOMENT -> SqlType.DOUBLE;
            case VALUE_COUNTS -> SqlType.of(PgType.BYTEA);
        };
    }
}
