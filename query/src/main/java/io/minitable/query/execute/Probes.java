package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.sql.estimate.Probe;
import io.minitable.sql.estimate.Refusal;
import io.minitable.sql.estimate.Variant;
import io.minitable.sql.tree.Relation;
import java.util.Optional;

/** Runs the {@link Probe probes} of a final query on its reads, before any row is sent. */
final class Probes {
    private Probes() {}

    /** A sample of all the rows does the same work as any other, up to the probe that would refuse, and is then answered. */
    static void run(Relation finalQuery, PreparedQuery query, Execution execution) {
        for (Probe probe : Probe.allIn(finalQuery)) {
            Optional<Refusal> refusal = judge(probe, query, execution);
            if (refusal.isPresent() && query.isExact()) {
                return;
            } else if (refusal.isPresent()) {
                throw refusal.get().error();
            }
        }
    }

    private static Optional<Refusal> judge(Probe probe, PreparedQuery query, Execution execution) {
        try {
            return probe.judge(
                    query.variables(), summaries -> execution.query(summaries).toList(), execution::fetchOtherHalves);
        } catch (MinitableException failure) {
            if (!failure.state().code().matches("(21|22|0A).*")) {
                throw failure;
            }
            // An error that the whole sample gives too is the query's own. One of a variant alone, such as a division
            // by a
            // count that has become zero, shows how little the answer rests on.
            if (!query.isExact()) {
                execution.query(Variant.WHOLE.apply(probe.rows())).drain();
            }
            return Optional.of(Refusal.THIN_GROUPS);
        }
    }
}
