package io.minitable.gateway.write;

import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.query.execute.RowExpressions;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the rows that a statement has written, and computes its RETURNING list from them as the client reads. */
final class Returning implements Rows {
    /** So small that a portal which is left unread holds nothing that others wait for, unless its rows are large. */
    private static final int BATCH_BYTES = 16 << 10;

    /** While there is spare memory, so many are computed together. */
    private static final int MAX_BATCHES_AT_ONCE = 32;

    private final StatementContext context;
    private final BoundWrite write;
    private final Spool written;
    private final Claim claim;
    private final Claim spare;
    private Rows batch = () -> null;

    /** That of the commit, for changes that were added before it. */
    private long timestamp;

    Returning(StatementContext context, BoundWrite write) {
        this.context = context;
        this.write = write;
        this.written =
                new Spool(context.session().quota().spool(), context.services().memory(), BATCH_BYTES);
        this.claim = context.services().memory().claim(Use.RETURNED);
        this.spare = context.services().memory().claim(Use.SPARE);
    }

    /** Whether the list can be computed from the key, the commit timestamp and these columns. */
    static boolean needsOnly(BoundWrite write, Collection<Integer> columns) {
        TableSchema schema = write.table().schema();
        Set<Scalar> unknown = new HashSet<>();
        schema.valueColumns().stream()
                .filter(column -> !columns.contains(column))
                .forEach(column -> unknown.add(write.target().columns().get(column)));
        return write.returning().stream().noneMatch(item -> mayRead(item.value(), unknown));
    }

    /** Whether the list may read the commit timestamp. */
    static boolean needsTimestamp(BoundWrite write) {
        Set<Scalar> timestamp = Set.of(write.target().columns().getLast());
        return write.returning().stream().anyMatch(item -> mayRead(item.value(), timestamp));
    }

    private static boolean mayRead(Scalar scalar, Set<Scalar> variables) {
        return !Collections.disjoint(Trees.variables(scalar), variables);
    }

    boolean needsTimestamp() {
        return needsTimestamp(write);
    }

    /** Whether computing the list can raise an error. */
    boolean mayFail() {
        return !write.returning().stream()
                .allMatch(item -> item.value() instanceof Scalar.Variable || item.value() instanceof Scalar.Constant);
    }

    /** Computes the list for changes that are about to be committed, so that its error comes while nothing is written. */
    void tryOn(Batches changes) {
        if (!mayFail()) {
            return;
        }
        long now = context.services().cluster().clock().upperBoundMicros();
        try (Returning trial = new Returning(context, write)) {
            for (List<Change> some = changes.takeBatch(); !some.isEmpty(); some = changes.takeBatch()) {
                some.forEach(change -> trial.add(change.committedAt(now)));
            }
            while (trial.next() != null) {
                context.cancellation().check();
            }
        }
    }

    void tryOnAdded() {
        tryOn(written.reader());
    }

    void committedAt(long commitTimestamp) {
        timestamp = commitTimestamp;
    }

    void add(Change change) {
        written.add(change);
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        @Nullable Object[] row = batch.next();
        if (row != null || write.returning().isEmpty()) {
            return row;
        }
        batch.close();

        List<@Nullable Object[]> rows = Rows.map(
                takeChanges(),
                change -> Rows.ofScan(
                        write.table().schema(),
                        change.key(),
                        change.returnedRow(),
                        Math.max(timestamp, change.timestamp())));
        List<Scalar> outputs = write.returning().stream().map(Binding::value).toList();
        List<Scalar.Variable> inputs = write.target().columns();
        batch = Expressions.evaluate(
                context,
                write,
                () -> RowExpressions.of(inputs, Scalar.Constant.TRUE, outputs, write.variables()),
                inputs,
                rows,
                Scalar.Constant.TRUE,
                outputs);
        return batch.next();
    }

    private List<Change> takeChanges() {
        long batchBytes = 2 * written.heapBytes(1);
        spare.close();
        context.cancellation().obtain(claim, batchBytes);
        List<Change> changes = new ArrayList<>(written.takeBatch());
        for (int more = 1;
                more < MAX_BATCHES_AT_ONCE
                        && changes.size() < Spool.BATCH_ROWS
                        && !written.isEmpty()
                        && spare.tryResizeLeavingRoom(more * batchBytes);
                more++) {
            changes.addAll(written.takeBatch());
        }
        return changes;
    }

    @Override
    public void close() {
        spare.close();
        claim.close();
        batch.close();
        written.close();
    }
}
