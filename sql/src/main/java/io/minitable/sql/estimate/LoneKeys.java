package io.minitable.sql.estimate;

import io.minitable.sql.estimate.Probe.Test;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.List;

/**
 * Doubts groups that are made of the sampled key in a way that may or may not tell keys apart, as {@code lower(url)} is. If each
 * holds one key, the sample has all its rows, and scaling them would be wrong. A sample cannot tell that from small groups of
 * several keys, so it refuses both.
 */
final class LoneKeys {
    private static final double MOST_LONE = 0.9;

    /** A sort or a filter by a total picks the groups that have a second key by luck. */
    private static final int FILLED_KEYS = 10;

    private LoneKeys() {}

    /**
     * The groups or rows, with a test that fails if nearly all of them stand on one sampled key, and most of those that are
     * {@linkplain DeferChecks shown} on few.
     */
    static Relation tested(Relation groups, Scalar keys, Variables variables) {
        Scalar isThin = new Scalar.Raw("CAST({0} < " + FILLED_KEYS + " AS INTEGER)", List.of(keys), SqlType.INTEGER);
        Binding share = variables.bind(
                "lone",
                new Window(
                        Aggregates.call("avg", null, SqlType.DOUBLE, Numbers.asDouble(isLone(keys))),
                        List.of(),
                        List.of(),
                        null));
        Probe probe = Probe.of(
                Test.SEVERAL_KEYS,
                new Windowing(groups, List.of(share)),
                List.of(),
                List.of(Scalars.integer(1), isThin, share.variable()),
                List.of());
        return new Project(probe.attached(), Binding.passThrough(groups.columns()));
    }

    /** Judges what {@link #tested} asks. */
    static boolean areShown(Summary summary) {
        return areMost(summary.total(2), summary.total(0)) && 2 * summary.total(1) > summary.total(0);
    }

    /** Of a number of sampled keys. */
    static Scalar isLone(Scalar keys) {
        return new Scalar.Raw("CAST({0} <= 1 AS INTEGER)", List.of(keys), SqlType.INTEGER);
    }

    /** The totals of such groups may still be added up. */
    static Relation untested(Relation groups) {
        return Probe.at(groups)
                .filter(probe -> probe.test() == Test.SEVERAL_KEYS)
                .map(probe -> probe.rows().inputs().getFirst())
                .orElseGet(() -> groups.map(LoneKeys::untested, scalar -> scalar));
    }

    static boolean areMost(double lone, double all) {
        return lone > MOST_LONE * all;
    }
}
