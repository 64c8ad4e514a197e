package io.minitable.vector.scan;

import io.minitable.sql.fragment.Columns;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range of times that a fragment's filter allows in one column. It also follows from conditions on what is computed
 * from that column, such as {@code now - ts < '1 hour'} or {@code ts::date = '2030-01-01'}.
 *
 * @param column null if the filter has no such range, and then every row is inside
 * @param rest the conditions that are still to be tested inside
 */
record Window(@Nullable Variable column, ValueSet times, List<Scalar> rest) {
    static Window of(List<Scalar> filter) {
        Variable column = null;
        ValueSet times = ValueSet.ALL;
        List<Scalar> rest = new ArrayList<>();
        for (Scalar condition : filter) {
            Restriction exact = Restriction.of(condition, true);
            boolean isBare = exact != null && exact.operand() instanceof Variable;
            Restriction range = isBare ? exact : implied(condition);
            if (range != null
                    && range.values().runs() == 1
                    && range.operand() instanceof Variable variable
                    && (TimeCompiler.isTime(variable.type()) || variable.equals(Columns.COMMIT_TIMESTAMP))
                    && (column == null || column.equals(variable))) {
                column = variable;
                times = times.intersection(range.values());
                if (isBare) {
                    continue;
                }
            }
            rest.add(condition);
        }
        return new Window(column, times, rest);
    }

    /** A range of a time that holds all the rows which meet a comparison, and perhaps more. */
    private static @Nullable Restriction implied(Scalar condition) {
        if (!(condition instanceof Call call)
                || !Comparisons.isComparison(call.name())
                || call.name().equals("<>")) {
            return null;
        }
        Affine difference =
                Affine.difference(call.arguments().getFirst(), call.arguments().getLast());
        if (difference == null || difference.base() == null) {
            return null;
        }
        var allowed = new Affine.Span(
                call.name().contains("<") ? Affine.Span.ENDLESS.negate() : BigDecimal.ZERO,
                call.name().contains(">") ? Affine.Span.ENDLESS : BigDecimal.ZERO);
        Affine rough = Affine.roughly(difference.base());
        return rough.base() instanceof Variable time && TimeCompiler.isTime(time.type())
                ? new Restriction(time, ValueSet.of(rough.baseWhere(difference.baseWhere(allowed)), time))
                : null;
    }

    /** Keeps the rows inside. */
    Condition condition() {
        return column == null ? Condition.ALWAYS : new Membership(new ColumnValues(column), false, times);
    }
}
