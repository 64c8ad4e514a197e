package io.minitable.planner;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Formula;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering.Rank;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Has a read leave out the groups that a limit or a {@code HAVING} above its merge would drop.
 *
 * <pre>
 * Limit(Sort[k](Aggregation[k](read)))             →  each server sends its first groups
 * Limit(Sort[n DESC](Aggregation[k; n](read)))     →  rounds find the leading groups
 * Filter[rank &lt;= 3](Windowing[by k; n DESC](…))    →  likewise, for each k
 * Filter[n &gt;= 100](Aggregation[k; n](read))        →  likewise, alone or under such a sort
 * Limit(Sort[n DESC](Aggregation[k; n](read[k, hash part])))  →  rounds find the leaders of every variant
 * </pre>
 *
 * @param isInParts whether it looks for reads whose last key is the hash part
 */
record CutGroups(Reads reads, boolean isInParts) {
    private static final int MAX_LEADERS = 5_000;

    CutGroups(Reads reads) {
        this(reads, false);
    }

    /** Some expressions, and the conditions on the way, in terms of the merge of a read that lies below them. */
    private record Merged(List<Scalar> values, List<Scalar> conditions, Aggregation groups, Read.Partial read) {
        Optional<Merge> mergeOf(Variable total) {
            return Merge.in(Trees.definitions(groups.aggregates()).get(total));
        }

        int columnOf(Variable total) {
            return groups.input()
                    .columns()
                    .indexOf(requireNonNull(
                                    Trees.definitions(groups.aggregates()).get(total))
                            .children()
                            .getFirst());
        }

        /** Whether shards send the total's parts, and they are added up. */
        boolean isSum(Variable total) {
            return isSent(total) && mergeOf(total).equals(Optional.of(Merge.SUM));
        }

        boolean isSent(Variable total) {
            return mergeOf(total).isPresent() && columnOf(total) < sentColumns() && canRank(total.type());
        }

        int sentColumns() {
            return read.fragment().results().size()
                    - (read.gathering() instanceof Gathering.Summarized states ? states.stateCount() : 0);
        }
    }

    private Optional<Merged> merged(List<Scalar> values, List<Scalar> conditions, Relation relation) {
        if (!Stream.concat(values.stream(), conditions.stream()).allMatch(Trees::isMovable)) {
            return Optional.empty();
        } else if (relation instanceof Project project) {
            Map<Variable, Scalar> definitions = Trees.definitions(project.bindings());
            UnaryOperator<List<Scalar>> inlined = scalars -> scalars.stream()
                    .map(value -> Trees.substitute(value, definitions))
                    .toList();
            return merged(inlined.apply(values), inlined.apply(conditions), project.input());
        } else if (relation instanceof Filter filter && Probe.allIn(filter).isEmpty()) {
            return merged(
                    values,
                    Stream.concat(conditions.stream(), Scalars.conjuncts(filter.condition()).stream())
                            .toList(),
                    filter.input());
        }
        if (!(relation instanceof Aggregation groups)
                || !groups.groupingSets().isEmpty()
                || groups.keys().isEmpty()) {
            return Optional.empty();
        }
        List<Scalar> keys = groups.keys().stream().map(Binding::value).toList();
        Optional<Relation> leaf = isInParts ? reads.withAllParts(groups.input()) : Optional.of(groups.input());
        return leaf.flatMap(parts -> reads.partialOf(parts)
                .filter(read -> read.fragment().aggregated()
                        && keys.equals(parts.columns()
                                .subList(0, read.fragment().outputs().size() - (isInParts ? 1 : 0))))
                .map(read -> new Merged(values, conditions, groups.map(_ -> parts, scalar -> scalar), read)));
    }

    /** Only so many of the relation's first rows are used. */
    void first(Relation relation, long count) {
        if (count == Long.MAX_VALUE) {
            return;
        }
        if (relation instanceof Sort sort) {
            merged(sort.scalars(), List.of(), sort.input()).ifPresent(merged -> {
                byKeys(merged, sort.keys(), count);
                byAggregate(merged, sort.keys().getFirst(), count, List.of());
            });
            new CutGroups(reads, true).firstOfEachVariant(sort, count);
        } else {
            merged(List.of(), List.of(), relation)
                    .filter(merged -> merged.conditions.isEmpty())
                    .map(Merged::read)
                    .filter(read -> read.fragment().aggregates().isEmpty())
                    .ifPresent(read ->
                            reads.replace(read.with(read.fragment().withTop(new Top(List.of(), List.of(), count)))));
        }
    }

