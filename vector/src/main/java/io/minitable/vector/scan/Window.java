package io.minitable.vector.scan;

import io.minitable.core.Micros;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.value.PgType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range of times that a fragment's filter allows in one column. A dashboard repeats its panels with this moved on.
 *
 * @param column null if the filter has no such range, and then every row is inside
 * @param rest the filter's other conditions
 */
record Window(@Nullable Variable column, ValueSet times, List<Scalar> rest) {
    private static final long DAY_MICROS = Duration.ofDays(1).toSeconds() * Micros.PER_SECOND;

    /** A window is like another if its ends differ by no more than this share of its length. */
    private static final double MAX_MOVE = 0.25;

    static Window of(List<Scalar> filter) {
        Variable column = null;
        ValueSet times = ValueSet.ALL;
        List<Scalar> rest = new ArrayList<>();
        for (Scalar condition : filter) {
            Restriction range = Restriction.of(condition, true);
            if (range != null
                    && range.values().runs() == 1
                    && range.operand() instanceof Variable variable
                    && (TimeCompiler.isTime(variable.type()) || variable.equals(Columns.COMMIT_TIMESTAMP))
                    && (column == null || column.equals(variable))) {
                column = variable;
                times = times.intersection(range.values());
            } else {
                rest.add(condition);
            }
        }
        return new Window(column, times, rest);
    }

    /** Keeps the rows with one of some times. */
    Condition condition(ValueSet some) {
        if (column == null || some.isEmpty()) {
            return some.isEmpty() ? Condition.NEVER : Condition.ALWAYS;
        }
        return new Membership(new ColumnValues(column), false, some);
    }

    /** Whether it is better to move what was computed for other times here than to leave it for those. */
    boolean isNear(ValueSet other) {
        if (times.isEmpty() || other.isEmpty() || column == null) {
            return times.isEmpty() == other.isEmpty();
        }
        boolean open = times.first(0) == Long.MIN_VALUE || times.last(0) == Long.MAX_VALUE;
        double day = column.type().is(PgType.DATE) ? 1 : (double) DAY_MICROS / 24;
        double limit = open ? day : MAX_MOVE * ((double) times.last(0) - (double) times.first(0));
        return Math.abs((double) times.first(0) - (double) other.first(0)) <= limit
                && Math.abs((double) times.last(0) - (double) other.last(0)) <= limit;
    }
}
