package io.minitable.sample.memory;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A band's rows, each range as of its floor. A count other than 1 is the trace of a fault. */
final class MemoryBase {
    private final KeyRangeMap<Long> floors = new KeyRangeMap<>();
    private final NavigableMap<Version, Integer> counts =
            new TreeMap<>(Comparator.comparing(Version::key).thenComparingLong(Version::timestamp));

    private record Version(Key key, long timestamp, ByteString value) {}

    MemoryBase copy() {
        return copy(KeyRange.ALL);
    }

    MemoryBase copy(KeyRange keys) {
        MemoryBase copy = new MemoryBase();
        floors.within(keys).forEach(part -> copy.floors.put(part.range(), part.value()));
        copy.counts.putAll(within(keys));
        return copy;
    }

    KeyRangeMap<Long> floors() {
        KeyRangeMap<Long> copy = new KeyRangeMap<>();
        floors.parts().forEach(part -> copy.put(part.range(), part.value()));
        return copy;
    }

    int size() {
        return counts.size();
    }

    void lose(Key key) {
        within(KeyRange.only(key)).clear();
    }

    void replace(KeyRange keys, long at, List<StoredRow> rows) {
        within(keys).clear();
        rows.forEach(row -> add(new Version(Key.from(row.getKey()), row.getCommitTimestamp(), row.getValue()), 1));
        floors.put(keys, at);
    }

    /** Brings every range that is before the cut up to it. */
    void advance(List<RowChange> changes, long cut) {
        for (RowChange change : changes) {
            Key key = Key.from(change.getKey());
            Long floor = floors.get(key);
            if (floor != null && floor < change.getTimestamp() && change.getTimestamp() <= cut) {
                if (change.hasBeforeTimestamp()) {
                    add(new Version(key, change.getBeforeTimestamp(), ByteString.EMPTY), -1);
                }
                if (change.hasAfter()) {
                    add(new Version(key, change.getTimestamp(), change.getAfter()), 1);
                }
            }
        }
        floors.parts().forEach(part -> floors.put(part.range(), Math.max(part.value(), cut)));
    }

    void forEach(Consumer<StoredRow> rows) {
        counts.forEach((version, count) -> {
            for (int i = 0; i < Math.abs(count); i++) {
                rows.accept(StoredRow.newBuilder()
                        .setKey(version.key.toByteString())
                        .setCommitTimestamp(version.timestamp)
                        .setValue(version.value)
                        .build());
            }
        });
    }

    private void add(Version version, int sign) {
        if (counts.merge(version, sign, Integer::sum) == 0) {
            counts.remove(version);
        }
    }

    private SortedMap<Version, Integer> within(KeyRange keys) {
        Version start = new Version(keys.start(), Long.MIN_VALUE, ByteString.EMPTY);
        return keys.hasEnd()
                ? counts.subMap(start, new Version(keys.end(), Long.MIN_VALUE, ByteString.EMPTY))
                : counts.tailMap(start);
    }
}
