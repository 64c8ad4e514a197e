package io.minitable.tablet.state;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.protocol.DamagedRowsResponse;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A tablet as of one applied entry, in a store of which some parts cannot be read. Reading blocks.
 *
 * @param header says that it has no change log, which is not worth the risk of more damage
 */
public record DamagedTablet(StoreReader store, TabletSnapshotHeader header) {
    private static final int CHUNK_BYTES = 256 << 10;

    /** Empty unless its state can be read, and was between two entries. */
    public static Optional<DamagedTablet> find(StoreReader store, long tabletId) {
        try {
            byte[] storedRecord = store.get(Space.STATE, StateKeys.record(tabletId));
            byte[] storedProgress = store.get(Space.STATE, StateKeys.progress(tabletId));
            if (storedRecord == null
                    || storedProgress == null
                    || store.get(Space.STATE, StateKeys.unfinished(tabletId)) != null
                    || store.get(Space.STATE, StateKeys.abandonment(tabletId)) != null) {
                return Optional.empty();
            }
            TabletRecord record = Formats.parse(TabletRecord.parser(), storedRecord);
            TabletProgress progress = Formats.parse(TabletProgress.parser(), storedProgress);
            TabletSnapshotHeader header = TabletSnapshotHeader.newBuilder()
                    .setRecord(record.toBuilder().clearFounders().setLogFrom(progress.getLast()))
                    .setProgress(progress)
                    .build();
            return record.getIncomplete() ? Optional.empty() : Optional.of(new DamagedTablet(store, header));
        } catch (StoreException damage) {
            return Optional.empty();
        }
    }

    public long index() {
        return Math.max(1, header.getProgress().getAppliedIndex());
    }

    /** Whether the other copy of the tablet is known to have exactly these rows. */
    public boolean hasRowsOf(TabletSnapshotHeader other) {
        TabletProgress progress = header.getProgress();
        return header.getRecord().getKeys().equals(other.getRecord().getKeys())
                && header.getRecord().getHistory() == other.getRecord().getHistory()
                && progress.getUnchangedSince() == other.getProgress().getUnchangedSince()
                && (progress.getUnchangedSince() != 0
                        || progress.getLast() == other.getProgress().getLast());
    }

    /** What a snapshot of it has, in that order. Staged rows are left out if it has no part, since the damage may hide that there are none. */
    public List<Span> spans() {
        TabletRecord record = header.getRecord();
        List<Span> spans = new ArrayList<>(StoredTablets.stateSpans(record));
        spans.addAll(StoredTablets.rowSpans(record));
        try {
            return StoredTablets.hasParts(store, record) ? spans : spans.subList(0, spans.size() - 1);
        } catch (StoreException damage) {
            return spans;
        }
    }

    /** The span's first entries, up to the first that cannot be read. */
    public DamagedRowsResponse read(Span span) {
        return read(store, span);
    }

    static DamagedRowsResponse read(StoreReader store, Span span) {
        DamagedRowsResponse.Builder response = DamagedRowsResponse.newBuilder();
        TabletSnapshotChunk.Builder chunk =
                response.getChunkBuilder().setSpace(span.space().name());
        try (StoreCursor entries = store.cursor(span)) {
            for (long bytes = 0; bytes < CHUNK_BYTES && entries.valid(); entries.next()) {
                byte[] value = entries.value();
                chunk.addKeys(UnsafeByteOperations.unsafeWrap(entries.key()))
                        .addValues(UnsafeByteOperations.unsafeWrap(value));
                bytes += entries.key().length + value.length;
            }
            return response.setComplete(!entries.valid()).build();
        } catch (StoreException damage) {
            return response.build();
        }
    }
}
