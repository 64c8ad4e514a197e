package io.minitable.planner;

import com.google.common.base.Suppliers;
import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.planner.AggregateBeforeJoin.Grouped;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans a query so that an aggregate, or a top list, above joins and subqueries runs beside the rows of one sample. The
 * other inputs become {@link Side sides}.
 *
 * <pre>
 * Aggregation(Join[a.k = b.k AND a.x &gt; b.y](sample a, b))  →  Aggregation(Filter[a.x &gt; b.y](Join[a.k = b.k](a, side)))
 * </pre>
 */
public final class BroadcastJoins {
    private final Variables variables;
    private final Function<Scan, Origin> origins;
    private final Set<Scan> dimensions;
    private final SideDrafts drafts;
    private final KeepDimensions keeper;
    private final TimeGrids grids;
    private final JoinBySteps steps;
    private final AggregateMatches matches;
    private final boolean sendsGroups;

    private BroadcastJoins(
            Relation query,
            Variables variables,
            Function<Scan, Origin> origins,
            Set<Scan> dimensions,
            boolean sendsGroups) {
        this.grids = new TimeGrids(query);
        this.steps = new JoinBySteps(variables);
        this.matches = new AggregateMatches(this::isSampled, grids, variables);
        this.sendsGroups = sendsGroups;
        this.dimensions = dimensions;
        this.variables = variables;
        this.origins = origins;
        this.drafts = new SideDrafts(variables, this::isSampled, sendsGroups);
        this.keeper = new KeepDimensions(
                variables, dimensions.stream().map(Scan::table).collect(Collectors.toSet()));
    }

    /**
     * A plan with the same answer as that of {@link Plan#of}, if the query has a join, a subquery or a window over sampled rows.
     *
     * @param sendsGroups false once the groups of a sample have proved too many for a side
     */
    public static Optional<JoinedPlan> plan(
            Relation query,
            Variables variables,
            Function<Scan, Origin> origins,
            Set<Scan> dimensions,
            boolean sendsGroups) {
        var joins = new BroadcastJoins(query, variables, origins, dimensions, sendsGroups);
        return Trees.contains(query, joins::mayJoin) ? Optional.of(joins.joined(query, List.of())) : Optional.empty();
    }

    private boolean mayJoin(Relation operator) {
        return operator instanceof Join
                || Trees.hasScalar(operator, Scalar.Subquery.class::isInstance)
                || (operator instanceof Relation.Windowing
                        && AggregateBeforeJoin.listedSamples(operator, this::isSampled) > 0);
    }

    private JoinedPlan joined(Relation written, List<Variant> variants) {
        var sameRows = new JoinSameRow(origins);
        Relation query = Trees.rewrite(
                written,
                operator -> operator instanceof Join join && isOfSamples(join)
                        ? sameRows.apply(join).orElse(join)
                        : operator);
        Plan plan = Plan.of(rewrite(query, variants), variables, origins);
        boolean leavesJoinAtGateway = Trees.contains(plan.finalQuery(), SideDrafts::isLeaf);
        return keeper.apply(leavesJoinAtGateway ? new JoinedPlan(Plan.of(query, variables, origins)) : withSides(plan));
    }

    private boolean isOfSamples(Join join) {
        return AggregateBeforeJoin.listedSamples(join, this::isSampled) == 2;
    }

    private boolean isSampled(Scan scan) {
        return scan.table() instanceof Table.Stored
                && origins.apply(scan) instanceof Origin.Sample
                && !dimensions.contains(scan);
    }

