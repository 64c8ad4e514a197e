package io.minitable.estimate;

import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.List;
import java.util.Set;

/**
 * A query whose rows say how precise they are. After its own columns it has those of a gauge for each of its {@link Figures}.
 *
 * @param showsBounds whether the analyst has asked for bounds too
 */
public record GaugedQuery(BoundQuery query, List<Gauge> gauges, boolean showsBounds) {
    /**
     * Two columns that measure one figure. Both are arrays if the answer has the figures of several groups in one cell.
     *
     * @param value the figure, which is a double if it has a size at all
     * @param margin how far its 95% interval reaches on the longer side, and infinite if that is open. Beside a NULL figure it is zero only if the
     *     row does not show that figure, and NULL if the sample has no such group
     * @param isTotal whether the figure grows with its group, as a count does and a mean does not
     */
    public record Gauge(Variable value, Variable margin, boolean isTotal) {}

    public static GaugedQuery of(BoundQuery query) {
        Variables variables = query.variables().copy();
        Relation rows = SettleCommonTables.apply(query.relation());
        AddGauges.Gauged gauged = new AddGauges(new Figures(rows), variables).of(rows, Set.copyOf(rows.columns()));
        return new GaugedQuery(
                gauged.gauges().isEmpty()
                        ? query
                        : new BoundQuery(gauged.after(rows.columns()), query.parameterTypes(), variables),
                gauged.gauges(),
                Trees.containsScalar(rows, part -> BoundExpressions.sideOf(part).isPresent()));
    }

    /** Where the rows have a column of a gauge. */
    public int positionOf(Variable column) {
        return query.relation().columns().indexOf(column);
    }
}
