package io.minitable.sql.estimate;

import io.minitable.sql.estimate.Probe.Test;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import java.util.List;

/**
 * Doubts groups that are made of the sampled key in a way that may or may not tell keys apart, as {@code lower(url)} is. If each
 * holds one key, the sample has all its rows, and scaling them would be wrong. A sample cannot tell that from small groups of
 * several keys, so it refuses both.
 */
final class LoneKeys {
    private static final double MOST_LONE = 0.9;

    private LoneKeys() {}

    /** The groups or rows, with a test that not nearly all of them stand on one sampled key. */
    static Relation tested(Relation groups, Scalar isLone) {
        return Probe.of(Test.SEVERAL_KEYS, groups, List.of(), List.of(Scalars.integer(1), isLone), List.of())
                .attached();
    }

    /** Of a number of sampled keys. */
    static Scalar isLone(Scalar keys) {
        return new Scalar.Raw("CAST({0} <= 1 AS INTEGER)", List.of(keys), SqlType.INTEGER);
    }

    /** The totals of such groups may still be added up. */
    static Relation untested(Relation groups) {
        return Probe.at(groups)
                .filter(probe -> probe.test() == Test.SEVERAL_KEYS)
                .map(Probe::rows)
                .orElseGet(() -> groups.map(LoneKeys::untested, scalar -> scalar));
    }

    static boolean areMost(double lone, double all) {
        return lone > MOST_LONE * all;
    }
}