    /** With ties, one server might send a group that another leaves out. So the order must have all the keys. */
    private void byKeys(Merged merged, List<SortKey> order, long count) {
        List<Variable> keys = Binding.variables(merged.groups.keys());
        if (!merged.conditions.isEmpty() || !keys.containsAll(merged.values) || !merged.values.containsAll(keys)) {
            return;
        }
        Fragment fragment = merged.read.fragment();
        // A shard's executor has a day and 24 hours as two groups, and would leave their top to DuckDB.
        if (merged.read.rate() != null
                && fragment.outputs().stream()
                        .anyMatch(key -> key.type().is(PgType.INTERVAL) && !WholeUnits.canCount(key))) {
            return;
        }
        Iterator<Scalar> values = merged.values.iterator();
        List<SortKey> ofResults = SortKey.mapAll(order, _ -> fragment.results().get(keys.indexOf(values.next())));
        reads.replace(merged.read.with(fragment.withTop(new Top(List.of(), ofResults, count))));
    }

    private void byAggregate(Merged merged, SortKey order, long count, List<Integer> partition) {
        leadersOf(merged, order, count, partition).ifPresent(leaders -> gather(merged, leaders));
    }

    private Optional<Gathering.Leaders> leadersOf(Merged merged, SortKey order, long count, List<Integer> partition) {
        List<Gathering.Floor> floors = floors(merged);
        return Trend.of(merged.values.getFirst())
                .flatMap(trend -> rank(merged, trend, order))
                .or(() -> byDistinctCount(merged).filter(_ -> order.descending()))
                .filter(_ -> count > 0 && count <= MAX_LEADERS && floors.size() == merged.conditions.size())
                .filter(rank -> (partition.isEmpty() && !isInParts)
                        || (rank instanceof Rank.Total && merged.read.gathering() == null))
                .map(rank -> new Gathering.Leaders(rank, (int) count, floors, partition, Map.of()));
    }

    /** A probe above the list runs it on each half of the sample, and without thin groups. One read must have the leaders of all those. */
    private void firstOfEachVariant(Sort sort, long count) {
        Optional<Merged> written = merged(sort.scalars(), List.of(), sort.input());
        if (written.isEmpty()) {
            return;
        }
        Map<Variant, Gathering.Leaders> variants = new EnumMap<>(Variant.class);
        for (Variant variant : Variant.values()) {
            merged(variant.apply(sort).scalars(), List.of(), variant.apply(sort.input()))
                    .flatMap(merged -> leadersOf(merged, sort.keys().getFirst(), count, List.of()))
                    .ifPresent(leaders -> variants.put(variant, leaders));
        }
        if (variants.size() == Variant.values().length
                && variants.values().stream()
                                .map(each -> ((Rank.Total) requireNonNull(each.rank())).column())
                                .distinct()
                                .count()
                        == 1) {
            Gathering.Leaders whole = requireNonNull(variants.get(Variant.WHOLE));
            gather(
                    written.get(),
                    new Gathering.Leaders(whole.rank(), whole.count(), whole.floors(), List.of(), variants));
        }
    }

    private static Optional<Rank> rank(Merged merged, Trend trend, SortKey order) {
        Variable total = trend.total();
        Variable divisor = trend.divisor();
        // Both groups may have been rounded, in opposite directions.
        double slack = 2 * trend.slack() / trend.factor();
        if (divisor != null) {
            return merged.isSum(total) && merged.isSum(divisor)
                    ? Optional.of(new Rank.Ratio(
                            merged.columnOf(total),
                            merged.columnOf(divisor),
                            order.descending(),
                            slack,
                            order.nullsFirst() || trend.fillsNulls()))
                    : Optional.empty();
        }
        return merged.mergeOf(total)
                .filter(merge -> merged.isSent(total) && order.descending() == (merge != Merge.MIN))
                .map(merge -> new Rank.Total(
                        merged.columnOf(total),
                        merge,
                        slack,
                        merged.values.getFirst().equals(total),
                        merge != Merge.SUM || (trend.fillsNulls() ? trend.filler() > 0 : order.nullsFirst())));
    }

