package io.minitable.estimate;

import com.google.common.collect.Streams;
import io.minitable.core.Sampling;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.SettleCommonTables;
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
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which scans of a query read a sample by site. An operator <em>uses</em> a sample's key if it stays within one value of it:
 * it groups, partitions or joins by that. Each sample of a table is followed up to the first aggregation across its keys, and there
 * the one whose key was used most is taken. Rows win a tie.
 *
 * <pre>
 * SELECT avg(n) FROM (SELECT count(*) n FROM docs GROUP BY host) t    docs by host: its key is used once, that of rows never
 * SELECT count(*) FROM docs JOIN links ON src = url                   docs by rows and links by src: no other pair meets on its keys
 * </pre>
 *
 * It only proposes. The {@link Estimator} judges the result as it does any query, so a poor choice is refused, and never believed.
 */
public final class SitePlanner {
    /** A correlated subquery is visited for each way to read the rows around it. Past this, no more ways are followed. */
    private static final int MAX_VISITS = 5_000;

    private static final int MAX_WAYS = 8;

    private final Tables tables;
    private final Variables variables;
    private final boolean mixes;
    private final IdentityHashMap<Relation, Choices> uncorrelated = new IdentityHashMap<>();
    private int visits;

    /** What the query's tables offer. */
    public interface Tables {
        /** The kinds of its samples, with that of rows first. */
        List<Sampling> samplingsOf(Table.Stored table);

        /** Whether all its rows can be joined to a sample of another. */
        boolean isWhole(Table.Stored table);
    }

    /** How much of a query is taken from sites. */
    public enum Extent {
        /** Each figure comes from the sample that suits it. A listing takes sites only for the sake of its windows. */
        WHERE_BETTER,
        /** An aggregation that needs sites takes all its figures from them. */
        WHOLE_AGGREGATIONS,
        /** So does a listing, which then has only the sampled sites. */
        LISTINGS_TOO
    }

    /**
     * One way to read a relation as the rows of some sampled keys.
     *
     * @param rows has the key among its columns, even if the query has dropped it
     * @param isRanked whether they are sorted by something else, so that the first of them are unlikely to be sampled
     */
    record Way(Relation rows, RowKey key, int uses, boolean isRanked) {
        Way with(Relation newRows, RowKey newKey) {
            return new Way(newRows, newKey, uses, isRanked);
        }

        Way used(int times) {
            return new Way(rows, key, uses + times, isRanked);
        }
    }

    /** @param plain the relation as it is read if nothing above it needs sites */
    private record Choices(Relation plain, List<Way> ways) {}

    /** The rows that a subquery is evaluated for, and whether it has turned out to stay within each one's key. */
    private record Outer(RowKey key, AtomicBoolean isUsed) {
        Outer(Way way) {
            this(way.key, new AtomicBoolean());
        }

        int uses() {
            return isUsed.get() ? 1 : 0;
        }
    }

    private SitePlanner(Tables tables, Variables variables, boolean mixes) {
        this.tables = tables;
        this.variables = variables;
        this.mixes = mixes;
    }

    /** The query with some of its scans by site. Empty if none gains by that. */
    public static Optional<Relation> plan(Relation query, Variables variables, Tables tables, Extent extent) {
        Choices result = new SitePlanner(tables, variables, extent == Extent.WHERE_BETTER)
                .visit(PushFiltersDown.apply(SettleCommonTables.apply(query)), List.of());
        Relation planned = best(result.ways, result.plain, Way::uses)
                .filter(way -> !way.isRanked && (extent == Extent.LISTINGS_TOO || listsWindows(query)))
                .map(way -> Carried.dropped(way.rows, query))
                .orElse(result.plain);
        return Optional.of(planned).filter(_ -> !siteScans(query).containsAll(siteScans(planned)));
    }

    /** Whether a plan adds up amounts over sites. The largest sites then count most, and a sample of rows has a share of each. */
    public static boolean weighsSites(Relation plan) {
        return Trees.contains(
                plan,
                operator -> operator instanceof Aggregation across
                        && Trees.contains(
                                across.input(),
                                below -> below instanceof Aggregation
                                        && !siteScans(below).isEmpty())
                        && across.aggregates().stream()
                                .anyMatch(figure -> RowAggregates.addsUpAmounts((Aggregate) figure.value())));
    }

    private static boolean listsWindows(Relation query) {
        return Trees.contains(query, Windowing.class::isInstance)
                && !Trees.contains(query, Aggregation.class::isInstance);
    }

    /** The first way with the highest score, unless the plain relation is as good. */
    static Optional<Way> best(List<Way> ways, Relation plain, ToIntFunction<Way> score) {
        return ways.stream()
                .filter(way -> score.applyAsInt(way) > 0)
                .reduce((first, next) -> score.applyAsInt(next) > score.applyAsInt(first) ? next : first)
                .filter(way -> !siteScans(plain).containsAll(siteScans(way.rows)));
    }

