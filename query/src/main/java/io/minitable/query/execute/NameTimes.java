package io.minitable.query.execute;

import io.minitable.core.Micros;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Spells out where a query stays within one time of a history. A key has a row for each time, and those are sampled together, so only the
 * rows of one time are independent draws, and have intervals. The times are few, so the query's expressions are simply tried on them.
 *
 * <pre>
 * WHERE as_of::date = current_date - 1   →  WHERE as_of::date = current_date - 1 AND as_of = '2027-01-09 00:00:00.4+00'
 * GROUP BY date_trunc('day', as_of)      →  GROUP BY date_trunc('day', as_of), as_of
 * (SELECT max(as_of) FROM pages_history) →  '2027-01-10 00:00:00.3+00'
 * </pre>
 */
final class NameTimes {
    private final Function<Scan, List<Long>> kept;
    private final Variables variables;

    /** By a scan's {@code as_of}: the times that pass its filter, each as a row. */
    private final Map<Variable, List<@Nullable Object[]>> passing = new HashMap<>();

    /** Rows that have a history's {@code as_of} among their columns, and a value of theirs in terms of that alone. */
    private record Traced(Relation rows, Scan history, Scalar value) {
        Variable asOf() {
            return history.columns().getFirst();
        }

        Traced under(Relation operator) {
            return new Traced(operator, history, value);
        }
    }

    /** {@code kept} gives the times of a history that have rows, oldest first. */
    NameTimes(Function<Scan, List<Long>> kept, Variables variables) {
        this.kept = kept;
        this.variables = variables;
    }

    Relation apply(Relation query) {
        Relation folded = Trees.replaceAll(query, this::withExtremeTime);
        Relation pushed = PushFiltersDown.apply(SettleCommonTables.apply(folded));
        Relation named = Trees.rewrite(pushed, operator -> switch (operator) {
            case Filter filter when filter.input() instanceof Scan scan && scan.isOfHistory() -> filtered(filter, scan);
            case Aggregation groups when groups.groupingSets().isEmpty() -> grouped(groups);
            default -> operator;
        });
        return named.equals(pushed) ? folded : named;
    }

    /** After {@link #apply}, whether the scan's own filter may let rows of this time pass. */
    boolean mayPass(Scan history, long asOf) {
        List<@Nullable Object[]> times = passing.get(history.columns().getFirst());
        return times == null
                || times.stream().anyMatch(time -> Micros.toInstant(asOf).equals(time[0]));
    }

    /** The value of a subquery for the first or the last time that meets a condition of its own. */
    private Scalar withExtremeTime(Scalar scalar) {
        if (!(scalar instanceof Scalar.Subquery subquery
                && subquery.kind() == Scalar.SubqueryKind.SCALAR
                && subquery.relation() instanceof Project(Aggregation whole, List<Binding> shown)
                && whole.keys().isEmpty()
                && whole.groupingSets().isEmpty()
                && Trees.substitute(shown.getFirst().value(), Trees.definitions(whole.aggregates()))
                        instanceof Scalar.Aggregate extreme
                && Set.of("min", "max").contains(extreme.name())
                && extreme.filter() == null
                && extreme.side() == Scalar.Side.ESTIMATE
                && (whole.input() instanceof Filter filter ? filter.input() : whole.input()) instanceof Scan scan
                && scan.isOfHistory()
                && scan.samplePercent() == null
                && extreme.arguments().equals(List.of(scan.columns().getFirst())))) {
            return scalar;
        }
        Variable asOf = scan.columns().getFirst();
        Scalar condition = whole.input() instanceof Filter own ? own.condition() : Scalar.Constant.TRUE;
        return evaluate(scan, condition, asOf)
                .filter(times -> !times.isEmpty())
                .<Scalar>map(times -> Scalars.constant(
                        (extreme.name().equals("min") ? times.getFirst() : times.getLast())[0], asOf.type()))
                .orElse(scalar);
    }

