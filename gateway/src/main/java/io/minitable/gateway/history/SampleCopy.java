package io.minitable.gateway.history;

import com.google.protobuf.ByteString;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.StoredRow;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshot;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.HistoryLayout;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies the sampled rows of a pinned table into its history, a page at a time. The pins are on the tablets, so the copy may outlast the
 * samples' retention, and needs no sample server. Cells are copied as bytes.
 */
final class SampleCopy {
    private static final int TABLETS_AT_ONCE = 4;

    private static final int ROWS_A_PAGE = 2_000;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration WRITE_PAUSE = Duration.ofSeconds(1);
    private static final int MAX_WRITE_ATTEMPTS = 10;

    private final HistoryTurn.Tools tools;
    private final long historyId;
    private final long sourceId;
    private final long asOf;
    private final CellSet unsampled;
    private final HistoryLayout layout;
    private final Queue<Snapshot.Piece> pieces;
    private final Cancellation cancellation = new Cancellation();
    private final AtomicLong rows = new AtomicLong();
    private final AtomicLong writtenAt = new AtomicLong();
    private volatile boolean hasTimestamps;

    SampleCopy(HistoryTurn.Tools tools, long historyId, long asOf, Snapshot snapshot, Catalog.Table source) {
        this.tools = tools;
        this.historyId = historyId;
        this.sourceId = source.id();
        this.unsampled = source.schema().unsampledCells();
        this.asOf = asOf;
        this.layout = HistoryLayout.of(history().schema());
        this.hasTimestamps = layout.hasTimestamps();
        this.pieces = new ConcurrentLinkedQueue<>(snapshot.pieces(sourceId, List.of(KeyRange.ALL)));
    }

    HistoryLayout layout() {
        return layout;
    }

    /** Blocks until every row is acknowledged. */
    ChangeHistory.Finish.Builder run() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < TABLETS_AT_ONCE; i++) {
                threads.execute(this::copyPieces);
            }
        }
        cancellation.check();
        return ChangeHistory.Finish.newBuilder()
                .setAsOf(asOf)
                .setRows(rows.get())
                .setUnsampledCells(layout.cellsOf(unsampled).bits())
                .setHasCommitTimestamps(hasTimestamps)
                .setWrittenAt(writtenAt.get());
    }

    private void copyPieces() {
        try {
            for (Snapshot.Piece piece = pieces.poll(); piece != null; piece = pieces.poll()) {
                copy(piece);
            }
        } catch (RuntimeException | Error failure) {
            cancellation.cancel(MinitableException.from(failure));
        }
    }

    private void copy(Snapshot.Piece piece) {
        for (Optional<KeyRange> rest = Optional.of(piece.keys()); rest.isPresent(); ) {
            ScanResponse page = read(piece, rest.get());
            write(page);
            rest = page.hasResumeKey()
                    ? KeyRange.between(
                            Key.from(page.getResumeKey()), piece.keys().end())
                    : Optional.empty();
        }
    }

    private ScanResponse read(Snapshot.Piece piece, KeyRange keys) {
        ScanRequest request = ScanRequest.newBuilder()
                .setTableId(sourceId)
                .setTabletId(piece.tablet().pin().getTabletId())
                .setPin(piece.tablet().pin())
                .setKeys(Messages.of(keys))
                .setHashes(Messages.of(KeptTimes.of(history()).rate().hashes()))
                .setMaxRows(ROWS_A_PAGE)
                .setUnsampledCells(unsampled.bits())
                .build();
        return piece.tablet()
                .read(
                        cancellation,
                        server -> cancellation.await(
                                tools.environment().rpc().call(server, TabletMethods.SCAN, request, PAGE_TIMEOUT)));
    }

    /** A key always gets the same cells, so a page may be written any number of times. */
    private void write(ScanResponse page) {
        for (int attempt = 1; ; attempt++) {
            Table history = tools.client().table(history());
            Key time = KeptTimes.prefixOf(asOf);
            List<Write> writes = page.getRowsList().stream()
                    .map(row -> new Write(
                            Mutation.Kind.PUT,
                            time.followedBy(Key.from(row.getKey())),
                            RowValue.padded(withTimestamp(row), 0, history.schema()::isDropped),
                            0))
                    .toList();
            try {
                writtenAt.accumulateAndGet(tools.writes().write(history, writes, cancellation), Math::max);
                rows.addAndGet(writes.size());
                tools.copiedRows().increment(writes.size());
                return;
            } catch (MinitableException failure) {
                if (attempt == MAX_WRITE_ATTEMPTS) {
                    throw failure;
                }
                cancellation.pause(WRITE_PAUSE);
            }
        }
    }

    /** A time matters more than its timestamps, so it goes without them if a row has no room for one. */
    private ByteString withTimestamp(StoredRow row) {
        ByteString stamped = layout.rowOf(row.getValue(), row.getCommitTimestamp());
        if (stamped.size() <= RowValue.MAX_BYTES) {
            return stamped;
        }
        hasTimestamps = false;
        return RowValue.cellCount(row.getValue()) <= layout.timestampCell()
                ? row.getValue()
                : layout.rowOf(row.getValue(), null);
    }

    /** As it is now. Fails once the copy can no longer be finished. */
    private Catalog.Table history() {
        return tools.cluster()
                .catalog()
                .table(historyId)
                .filter(table -> !KeptTimes.of(table).isStopped()
                        && table.descriptor().getHistory().getCopy().getAsOf() == asOf)
                .orElseThrow(() -> SqlState.SERIALIZATION_FAILURE.error(
                        "the history was stopped or dropped, or another gateway has taken over"));
    }
}
