package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.StagedRow;
import io.minitable.tablet.storage.LockPages;
import java.util.Iterator;
import java.util.List;

/** Some keys of a part, and their totals. Each key's note has the kind of its staged row, and the size of its change. */
final class PartKeys {
    private static final int KIND_BITS = 2;

    private final SortedKeys keys;
    private int stagedCount;
    private long stagedHashSum;
    private long keyBytes;
    private long rowBytes;

    PartKeys(LockPages.Account pages) {
        this(new SortedKeys(pages));
    }

    private PartKeys(SortedKeys keys) {
        this.keys = keys;
    }

    static int noteOf(StagedRow row) {
        return (row.getValue().size() + row.getReplacedBytes()) << KIND_BITS | row.getKindValue();
    }

    static boolean isWritten(int note) {
        return kindOf(note) == StagedRow.Kind.WRITTEN_VALUE;
    }

    static int rowBytesOf(int note) {
        return note >> KIND_BITS;
    }

    private static int kindOf(int note) {
        return note & ((1 << KIND_BITS) - 1);
    }

    private static boolean isStaged(int note) {
        return note != SortedKeys.ABSENT && kindOf(note) != StagedRow.Kind.MISSED_VALUE;
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    int size() {
        return keys.size();
    }

    boolean contains(Key key) {
        return keys.get(key) != SortedKeys.ABSENT;
    }

    boolean hasStaged(Key key) {
        return isStaged(keys.get(key));
    }

    boolean overlaps(KeyRange range) {
        return keys.overlaps(range);
    }

    /** In key order. */
    Iterable<SortedKeys.Entry> entries() {
        return keys;
    }

    Iterator<SortedKeys.Entry> entriesFrom(Key key) {
        return keys.from(key);
    }

    int stagedCount() {
        return stagedCount;
    }

    long stagedHashSum() {
        return stagedHashSum;
    }

    long changeBytes() {
        return keyBytes + rowBytes;
    }

    long leastHeapBytes() {
        return keys.leastHeapBytes(keyBytes / Math.max(1, size()));
    }

    void put(Key key, long hash, int note) {
        int replaced = keys.put(key, note);
        if (replaced != SortedKeys.ABSENT) {
            count(-1, key, hash, replaced);
        }
        count(1, key, hash, note);
    }

    /** Takes the lowest entries. */
    void removeFirst(List<SortedKeys.Entry> first) {
        first.forEach(entry -> count(-1, entry.key(), entry.key().hash(), entry.note()));
        keys.removeFirst(first.size());
    }

    /** Removes the keys from this one on, and returns them. */
    PartKeys cutAt(Key key, LockPages.Account upperPages) {
        PartKeys upper = new PartKeys(keys.cutAt(key, upperPages));
        for (SortedKeys.Entry entry : upper.keys) {
            long hash = entry.key().hash();
            count(-1, entry.key(), hash, entry.note());
            upper.count(1, entry.key(), hash, entry.note());
        }
        return upper;
    }

    private void count(int sign, Key key, long hash, int note) {
        keyBytes += (long) sign * key.bytes().length;
        rowBytes += (long) sign * rowBytesOf(note);
        if (isStaged(note)) {
            stagedCount += sign;
            stagedHashSum += sign * hash;
        }
    }
}
