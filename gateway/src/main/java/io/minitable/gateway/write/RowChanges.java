package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.client.Row;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.Futures;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.execute.RowExpressions;
import io.minitable.sql.tree.Scalar;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns rows as they are now into conditional changes, for UPDATE, DELETE and ON CONFLICT DO UPDATE. */
final class RowChanges implements Sender.Revision {
    private static final int READ_BYTES = 8 << 20;

    private final StatementContext context;
    private final BoundWrite write;
    private final TableSchema schema;
    private final Scalar condition;
    private final List<BoundWrite.Assignment> assignments;
    private final List<Scalar.Variable> excluded;
    private final List<Scalar.Variable> inputs;
    private final boolean needsImage;

    /** The columns that a change is made from. Its computed row holds them, the timestamp, and the assigned values. */
    private final List<Integer> keptColumns;

    private final List<Scalar> outputs = new ArrayList<>();

    /** Reads start small and grow as far as the rows' width allows. */
    private int rowsPerRead = 64;

    private int widestRowBytes;

    /** {@code excluded} is empty except for an INSERT. */
    RowChanges(
            StatementContext context,
            BoundWrite write,
            Scalar condition,
            List<BoundWrite.Assignment> assignments,
            List<Scalar.Variable> excluded) {
        this.context = context;
        this.write = write;
        this.schema = write.table().schema();
        this.condition = condition;
        this.assignments = assignments;
        this.excluded = excluded;
        this.inputs = Stream.concat(write.target().columns().stream(), excluded.stream())
                .toList();
        this.needsImage = !Returning.needsOnly(
                write, assignments.stream().map(BoundWrite.Assignment::column).toList());
        this.keptColumns =
                needsImage ? IntStream.range(0, schema.columns().size()).boxed().toList() : schema.keyColumns();
        keptColumns.forEach(column -> outputs.add(write.target().columns().get(column)));
        outputs.add(write.target().columns().getLast());
        assignments.forEach(assignment -> outputs.add(assignment.value()));
    }

    /** Whether a change has to be made from the whole row, for the sake of RETURNING. */
    boolean needsImage() {
        return needsImage;
    }

    /** Scans the table for the rows that meet the condition. */
    void scan(Consumer<Change> sink) {
        try (Rows rows = Expressions.select(context, write, write.target(), condition, outputs)) {
            for (@Nullable Object[] row = rows.next(); row != null; row = rows.next()) {
                sink.accept(change(row));
            }
        }
    }

    /** Adds the changes that the rows to be read call for, sends them all, and returns the number of rows written. */
    long readAndSend(Spool toRead, Spool changes, Consumer<Change> onWritten) {
        List<Change> first = toRead.takeBatch();
        Supplier<Long> work = () -> {
            for (List<Change> batch = first; !batch.isEmpty(); batch = toRead.takeBatch()) {
                revise(batch).forEach(changes::add);
            }
            return new Sender(context, context.source(write.table()), this, onWritten).sendAll(changes::takeBatch);
        };
        return first.size() == 1
                ? context.services()
                        .keyLocks()
                        .inTurn(
                                context.source(write.table()).id(),
                                first.getFirst().key(),
                                context.cancellation(),
                                work)
                : work.get();
    }

    /** Reads the rows with these changes' keys, and gives the changes that they call for now. */
    @Override
    public List<Change> revise(List<Change> wanted) {
        List<Change> changes = new ArrayList<>();
        for (int start = 0; start < wanted.size(); ) {
            int end = Math.min(wanted.size(), start + rowsPerRead);
            changes.addAll(read(wanted.subList(start, end)));
            start = end;
        }
        return changes;
    }

