package io.minitable.tablet.replica;

import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.tablet.storage.RowFile;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a large snapshot to files, off the loop, and has the store ingest each. So they neither pass through
 * the write buffers nor wait in line with live writes. Call one method at a time, on the loop.
 */
final class IncomingRows {
    private final StoreKeeper keeper;
    private final Worker worker;
    private final TransferPace pace;
    private final List<Span> spans;
    private final long fileBytes;
    private final Runnable requireWanted;

    /** A file survives a crash by itself, so the record that marks its rows as incomplete has to be durable before. */
    private final CompletableFuture<Void> marked;

    private @Nullable Draft draft;

    /** A file keeps to one span, or its keys would enclose other tablets' rows and it would fit in no deep level. */
    private static final class Draft {
        final RowFile file;
        final Span span;
        long bytes;

        Draft(RowFile file, Span span) {
            this.file = file;
            this.span = span;
        }
    }

    /** @param requireWanted throws if the tablet's keys have been erased meanwhile */
    IncomingRows(
            StoreKeeper keeper,
            Worker worker,
            TransferPace pace,
            List<Span> spans,
            long fileBytes,
            Runnable requireWanted) {
        this.keeper = keeper;
        this.worker = worker;
        this.pace = pace;
        this.spans = spans;
        this.fileBytes = fileBytes;
        this.requireWanted = requireWanted;
        this.marked = keeper.flush();
    }

    /** Takes a chunk of rows, all of one span and after those before. */
    CompletableFuture<Void> add(TabletSnapshotChunk chunk, int bytes) {
        byte[] firstKey = chunk.getKeys(0).toByteArray();
        Span span = spans.stream()
                .filter(candidate -> candidate.contains(Space.ROWS, firstKey))
                .findFirst()
                .orElseThrow();
        Draft current = draft;
        boolean fits = current != null && current.bytes < fileBytes && current.span.contains(Space.ROWS, firstKey);
        CompletableFuture<Void> open = fits
                ? Futures.done()
                : endFile()
                        .thenCompose(_ -> worker.call(() -> keeper.store().newRowFile(span)))
                        .thenAccept(file -> draft = new Draft(file, span));
        return open.thenCompose(_ -> append(Objects.requireNonNull(draft), chunk, bytes));
    }

    private CompletableFuture<Void> append(Draft target, TabletSnapshotChunk chunk, int bytes) {
        target.bytes += bytes;
        return worker.run(() -> {
            for (int i = 0; i < chunk.getKeysCount(); i++) {
                target.file.add(
                        chunk.getKeys(i).toByteArray(), chunk.getValues(i).toByteArray());
            }
        });
    }

    private CompletableFuture<Void> endFile() {
        Draft ended = draft;
        if (ended == null) {
            return Futures.done();
        }
        return marked.thenCompose(_ -> worker.run(ended.file::seal))
                .thenCompose(_ -> pace.awaitStore())
                .thenRun(() -> {
                    requireWanted.run();
                    draft = null;
                    ended.file.ingest();
                });
    }

    /** Completes when gets find all the rows. */
    CompletableFuture<Void> finish() {
        return endFile().thenCompose(_ -> worker.run(keeper.store()::drain));
    }

    void abort() {
        Draft dropped = draft;
        draft = null;
        if (dropped != null) {
            worker.run(dropped.file::discard).whenComplete((_, failure) -> keeper.warn("Deleting a file", failure));
        }
    }
}
