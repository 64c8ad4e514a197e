package io.minitable.gateway.write;

import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.Locks;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.cluster.CommitHome;
import io.minitable.sql.tree.Table.Stored;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Commits the rows that a transaction holds. The context must be outside any block. */
public final class HeldCommit {
    /** Held rows, and the table that gets them: their own, or one with the same columns that stands in for it. */
    public record Target(Written written, Stored table) {
        public static Target of(Written written) {
            return new Target(written, written.table());
        }

        /** Whether its writes cancel out, as when a new table's only row is deleted again. */
        public boolean isEmpty() {
            return rows().nets().takeBatch().isEmpty();
        }

        private SpooledRows rows() {
            return SpooledRows.of(written);
        }
    }

    private HeldCommit() {}

    /**
     * Commits the rows atomically, under the block's locks, and returns the commit timestamp, or 0 if there is nothing to write. Any error but
     * 40003 means that nothing was written.
     *
     * @param home decides the commit, if that is not left to one of its tablets
     */
    public static long commit(StatementContext context, Locks locks, List<Target> targets, @Nullable CommitHome home) {
        List<AtomicCommit.Part> parts = targets.stream()
                .filter(target -> !target.isEmpty())
                .map(target -> new AtomicCommit.Part(context.source(target.table()), target.rows()::nets, _ -> {
                    throw locks.lost();
                }))
                .toList();
        return parts.isEmpty() ? 0 : AtomicCommit.run(context, parts, home, () -> locks.nextAttempt(context));
    }

    /** Commits a query string or a pipeline. */
    public static long commitImplicit(LongSupplier commit) {
        return AtomicCommit.outsideBlock(commit);
    }
}
