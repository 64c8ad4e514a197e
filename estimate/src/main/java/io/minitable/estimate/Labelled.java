package io.minitable.estimate;

import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;

/** Groups with the columns that tell them apart, by which a probe finds each in the halves of the sample. */
record Labelled(Relation rows, List<Variable> labels) {
    /** Those are the keys of their aggregation, if they can be carried up to these rows, and their exact columns. */
    static Labelled of(Relation rows, Lineage groups, Scaling scaling) {
        List<Variable> keys = scaling.groupingOf(groups).map(Grouping::keys).orElse(List.of());
        Relation wider = Carried.upTo(rows, keys).orElse(rows);
        return new Labelled(
                wider,
                wider.columns().stream()
                        .filter(column -> keys.contains(column)
                                || (groups.ownColumns().contains(column)
                                        && !groups.meaningOf(column).kind().isEstimate()))
                        .toList());
    }
}
