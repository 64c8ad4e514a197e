package io.minitable.tablet.storage;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The edits of one space, one after the other in an array, with a hash table of each key's latest. As a map of objects
 * they made each pause of the garbage collector several times longer.
 */
final class PackedEdits {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    // An edit is the lengths of its key and its value, a mark once it is replaced, the key, and the value.
    private static final int VALUE_LENGTH_AT = Integer.BYTES;
    private static final int REPLACED_AT = 2 * Integer.BYTES;
    private static final int KEY_AT = REPLACED_AT + 1;
    private static final int DELETED = -1;

    private static final long FREE = 0;

    private ByteBuffer edits = ByteBuffer.allocate(256);

    /** By linear probing, and at most half full. A slot has the key's hash, never 0, above the edit's offset. */
    private long[] slots = new long[16];

    private int keys;

    /** What a key was last set to, which is null after a delete. */
    @SuppressWarnings("ArrayRecordComponent") // A copy, for the reader to keep.
    record Edit(byte @Nullable [] value) {}

    @SuppressWarnings("ArrayRecordComponent") // Sorted, and handed straight to the store.
    private record Located(byte[] key, int offset) {}

    /** A null value deletes the key. Returns the bytes that the edit takes. */
    int add(byte[] key, byte @Nullable [] value) {
        int bytes = KEY_AT + key.length + (value == null ? 0 : value.length);
        makeRoom(bytes);
        int hash = hash(key);
        int slot = slotOf(key, hash);
        if (slots[slot] == FREE) {
            keys++;
        } else {
            edits.put((int) slots[slot] + REPLACED_AT, (byte) 1);
        }
        slots[slot] = (long) hash << Integer.SIZE | edits.position();
        edits.putInt(key.length).putInt(value == null ? DELETED : value.length);
        edits.put((byte) 0).put(key);
        if (value != null) {
            edits.put(value);
        }
        return bytes;
    }

    /** Null if the key was not edited. */
    @Nullable
    Edit find(byte[] key) {
        long found = slots[slotOf(key, hash(key))];
        return found == FREE ? null : new Edit(value((int) found));
    }

    List<byte[]> keysIn(Span span) {
        return latest().stream()
                .map(Located::key)
                .filter(key -> span.contains(span.space(), key))
                .toList();
    }

    private List<Located> latest() {
        List<Located> latest = new ArrayList<>(keys);
        for (int offset = 0; offset < edits.position(); offset = end(offset)) {
            if (edits.get(offset + REPLACED_AT) == 0) {
                latest.add(new Located(Arrays.copyOfRange(edits.array(), offset + KEY_AT, keyEnd(offset)), offset));
            }
        }
        return latest;
    }

    void replayInKeyOrder(Space space, Batch target) {
        List<Located> latest = latest();
        latest.sort((one, other) -> Arrays.compareUnsigned(one.key(), other.key()));
        for (Located edit : latest) {
            byte[] value = value(edit.offset());
            if (value == null) {
                target.delete(space, edit.key());
            } else {
                target.put(space, edit.key(), value);
            }
        }
    }

    int capacity() {
        return edits.capacity();
    }

    /** Keeps the memory for the next edits. */
    void clear() {
        edits.clear();
        Arrays.fill(slots, FREE);
        keys = 0;
    }

    private static int hash(byte[] key) {
        return (int) HASHER.hashBytesToLong(key) | Integer.MIN_VALUE;
    }

    /** The key's slot, or the free one where it belongs. */
    private int slotOf(byte[] key, int hash) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != FREE && !holds(slots[slot], key, hash)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean holds(long slot, byte[] key, int hash) {
        int offset = (int) slot;
        return (int) (slot >> Integer.SIZE) == hash
                && Arrays.equals(edits.array(), offset + KEY_AT, keyEnd(offset), key, 0, key.length);
    }

    private int keyEnd(int offset) {
        return offset + KEY_AT + edits.getInt(offset);
    }

    private int end(int offset) {
        return keyEnd(offset) + Math.max(0, edits.getInt(offset + VALUE_LENGTH_AT));
    }

    private byte @Nullable [] value(int offset) {
        return edits.getInt(offset + VALUE_LENGTH_AT) == DELETED
                ? null
                : Arrays.copyOfRange(edits.array(), keyEnd(offset), end(offset));
    }

    private void makeRoom(int editBytes) {
        if (edits.remaining() < editBytes) {
            edits = ByteBuffer.allocate(edits.position() * 3 / 2 + editBytes).put(edits.flip());
        }
        if (2 * keys >= slots.length) {
            long[] old = slots;
            slots = new long[2 * old.length];
            Arrays.stream(old).filter(taken -> taken != FREE).forEach(this::place);
        }
    }

    private void place(long taken) {
        int slot = (int) (taken >> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != FREE) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = taken;
    }
}
