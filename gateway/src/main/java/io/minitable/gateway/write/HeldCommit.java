package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.cluster.CommitHome;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.tree.Table.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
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
     * Commits the rows atomically, and returns the commit timestamp, or 0 if there is nothing to write. If a rival has changed what a block's
     * write depended on, it fails with 40001 or 23505. Any error but 40003 means that nothing was written.
     *
     * @param home decides the commit, if that is not left to one of its tablets
     */
    public static long commit(StatementContext context, List<Target> targets, @Nullable CommitHome home) {
        List<AtomicCommit.Part> parts = new ArrayList<>();
        long keys = 0;
        for (Target target : targets) {
            Table table = context.source(target.table());
            SpooledRows rows = target.rows();
            parts.add(new AtomicCommit.Part(table, rows::nets, rows.revision(context, table)));
            keys += rows.log().keys();
        }
        if (home == null && keys <= 1) {
            // One row's write is atomic by itself.
            var timestamp = new AtomicLong();
            targets.forEach(target -> send(context, target, written -> timestamp.set(written.timestamp())));
            return timestamp.get();
        }
        return AtomicCommit.run(context, parts, home);
    }

    /** The same for the rows of a query string or a pipeline, which are computed again in place of a failure. */
    public static long commitImplicit(StatementContext context, List<Target> targets) {
        return AtomicCommit.neverOvertaken(() -> commit(context, targets, null));
    }

    /** Fails as the tablets would, if a block's rows were sent now. It changes nothing. */
    public static void check(StatementContext context, Written written) {
        SpooledRows rows = SpooledRows.of(written);
        Table table = context.source(written.table());
        var readSize = new ReadSize(64, Spool.BATCH_ROWS);
        Batches nets = rows.nets();
        try (Claim claim = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(claim, nets.heapBytes(1));
            for (List<Change> batch = nets.takeBatch(); !batch.isEmpty(); batch = nets.takeBatch()) {
                Map<Key, Change> byKey = Maps.uniqueIndex(
                        Iterables.filter(batch, net -> net.isConditional() || net.isPatch()), Change::key);
                readSize.readAll(context, table, List.copyOf(byKey.keySet()), (keys, stored) -> {
                    for (int i = 0; i < keys.size(); i++) {
                        Change net = requireNonNull(byKey.get(keys.get(i)));
                        if (!Premise.holds(net.write(), NetChanges.versionOf(stored.get(i)))) {
                            throw rows.overtaken(context, net);
                        }
                        stored.get(i).ifPresent(row -> RowGrowth.check(row, net));
                    }
                });
            }
        }
    }

    /** Sends a block's rows, each to take effect by itself. */
    public static void sendRowByRow(StatementContext context, Target target) {
        send(context, target, _ -> {});
    }

    /**
     * The same, to a table that is out of sight until the swap. A keeper of 0.5 lets the watermark of its name pass the times of the
     * filling without its rows, so they then get later ones, unless they have been written since.
     */
    public static void fillAndSwap(StatementContext context, Target target, Runnable swap) {
        try (Spool restamps = Spool.of(context)) {
            ByteString nothing = target.table().schema().encodePatch(Map.of());
            context.session()
                    .transaction()
                    .outOfSight(() -> send(
                            context,
                            target,
                            row -> restamps.add(Change.of(Mutation.Kind.UPDATE, row.key(), nothing, row.timestamp()))));
            swap.run();
            try {
                long _ = Sender.send(context, context.source(target.table()), restamps, Sender.Revision.DROP, _ -> {});
            } catch (MinitableException failure) {
                // Another session may erase the table as soon as it has the name.
                if (!failure.is(SqlState.UNDEFINED_TABLE)) {
                    throw failure;
                }
            }
        }
    }

    private static void send(StatementContext context, Target target, Consumer<Change> onWritten) {
        Table table = context.source(target.table());
        long _ = Sender.send(context, table, target.rows().nets(), target.rows().revision(context, table), onWritten);
    }
}