    private static Optional<Rank> byDistinctCount(Merged merged) {
        Scalar estimate = Numbers.unscaled(merged.values.getFirst());
        Fragment fragment = merged.read.fragment();
        int rows =
                fragment.aggregates().indexOf(new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null));
        if (rows < 0
                || !Formula.isDistinctEstimate(estimate)
                || !(merged.read.gathering() instanceof Gathering.Summarized)
                || !(estimate.children().getFirst() instanceof Scalar.Constant(Number fraction, var _))) {
            return Optional.empty();
        }
        List<Integer> summaries = estimate.children().stream()
                .skip(1)
                .map(Numbers::unscaled)
                .flatMap(count ->
                        count instanceof Variable total && merged.mergeOf(total).isPresent()
                                ? Stream.of(merged.columnOf(total) - merged.sentColumns())
                                : Stream.empty())
                .filter(summary -> summary >= 0)
                .toList();
        return summaries.size() == estimate.children().size() - 1
                ? Optional.of(new Rank.Distinct(fragment.outputs().size() + rows, summaries, fraction.doubleValue()))
                : Optional.empty();
    }

    /** A filter may keep only the first places of a ranking of the groups, which no later group has a part in. */
    void ranked(Filter filter) {
        if (filter.input() instanceof Relation.Windowing(Relation groups, List<Binding> windows)
                && windows.size() == 1
                && windows.getFirst() instanceof Binding(Variable place, Scalar.Window window)
                && Set.of("row_number", "rank").contains(window.function().name())
                && !window.order().isEmpty()) {
            if (window.partition().isEmpty()) {
                first(new Sort(groups, window.order()), lastPlace(filter, place));
            } else {
                firstOfEach(groups, window, lastPlace(filter, place));
            }
        }
    }

    /** A shard can tell a group's partition only if that is made of the group's keys. */
    private void firstOfEach(Relation groups, Scalar.Window window, long count) {
        SortKey order = window.order().getFirst();
        List<Scalar> values = Stream.concat(Stream.of(order.value()), window.partition().stream())
                .toList();
        merged(values, List.of(), groups).ifPresent(merged -> {
            List<Scalar> keys = List.copyOf(Binding.variables(merged.groups.keys()));
            List<Integer> partition =
                    merged.values.stream().skip(1).map(keys::indexOf).distinct().toList();
            if (!partition.contains(-1)) {
                byAggregate(merged, order, count, partition);
            }
        });
    }

    /** The largest number that the filter lets a column have, or {@link Long#MAX_VALUE}. */
    static long lastPlace(Filter filter, Variable place) {
        return Scalars.conjuncts(filter.condition()).stream()
                .flatMap(condition -> Conditions.comparison(condition).stream())
                .filter(test ->
                        test.operand().equals(place) && Set.of("=", "<", "<=").contains(test.operator()))
                .mapToLong(test -> Math.max(0, ((Number) test.constant()).longValue()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void having(Filter filter) {
        merged(List.of(), List.of(), filter).ifPresent(merged -> {
            List<Gathering.Floor> floors =
                    floors(merged).stream().filter(floor -> floor.least() > 0).toList();
            if (!floors.isEmpty()) {
                gather(merged, new Gathering.Leaders(null, 0, floors));
            }
        });
    }

    /** Those of the conditions that ask a sum to reach a constant. */
    private static List<Gathering.Floor> floors(Merged merged) {
        return merged.conditions.stream()
                .flatMap(condition -> Conditions.comparison(condition).or(() -> unlessThin(condition)).stream())
                .filter(test -> test.operator().startsWith(">")
                        && test.constant() instanceof Number bound
                        && Double.isFinite(bound.doubleValue()))
                .flatMap(test -> Trend.of(test.operand())
                        .filter(trend -> trend.divisor() == null && merged.isSum(trend.total()))
                        .map(trend -> floor(merged.columnOf(trend.total()), trend, test))
                        .stream())
                .toList();
    }

    /** A variant that leaves thin groups out has {@code if(rows < 10, false, true)}, where the count is never NULL. */
    private static Optional<Conditions.Comparison> unlessThin(Scalar condition) {
        return condition instanceof Scalar.Call call
                        && FinalFunction.IF.is(call)
                        && call.arguments().getLast().equals(Scalar.Constant.TRUE)
                        && Conditions.neverHolds(call.arguments().get(1))
                ? Conditions.comparison(call.arguments().getFirst())
                        .filter(test -> test.operator().equals("<"))
                        .map(test -> new Conditions.Comparison(test.operand(), ">=", test.constant()))
                : Optional.empty();
    }

    private static Gathering.Floor floor(int column, Trend trend, Conditions.Comparison test) {
        double bound = ((Number) test.constant()).doubleValue();
        double edge = bound / trend.factor();
        if (trend.slack() == 0
                && trend.total().type().isInteger()
                && trend.factor() % 1 == 0
                && bound % 1 == 0
                && Math.abs(bound) < 1e12) {
            double least = test.operator().equals(">") ? Math.floor(edge) + 1 : Math.ceil(edge);
            return new Gathering.Floor(column, least, least);
        }
        double doubt = trend.slack() / trend.factor() + Math.abs(edge) * Gathering.MARGIN;
        return new Gathering.Floor(column, edge - doubt, Math.nextUp(edge + doubt));
    }

    /** The source cannot be read twice at one time. */
    private void gather(Merged merged, Gathering.Leaders leaders) {
        Read.Partial read = merged.read;
        if (read.rate() == null || !GroupKeys.canIdentify(read.fragment())) {
            return;
        }
        reads.replace(read.with(
                read.gathering() instanceof Gathering.Summarized states
                        ? new Gathering.Summarized(states.stateCount(), states.summaries(), states.subsets(), leaders)
                        : leaders));
    }

    private static boolean canRank(SqlType type) {
        return Numbers.isNumber(type) || type.is(PgType.TIMESTAMP) || type.is(PgType.TIMESTAMPTZ);
    }
}
