package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the large sites of two tables that are joined by their site. A site's pairs are the product of its rows in each, and either table may make it large.
 * So each table's sample of rows is a tail of its own, in which a row counts once for each partner that it may have. Those are taken from the other's sample of rows.
 */
final class JoinedSites {
    private JoinedSites() {}

    /** Rows, and about the most partners that each has in the source. */
    record Matched(Relation rows, Scalar partners) {}

    /** The scans whose rows of one site are joined with each other. */
    static List<Scan> scansIn(Relation rows) {
        return Trees.operators(rows).stream()
                .filter(operator ->
                        operator instanceof Join && operator.inputs().stream().allMatch(JoinedSites::hasRowsOfSites))
                .flatMap(join -> Trees.scans(join).stream())
                .filter(Scan::isBySite)
                .distinct()
                .toList();
    }

    /** Whether it may have any number of rows for one site, and so multiplies those that it is joined to. */
    static boolean hasRowsOfSites(Relation side) {
        return side instanceof Scan scan
                ? scan.isBySite()
                : !(side instanceof Aggregation) && side.inputs().stream().anyMatch(JoinedSites::hasRowsOfSites);
    }

    /** The scan, if the side has nothing but some of its rows. */
    static Optional<Scan> onlyScanOf(Relation side) {
        return switch (side) {
            case Scan scan -> Optional.of(scan);
            case Relation.Filter _, Project _ -> onlyScanOf(side.inputs().getFirst());
            default -> Optional.empty();
        };
    }

    /**
     * Counts one partner more than were sampled, since most sites have none there.
     *
     * @param others a sample of the other table's rows
     * @param equated columns of those, each with what the join's condition equates it with
     */
    static Matched matched(Relation rows, Relation others, Scalar weight, List<Binding> equated, Variables variables) {
        List<Binding> keys = new ArrayList<>();
        List<Scalar> conditions = new ArrayList<>();
        for (Binding column : equated) {
            keys.add(variables.bind("site", column.variable()));
            conditions.add(Scalars.call("=", keys.getLast().variable(), column.value()));
        }
        Binding sampled = variables.bind("rows", Aggregates.countRows(null));
        return new Matched(
                new Join(
                        JoinKind.LEFT,
                        rows,
                        new Aggregation(others, keys, List.of(), List.of(sampled)),
                        Scalars.and(conditions)),
                Reals.times(Reals.plus(Numbers.orZero(sampled.variable()), Reals.ONE), weight));
    }
}
