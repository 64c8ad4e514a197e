package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import io.minitable.core.KeyRange;
import io.minitable.protocol.DamagedRowsResponse;
import io.minitable.protocol.TabletSnapshotChunk;
import io.minitable.protocol.TabletSnapshotHeader;
import io.minitable.rpc.Messages;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Span;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A tablet in a damaged store, taken by the logs that were kept with it to the entry at which a later copy ends. Reading blocks. */
public final class AdvancedCopy {
    /** The entries and the rows that they name are on a running server's heap. */
    private static final long MAX_HELD_BYTES = 64 << 20;

    private final DamagedStore store;
    private final ReplayedTablets replayed;

    private AdvancedCopy(DamagedStore store, ReplayedTablets replayed) {
        this.store = store;
        this.replayed = replayed;
    }

    /** Empty unless the logs lead to that very copy, by writes that depend on no damaged row. */
    public static Optional<AdvancedCopy> of(DamagedStore store, TabletSnapshotHeader later) {
        Target target = new Target(later);
        ReplayedTablets replayed = ReplayedTablets.of(store, later.getRecord().getTableId(), target);
        return Optional.of(new AdvancedCopy(store, replayed)).filter(_ -> target.reached && replayed.isCertain());
    }

    /** The span's first rows, up to the first that cannot be read. */
    public DamagedRowsResponse read(Span span) {
        if (StagedRows.isStaged(span.start())) {
            return DamagedTablet.read(replayed.changedRows(), span);
        }
        for (Span rest = span; ; ) {
            DamagedRowsResponse stored = DamagedTablet.read(store, rest);
            if (!stored.getComplete() && stored.getChunk().getKeysCount() == 0) {
                return stored;
            }
            Span known = readPart(rest, stored);
            DamagedRowsResponse changed = DamagedTablet.read(replayed.changedRows(), known);
            byte[] end = readPart(known, changed).end();
            NavigableMap<ByteString, ByteString> rows = rows(stored.getChunk());
            rows.tailMap(ByteString.copyFrom(end)).clear();
            rows.keySet().removeIf(place -> !replayed.isUnchanged(Rows.keyOf(place.toByteArray())));
            rows.putAll(rows(changed.getChunk()));
            boolean complete = stored.getComplete() && changed.getComplete();
            if (complete || !rows.isEmpty()) {
                return DamagedRowsResponse.newBuilder()
                        .setChunk(TabletSnapshotChunk.newBuilder()
                                .setSpace(span.space().name())
                                .addAllKeys(rows.keySet())
                                .addAllValues(rows.values()))
                        .setComplete(complete)
                        .build();
            }
            rest = new Span(span.space(), end, span.end());
        }
    }

    private static Span readPart(Span span, DamagedRowsResponse read) {
        if (read.getComplete()) {
            return span;
        }
        byte[] last = read.getChunk().getKeysList().getLast().toByteArray();
        return new Span(span.space(), span.start(), Arrays.copyOf(last, last.length + 1));
    }

    private static NavigableMap<ByteString, ByteString> rows(TabletSnapshotChunk chunk) {
        NavigableMap<ByteString, ByteString> rows = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        for (int i = 0; i < chunk.getKeysCount(); i++) {
            rows.put(chunk.getKeys(i), chunk.getValues(i));
        }
        return rows;
    }

    private static final class Target implements ReplayedTablets.Goal {
        private final TabletSnapshotHeader later;
        private final KeyRange keys;
        private boolean reached;

        Target(TabletSnapshotHeader later) {
            this.later = later;
            this.keys = Messages.range(later.getRecord().getKeys());
        }

        @Override
        public boolean concerns(Tablet tablet) {
            return tablet.id() == later.getRecord().getTabletId()
                    || tablet.range().overlaps(keys);
        }

        @Override
        public long maxHeldBytes() {
            return MAX_HELD_BYTES;
        }

        /** A kept log may have a deposed leader's entries, which leave another branch or time. */
        @Override
        public boolean endsAt(Tablet tablet) {
            if (tablet.id() != later.getRecord().getTabletId()
                    || tablet.appliedIndex() < later.getProgress().getAppliedIndex()) {
                return false;
            }
            reached = tablet.appliedIndex() == later.getProgress().getAppliedIndex()
                    && tablet.range().equals(keys)
                    && tablet.record()
                            .getBranchesList()
                            .equals(later.getRecord().getBranchesList())
                    && tablet.lastEntry() == later.getProgress().getLast()
                    && tablet.unchangedSince() == later.getProgress().getUnchangedSince();
            return true;
        }
    }
}
