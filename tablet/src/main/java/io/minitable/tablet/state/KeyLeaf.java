package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.tablet.storage.LockPages;
import java.nio.ByteBuffer;

/**
 * Some neighbouring keys of {@link SortedKeys} and their notes, in one slotted page. Slots grow from the page's start, in key order. Each
 * gives the place of a record, which has the note, the key's length and the key. Records grow from the page's end, in order of arrival.
 */
final class KeyLeaf {
    private static final int SLOT_BYTES = Integer.BYTES;
    private static final int HEADER_BYTES = Integer.BYTES + Character.BYTES;
    static final int OVERHEAD_BYTES = SLOT_BYTES + HEADER_BYTES;

    final KeyTotals totals = new KeyTotals();

    private ByteBuffer page;
    private int count;

    /** Where the latest record begins. */
    private int recordsFrom;

    KeyLeaf(ByteBuffer page) {
        this.page = page;
        this.recordsFrom = page.capacity();
    }

    /** What the key takes of a page. */
    static int bytesOf(Key key) {
        return OVERHEAD_BYTES + key.bytes().length;
    }

    int count() {
        return count;
    }

    int capacity() {
        return page.capacity();
    }

    boolean hasRoomFor(Key key) {
        return bytesOf(key) <= recordsFrom - count * SLOT_BYTES;
    }

    private int recordAt(int index) {
        return page.getInt(index * SLOT_BYTES);
    }

    private int lengthAt(int record) {
        return page.getChar(record + Integer.BYTES);
    }

    Key key(int index) {
        int record = recordAt(index);
        byte[] bytes = new byte[lengthAt(record)];
        page.get(record + HEADER_BYTES, bytes);
        return Key.wrap(bytes);
    }

    int note(int index) {
        return page.getInt(recordAt(index));
    }

    void setNote(int index, Key key, long hash, int note) {
        totals.count(-1, key, hash, note(index));
        totals.count(1, key, hash, note);
        page.putInt(recordAt(index), note);
    }

    /** Adds up its first keys. */
    private KeyTotals totalsBefore(int end) {
        var sums = new KeyTotals();
        for (int index = 0; index < end; index++) {
            Key key = key(index);
            sums.count(1, key, key.hash(), note(index));
        }
        return sums;
    }

    /** As {@link java.util.Arrays#binarySearch}. */
    int search(Key key) {
        ByteBuffer wanted = ByteBuffer.wrap(key.bytes());
        int low = 0;
        int high = count - 1;
        // Keys often come in order, so the last is tried first.
        for (int middle = high; low <= high; middle = (low + high) >>> 1) {
            int order = compare(recordAt(middle), wanted);
            if (order == 0) {
                return middle;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return -low - 1;
    }

    private int compare(int record, ByteBuffer key) {
        int length = lengthAt(record);
        int shared = Math.min(length, key.capacity());
        int start = record + HEADER_BYTES;
        int same = 0;
        while (same + Long.BYTES <= shared && page.getLong(start + same) == key.getLong(same)) {
            same += Long.BYTES;
        }
        while (same < shared && page.get(start + same) == key.get(same)) {
            same++;
        }
        return same < shared ? Byte.compareUnsigned(page.get(start + same), key.get(same)) : length - key.capacity();
    }

    /** It must {@linkplain #hasRoomFor have room}. */
    void insert(int index, Key key, long hash, int note) {
        totals.count(1, key, hash, note);
        recordsFrom -= HEADER_BYTES + key.bytes().length;
        page.putInt(recordsFrom, note)
                .putChar(recordsFrom + Integer.BYTES, (char) key.bytes().length)
                .put(recordsFrom + HEADER_BYTES, key.bytes())
                .put((index + 1) * SLOT_BYTES, page, index * SLOT_BYTES, (count++ - index) * SLOT_BYTES)
                .putInt(index * SLOT_BYTES, recordsFrom);
    }

    /** Returns their totals. The room of their records stays unused. */
    KeyTotals removeFirst(int removed) {
        KeyTotals gone = totalsBefore(removed);
        totals.add(-1, gone);
        count -= removed;
        page.put(0, page, removed * SLOT_BYTES, count * SLOT_BYTES);
        return gone;
    }

    /** Removes the keys from this index on, and returns them in a page of the same size. */
    KeyLeaf cutAt(int index, LockPages.Account pages) {
        KeyLeaf upper = copy(index, count, pages.take(capacity()));
        upper.totals.add(1, upper.totalsBefore(upper.count));
        totals.add(-1, upper.totals);
        if (index < count) {
            KeyLeaf lower = copy(0, index, ByteBuffer.allocate(capacity()));
            page.put(0, lower.page, 0, capacity());
            count = index;
            recordsFrom = lower.recordsFrom;
        }
        return upper;
    }

    void moveTo(ByteBuffer larger) {
        recordsFrom = copy(0, count, larger).recordsFrom;
        page = larger;
    }

    private KeyLeaf copy(int from, int to, ByteBuffer target) {
        var copy = new KeyLeaf(target);
        for (int index = from; index < to; index++) {
            int record = recordAt(index);
            int bytes = HEADER_BYTES + lengthAt(record);
            copy.recordsFrom -= bytes;
            target.put(copy.recordsFrom, page, record, bytes).putInt(copy.count++ * SLOT_BYTES, copy.recordsFrom);
        }
        return copy;
    }
}
