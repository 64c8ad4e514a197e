package io.minitable.tablet.backup;

import io.micrometer.core.instrument.Counter;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TableDescriptor;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes the rows of parts to whichever tablets hold their keys, as a client does. Any worker may use it. */
final class PartLoader {
    private static final int BATCH_ROWS = 2_000;
    private static final int BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCHES_IN_FLIGHT = 4;

    /** One in flight, which may end with a large row, and its copies in requests. */
    static final long HELD_BYTES_A_BATCH = 4 << 20;

    static final long MAX_HELD_BYTES = MAX_BATCHES_IN_FLIGHT * HELD_BYTES_A_BATCH;

    private final MinitableClient client;
    private final Counter rowsRestored;

    PartLoader(Environment environment, Cluster cluster) {
        client = MinitableClient.on(
                environment.withNewLoop("restore-client"), cluster.controllerAddresses(), ClientOptions.DEFAULTS);
        cluster.onCatalog(environment.loop(), client::follow);
        rowsRestored = Counter.builder("minitable.backup.restored.rows")
                .description("Rows that this node has read from backups and written to tables")
                .register(environment.meters());
    }

    /** How many to keep in flight with so much memory to spare. */
    static int batchesIn(long bytes) {
        return Math.clamp(bytes / HELD_BYTES_A_BATCH, 1, MAX_BATCHES_IN_FLIGHT);
    }

    void load(CheckedRows rows, TableDescriptor target, Cancellation cancellation) throws IOException {
        Table table = client.table(Catalog.Table.of(target));
        Deque<CompletableFuture<List<WriteResult>>> inFlight = new ArrayDeque<>();
        for (List<Write> batch = nextBatch(rows); !batch.isEmpty(); batch = nextBatch(rows)) {
            if (inFlight.size() == rows.batchesInFlight()) {
                requireApplied(cancellation.await(inFlight.remove()), table);
            }
            inFlight.add(Futures.all(table.writeAll(batch)));
        }
        inFlight.forEach(batch -> requireApplied(cancellation.await(batch), table));
    }

    private static List<Write> nextBatch(CheckedRows rows) throws IOException {
        List<Write> batch = new ArrayList<>();
        for (long bytes = 0; batch.size() < BATCH_ROWS && bytes < BATCH_BYTES; ) {
            StoredRow row = rows.next();
            if (row == null) {
                break;
            }
            batch.add(
                    new Write(Mutation.Kind.RESTORE, Key.from(row.getKey()), row.getValue(), row.getCommitTimestamp()));
            bytes += row.getSerializedSize();
        }
        return batch;
    }

    private void requireApplied(List<WriteResult> results, Table table) {
        if (!results.stream().allMatch(WriteResult::applied)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "table \"" + table.name() + "\" was written to or sampled while it was being restored");
        }
        rowsRestored.increment(results.size());
    }
}
