package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Limits how far a distinct count is taken beyond the values that were seen. It is <em>unbounded</em> if tables with far more
 * values and with far fewer would give the same sample. Such a count of the whole table has the query refused. So does a group's
 * that decides anything: a condition, a join, another aggregate or a place in a top list. Where it is only shown, it is NULL, and
 * so is whatever is computed from it. Its {@linkplain Companions companion} is 0, and that of a bounded one 1.
 */
final class Extrapolation extends Companions {
    /** How many times its low bound a count's high one may be. */
    private static final int WIDEST = 16;

    private static final String MARKER = "minitable_distinct count";

    Extrapolation(Variables variables) {
        super(variables);
    }

    /** No group has more values than its table. One that was seen to have more proves the survey of that table wrong. */
    static Scalar atMost(Scalar count, Scalar seen, long inTable) {
        Scalar most = Numbers.whole(inTable);
        Scalar isTooMany = Scalars.call("and", Reals.compare(seen, "<=", most), Reals.compare(count, ">", most));
        return Numbers.stored(Numbers.choice(isTooMany, most, count), count.type());
    }

    /**
     * The companion of a count. A handful of values get the notice about few rows instead. If none was seen only once, nothing is
     * extrapolated, and only values that are too rare to be sampled are missing.
     */
    static Scalar isBounded(Scalar seen, Scalar seenOnce, Scalar low, Scalar high) {
        Scalar isTooWide = Scalars.call(
                "and",
                Reals.compare(seen, ">=", ThinGroups.ROWS),
                Reals.compare(seenOnce, ">", 0),
                Reals.compare(Reals.call("floor", Reals.over(high, Numbers.real(WIDEST))), ">", low));
        return Numbers.choice(isTooWide, Numbers.whole(0), Numbers.whole(1));
    }

    /** The value, which has the query refused unless that count is bounded. */
    static Scalar required(Scalar value, Scalar isBounded) {
        return unless(isBounded, Refusal.TOO_FEW_REPEATS.raised(value.type()), value);
    }

    private static Scalar unless(Scalar isBounded, Scalar otherwise, Scalar value) {
        return Numbers.choice(Reals.compare(isBounded, "=", 0), otherwise, value);
    }

    /** A group's count, whose fate {@link #apply} settles once all its uses are known. */
    static Scalar marked(Scalar count, Scalar isBounded) {
        return new Call(MARKER, List.of(count, isBounded), count.type());
    }

    static boolean isMarked(Scalar value) {
        return value instanceof Call call && call.name().equals(MARKER);
    }

    /** The query without the markers. */
    Relation apply(Relation query) {
        if (!Trees.containsScalar(query, Extrapolation::isMarked)) {
            return query;
        }
        Set<Variable> used = usedIn(query);
        Relation checked = Trees.rewrite(
                query,
                operator -> operator instanceof Project project
                        ? new Project(
                                project.input(),
                                project.bindings().stream()
                                        .map(column -> used.contains(column.variable()) ? required(column) : column)
                                        .toList())
                        : operator);
        return Trees.replaceAll(
                shown(checked), part -> isMarked(part) ? part.children().getFirst() : part);
    }

    private static Binding required(Binding column) {
        return new Binding(
                column.variable(),
                Trees.replace(
                        column.value(),
                        part -> isMarked(part)
                                ? required(
                                        part.children().getFirst(),
                                        part.children().getLast())
                                : part));
    }

    /** The columns that decide something, or that the answer shows by a way that no companion takes. */
    private static Set<Variable> usedIn(Relation query) {
        Set<Variable> used = new HashSet<>();
        Optional<Limit> outermost = topListOf(query);
        for (Relation operator : Trees.operators(query).reversed()) {
            Relation _ = Trees.mapSubqueries(operator, inner -> {
                used.addAll(inner.columns());
                used.addAll(Trees.outerVariables(inner));
                return inner;
            });
            switch (operator) {
                case Project project ->
                    project.bindings().stream()
                            .filter(column -> used.contains(column.variable()))
                            .forEach(column -> used.addAll(Trees.variables(column.value())));
                case SetOperation set ->
                    set.inputs()
                            .forEach(branch ->
                                    used.addAll(isUnionAll(set) ? inBranch(set, branch, used) : branch.columns()));
                case Limit limit when !outermost.equals(Optional.of(limit)) -> used.addAll(rankOf(limit));
                case Join join -> {
                    used.addAll(Trees.variables(join.condition()));
                    used.addAll(Trees.outerVariables(join.right()));
                }
                case Limit _, Sort _ -> {}
                case Filter _ when Probe.at(operator).isPresent() -> {}
                case Filter _ when CommonUse.at(operator).isPresent() -> used.addAll(operator.columns());
                default -> used.addAll(Trees.variables(operator.scalars()));
            }
        }
        return used;
    }

    /** The limit that picks the answer's own rows. */
    private static Optional<Limit> topListOf(Relation rows) {
        return switch (rows) {
            case Limit limit -> Optional.of(limit);
            case Project _, Sort _, Filter _ -> topListOf(rows.inputs().getFirst());
            default -> Optional.empty();
        };
    }

    /** What a top list goes by. Tools put a high limit on every query, which makes no top list. */
    private static Set<Variable> rankOf(Limit limit) {
        return limit.count() < TopLists.MOST_PLACES && limit.input() instanceof Sort sort
                ? Trees.variables(sort.keys().getFirst().value())
                : Set.of();
    }

    /** Only the groups that have won a place must be bounded in what they won it by. */
    private Relation shown(Relation query) {
        Relation rows = topListOf(query)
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
                                    column.name(), unless(widened.least(), new Constant(null, column.type()), column)));
        }
        // A projection at the top is changed in place, since it shares its SELECT with the query's order.
        Project top =
                rows instanceof Project project ? project : new Project(rows, Binding.passThrough(rows.columns()));
        Map<Variable, Scalar> definitions = Trees.definitions(top.bindings());
        return new Project(top.input(), columns).map(input -> input, value -> Trees.substitute(value, definitions));
    }

    private Relation withWinnersBounded(Limit top) {
        Widened winners = of(top, rankOf(top));
        return winners.companions().isEmpty()
                ? top
                : new Project(
                        new Filter(winners.rows(), required(Constant.TRUE, winners.least())),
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
    Scalar orMissing(Scalar isBounded) {
        return isBounded;
    }
}
