package io.minitable.estimate;

import com.google.common.base.Suppliers;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The last gate before a figure is shown without the bounds of a formula. It goes by the {@link Exposure} of each aggregate and window that the figure is
 * computed from, and so does not depend on the query's shape. One whose exposure nobody has declared passes nothing.
 */
final class AllowedBounds {
    /** A column has no outliers if its limits are within so many times its typical large value. */
    private static final double MOST_TIMES_TYPICAL = 10;

    private static final Set<String> SIZES_OF_ARRAYS = Set.of("cardinality", "array_length");

    private final Relation query;
    private final Inquiry inquiry;
    private final Supplier<Dependencies> dependencies;
    private final Map<Scalar, Exposure> exposures = new HashMap<>();

    AllowedBounds(Relation query, Inquiry inquiry) {
        this.query = query;
        this.inquiry = inquiry;
        this.dependencies = Suppliers.memoize(() -> new Dependencies(query));
    }

    /** For the column of an aggregate or a window, as it was written. Of two declarations the worse holds. */
    void declare(Variable fold, Exposure exposure) {
        exposures.merge(fold, exposure, (one, other) -> Collections.max(List.of(one, other)));
    }

    /** Whether the query selects or tests any bound. */
    boolean areAskedFor() {
        return Trees.containsScalar(
                query,
                part -> MissingIntervals.isMarker(part)
                        || (part instanceof Aggregate figure && figure.side() != Side.ESTIMATE));
    }

    /** Whether halves of the sample may give the interval of this column of the query. */
    boolean admitHalves(Variable figure) {
        return dependencies.get().of(List.of(figure), this::isOfSampledRows).stream()
                .filter(part -> part instanceof Variable)
                .allMatch(column -> dependencies.get().partsOf(column).stream()
                        .filter(fold -> fold instanceof Aggregate || fold instanceof Window)
                        .allMatch(fold -> admitHalves(column, Aggregates.functionOf(fold))));
    }

    private boolean isOfSampledRows(Scalar column) {
        return exposures.getOrDefault(column, Exposure.OPERANDS) != Exposure.OPERANDS;
    }

    private boolean admitHalves(Scalar column, Aggregate function) {
        return function.side() == Side.ESTIMATE
                && switch (exposures.getOrDefault(column, Exposure.UNKNOWN)) {
                    case OPERANDS, FEW_ROWS -> true;
                    case OUTLIERS -> isUntracked(function.arguments().getFirst());
                    case ABSENT_GROUPS, COPIES, LARGE_SITES, UNKNOWN -> false;
                };
    }

    /** Whether it is made of numbers that the source keeps no tail of, and no stored number reaches it by any path. */
    private boolean isUntracked(Scalar amount) {
        Map<Scalar, StoredColumn> stored = storedNumbers();
        Set<Scalar> parts =
                dependencies.get().of(List.of(amount), part -> part.type().is(PgType.BOOL) || hasNoTail(part));
        List<Scalar> origins = parts.stream().filter(this::hasNoTail).toList();
        // A query may put stored numbers into JSON, and take them out again.
        List<Boolean> areEven =
                dependencies
                        .get()
                        .of(origins, part -> part.type().is(PgType.BOOL) || part instanceof Aggregate)
                        .stream()
                        .filter(stored::containsKey)
                        .map(stored::get)
                        .map(this::hasNoOutliers)
                        .toList();
        return !origins.isEmpty() && Collections.disjoint(parts, stored.keySet()) && !areEven.contains(false);
    }

    /** What is taken out of JSON, the size of an array, or how many times of a history have a key. */
    private boolean hasNoTail(Scalar value) {
        return switch (value) {
            case Aggregate count ->
                count.name().equals("count") && Trees.scans(query).stream().anyMatch(Relation.Scan::isOfHistory);
            case Call call when SIZES_OF_ARRAYS.contains(call.name()) -> true;
            case Call _, Cast _ -> value.children().stream().anyMatch(AllowedBounds::isJson);
            default -> false;
        };
    }

    private static boolean isJson(Scalar value) {
        return value.type().is(PgType.JSON) || value.type().is(PgType.JSONB);
    }

    private Map<Scalar, StoredColumn> storedNumbers() {
        Map<Scalar, StoredColumn> columns = new HashMap<>();
        for (Relation.Scan scan : Trees.scans(query)) {
            for (int i = 0; i < scan.columns().size(); i++) {
                if (scan.table() instanceof Table.Stored table
                        && Numbers.isNumber(scan.columns().get(i).type())) {
                    columns.put(scan.columns().get(i), new StoredColumn(table, i));
                }
            }
        }
        return columns;
    }

    private boolean hasNoOutliers(StoredColumn column) {
        if (!column.hasLimits()) {
            return false;
        }
        double typical =
                inquiry.tail(column).map(ColumnTail.Summary::typicalSize).orElse(0.0);
        return inquiry.limits(column)
                .filter(limits -> limits.areWithin(MOST_TIMES_TYPICAL * typical))
                .isPresent();
    }
}