    /**
     * Starts to read one row, if the gateway can compute its change by itself. The supplier waits for the row, and gives a
     * change that applies only if the row is still the same. That is so even when the statement leaves the row alone.
     */
    Optional<Supplier<Change>> guess(Change wanted) {
        if (RowExpressions.of(inputs, condition, outputs, write.variables()).isEmpty()) {
            return Optional.empty();
        }
        CompletableFuture<Optional<Row>> read = context.source(write.table()).get(wanted.key());
        return Optional.of(() -> {
            Optional<Row> stored = context.cancellation().await(read);
            List<Change> changes = changesFor(List.of(wanted), List.of(stored));
            long timestamp = stored.map(Row::commitTimestamp).orElse(0L);
            return changes.isEmpty()
                    ? Change.of(Mutation.Kind.CHECK, wanted.key(), ByteString.EMPTY, timestamp)
                    : changes.getFirst();
        });
    }

    private List<Change> read(List<Change> wanted) {
        List<CompletableFuture<Optional<Row>>> reads = wanted.stream()
                .map(Change::key)
                .distinct()
                .map(context.source(write.table())::get)
                .toList();
        return changesFor(wanted, context.cancellation().await(Futures.all(reads)));
    }

    private List<Change> changesFor(List<Change> wanted, List<Optional<Row>> reads) {
        Map<Key, ByteString> proposed = new LinkedHashMap<>();
        wanted.forEach(change -> proposed.put(change.key(), change.proposed()));
        Set<Key> absent = new LinkedHashSet<>(proposed.keySet());
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (Optional<Row> read : reads) {
            read.ifPresent(stored -> {
                absent.remove(stored.key());
                widestRowBytes = Math.max(widestRowBytes, stored.value().size());
                rows.add(inputRow(stored, requireNonNull(proposed.get(stored.key()))));
            });
        }
        rowsPerRead =
                Math.clamp(READ_BYTES / Math.max(1, widestRowBytes), 1, Math.min(4 * rowsPerRead, Spool.BATCH_ROWS));
        List<Change> changes = new ArrayList<>();
        for (@Nullable Object[] computed : Expressions.evaluate(context, write, inputs, rows, condition, outputs)) {
            Change change = change(computed);
            changes.add(change.withProposed(requireNonNull(proposed.get(change.key()))));
        }
        if (!excluded.isEmpty()) {
            for (Key key : absent) {
                ByteString value = requireNonNull(proposed.get(key));
                changes.add(Change.of(Mutation.Kind.INSERT, key, value, 0).withProposed(value));
            }
        }
        return changes;
    }

    private @Nullable Object[] inputRow(Row stored, ByteString proposed) {
        @Nullable
        Object[] target = Expressions.targetRow(schema, stored.key(), stored.value(), stored.commitTimestamp());
        @Nullable Object[] row = Arrays.copyOf(target, target.length + excluded.size());
        if (!excluded.isEmpty()) {
            System.arraycopy(
                    schema.decode(stored.key(), proposed).toArray(),
                    0,
                    row,
                    target.length,
                    schema.columns().size());
        }
        return row;
    }

    private Change change(@Nullable Object[] computed) {
        List<@Nullable Object> row =
                Arrays.asList(new @Nullable Object[schema.columns().size()]);
        int next = 0;
        for (int column : keptColumns) {
            row.set(column, computed[next++]);
        }
        long timestamp = (Long) requireNonNull(computed[next++]);
        Map<Integer, @Nullable Object> assigned = new HashMap<>();
        for (BoundWrite.Assignment assignment : assignments) {
            assigned.put(assignment.column(), computed[next++]);
        }
        Change change = change(schema.keyOf(row), assigned, timestamp);
        assigned.forEach(row::set);
        return needsImage ? change.withImage(schema.valueOf(row)) : change;
    }

    /** A timestamp of 0 sets no condition. */
    Change change(Key key, Map<Integer, @Nullable Object> assigned, long ifTimestamp) {
        return write.action() instanceof BoundWrite.Delete
                ? Change.of(Mutation.Kind.DELETE, key, ByteString.EMPTY, ifTimestamp)
                : Change.of(Mutation.Kind.UPDATE, key, schema.patchOf(assigned), ifTimestamp);
    }
}
