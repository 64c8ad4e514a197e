package io.minitable.tablet.state;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.StagedRow;
import io.minitable.protocol.TableCells;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A tablet as of one applied entry, on a snapshot of the store. */
public final class FrozenTablet implements TabletView {
    private final StoreSnapshot snapshot;
    private final TabletRecord record;
    private final Capture capture;
    private final TabletProgress progress;
    private final long at;

    FrozenTablet(StoreSnapshot snapshot, TabletRecord record, Capture capture, TabletProgress progress, long at) {
        this.at = at;
        this.snapshot = snapshot;
        this.record = record;
        this.capture = capture;
        this.progress = progress;
    }

    @Override
    public long at() {
        return at;
    }

    @Override
    public KeyRange range() {
        return Messages.range(record.getKeys());
    }

    @Override
    public TableCells cells() {
        return LoggedCells.of(record);
    }

    /** No row has changed after this timestamp. */
    public long unchangedSince() {
        return progress.getUnchangedSince();
    }

    /** The lowest timestamp as of which its rows are these. */
    public long latestChange() {
        return progress.getUnchangedSince() - progress.getDrainLag();
    }

    @Override
    public @Nullable StoredRow get(Key key) {
        return Rows.get(snapshot, record.getTableId(), key, key.hash());
    }

    @Override
    public RowCursor rows(KeyRange keys, HashBand band) {
        if (!range().encloses(keys)) {
            throw new IllegalArgumentException(keys + " reaches outside the tablet's " + range());
        }
        return new MergedRows(snapshot, record.getTableId(), keys, band);
    }

    @Override
    public Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
        return ChangeLog.read(snapshot, record, capture.collector(record, at(), keys, band, from, to, maxBytes));
    }

    /** As {@link PromisedRows}, of these commits. It blocks. */
    public RowCursor promisedRows(Predicate<CommitId> commits) {
        return new PromisedRows(snapshot, record, commits);
    }

    /** The rows that are staged for these locked keys, with this timestamp. It blocks. */
    public List<StoredRow> stagedRows(List<Key> keys, long timestamp) {
        List<StoredRow> rows = new ArrayList<>();
        for (Key key : keys) {
            byte[] stored = snapshot.get(Space.ROWS, StagedRows.locate(record.getTableId(), key));
            StagedRow row = StagedRows.decode(Objects.requireNonNull(stored));
            if (row.hasValue()) {
                rows.add(new StoredRow(key, timestamp, row.getValue().toByteArray()));
            }
        }
        return rows;
    }

    /** With the {@link #parts}, all that another node needs to hold the same tablet. */
    public TabletSnapshotHeader header() {
        return TabletSnapshotHeader.newBuilder()
                .setRecord(record.toBuilder().clearFounders())
                .setProgress(progress)
                .build();
    }

    public List<Part> parts() {
        List<Part> parts = new ArrayList<>();
        for (Span span : StoredTablets.stateSpans(record)) {
            parts.add(new Part(Space.STATE, () -> snapshot.cursor(span)));
        }
        parts.add(changesSince(record.getLogFrom()));
        for (Span span : StoredTablets.rowSpans(record)) {
            parts.add(new Part(Space.ROWS, () -> snapshot.cursor(span)));
        }
        return parts;
    }

    Part changesSince(long from) {
        return new Part(Space.CHANGES, () -> new ChangeLog.Walk(snapshot, record.getTableId(), range(), from));
    }

    @Override
    public void close() {
        snapshot.close();
    }

    /** Some of the tablet's entries in one space. Opening them may block. */
    public record Part(Space space, Supplier<StoreCursor> open) {
        /** The next entries of an open part, up to the one that passes the bytes. */
        public TabletSnapshotChunk chunk(StoreCursor entries, long maxBytes) {
            TabletSnapshotChunk.Builder chunk = TabletSnapshotChunk.newBuilder().setSpace(space.name());
            for (long bytes = 0; bytes < maxBytes && entries.valid(); entries.next()) {
                byte[] value = entries.value();
                chunk.addKeys(UnsafeByteOperations.unsafeWrap(entries.key()))
                        .addValues(UnsafeByteOperations.unsafeWrap(value));
                bytes += entries.key().length + value.length;
            }
            return chunk.build();
        }

        /** All of it, unless that is more than one such chunk. It blocks. */
        Optional<TabletSnapshotChunk> read(long maxBytes) {
            try (StoreCursor entries = open.get()) {
                TabletSnapshotChunk chunk = chunk(entries, maxBytes);
                return entries.valid() ? Optional.empty() : Optional.of(chunk);
            }
        }

        public static void write(TabletSnapshotChunk chunk, Batch batch) {
            Space space = Space.valueOf(chunk.getSpace());
            for (int i = 0; i < chunk.getKeysCount(); i++) {
                batch.put(
                        space,
                        chunk.getKeys(i).toByteArray(),
                        chunk.getValues(i).toByteArray());
            }
        }
    }
}