    private Relation rewrite(Relation written, List<Variant> above) {
        Relation relation = sendsGroups ? matches.inSubqueries(written) : written;
        List<Variant> variants = Stream.concat(above.stream(), Probe.variantsAt(relation).stream())
                .distinct()
                .toList();
        Optional<Relation> pushed = switch (relation) {
            case Aggregation groups ->
                besideOwnGroups(groups, variants)
                        .or(() -> ofEachBranch(groups, variants))
                        .or(() -> ofMatches(groups, variants))
                        .or(() -> aggregated(groups, groups, variants));
            case Limit limit
            when limit.input() instanceof Sort sort ->
                overPipeline(sort, variants)
                        .or(() -> JoinOwnGroups.apply(sort, this::isSampled, variables)
                                .flatMap(forms -> overPipeline(forms.forShards(), variants)))
                        .<Relation>map(sorted -> new Project(
                                new Limit(sorted, limit.count(), limit.offset()), Binding.passThrough(limit.columns())))
                        .or(() -> FirstRowsOfEachKey.apply(limit, sort, this::isSampled, variables));
            default -> Optional.empty();
        };
        return pushed.orElseGet(() -> Trees.mapChildren(relation, child -> rewrite(child, variants)));
    }

    private Optional<Relation> besideOwnGroups(Aggregation groups, List<Variant> variants) {
        return JoinOwnGroups.apply(groups, this::isSampled, variables)
                .flatMap(forms -> forms.forGateway() instanceof Aggregation forGateway
                        ? aggregated(forGateway, forms.forShards(), variants)
                        : Optional.of(rewrite(forms.forGateway(), variants)));
    }

    private Optional<Relation> ofEachBranch(Aggregation groups, List<Variant> variants) {
        var branches = new AggregateEachBranch(
                variables,
                (branch, _) -> AggregateBeforeJoin.listedSamples(branch, this::isSampled) == 1
                        && !Trees.containsScalar(branch, Probe::isMarker)
                        && !Trees.containsScalar(groups, Scalars::isVolatile));
        return Optional.of(groups)
                .filter(_ -> Trees.contains(groups, this::mayJoin))
                .map(branches::apply)
                .filter(Project.class::isInstance)
                .map(merged -> rewrite(merged, variants));
    }

    /** These joins may need sides of sampled groups, so they are given up with those. */
    private Optional<Relation> ofMatches(Aggregation groups, List<Variant> variants) {
        return !sendsGroups
                ? Optional.empty()
                : matches.ofOuterJoin(groups)
                        .map(split -> rewrite(split, variants))
                        .or(() -> RangeJoin.of(groups, this::isSampled, grids)
                                .flatMap(join -> slid(join, variants)
                                        .or(() -> steps.apply(join)
                                                .flatMap(stepped -> overPipeline(stepped, variants)))));
    }

    /** Only the merge of a read knows the edges of windows, so the early groups must be one that can be summarized. */
    private Optional<Relation> slid(RangeJoin join, List<Variant> variants) {
        return SlideWindows.apply(join, variables)
                .flatMap(slid -> overPipeline(slid.early(), variants)
                        .or(() -> Optional.of(slid.early()))
                        .map(Aggregation.class::cast)
                        .filter(early -> Pipeline.withSteps(early.input())
                                .filter(rows -> rows.canInline(early.scalars())
                                        && new Reads(variables, origins).canSummarize(rows, early.keys()))
                                .isPresent())
                        .map(early -> Trees.rewrite(
                                slid.relation(),
                                operator -> operator instanceof Join pairs
                                                && pairs.left().equals(slid.early())
                                        ? new Join(
                                                pairs.kind(),
                                                early,
                                                rewrite(pairs.right(), variants),
                                                pairs.condition())
                                        : operator)));
    }

