package io.minitable.gateway.write;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.minitable.client.Write;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Folds a block's changes to each key into one, which has the condition of the first, and the effect of the last. A row
 * then goes from its old state to its new one at once, or stays as it is.
 *
 * <p>A row that one round writes and a later one changes is written in both. Either may have to keep its place among the changes to other
 * tables: the first as a copy, and the second as a checkpoint. {@link RowStamps} keeps rivals from between them.
 */
final class NetChanges {
    /** More than one key's change can take. Keys beyond it are divided among spools, each of which is folded by itself. */
    private static final int MAX_HEAP_BYTES = 4 << 20;

    private static final int PARTS = 16;
    private static final int PART_BATCH_BYTES = 256 << 10;

    private final StatementContext context;
    private final TableSchema schema;
    private final RowStamps stamps;
    private final Consumer<Change> sink;

    NetChanges(StatementContext context, TableSchema schema, RowStamps stamps, Consumer<Change> sink) {
        this.stamps = stamps;
        this.context = context;
        this.schema = schema;
        this.sink = sink;
    }

    /** Uses up the spools, which have the changes in the order of their statements. */
    void fold(Collection<Spool> changes) {
        long batchBytes =
                changes.stream().mapToLong(spool -> spool.heapBytes(1)).max().orElse(0);
        long allBytes = changes.stream()
                .mapToLong(spool -> spool.heapBytes(Integer.MAX_VALUE))
                .sum();
        try (Claim claim = context.services().memory().claim(Use.CHANGES)) {
            context.cancellation().obtain(claim, batchBytes + Math.min(allBytes, MAX_HEAP_BYTES));
            fold(changes, 0);
        }
    }

    private void fold(Collection<Spool> changes, int depth) {
        try (Pass pass = new Pass(depth)) {
            for (Spool spool : changes) {
                while (!spool.isEmpty()) {
                    context.cancellation().check();
                    spool.takeBatch().forEach(pass::add);
                }
                spool.close();
            }
            pass.finish();
        }
    }

    /** The one write that does what these two would in turn. The second was accepted on the row that the first leaves. */
    static Write join(Write first, Write second, TableSchema schema) {
        Premise premise = Premise.of(first);
        Mutation.Kind kind = premise.leavingRow;
        ByteString cells = second.value();
        if (!leavesRow(second)) {
            kind = premise.leavingNone;
        } else if (leavesRow(first) && Change.of(second).isPatch()) {
            kind = first.kind();
            cells = RowValue.merge(first.value(), cells);
        } else if (premise == Premise.ROW) {
            // An UPDATE stands for a new row here, so it must leave no cell of the old one.
            cells = RowValue.merge(defaults(schema), cells);
        }
        Write joined = new Write(kind, first.key(), cells, first.ifCommitTimestamp());
        return Stream.of(first, second)
                .flatMap(write -> Stream.ofNullable(write.namedCells()))
                .reduce(CellSet::union)
                .map(joined::naming)
                .orElse(joined);
    }

    private static boolean leavesRow(Write write) {
        return write.kind() != Premise.of(write).leavingNone;
    }

    /** What a stored row's absent cells read as. */
    private static ByteString defaults(TableSchema schema) {
        var cells = new RowValue.Builder(schema.cellCount());
        for (int position : schema.valueColumns()) {
            Column column = schema.columns().get(position);
            cells.add(column.dropped() ? null : column.defaultValue());
        }
        return cells.build();
    }

    /** Folds changes on the heap while they fit. From then on it only divides them by key, in their order. */
    private final class Pass implements AutoCloseable {
        private final int depth;
        private final Hasher64 hasher;
        private final Map<Key, Change> folded = new LinkedHashMap<>();
        private long heapBytes;
        private List<Spool> parts = List.of();

        Pass(int depth) {
            this.depth = depth;
            this.hasher = Hashing.xxh3_64(depth);
        }

        void add(Change change) {
            if (!parts.isEmpty()) {
                parts.get(Math.floorMod(hasher.hashBytesToLong(change.key().bytes()), PARTS))
                        .add(change);
                return;
            }
            Change earlier = folded.get(change.key());
            Change net = change;
            if (earlier != null
                    && earlier.timestamp() != change.timestamp()
                    && leavesRow(earlier.write())
                    && stamps.tryFollow(earlier.write())) {
                sink.accept(earlier);
            } else if (earlier != null) {
                // A copy is never put off, and an erasure never brought forward.
                Change turn = leavesRow(earlier.write()) && leavesRow(change.write()) ? earlier : change;
                net = Change.of(join(earlier.write(), change.write(), schema)).committedAt(turn.timestamp());
            }
            folded.put(net.key(), net);
            heapBytes += net.heapBytes() - (earlier == null ? 0 : earlier.heapBytes());
            if (heapBytes > MAX_HEAP_BYTES) {
                parts = Stream.generate(() -> new Spool(
                                context.services().spools(), context.services().memory(), PART_BATCH_BYTES))
                        .limit(PARTS)
                        .toList();
                folded.values().forEach(this::add);
                folded.clear();
            }
        }

        void finish() {
            folded.values().forEach(sink);
            parts.forEach(part -> fold(List.of(part), depth + 1));
        }

        @Override
        public void close() {
            parts.forEach(Spool::close);
        }
    }
}
