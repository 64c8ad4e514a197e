package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.tablet.storage.LockPages;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the owner of a locked key in one step, however many owners there are. It has an entry for each key, with only 32 bits of the key's
 * hash, so the caller confirms each owner that it is offered. Entries with the same bits and the same owner stand for each other.
 *
 * <p>The high bits lead down a trie to a page, and the low bits name a slot there. No empty slot lies between an entry and the slot that
 * it names. A full page is divided, so no step moves more than one page's entries, however many keys are locked.
 */
final class LockIndex<O> {
    /** On average, since a page is between three eighths and three quarters full as it grows. */
    static final int BYTES_A_KEY = 16;

    private static final int LEAST_SLOTS = 8;
    private static final int SLOT_BITS = 14;
    private static final long EMPTY = 0;

    private final LockPages.Account pages;
    private final Map<O, Owner<O>> byOwner = new HashMap<>();
    private final Map<Integer, Owner<O>> byNumber = new HashMap<>();
    private final Node root;
    private int lastNumber;

    /** An entry has the hash in its high half, and its owner's number, which is never 0, in its low half. */
    private static final class Owner<O> {
        final O value;
        final int number;
        long keys;

        Owner(O value, int number) {
            this.value = value;
            this.number = number;
        }
    }

    LockIndex(LockPages.Account pages) {
        this.pages = pages;
        this.root = new Node(0, LEAST_SLOTS);
    }

    void add(long hash, O owner) {
        Owner<O> known = byOwner.computeIfAbsent(owner, this::number);
        known.keys++;
        root.add(entryOf(hash, known));
    }

    private Owner<O> number(O owner) {
        do {
            lastNumber++;
        } while (lastNumber == 0 || byNumber.containsKey(lastNumber));
        var numbered = new Owner<>(owner, lastNumber);
        byNumber.put(lastNumber, numbered);
        return numbered;
    }

    @Nullable
    O find(long hash, Predicate<O> hasKey) {
        Node node = root.pageOf((int) hash);
        long entry = node.get(node.slotOf((int) hash, offered -> hasKey.test(ownerOf(offered))));
        return entry == EMPTY ? null : ownerOf(entry);
    }

    void remove(long hash, O owner) {
        Owner<O> known = byOwner.get(owner);
        checkState(known != null, "a key is unlocked by an owner that has none");
        root.pageOf((int) hash).remove(entryOf(hash, known));
        if (--known.keys == 0) {
            byOwner.remove(owner);
            byNumber.remove(known.number);
        }
    }

    private O ownerOf(long entry) {
        Owner<O> owner = byNumber.get((int) entry);
        checkState(owner != null, "a lock has no owner");
        return owner.value;
    }

    private static long entryOf(long hash, Owner<?> owner) {
        return hash << Integer.SIZE | Integer.toUnsignedLong(owner.number);
    }

    private static int hashOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private final class Halves {
        final Node low;
        final Node high;

        Halves(int depth, int slots) {
            this.low = new Node(depth, slots);
            this.high = new Node(depth, slots);
        }
    }

    /** The entries whose hashes share their highest {@code depth} bits: in its own page, or else in its halves. */
    private final class Node {
        private final int depth;
        private ByteBuffer page;
        private @Nullable Halves halves;
        private int size;

        Node(int depth, int slots) {
            this.depth = depth;
            this.page = pages.take(slots * Long.BYTES);
        }

        Node pageOf(int hash) {
            Node node = this;
            while (node.halves != null) {
                node = hash << node.depth < 0 ? node.halves.high : node.halves.low;
            }
            return node;
        }

        void add(long entry) {
            Node node = pageOf(hashOf(entry));
            node.set(node.slotOf(hashOf(entry), _ -> false), entry);
            if (++node.size > node.slots() / 4 * 3) {
                node.grow();
            }
        }

        private void grow() {
            if (slots() < 1 << SLOT_BITS || depth == Integer.SIZE - SLOT_BITS) {
                resize(2 * slots());
            } else {
                halves = new Halves(depth + 1, slots());
                resize(0);
            }
        }

        void remove(long entry) {
            int gap = slotOf(hashOf(entry), offered -> offered == entry);
            checkState(get(gap) != EMPTY, "a key is unlocked that was not locked");
            for (int slot = wrap(gap + 1); get(slot) != EMPTY; slot = wrap(slot + 1)) {
                if (wrap(slot - hashOf(get(slot))) >= wrap(slot - gap)) {
                    set(gap, get(slot));
                    gap = slot;
                }
            }
            set(gap, EMPTY);
            if (--size < slots() / 32 && slots() > LEAST_SLOTS) {
                resize(Math.max(LEAST_SLOTS, slots() / 8));
            }
        }

        /** The slot of a matching entry, or an empty one. */
        int slotOf(int hash, LongPredicate isWanted) {
            for (int slot = wrap(hash); ; slot = wrap(slot + 1)) {
                long entry = get(slot);
                if (entry == EMPTY || (hashOf(entry) == hash && isWanted.test(entry))) {
                    return slot;
                }
            }
        }

        private void resize(int slots) {
            ByteBuffer former = page;
            page = pages.take(slots * Long.BYTES);
            size = 0;
            for (int at = 0; at < former.capacity(); at += Long.BYTES) {
                if (former.getLong(at) != EMPTY) {
                    add(former.getLong(at));
                }
            }
        }

        long get(int slot) {
            return page.getLong(slot * Long.BYTES);
        }

        private void set(int slot, long entry) {
            page.putLong(slot * Long.BYTES, entry);
        }

        private int slots() {
            return page.capacity() / Long.BYTES;
        }

        private int wrap(int slot) {
            return slot & (slots() - 1);
        }
    }
}
