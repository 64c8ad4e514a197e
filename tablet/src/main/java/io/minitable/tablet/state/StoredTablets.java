package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.rpc.Messages;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Makes, finds and erases whole tablets in a store. */
public final class StoredTablets {
    private StoredTablets() {}

    /** Stores an empty tablet as the controllers describe it. It may take the keys of one that a force gave up. */
    public static Tablet create(Store store, TabletDescriptor tablet) {
        TabletRecord.Builder empty =
                TabletRecord.newBuilder().setFormatVersion(Formats.VERSION).setTableId(tablet.getTableId());
        TabletRecord record = founded(empty, tablet);
        TabletProgress progress = TabletProgress.getDefaultInstance();
        return complete(store, record, progress, new TabletMemory(record, progress, store.lockPages()));
    }

    /** The change log may hold records of the tablet that had the keys before, which a history of its own tells apart. */
    private static TabletRecord founded(TabletRecord.Builder record, TabletDescriptor tablet) {
        return record.setTabletId(tablet.getTabletId())
                .setKeys(tablet.getKeys())
                .setFounders(GroupMembers.newBuilder().addAllVoters(tablet.getVotersList()))
                .setHistory(tablet.getTabletId())
                .setEpochBase(Math.max(0, tablet.getVersion() - 1))
                .setShapeIndex(0)
                .setFrozen(tablet.getFrozen() || record.getFrozen())
                .clearHistories()
                .clearEndVersion()
                .build();
    }

    /** Notes that a tablet is being abandoned, so that a restart finishes it. */
    public static void beginAbandoning(Store store, AbandonReplicaRequest request) {
        store.write(
                batch -> batch.put(Space.STATE, StateKeys.abandonment(request.getTabletId()), request.toByteArray()));
    }

    public static Optional<AbandonReplicaRequest> abandonment(Store store, long tabletId) {
        return Optional.ofNullable(store.get(Space.STATE, StateKeys.abandonment(tabletId)))
                .map(stored -> Formats.parse(AbandonReplicaRequest.parser(), stored));
    }

    /** Gives a tablet's rows, time and retry records to new tablets, in one batch that also ends the old one and its other rows. */
    public static List<Tablet> succeed(Tablet old, List<TabletDescriptor> successors) {
        KeyRangeMap<TabletDescriptor> taken = new KeyRangeMap<>();
        successors.forEach(successor -> taken.put(Messages.range(successor.getKeys()), successor));
        return old.succeededBy(
                successors.stream()
                        .map(successor -> founded(old.record().toBuilder().setLogFrom(old.lastEntry()), successor))
                        .toList(),
                taken.gaps(old.range()).stream()
                        .flatMap(keys -> rowSpans(old.tableId(), keys).stream())
                        .toList());
    }

    /** The tablets that survived a restart. What a snapshot left unfinished is erased. */
    public static List<Tablet> load(Store store) {
        List<Tablet> tablets = new ArrayList<>();
        for (TabletRecord record : records(store)) {
            Formats.requireKnown(record.getFormatVersion(), "tablet " + record.getTabletId());
            if (record.getIncomplete()) {
                erase(store, record);
            } else {
                byte[] progress =
                        Objects.requireNonNull(store.get(Space.STATE, StateKeys.progress(record.getTabletId())));
                tablets.add(Tablet.open(store, record, Formats.parse(TabletProgress.parser(), progress)));
            }
        }
        return tablets;
    }

    static List<TabletRecord> records(StoreReader store) {
        List<TabletRecord> records = new ArrayList<>();
        try (StoreCursor cursor = store.cursor(StateKeys.ALL)) {
            while (cursor.valid()) {
                records.add(Formats.parse(TabletRecord.parser(), cursor.value()));
                cursor.seek(
                        StateKeys.everything(records.getLast().getTabletId()).end());
            }
        }
        return records;
    }

    /** Marks the keys as taken by a snapshot that is arriving, so that a restart knows to erase them. */
    public static void beginReceiving(Store store, TabletRecord record) {
        Formats.requireKnown(record.getFormatVersion(), "a snapshot of tablet " + record.getTabletId());
        byte[] incomplete = record.toBuilder().setIncomplete(true).build().toByteArray();
        store.write(batch -> batch.put(Space.STATE, StateKeys.record(record.getTabletId()), incomplete));
    }

    /** Makes a tablet of the entries that are already in the store, all of which the memory has been given. */
    public static Tablet complete(Store store, TabletRecord record, TabletProgress progress, TabletMemory memory) {
        return Tablet.found(store, record, progress, memory);
    }

    /** Deletes a tablet's state and rows. Its change records stay true, and are left to age out of the log. */
    public static void erase(Store store, TabletRecord record) {
        store.write(batch -> {
            batch.delete(StateKeys.everything(record.getTabletId()));
            rowSpans(record).forEach(batch::delete);
        });
    }

    /** With the staged rows, last. */
    public static List<Span> rowSpans(TabletRecord record) {
        return rowSpans(record.getTableId(), Messages.range(record.getKeys()));
    }

    static List<Span> rowSpans(long tableId, KeyRange keys) {
        List<Span> spans = new ArrayList<>(Rows.spans(tableId, keys, HashBand.ALL));
        spans.add(StagedRows.span(tableId, keys));
        return spans;
    }

    static Span stagedSpan(TabletRecord record) {
        return StagedRows.span(record.getTableId(), Messages.range(record.getKeys()));
    }

    /** It blocks. */
    static boolean hasParts(StoreReader store, TabletRecord record) {
        try (StoreCursor commits = store.cursor(StateKeys.commits(record.getTabletId()))) {
            return commits.valid() && StateKeys.isPart(commits.key());
        }
    }

    /** Its retry records, parts and outcomes. */
    static List<Span> stateSpans(TabletRecord record) {
        return List.of(StateKeys.clients(record.getTabletId()), StateKeys.commits(record.getTabletId()));
    }

    /** The spans of rows that belong to none of these tablets. */
    public static List<Span> spansBetween(List<TabletRecord> records) {
        List<Span> gaps = new ArrayList<>();
        byte[] start = {};
        for (Span taken : records.stream()
                .flatMap(record -> rowSpans(record).stream())
                .sorted(Comparator.comparing(Span::start, Arrays::compareUnsigned))
                .toList()) {
            if (Arrays.compareUnsigned(start, taken.start()) < 0) {
                gaps.add(new Span(Space.ROWS, start, taken.start()));
            }
            start = taken.end();
        }
        gaps.add(Span.from(Space.ROWS, start));
        return gaps;
    }
}