    private static List<Scan> siteScans(Relation rows) {
        return Trees.scans(rows).stream().filter(Scan::isBySite).toList();
    }

    private Choices visit(Relation relation, List<Outer> outers) {
        Choices choices = switch (relation) {
            case Scan scan -> new Choices(scan, waysOf(scan));
            case Join join -> join(join, outers);
            case SetOperation operation -> setOperation(operation, outers);
            case Relation.Recursion _ -> new Choices(relation, List.of());
            default ->
                relation.inputs().size() == 1
                        ? overInput(relation, outers)
                        : new Choices(withSubqueries(relation, outers, null), List.of());
        };
        return new Choices(
                choices.plain,
                choices.ways.stream()
                        .sorted(Comparator.comparing(
                                way -> !siteScans(choices.plain).containsAll(siteScans(way.rows))))
                        .limit(++visits > MAX_VISITS ? 0 : MAX_WAYS)
                        .toList());
    }

    /** A table without a sample of rows needs its sites for everything. */
    private List<Way> waysOf(Scan scan) {
        if (!(scan.table() instanceof Table.Stored table) || scan.samplePercent() != null) {
            return List.of();
        }
        List<Sampling> samplings = tables.samplingsOf(table);
        return samplings.stream()
                .map(by -> new Way(
                        scan.sampledBy(by),
                        RowKey.ofSample(scan, table.sampledBy(by)),
                        samplings.contains(Sampling.ROWS) ? 0 : 1,
                        false))
                .toList();
    }

    private Choices overInput(Relation operator, List<Outer> outers) {
        Choices input = visit(operator.inputs().getFirst(), outers);
        Relation plain = withSubqueries(operator, outers, null).map(_ -> input.plain, scalar -> scalar);
        List<Way> ways = new ArrayList<>();
        for (Way way : input.ways) {
            var rows = new Outer(way);
            Relation applied = withSubqueries(operator, Trees.append(outers, rows), rows);
            ways.add(way.with(applied.map(_ -> way.rows, scalar -> scalar), way.key)
                    .used(rows.uses()));
        }
        if (operator instanceof Filter filter && !isWhole(input.plain)) {
            for (Way way : ways) {
                for (Outer outer : outers) {
                    if (way.key.isEquatedWith(outer.key, Scalars.conjuncts(filter.condition()))) {
                        outer.isUsed.set(true);
                        return new Choices(Carried.dropped(way.rows, operator), List.of());
                    }
                }
            }
        }
        return new Choices(
                plain instanceof Aggregation groups
                        ? new SiteAggregates(
                                        groups,
                                        ways.stream()
                                                .filter(way -> passed(way).isEmpty())
                                                .toList(),
                                        mixes,
                                        variables)
                                .apply()
                        : plain,
                ways.stream().flatMap(way -> passed(way).stream()).toList());
    }

    /** The way after its topmost operator, if that leaves rows of sampled keys. It comes with the key of the operator's input. */
    private Optional<Way> passed(Way way) {
        RowKey key = way.key;
        return switch (way.rows) {
            case Filter filter
            when CommonUse.at(filter).isPresent() ->
                Optional.of(way).filter(_ -> !Trees.containsScalar(filter, Scalars::isVolatile));
            case Filter filter -> {
                // One named site is hardly ever sampled.
                RowKey given = key.given(Scalars.conjuncts(filter.condition()));
                yield Optional.of(way.with(filter, given)).filter(_ -> !given.followsFrom(List.of()));
            }
            case Project project -> {
                List<Binding> columns = withKey(project.bindings(), key);
                yield Optional.of(way.with(new Project(project.input(), columns), key.projected(columns)));
            }
            case Aggregation groups -> {
                if (!groups.groupingSets().isEmpty()
                        || !key.followsFrom(
                                groups.keys().stream().map(Binding::value).toList())) {
                    yield Optional.empty();
                }
                List<Binding> keys = withKey(groups.keys(), key);
                yield Optional.of(new Way(
                        new Aggregation(groups.input(), keys, List.of(), groups.aggregates()),
                        key.grouped(keys),
                        way.uses + 1,
                        false));
            }
            case Windowing windowing -> {
                List<Window> across = windowing.windows().stream()
                        .map(column -> (Window) column.value())
                        .filter(window -> !key.followsFrom(window.partition()))
                        .toList();
                yield Optional.of(way.used(across.size() < windowing.windows().size() ? 1 : 0))
                        .filter(_ -> across.stream()
                                .noneMatch(window -> ScaleWindows.RANKS.contains(
                                        window.function().name())));
            }
            case Sort sort ->
                Optional.of(new Way(
                        sort,
                        key,
                        way.uses,
                        !key.mayFollowFrom(List.of(sort.keys().getFirst().value()))));
            case Limit _ -> Optional.of(way).filter(_ -> !way.isRanked);
            case Unnest unnest -> Optional.of(way.with(unnest, key.repeated()));
            default -> Optional.empty();
        };
    }

