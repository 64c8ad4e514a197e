package io.minitable.tablet.state;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;

/**
 * A sorted map from keys to small notes, which takes little more memory than their bytes, since a commit may lock millions. A {@code TreeMap}
 * needs three objects for each.
 *
 * <p>The keys lie back to back in leaves. No leaf is empty, and each is filed under a key that is at most its first, and above all
 * those of the leaves before it.
 */
final class SortedKeys implements Iterable<SortedKeys.Entry> {
    static final int ABSENT = -1;

    private static final int LEAF_KEYS = 64;

    private final TreeMap<Key, Leaf> leaves = new TreeMap<>();
    private int size;

    record Entry(Key key, int note) {}

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** The key's note, or {@link #ABSENT}. */
    int get(Key key) {
        Map.Entry<Key, Leaf> filed = leaves.floorEntry(key);
        if (filed == null) {
            return ABSENT;
        }
        int found = filed.getValue().search(key);
        return found < 0 ? ABSENT : filed.getValue().notes[found];
    }

    boolean overlaps(KeyRange range) {
        Iterator<Entry> rest = from(range.start());
        return rest.hasNext() && range.contains(rest.next().key());
    }

    /** Returns the note that it replaces, or {@link #ABSENT}. */
    int put(Key key, int note) {
        Map.Entry<Key, Leaf> filed = leaves.floorEntry(key);
        Leaf leaf = filed != null ? filed.getValue() : leaves.isEmpty() ? new Leaf() : takeFirstLeaf();
        if (filed == null) {
            leaves.put(Key.EMPTY, leaf);
        }
        int found = leaf.search(key);
        if (found >= 0) {
            int replaced = leaf.notes[found];
            leaf.notes[found] = note;
            return replaced;
        }
        leaf.insert(-found - 1, key, note);
        size++;
        if (leaf.count > LEAF_KEYS) {
            // Keys often come in order, and then leave full leaves behind.
            Leaf upper = leaf.cutAt(-found - 1 == LEAF_KEYS ? LEAF_KEYS : LEAF_KEYS / 2);
            leaves.put(upper.key(0), upper);
        }
        return ABSENT;
    }

    private Leaf takeFirstLeaf() {
        return leaves.pollFirstEntry().getValue();
    }

    /** Removes the keys from this one on, and returns them. */
    SortedKeys cutAt(Key key) {
        SortedKeys upper = new SortedKeys();
        Map<Key, Leaf> whole = leaves.tailMap(key);
        upper.leaves.putAll(whole);
        whole.clear();
        Map.Entry<Key, Leaf> last = leaves.lastEntry();
        if (last != null) {
            int found = last.getValue().search(key);
            Leaf rest = last.getValue().cutAt(found < 0 ? -found - 1 : found);
            if (rest.count > 0) {
                upper.leaves.put(key, rest);
            }
            if (last.getValue().count == 0) {
                leaves.pollLastEntry();
            }
        }
        upper.leaves.values().forEach(leaf -> upper.size += leaf.count);
        size -= upper.size;
        return upper;
    }

    /** Removes so many of the lowest keys. */
    void removeFirst(int count) {
        size -= count;
        for (int left = count; left > 0; ) {
            Leaf leaf = takeFirstLeaf();
            if (leaf.count > left) {
                leaves.put(Key.EMPTY, leaf.cutAt(left));
            }
            left -= leaf.count;
        }
    }

    @Override
    public Iterator<Entry> iterator() {
        return from(Key.EMPTY);
    }

    /** The entries from this key on. */
    Iterator<Entry> from(Key key) {
        Map.Entry<Key, Leaf> filed = leaves.floorEntry(key);
        Leaf first = filed == null ? new Leaf() : filed.getValue();
        int found = first.search(key);
        Iterator<Leaf> rest = leaves.tailMap(key, false).values().iterator();
        return new Iterator<>() {
            private Leaf leaf = first;
            private int index = found < 0 ? -found - 1 : found;

            @Override
            public boolean hasNext() {
                return index < leaf.count || rest.hasNext();
            }

            @Override
            public Entry next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                if (index == leaf.count) {
                    leaf = rest.next();
                    index = 0;
                }
                return new Entry(leaf.key(index), leaf.notes[index++]);
            }
        };
    }

    /** Key {@code i} is the bytes from {@code starts[i]} up to {@code starts[i + 1]}. */
    private static final class Leaf {
        private byte[] bytes = {};
        private int[] starts = {0};
        private int[] notes = {};
        private int count;

        Key key(int index) {
            return Key.wrap(Arrays.copyOfRange(bytes, starts[index], starts[index + 1]));
        }

        /** As {@link Arrays#binarySearch}. */
        int search(Key key) {
            int low = 0;
            int high = count - 1;
            while (low <= high) {
                int middle = (low + high) >>> 1;
                int order = Arrays.compareUnsigned(
                        bytes, starts[middle], starts[middle + 1], key.bytes(), 0, key.bytes().length);
                if (order == 0) {
                    return middle;
                }
                low = order < 0 ? middle + 1 : low;
                high = order < 0 ? high : middle - 1;
            }
            return -low - 1;
        }

        void insert(int index, Key key, int note) {
            int length = key.bytes().length;
            int used = starts[count];
            if (used + length > bytes.length) {
                bytes = Arrays.copyOf(bytes, (used + length) * 3 / 2);
            }
            if (count + 2 > starts.length) {
                starts = Arrays.copyOf(starts, Math.min(2 * count, LEAF_KEYS) + 2);
                notes = Arrays.copyOf(notes, starts.length - 1);
            }
            System.arraycopy(notes, index, notes, index + 1, count - index);
            notes[index] = note;
            System.arraycopy(bytes, starts[index], bytes, starts[index] + length, used - starts[index]);
            System.arraycopy(key.bytes(), 0, bytes, starts[index], length);
            for (int i = ++count; i > index; i--) {
                starts[i] = starts[i - 1] + length;
            }
        }

        /** Removes the keys from this index on, and returns them. */
        Leaf cutAt(int index) {
            Leaf upper = new Leaf();
            upper.count = count - index;
            upper.bytes = Arrays.copyOfRange(bytes, starts[index], starts[count]);
            upper.starts = new int[upper.count + 1];
            Arrays.setAll(upper.starts, i -> starts[index + i] - starts[index]);
            upper.notes = Arrays.copyOfRange(notes, index, count);
            count = index;
            bytes = Arrays.copyOf(bytes, starts[index]);
            return upper;
        }
    }
}