    private Relation filtered(Filter filter, Scan scan) {
        Variable asOf = scan.columns().getFirst();
        List<Scalar> conditions = Scalars.conjuncts(filter.condition());
        List<Scalar> ofTime = conditions.stream()
                .filter(condition -> Trees.variables(condition).equals(Set.of(asOf)))
                .toList();
        if (ofTime.isEmpty()) {
            return filter;
        }
        evaluate(scan, Scalars.and(ofTime), asOf).ifPresent(times -> passing.put(asOf, times));
        List<@Nullable Object[]> times = passing.getOrDefault(asOf, List.of());
        if (times.size() != 1) {
            return filter;
        }
        Scalar named = Scalars.compare("=", asOf, Scalars.constant(times.getFirst()[0], asOf.type()));
        return conditions.contains(named) ? filter : new Filter(scan, Scalars.and(Trees.append(conditions, named)));
    }

    private Relation grouped(Aggregation groups) {
        for (Binding key : groups.keys()) {
            Traced traced = trace(groups.input(), key.value()).orElse(null);
            if (traced != null && !traced.value.equals(traced.asOf()) && tellsTimesApart(traced)) {
                List<Binding> keys = Trees.append(groups.keys(), variables.bind("as_of", traced.asOf()));
                return new Project(
                        new Aggregation(traced.rows, keys, List.of(), groups.aggregates()),
                        Binding.passThrough(groups.columns()));
            }
        }
        return groups;
    }

    /** SQL holds some values equal that Java does not, as it does intervals, so only types without those count. */
    private boolean tellsTimesApart(Traced key) {
        boolean isPlain = switch (key.value.type().kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, INT4, INT8, FLOAT8, NUMERIC -> true;
            default -> false;
        };
        return isPlain
                && evaluate(key.history, Scalar.Constant.TRUE, key.value)
                        .filter(values -> values.stream()
                                        .map(row -> comparable(row[0]))
                                        .distinct()
                                        .count()
                                == values.size())
                        .isPresent();
    }

    private static @Nullable Object comparable(@Nullable Object value) {
        // Adding zero makes -0 equal to 0.
        return value instanceof Number number ? number.doubleValue() + 0.0 : value;
    }

    /** The value for each time that meets the condition. Empty if only the engine can compute them. */
    private Optional<List<@Nullable Object[]>> evaluate(Scan history, Scalar condition, Scalar value) {
        Variable asOf = history.columns().getFirst();
        if (!Set.of(asOf).containsAll(Trees.variables(condition))) {
            return Optional.empty();
        }
        List<@Nullable Object[]> times = passing.containsKey(asOf)
                ? passing.get(asOf)
                : kept.apply(history).stream()
                        .<@Nullable Object[]>map(time -> new Object[] {Micros.toInstant(time)})
                        .toList();
        return RowExpressions.of(List.of(asOf), condition, List.of(value), variables.copy())
                .flatMap(expressions -> expressions.over(times));
    }

    private static Optional<Traced> trace(Relation rows, Scalar value) {
        Set<Variable> used = Trees.variables(value);
        if (used.size() != 1
                || !rows.columns().containsAll(used)
                || CommonUse.at(rows).isPresent()) {
            return Optional.empty();
        }
        return switch (rows) {
            case Scan scan
            when scan.isOfHistory() && used.contains(scan.columns().getFirst()) ->
                Optional.of(new Traced(scan, scan, value));
            case Filter filter ->
                trace(filter.input(), value).map(input -> input.under(new Filter(input.rows, filter.condition())));
            case Relation.Windowing windows ->
                trace(windows.input(), value)
                        .map(input -> input.under(new Relation.Windowing(input.rows, windows.windows())));
            case Project project ->
                trace(project.input(), Trees.substitute(value, Trees.definitions(project.bindings())))
                        .map(input -> input.under(new Project(
                                input.rows,
                                project.columns().contains(input.asOf())
                                        ? project.bindings()
                                        : Trees.append(project.bindings(), new Binding(input.asOf(), input.asOf())))));
            // An outer join's padding would add NULL to the times.
            case Join join ->
                trace(join.left(), value)
                        .filter(_ -> !join.kind().keepsRight())
                        .map(left -> left.under(new Join(join.kind(), left.rows, join.right(), join.condition())))
                        .or(() -> trace(join.right(), value)
                                .filter(_ -> !join.kind().keepsLeft())
                                .map(right ->
                                        right.under(new Join(join.kind(), join.left(), right.rows, join.condition()))));
            default -> Optional.empty();
        };
    }
}