    /**
     * Either the shards join each row and then group it, or they group the rows and the gateway joins the groups.
     *
     * @param forShards the same aggregation, in the form for the first way
     */
    private Optional<Relation> aggregated(Aggregation groups, Relation forShards, List<Variant> variants) {
        Supplier<Optional<Grouped>> groupFirst =
                Suppliers.memoize(() -> AggregateBeforeJoin.apply(groups, this::isSampled, grids, variables)
                        .or(() -> withSitesGrouped(groups)));
        Optional<EarlyGroups> early =
                Trees.scans(groups).stream().filter(this::isSampled).count() < 2
                        ? Optional.empty()
                        : groupFirst.get().map(grouped -> new EarlyGroups(grouped.early()));
        boolean groupsFirst = (joinsSeries(groups) && groupFirst.get().isPresent())
                || early.filter(own -> own.areFetchedAnywayBy(groups.input())).isPresent();
        Optional<Relation> joinFirst = groupsFirst ? Optional.empty() : overPipeline(forShards, variants);
        if (early.filter(EarlyGroups::areCoarse).isPresent()) {
            joinFirst.ifPresent(drafts::keepSmall);
        }
        return joinFirst.or(() -> groupFirst
                .get()
                .map(grouped -> Trees.mapChildren(grouped.relation(), child -> rewrite(child, variants))));
    }

    /** A shard would compare each row with every time of a series, so such a join is better made after the rows are grouped. Under a distinct count or a percentile, though, that would leave a group for each value. */
    private boolean joinsSeries(Aggregation groups) {
        return Trees.containsScalar(groups, scalar -> !grids.coarsened(scalar).equals(scalar))
                && Trees.scans(groups).size() == 1
                && groups.aggregates().stream().noneMatch(each -> Summaries.covers((Scalar.Aggregate) each.value()));
    }

    /** Of two samples that are joined, one by site is grouped first. A join of hosts' pages to each other would otherwise make every pair. */
    private Optional<Grouped> withSitesGrouped(Aggregation groups) {
        return Trees.scans(groups.input()).reversed().stream()
                .filter(scan -> scan.isBySite() && isSampled(scan))
                .flatMap(scan -> AggregateBeforeJoin.apply(groups, scan::equals, grids, variables).stream())
                .findFirst();
    }

    private Optional<Relation> overPipeline(Relation operator, List<Variant> variants) {
        return overRows(operator, variants)
                .filter(rewritten -> Trees.contains(rewritten, SideDrafts::isLeaf)
                        && Pipeline.withSteps(rewritten.inputs().getFirst())
                                .filter(pipeline -> rewritten.scalars().stream()
                                        .filter(scalar -> !SplitAggregates.isGrouping(scalar))
                                        .allMatch(pipeline::canCompute))
                                .isPresent());
    }

    private Optional<Relation> overRows(Relation operator, List<Variant> variants) {
        return rows(operator.inputs().getFirst(), variants)
                .map(input -> new JoinSubqueries(drafts, variables, variants, input).apply(operator));
    }

    /** The relation as operators over the rows of one sample, if all else in it can be sides. */
    private Optional<Relation> rows(Relation relation, List<Variant> variants) {
        return switch (relation) {
            case Scan scan -> Optional.of(relation).filter(_ -> isSampled(scan));
            case Filter _, Project _, Unnest _ -> overRows(relation, variants);

            case Join join -> {
                Optional<Relation> unpivoted = new Unpivot(variables).apply(join);
                if (unpivoted.isPresent()) {
                    yield rows(unpivoted.get(), variants);
                }
                List<Scalar> conditions = Scalars.conjuncts(join.condition());
                JoinKind kind = join.kind() == JoinKind.INNER ? JoinKind.INNER : JoinKind.LEFT;
                yield Optional.of(join.left())
                        .filter(_ -> !join.kind().keepsRight())
                        .flatMap(left -> rows(left, variants))
                        .flatMap(left -> attach(left, kind, join.right(), conditions, variants))
                        .or(() -> Optional.of(join.right())
                                .filter(right -> !join.kind().keepsLeft()
                                        && Trees.outerVariables(right).isEmpty())
                                .flatMap(right -> rows(right, variants))
                                .flatMap(right -> attach(right, kind, join.left(), conditions, variants)));
            }
            default -> Optional.empty();
        };
    }