    /** The columns, and then those of the key that they lack. */
    private List<Binding> withKey(List<Binding> columns, RowKey key) {
        return Stream.concat(
                        columns.stream(),
                        key.parts().stream()
                                .filter(part -> columns.stream().noneMatch(column -> part.isHeldBy(column.value())))
                                .map(part -> variables.bind("site", part.value())))
                .toList();
    }

    /** The operator with its subqueries planned. A list that holds the key of its own {@code rows} is read in step with them. */
    private Relation withSubqueries(Relation operator, List<Outer> outers, @Nullable Outer rows) {
        return operator.map(
                input -> input,
                scalar -> Trees.replace(scalar, part -> {
                    if (!(part instanceof Subquery subquery)) {
                        return part;
                    }
                    Relation written = subquery.relation();
                    Choices inner = visitInner(written, outers);
                    if (rows != null && RowPath.isMembership(subquery) && !isWhole(written)) {
                        for (Way way : inner.ways) {
                            if (rows.key.isEquatedWith(
                                    way.key, RowKey.equalities(subquery.operands(), written.columns()))) {
                                rows.isUsed.set(true);
                                return subquery.withRelation(Carried.dropped(way.rows, written));
                            }
                        }
                    }
                    return subquery.withRelation(inner.plain);
                }));
    }

    private Choices visitInner(Relation inner, List<Outer> outers) {
        if (!Trees.outerVariables(inner).isEmpty()) {
            return visit(inner, outers);
        }
        Choices known = uncorrelated.get(inner);
        if (known == null) {
            known = visit(inner, List.of());
            uncorrelated.put(inner, known);
        }
        return known;
    }

    private boolean isWhole(Relation rows) {
        return Trees.scans(rows).stream()
                .allMatch(scan -> !(scan.table() instanceof Table.Stored table) || tables.isWhole(table));
    }

    private Choices join(Join join, List<Outer> outers) {
        JoinKind kind = join.kind();
        List<Scalar> conditions = Scalars.conjuncts(join.condition());
        List<Scalar> given = kind == JoinKind.INNER ? conditions : List.of();
        BinaryOperator<Relation> joined = (one, other) -> new Join(kind, one, other, join.condition());
        Choices left = visit(join.left(), outers);
        Choices right = visitInner(join.right(), outers);
        boolean isLeftKnown = !kind.keepsLeft() && (left.ways.isEmpty() || isWhole(left.plain));
        boolean isRightKnown = !kind.keepsRight() && (right.ways.isEmpty() || isWhole(right.plain));
        List<Way> ways = new ArrayList<>();
        for (Way way : left.ways) {
            var rows = new Outer(way);
            Choices lateral = visitInner(join.right(), Trees.append(outers, rows));
            if (isRightKnown || rows.isUsed.get()) {
                ways.add(way.with(
                                joined.apply(way.rows, lateral.plain),
                                beside(way.key, join.right()).given(given))
                        .used(rows.uses()));
            } else if (!isLeftKnown) {
                right.ways.stream()
                        .filter(other -> way.key.isEquatedWith(other.key, conditions))
                        .forEach(other -> ways.add(way.with(
                                        joined.apply(way.rows, other.rows),
                                        CheckJoins.commonKey(kind, way.key, other.key)
                                                .given(given))
                                .used(other.uses + 1)));
            }
        }
        if (isLeftKnown) {
            right.ways.forEach(way -> ways.add(way.with(
                    joined.apply(left.plain, way.rows),
                    beside(way.key, join.left()).given(given))));
        }
        return new Choices(joined.apply(left.plain, right.plain), ways);
    }

    private static RowKey beside(RowKey key, Relation otherSide) {
        return Terms.isSingleRow(otherSide) ? key : key.repeated();
    }

    private Choices setOperation(SetOperation operation, List<Outer> outers) {
        Choices left = visit(operation.left(), outers);
        Choices right = visit(operation.right(), outers);
        BinaryOperator<Relation> combined = (one, other) -> new SetOperation(
                operation.operator(),
                operation.all(),
                Carried.dropped(one, operation.left()),
                Carried.dropped(other, operation.right()),
                operation.columns());
        List<Scalar> compared =
                RowKey.equalities(operation.left().columns(), operation.right().columns());
        List<Binding> renaming = Streams.zip(
                        operation.columns().stream(), operation.left().columns().stream(), Binding::new)
                .toList();
        List<Way> ways = new ArrayList<>();
        for (Way way : left.ways) {
            RowKey key = CheckJoins.combinedKey(operation, way.key, renaming);
            right.ways.stream()
                    .filter(other -> key.isInColumns() && way.key.isEquatedWith(other.key, compared))
                    .forEach(other -> ways.add(way.with(combined.apply(way.rows, other.rows), key)
                            .used(other.uses + (Companions.isUnionAll(operation) ? 0 : 1))));
        }
        return new Choices(combined.apply(left.plain, right.plain), ways);
    }
}
