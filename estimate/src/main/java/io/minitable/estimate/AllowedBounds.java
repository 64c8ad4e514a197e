package io.minitable.estimate;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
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

    /**
     * Whether it is made of nothing but constants and numbers that the source keeps no tail of. A query may put other numbers into JSON and take them
     * out again, so those must be stored ones without outliers.
     */
    private boolean isUntracked(Scalar amount) {
        List<Scalar> origins = originsOf(List.of(unfiltered(amount)));
        if (origins.isEmpty() || !origins.stream().allMatch(this::hasNoTail)) {
            return false;
        }
        Map<Scalar, StoredColumn> stored = storedNumbers();
        List<Scalar> packed = Streams.stream(
                        Traverser.<Scalar>forGraph(part -> isCountOfTimes(part) ? List.of() : operandsOf(part))
                                .breadthFirst(origins))
                .filter(part -> Numbers.isNumber(part.type()))
                .toList();
        return originsOf(packed).stream()
                .allMatch(origin ->
                        hasNoTail(origin) || (stored.containsKey(origin) && hasNoOutliers(stored.get(origin))));
    }

    /** Where the values come from, constants aside: numbers without a tail, and whatever has no operands. */
    private List<Scalar> originsOf(List<Scalar> values) {
        return Streams.stream(Traverser.<Scalar>forGraph(part -> hasNoTail(part) ? List.of() : operandsOf(part))
                        .breadthFirst(values))
                .filter(part -> hasNoTail(part) || (operandsOf(part).isEmpty() && !(part instanceof Constant)))
                .toList();
    }

    /** What only picks or orders the rows of an aggregate or a window is not among them. */
    private List<? extends Scalar> operandsOf(Scalar value) {
        return value instanceof Aggregate || value instanceof Window
                ? Aggregates.functionOf(value).arguments()
                : dependencies.get().partsOf(value);
    }

    /** Without the conditions that choose between the whole amount and nothing. Any other condition may make an outlier. */
    private Scalar unfiltered(Scalar amount) {
        List<? extends Scalar> sources = switch (amount) {
            case Variable column ->
                operandsOf(column).stream()
                        .filter(source -> !source.equals(column))
                        .distinct()
                        .toList();
            case Cast cast when Numbers.isNumber(cast.value().type()) -> List.of(cast.value());
            case Call choice
            when choice.name().equals("case") ->
                Logic.resultsOf(choice.arguments()).stream()
                        .filter(result -> !isNothing(result))
                        .toList();
            default -> List.<Scalar>of();
        };
        return sources.size() == 1 ? unfiltered(sources.getFirst()) : amount;
    }

    private static boolean isNothing(Scalar value) {
        return value instanceof Cast cast
                ? isNothing(cast.value())
                : value instanceof Constant constant
                        && (constant.value() == null
                                || (constant.value() instanceof Number number && number.doubleValue() == 0));
    }

    private boolean isCountOfTimes(Scalar value) {
        return value instanceof Aggregate count
                && count.name().equals("count")
                && Trees.scans(query).stream().anyMatch(Relation.Scan::isOfHistory);
    }

    /** What is taken out of JSON, the size of an array, or how many times of a history have a key. */
    private boolean hasNoTail(Scalar value) {
        return switch (value) {
            case Aggregate _ -> isCountOfTimes(value);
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
