package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.PartRecord;
import io.minitable.sql.sampling.BandFilter;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.ComingChanges;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what a drain would do, without doing it. The keys are taken from the part's memory, so few rows cost few reads. */
final class UndrainedChanges implements ComingChanges {
    /** They are copied on the loop. */
    private static final int MAX_KEYS = 4096;

    private final StoreSnapshot snapshot;
    private final long tableId;
    private final Capture capture;
    private final PartRecord part;
    private final BandFilter band;
    private final List<Key> written = new ArrayList<>();
    private KeyRange keys;

    /** A band that is not captured takes a pass over all the part's keys. */
    UndrainedChanges(
            Store store, long tableId, Capture capture, CommitPart part, KeyRange keys, HashBand band, int maxBytes) {
        checkState(part.state() == CommitPart.State.COMMITTED, "only a committed part has changes");
        this.tableId = tableId;
        this.capture = capture;
        this.part = part.record();
        this.band = new BandFilter(band);
        this.keys = keys;
        pick(part.keys(true), maxBytes);
        if (capture.bands().stream().noneMatch(captured -> captured.encloses(band))) {
            pick(part.keys(false), maxBytes);
        }
        this.snapshot = store.snapshot();
    }

    private void pick(PartKeys from, int maxBytes) {
        long bytes = 0;
        Iterator<SortedKeys.Entry> entries = from.entriesFrom(keys.start());
        for (int count = 0; entries.hasNext(); count++) {
            SortedKeys.Entry entry = entries.next();
            if (!keys.contains(entry.key())) {
                return;
            }
            if (count == MAX_KEYS || bytes >= maxBytes) {
                keys = new KeyRange(keys.start(), entry.key());
                return;
            }
            bytes += entry.key().bytes().length + PartKeys.rowBytesOf(entry.note());
            if (PartKeys.isWritten(entry.note())) {
                written.add(entry.key());
            }
        }
    }

    @Override
    public KeyRange keys() {
        return keys;
    }

    @Override
    public List<Change> read() {
        try (snapshot;
                StoreCursor staged = snapshot.cursor(StagedRows.span(tableId, keys))) {
            Collections.sort(written);
            List<Change> changes = new ArrayList<>();
            long timestamp = part.getOutcome().getCommitTimestamp();
            for (Key key : written) {
                if (keys.contains(key) && band.holds(key, key.hash())) {
                    byte[] stored = take(staged, StagedRows.locate(tableId, key));
                    changes.add(
                            StagedRows.change(snapshot, tableId, capture, part.getCommit(), timestamp, key, stored));
                }
            }
            return changes;
        }
    }

    /** When all of a part's rows are read, each follows the last, and a step costs far less than a get. */
    private static byte @Nullable [] take(StoreCursor staged, byte[] place) {
        if (staged.valid() && !Arrays.equals(staged.key(), place)) {
            staged.seek(place);
        }
        if (!staged.valid() || !Arrays.equals(staged.key(), place)) {
            return null;
        }
        byte[] stored = staged.value();
        staged.next();
        return stored;
    }
}