    private Optional<Relation> attach(
            Relation rows, JoinKind kind, Relation other, List<Scalar> conditions, List<Variant> variants) {
        var lateral = new Join(kind, rows, other, Scalars.and(conditions));
        // A series could be unnested for each row, but where it stands by itself an equality finds the row's match at
        // once.
        boolean isLookedUp = Trees.outerVariables(other).isEmpty()
                && JoinKeys.of(conditions, other).partners().stream()
                        .anyMatch(partner -> !Trees.variables(partner).isEmpty());
        if (!isLookedUp && Pipeline.withSteps(lateral).isPresent()) {
            return Optional.of(lateral);
        }
        if (kind == JoinKind.INNER
                && other instanceof Join(JoinKind inner, Relation first, Relation second, Scalar condition)
                && inner == JoinKind.INNER
                && condition.equals(Constant.TRUE)) {
            // In FROM a, b, sample, the first two are not to be multiplied with each other.
            List<Scalar> early = new ArrayList<>();
            List<Scalar> late = new ArrayList<>();
            conditions.forEach(each ->
                    (Trees.variables(each).stream().anyMatch(second.columns()::contains) ? late : early).add(each));
            return attach(rows, kind, first, early, variants)
                    .flatMap(both -> attach(both, kind, second, late, variants));
        }
        JoinKeys on = JoinKeys.of(conditions, other);
        if (AggregateBeforeJoin.listedSamples(other, this::isSampled) > 0
                || (kind == JoinKind.LEFT && !on.rest().isEmpty())) {
            return Optional.empty();
        }
        return drafts.join(rows, kind, other, on, variants)
                .map(joined -> new JoinSubqueries(drafts, variables, variants, joined)
                        .apply(new Filter(joined, Scalars.and(on.rest()))));
    }

    /** Plans the sides that the reads join, with only the columns that they use. */
    private JoinedPlan withSides(Plan plan) {
        Map<String, NavigableSet<Integer>> kept = new LinkedHashMap<>();
        for (Read read : plan.reads()) {
            if (read instanceof Read.Partial partial) {
                Set<Variable> used = Trees.variables(partial.fragment()
                        .mapJoins(join -> join.withColumns(List.of()))
                        .scalars());
                for (Step.Join join : partial.fragment().joins()) {
                    IntStream.range(0, join.columns().size())
                            .filter(i -> i < Math.max(1, join.keys().size())
                                    || used.contains(join.columns().get(i)))
                            .forEach(kept.computeIfAbsent(join.side().name(), _ -> new TreeSet<>())::add);
                }
            }
        }
        UnaryOperator<Fragment> narrowed = fragment -> fragment.mapJoins(
                join -> join.withColumns(kept.getOrDefault(join.side().name(), new TreeSet<>()).stream()
                        .map(join.columns()::get)
                        .toList()));
        return new JoinedPlan(
                new JoinedPlan(plan).mapFragments(narrowed),
                kept.entrySet().stream()
                        .map(side -> side(side.getKey(), side.getValue()))
                        .toList());
    }

    private Side side(String name, NavigableSet<Integer> positions) {
        SideDrafts.Draft draft = drafts.named(name);
        List<Variable> columns = draft.rows().columns();
        Relation rows = SideDrafts.asStored(
                draft.rows(),
                positions.headSet(columns.size()).stream().map(columns::get).toList(),
                variables);
        return isOfDimensions(rows)
                ? new Side(name, new JoinedPlan(CanonicalPlan.of(Plan.of(rows, variables, origins))), draft.use(), true)
                : new Side(name, joined(rows, draft.use().variants()), draft.use(), false);
    }

    private boolean isOfDimensions(Relation side) {
        List<Scan> scans = Trees.scans(side);
        return !scans.isEmpty()
                && scans.stream().allMatch(scan -> scan.table() instanceof Table.Stored && !isSampled(scan))
                && !Trees.containsScalar(side, Scalars::isVolatile);
    }
}
