package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.StagedRow;
import io.minitable.tablet.storage.LockPages;
import java.util.Iterator;

/** Some keys of a part, and their totals. Each key's note has the kind of its staged row, and the size of its change. */
final class PartKeys {
    private static final int KIND_BITS = 2;

    /** A kind of its own for a key that is written, and left without a row. */
    private static final int REMOVED = 3;

    private final SortedKeys keys;

    PartKeys(LockPages.Account pages) {
        this(new SortedKeys(pages));
    }

    private PartKeys(SortedKeys keys) {
        this.keys = keys;
    }

    static int noteOf(StagedRow row) {
        int kind = row.getKind() == StagedRow.Kind.WRITTEN && !row.hasValue() ? REMOVED : row.getKindValue();
        return (row.getValue().size() + row.getReplacedBytes()) << KIND_BITS | kind;
    }

    static boolean isWritten(int note) {
        return storesValue(note) || kindOf(note) == REMOVED;
    }

    static boolean storesValue(int note) {
        return kindOf(note) == StagedRow.Kind.WRITTEN_VALUE;
    }

    static int rowBytesOf(int note) {
        return note >> KIND_BITS;
    }

    private static int kindOf(int note) {
        return note & ((1 << KIND_BITS) - 1);
    }

    static boolean isStaged(int note) {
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
        return keys.totals().stagedKeys;
    }

    long stagedHashSum() {
        return keys.totals().stagedHashSum;
    }

    long changeBytes() {
        return keys.totals().keyBytes + keys.totals().rowBytes;
    }

    long storingBytes() {
        return keys.totals().storingBytes;
    }

    /** About what they take in leaves, which are not full, and in the index. */
    long pageBytes() {
        return 2 * keys.totals().keyBytes + (long) (KeyLeaf.OVERHEAD_BYTES + LockIndex.BYTES_A_KEY) * size();
    }

    long leastHeapBytes() {
        return keys.leastHeapBytes();
    }

    void put(Key key, long hash, int note) {
        var _ = keys.put(key, hash, note);
    }

    /** Removes so many of the lowest. */
    void removeFirst(int count) {
        keys.removeFirst(count);
    }

    /** Removes the keys from this one on, and returns them. */
    PartKeys cutAt(Key key, LockPages.Account upperPages) {
        return new PartKeys(keys.cutAt(key, upperPages));
    }
}
