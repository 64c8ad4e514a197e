package io.minitable.sql.estimate;

import io.minitable.core.Rate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;

/** Judges conditions that pick sampled rows by their keys. A key outside the sample says nothing about its row. */
final class Lookups {
    private Lookups() {}

    /** Whether the conditions name keys that are all sampled. A few keys of which some are not are refused. */
    static boolean areAllSampled(Relation input, List<Scalar> conditions, Rate rate) {
        if (!(input instanceof Scan scan && scan.table() instanceof Table.Stored stored)) {
            return false;
        }
        KeySelection selection = KeySelection.of(stored.schema(), scan.columns(), conditions);
        if (!selection.isPoints() || selection.ranges().isEmpty()) {
            return false;
        }
        long sampled = selection.keys().stream()
                .filter(key -> rate.hashes().contains(key.hash()))
                .count();
        if (sampled < Math.min(selection.ranges().size(), ThinGroups.ROWS)) {
            throw Refusal.KEY_OUTSIDE_SAMPLE.error();
        }
        return sampled == selection.ranges().size();
    }

    /** Whether the conditions set the whole sampled key to exact values from elsewhere, such as a small table. */
    static boolean isByForeignKeys(Lineage rows, List<Scalar> conditions, ScalarReader reader) {
        List<Scalar> equalities = new ArrayList<>();
        for (Scalar condition : conditions) {
            if (condition instanceof Subquery list && RowPath.isMembership(list)) {
                if (!reader.inner(list).readsSample()) {
                    equalities.addAll(
                            RowKey.equalities(list.operands(), list.relation().columns()));
                }
            } else if (condition instanceof Subquery search
                    && !reader.inner(search).readsSample()) {
                Relation _ = Trees.rewrite(search.relation(), operator -> {
                    if (operator instanceof Filter filter) {
                        equalities.addAll(Scalars.conjuncts(filter.condition()));
                    }
                    return operator;
                });
            } else if (!Scalars.contains(
                            condition,
                            part -> part instanceof Subquery value
                                    && reader.inner(value).readsSample())
                    && !reader.read(condition).meaning().kind().isEstimate()) {
                equalities.add(condition);
            }
        }
        return rows.shape() == Shape.ROWS
                && rows.key().isLookedUpBy(equalities, rows.relation().columns());
    }

    /** Many keys may be counted like any other rows, if enough of them are sampled. */
    static Relation ofManyKeys(Relation found) {
        if (!Trees.outerVariables(found).isEmpty()) {
            throw Refusal.KEY_OUTSIDE_SAMPLE.error();
        }
        return Probe.counting(Probe.Test.ENOUGH_KEYS, found);
    }
}
