package io.minitable.estimate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A query whose rows say how precise they are. After its own columns it has those of a gauge for each of its {@link Figures}.
 *
 * @param showsBounds whether the analyst has asked for bounds too
 */
public record GaugedQuery(BoundQuery query, List<PlacedGauge> gauges, boolean showsBounds) {
    /**
     * Two columns that measure one figure of the query as it was written. Both are arrays if the answer has the figures of several groups in one cell.
     *
     * @param value the figure, which is a double if it has a size at all
     * @param margin how far its 95% interval reaches on the longer side, and infinite if that is open. Beside a NULL figure it is zero only if the
     *     row does not show that figure, and NULL if the sample has no such group
     * @param isTotal whether the figure grows with its group, as a count does and a mean does not
     */
    record Gauge(Scalar figure, Variable value, Variable margin, boolean isTotal) {
        Gauge of(Scalar other) {
            return new Gauge(other, value, margin, isTotal);
        }
    }

    /**
     * A {@link Gauge} by the positions of its columns, and what the query does with its figure.
     *
     * @param shownIn the query's own columns that are computed from it. Its bounds and its error are not among them, since they stay true if it is rough
     * @param errorIn those that are nothing but its {@code minitable_error}
     * @param isHidden whether no column shows it or its error, so that nothing could mark a row in which it is rough
     * @param picksRows whether a condition or a top list goes by it
     */
    public record PlacedGauge(
            int value,
            int margin,
            boolean isTotal,
            List<Integer> shownIn,
            List<Integer> errorIn,
            boolean isHidden,
            boolean picksRows) {}

    public static GaugedQuery of(BoundQuery query) {
        Variables variables = query.variables().copy();
        Relation rows = SettleCommonTables.apply(query.relation());
        var figures = new Figures(rows);
        AddGauges.Gauged gauged =
                new AddGauges(figures, variables, new HashMap<>()).of(rows, Set.copyOf(rows.columns()));
        boolean showsBounds = Trees.containsScalar(rows, BoundExpressions::tellsError);
        if (gauged.gauges().isEmpty()) {
            return new GaugedQuery(query, List.of(), showsBounds);
        }
        Relation measured = gauged.after(rows.columns());
        Predicate<Scalar> isGauged = gauged.gauges().stream().map(Gauge::figure).collect(Collectors.toSet())::contains;
        Predicate<Scalar> isBound = part -> BoundExpressions.tellsError(part) || figures.isBound(part);
        var dependencies = new Dependencies(rows);
        Multimap<Scalar, Integer> shownIn = ArrayListMultimap.create();
        Multimap<Scalar, Integer> errorIn = ArrayListMultimap.create();
        for (int i = 0; i < rows.columns().size(); i++) {
            int position = i;
            List<Variable> column = rows.columns().subList(i, i + 1);
            dependencies.of(column, isGauged.or(isBound)).stream()
                    .filter(isBound.negate())
                    .forEach(part -> shownIn.put(part, position));
            dependencies.of(column, part -> !(part instanceof Variable)).stream()
                    .filter(part -> Logic.isCall(part, BoundExpressions.ERROR))
                    .flatMap(error -> dependencies.of(error.children(), isGauged).stream())
                    .forEach(part -> errorIn.put(part, position));
        }
        Set<Scalar> visible = dependencies.of(rows.columns(), isGauged);
        Set<Scalar> picking = dependencies.of(
                Trees.operators(rows).stream().flatMap(GaugedQuery::picksOf).toList(), isGauged);
        return new GaugedQuery(
                new BoundQuery(measured, query.parameterTypes(), variables),
                gauged.gauges().stream()
                        .map(gauge -> new PlacedGauge(
                                measured.columns().indexOf(gauge.value()),
                                measured.columns().indexOf(gauge.margin()),
                                gauge.isTotal(),
                                List.copyOf(shownIn.get(gauge.figure())),
                                List.copyOf(errorIn.get(gauge.figure())),
                                !visible.contains(gauge.figure()),
                                picking.contains(gauge.figure())))
                        .toList(),
                showsBounds);
    }

    private static Stream<? extends Scalar> picksOf(Relation operator) {
        return switch (operator) {
            case Relation.Limit limit -> Uses.rankOf(limit).stream();
            case Relation.Filter _, Relation.Join _, Relation.Unnest _ -> operator.scalars().stream();
            default -> Stream.empty();
        };
    }
}
