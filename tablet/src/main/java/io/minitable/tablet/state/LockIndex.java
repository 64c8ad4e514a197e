package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owner of a locked key in one step, however many owners there are. It has an entry for each key, with only 32 bits of the key's
 * hash, so the caller confirms each owner that it is offered. Entries with the same bits and the same owner stand for each other.
 *
 * <p>It is a table with linear probing: no empty slot lies between an entry and the slot that its bits name.
 */
final class LockIndex<O> {
    /** On average, since a table is between three eighths and three quarters full as it grows. */
    static final int HEAP_BYTES_A_KEY = 16;

    private static final int LEAST_SLOTS = 8;

    private int[] hashes = new int[LEAST_SLOTS];
    private @Nullable Object[] owners = new Object[LEAST_SLOTS];
    private int size;

    void add(long hash, O owner) {
        if (++size > owners.length / 4 * 3) {
            resize(owners.length * 2);
        }
        place((int) hash, owner);
    }

    @SuppressWarnings("unchecked")
    @Nullable
    O find(long hash, Predicate<O> hasKey) {
        int slot = slotOf((int) hash, owner -> hasKey.test((O) owner));
        return (O) owners[slot];
    }

    void remove(long hash, O owner) {
        int gap = slotOf((int) hash, owner::equals);
        checkState(owners[gap] != null, "a key is unlocked that was not locked");
        for (int slot = wrap(gap + 1); owners[slot] != null; slot = wrap(slot + 1)) {
            if (wrap(slot - hashes[slot]) >= wrap(slot - gap)) {
                hashes[gap] = hashes[slot];
                owners[gap] = owners[slot];
                gap = slot;
            }
        }
        owners[gap] = null;
        if (--size < owners.length / 8 && owners.length > LEAST_SLOTS) {
            resize(owners.length / 2);
        }
    }

    /** The slot of a matching entry, or an empty one. */
    private int slotOf(int hash, Predicate<Object> isWanted) {
        for (int slot = wrap(hash); ; slot = wrap(slot + 1)) {
            Object owner = owners[slot];
            if (owner == null || (hashes[slot] == hash && isWanted.test(owner))) {
                return slot;
            }
        }
    }

    private void place(int hash, Object owner) {
        int slot = slotOf(hash, _ -> false);
        hashes[slot] = hash;
        owners[slot] = owner;
    }

    private void resize(int slots) {
        int[] formerHashes = hashes;
        @Nullable Object[] formerOwners = owners;
        hashes = new int[slots];
        owners = new Object[slots];
        for (int slot = 0; slot < formerOwners.length; slot++) {
            Object owner = formerOwners[slot];
            if (owner != null) {
                place(formerHashes[slot], owner);
            }
        }
    }

    private int wrap(int slot) {
        return slot & (owners.length - 1);
    }
}
