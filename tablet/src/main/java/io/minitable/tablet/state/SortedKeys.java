package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.tablet.storage.LockPages;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;

/**
 * A sorted map from keys to small notes, which takes little more memory than their bytes, and hardly any of it has to be on the heap. A
 * commit may lock hundreds of millions.
 *
 * <p>The keys lie in leaves. No leaf is empty, and each is filed under a key that is at most its first, and above all those of the leaves
 * before it.
 */
final class SortedKeys implements Iterable<SortedKeys.Entry> {
    static final int ABSENT = -1;

    /** A leaf grows until it has this size and this many keys. Then it is divided. */
    private static final int LEAF_BYTES = 16 << 10;

    private static final int LEAF_KEYS = 128;

    /** Its objects, without the key that it is filed under. */
    private static final int HEAP_BYTES_A_LEAF = 200;

    private final LockPages.Account pages;
    private final TreeMap<Key, KeyLeaf> leaves = new TreeMap<>();
    private final KeyTotals totals = new KeyTotals();

    SortedKeys(LockPages.Account pages) {
        this.pages = pages;
    }

    record Entry(Key key, int note) {}

    int size() {
        return totals.keys;
    }

    /** They change with it. */
    KeyTotals totals() {
        return totals;
    }

    boolean isEmpty() {
        return size() == 0;
    }

    /** The key's note, or {@link #ABSENT}. */
    int get(Key key) {
        Map.Entry<Key, KeyLeaf> filed = leaves.floorEntry(key);
        if (filed == null) {
            return ABSENT;
        }
        int found = filed.getValue().search(key);
        return found < 0 ? ABSENT : filed.getValue().note(found);
    }

    boolean overlaps(KeyRange range) {
        Iterator<Entry> rest = from(range.start());
        return rest.hasNext() && range.contains(rest.next().key());
    }

    /** About what it needs of the heap when no page is there. */
    long leastHeapBytes() {
        return leaves.size() * (HEAP_BYTES_A_LEAF + totals.keyBytes / Math.max(1, size()));
    }

    /** Returns the note that it replaces, or {@link #ABSENT}. */
    int put(Key key, long hash, int note) {
        totals.count(1, key, hash, note);
        Map.Entry<Key, KeyLeaf> filed = leaves.floorEntry(key);
        KeyLeaf leaf = filed != null ? filed.getValue() : takeFirstLeaf();
        if (filed == null) {
            leaves.put(Key.EMPTY, leaf);
        }
        int found = leaf.search(key);
        if (found >= 0) {
            int replaced = leaf.note(found);
            totals.count(-1, key, hash, replaced);
            leaf.setNote(found, key, hash, note);
            return replaced;
        }
        insert(leaf, -found - 1, key, hash, note);
        return ABSENT;
    }

    private void insert(KeyLeaf leaf, int index, Key key, long hash, int note) {
        if (!leaf.hasRoomFor(key) && leaf.capacity() >= LEAF_BYTES && leaf.count() >= LEAF_KEYS) {
            // Keys often come in order, and then leave full leaves behind.
            int cut = index == leaf.count() ? index : leaf.count() / 2;
            KeyLeaf upper = leaf.cutAt(cut, pages);
            if (index < cut) {
                insert(leaf, index, key, hash, note);
            } else {
                insert(upper, index - cut, key, hash, note);
            }
            leaves.put(upper.key(0), upper);
            return;
        }
        if (!leaf.hasRoomFor(key)) {
            leaf.moveTo(pages.take(Integer.highestOneBit(leaf.capacity() + KeyLeaf.bytesOf(key) - 1) << 1));
        }
        leaf.insert(index, key, hash, note);
    }

    private KeyLeaf takeFirstLeaf() {
        return leaves.isEmpty()
                ? new KeyLeaf(pages.take(0))
                : leaves.pollFirstEntry().getValue();
    }

    /** Removes the keys from this one on, and returns them in a map that takes its pages from the other account. */
    SortedKeys cutAt(Key key, LockPages.Account upperPages) {
        SortedKeys upper = new SortedKeys(upperPages);
        Map<Key, KeyLeaf> whole = leaves.tailMap(key);
        upper.leaves.putAll(whole);
        whole.clear();
        Map.Entry<Key, KeyLeaf> last = leaves.lastEntry();
        if (last != null) {
            int found = last.getValue().search(key);
            KeyLeaf rest = last.getValue().cutAt(found < 0 ? -found - 1 : found, upperPages);
            if (rest.count() > 0) {
                upper.leaves.put(key, rest);
            }
            if (last.getValue().count() == 0) {
                leaves.pollLastEntry();
            }
        }
        upper.leaves.values().forEach(leaf -> upper.totals.add(1, leaf.totals));
        totals.add(-1, upper.totals);
        return upper;
    }

    /** Removes so many of the lowest keys. */
    void removeFirst(int count) {
        for (int left = count; left > 0; ) {
            KeyLeaf leaf = leaves.firstEntry().getValue();
            int removed = Math.min(left, leaf.count());
            totals.add(-1, leaf.removeFirst(removed));
            if (leaf.count() == 0) {
                leaves.pollFirstEntry();
            }
            left -= removed;
        }
    }

    @Override
    public Iterator<Entry> iterator() {
        return from(Key.EMPTY);
    }

    /** The entries from this key on. */
    Iterator<Entry> from(Key key) {
        Map.Entry<Key, KeyLeaf> filed = leaves.floorEntry(key);
        KeyLeaf first = filed == null ? new KeyLeaf(pages.take(0)) : filed.getValue();
        int found = first.search(key);
        Iterator<KeyLeaf> rest = leaves.tailMap(key, false).values().iterator();
        return new Iterator<>() {
            private KeyLeaf leaf = first;
            private int index = found < 0 ? -found - 1 : found;

            @Override
            public boolean hasNext() {
                return index < leaf.count() || rest.hasNext();
            }

            @Override
            public Entry next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                if (index == leaf.count()) {
                    leaf = rest.next();
                    index = 0;
                }
                return new Entry(leaf.key(index), leaf.note(index++));
            }
        };
    }
}
