package io.minitable.tablet.state;

import io.minitable.protocol.ClientRecord;
import io.minitable.protocol.OutcomeRecord;
import io.minitable.protocol.PartRecord;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.tablet.storage.LockPages;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers what a tablet keeps in memory of its stored entries: retry records, parts with their keys, and outcomes. The entries come
 * from the store after a restart, or in the chunks of a snapshot or a merge. Those of the state space must come before the rows.
 */
public final class TabletMemory {
    private final Capture capture;
    private final long retryHorizon;
    private final List<ClientRecord> clients = new ArrayList<>();
    private final Parts parts;
    private final Outcomes outcomes;

    public TabletMemory(TabletRecord record, TabletProgress progress, LockPages pages) {
        this.parts = new Parts(pages.newAccount());
        this.capture = new Capture(record);
        this.retryHorizon = progress.getRetryHorizon();
        this.outcomes = new Outcomes(progress.getOutcomeHorizon());
    }

    static TabletMemory load(Store store, TabletRecord record, TabletProgress progress) {
        TabletMemory memory = new TabletMemory(record, progress, store.lockPages());
        StoredTablets.stateSpans(record).forEach(span -> memory.add(store, span));
        if (!memory.parts.isEmpty()) {
            memory.add(store, StoredTablets.stagedSpan(record));
        }
        return memory;
    }

    private void add(StoreReader store, Span span) {
        try (StoreCursor entries = store.cursor(span)) {
            for (; entries.valid(); entries.next()) {
                add(span.space(), entries.key(), entries.value());
            }
        }
    }

    /** Takes any chunk of the tablet, all of whose entries are of one span. */
    public void add(TabletSnapshotChunk chunk) {
        Space space = Space.valueOf(chunk.getSpace());
        boolean isKept = space == Space.STATE
                || (space == Space.ROWS
                        && chunk.getKeysCount() > 0
                        && StagedRows.isStaged(chunk.getKeys(0).toByteArray()));
        for (int i = 0; isKept && i < chunk.getKeysCount(); i++) {
            add(space, chunk.getKeys(i).toByteArray(), chunk.getValues(i).toByteArray());
        }
    }

    private void add(Space space, byte[] key, byte[] value) {
        if (space == Space.ROWS) {
            parts.load(Rows.keyOf(key), StagedRows.decode(value), capture);
        } else if (StateKeys.isPart(key)) {
            parts.load(Formats.parse(PartRecord.parser(), value));
        } else if (StateKeys.isOutcome(key)) {
            outcomes.load(Formats.parse(OutcomeRecord.parser(), value));
        } else {
            clients.add(Formats.parse(ClientRecord.parser(), value));
        }
    }

    List<ClientRecord> clients() {
        return clients;
    }

    RetryRecords retries() {
        return RetryRecords.of(clients, retryHorizon);
    }

    Parts parts() {
        return parts;
    }

    Outcomes outcomes() {
        return outcomes;
    }
}
