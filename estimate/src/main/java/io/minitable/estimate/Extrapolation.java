package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Limits how far a distinct count, or a total across sites, is taken beyond what was seen. Tables in which those differ severalfold give the
 * same sample, so no estimator is right for all. Unless its bounds are shown too, such a figure is <em>bounded</em> only if they lie within
 * twofold of it.
 *
 * <p>An unbounded figure of the whole table has the query refused. So does a group's that decides anything: a condition, a join, another
 * aggregate or a place in a top list. Where it is only shown, it is NULL, and so is whatever is computed from it. A distinct count of sites is a fair
 * count, so it is only <em>rough</em>: conditions, windows and top lists may go by it, and have their own checks.
 */
final class Extrapolation extends Companions {
    private static final double MOST_TIMES_OFF = 2;

    // The values of a figure's companion.
    private static final long UNBOUNDED = 0;
    private static final long ROUGH = 1;
    private static final long BOUNDED = 2;

    private static final String MARKER = "minitable_extrapolated";

    Extrapolation(Variables variables) {
        super(variables);
    }

    /** No group has more values than its table. One that was seen to have more proves the survey of that table wrong. */
    static Scalar atMost(Scalar count, Scalar seen, long inTable) {
        Scalar most = Numbers.whole(inTable);
        Scalar isTooMany = Scalars.call("and", Reals.compare(seen, "<=", most), Reals.compare(count, ">", most));
        return Numbers.stored(Numbers.choice(isTooMany, most, count), count.type());
    }

    /** Whether it is a total or a mean in which a site counts by its size. The mean of the sites' own means or shares is not. */
    static boolean weighsSitesBySize(Aggregate function, Lineage rows, List<Scalar> shared, Scaling scaling) {
        Figures figures = scaling.inquiry().figures();
        return Exposure.of(function, rows, shared, scaling) == Exposure.LARGE_SITES
                && (ScaleAggregates.TOTALS.contains(function.name())
                        || (function.name().equals("avg")
                                && (!rows.key().isUniqueWithin(shared)
                                        || figures.isTotal(function.arguments().getFirst())
                                        || figures.mayGrow(function.arguments().getFirst()))));
    }

    /** Whether both bounds lie between half and twice the estimate. An open one does not. */
    static Scalar isWithinTwofold(Function<Side, Scalar> bound, Scalar estimate) {
        Scalar less = Reals.over(estimate, Numbers.real(MOST_TIMES_OFF));
        Scalar more = Reals.times(estimate, Numbers.real(MOST_TIMES_OFF));
        return Logic.all(
                Reals.compare(bound.apply(Side.LOW), ">=", Reals.call("least", less, more)),
                Reals.compare(bound.apply(Side.HIGH), "<=", Reals.call("greatest", less, more)));
    }

    /** A figure whose fate {@link #apply} settles once all its uses are known. That of the whole table is settled at once. */
    static Scalar checked(Scalar figure, Scalar isBounded, boolean isOfWholeTable) {
        return checked(figure, isBounded, UNBOUNDED, isOfWholeTable);
    }

    static Scalar checkedCountOfSites(Scalar count, Function<Side, Scalar> bound, boolean isOfWholeTable) {
        return checked(count, isWithinTwofold(bound, count), ROUGH, isOfWholeTable);
    }

    private static Scalar checked(Scalar figure, Scalar isBounded, long otherwise, boolean isOfWholeTable) {
        Scalar companion = Numbers.choice(isBounded, Numbers.whole(BOUNDED), Numbers.whole(otherwise));
        return isOfWholeTable
                ? required(figure, companion, BOUNDED)
                : new Call(MARKER, List.of(figure, companion), figure.type());
    }

    /** The value, which has the query refused unless the companion is at least this. */
    private static Scalar required(Scalar value, Scalar companion, long least) {
        return unless(companion, least, Refusal.UNBOUNDED_FIGURE.raised(value.type()), value);
    }

    private static Scalar unless(Scalar companion, long least, Scalar otherwise, Scalar value) {
        return Numbers.choice(Reals.compare(companion, "<", Numbers.whole(least)), otherwise, value);
    }

    static boolean isMarked(Scalar value) {
        return value instanceof Call call && call.name().equals(MARKER);
    }

    /** The query without the markers. */
    Relation apply(Relation query) {
        if (!Trees.containsScalar(query, Extrapolation::isMarked)) {
            return query;
        }
        Set<Variable> used = Uses.columnsIn(query);
        Set<Variable> passedOn = Uses.passedOnIn(query);
        Relation checked = Trees.rewrite(
                query,
                operator -> operator instanceof Project project
                        ? new Project(
                                project.input(),
                                project.bindings().stream()
                                        .map(column -> used.contains(column.variable())
                                                ? required(
                                                        column, passedOn.contains(column.variable()) ? BOUNDED : ROUGH)
                                                : column)
                                        .toList())
                        : operator);
        return Trees.replaceAll(
                shown(checked), part -> isMarked(part) ? part.children().getFirst() : part);
    }

    private static Binding required(Binding column, long least) {
        return new Binding(column.variable(), Trees.replace(column.value(), part -> {
            if (!isMarked(part)) {
                return part;
            }
            Scalar companion = part.children().getLast();
            return new Call(
                    MARKER, List.of(required(part.children().getFirst(), companion, least), companion), part.type());
        }));
    }

    /** Only the groups that have won a place must be bounded in what they won it by. */
    private Relation shown(Relation query) {
        Relation rows = Uses.topListOf(query)
                .map(top -> Trees.rewrite(query, operator -> operator.equals(top) ? withWinnersBounded(top) : operator))
                .orElse(query);
        List<Binding> columns = new ArrayList<>();
        for (Variable column : query.columns()) {
            Widened widened = of(rows, Set.of(column));
            rows = widened.rows();
            columns.add(
                    widened.companions().isEmpty()
                            ? new Binding(column, column)
                            : variables.bind(
                                    column.name(),
                                    unless(widened.least(), BOUNDED, new Constant(null, column.type()), column)));
        }
        // A projection at the top is changed in place, since it shares its SELECT with the query's order.
        Project top =
                rows instanceof Project project ? project : new Project(rows, Binding.passThrough(rows.columns()));
        Map<Variable, Scalar> definitions = Trees.definitions(top.bindings());
        return new Project(top.input(), columns).map(input -> input, value -> Trees.substitute(value, definitions));
    }

    private Relation withWinnersBounded(Limit top) {
        Widened winners = of(top, Uses.rankOf(top));
        return winners.companions().isEmpty()
                ? top
                : new Project(
                        new Filter(winners.rows(), required(Constant.TRUE, winners.least(), ROUGH)),
                        Binding.passThrough(top.columns()));
    }

    @Override
    void read(Scalar figure, List<Scalar> companions, Set<Variable> columns) {
        if (isMarked(figure)) {
            companions.add(figure.children().getLast());
        } else if (figure instanceof Variable column) {
            columns.add(column);
        } else {
            figure.children().forEach(part -> read(part, companions, columns));
        }
    }

    @Override
    Widened ofAggregates(Aggregation groups, Set<Variable> figures) {
        return Widened.not(groups);
    }

    @Override
    List<Scalar> ofShared(Set<Variable> figures) {
        return List.of();
    }

    @Override
    Scalar orMissing(Scalar isBounded, Relation padded) {
        // A group without a sampled site may still have several, of any size.
        return Trees.scans(padded).stream().anyMatch(Relation.Scan::hasSitesOfAnySize)
                ? Scalars.call("coalesce", isBounded, Numbers.whole(ROUGH))
                : isBounded;
    }
}
