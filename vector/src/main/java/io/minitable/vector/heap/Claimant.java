package io.minitable.vector.heap;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Work that may be refused memory, because it has a slower way or can fail alone: a query's. A thread that works for none, as the store's
 * do, is never refused.
 */
public final class Claimant {
    private static final ScopedValue<Claimant> CURRENT = ScopedValue.newInstance();

    private final Room room;
    private final AtomicLong claimedBytes = new AtomicLong();
    private volatile boolean wasRefused;

    /** Decides the claims. Any thread may use it. */
    public interface Room {
        /** Whether the claimant may take so many bytes, which bring all its claims to the total. If so, {@link #taken} follows. */
        boolean grants(Claimant claimant, long bytes, long totalBytes);

        /** Granted bytes are on the heap now. */
        default void taken(long bytes) {}

        default void ended(Claimant claimant) {}
    }

    /** It is no SQL error, so that nothing on its way takes it for the failure of a value. */
    private static final class Refused extends RuntimeException {
        Refused() {
            super(null, null, false, false);
        }
    }

    private Claimant(Room room) {
        this.room = room;
    }

    /** Does work as a claimant, or as a part of this thread's. If a refusal ends it, this throws what {@code refusal} gives. */
    public static <T> T run(Supplier<T> work, Supplier<? extends RuntimeException> refusal) {
        return CURRENT.isBound() ? CURRENT.get().attempt(work, refusal) : runIn(HeapRoom.OF_PROCESS, work, refusal);
    }

    /** The same as a new claimant, in a given room. */
    public static <T> T runIn(Room room, Supplier<T> work, Supplier<? extends RuntimeException> refusal) {
        var claimant = new Claimant(room);
        try {
            return ScopedValue.where(CURRENT, claimant).call(() -> claimant.attempt(work, refusal));
        } finally {
            room.ended(claimant);
        }
    }

    /**
     * Does work whose claims are neither refused nor kept waiting, because it holds a lock that unrelated queries need. It must take little:
     * at most some arrays for the rows of one block.
     */
    public static <T> T withoutWaiting(Supplier<T> work) {
        return ScopedValue.where(CURRENT, new Claimant((_, _, _) -> true)).call(work::get);
    }

    /** Caches wrap the refusal, and the work's other threads may trip over what it has left half done. */
    private <T> T attempt(Supplier<T> work, Supplier<? extends RuntimeException> refusal) {
        try {
            return work.get();
        } catch (RuntimeException failure) {
            throw wasRefused ? refusal.get() : failure;
        }
    }

    /** Whether the heap has room for a collection of small objects, which holds so many bytes, to grow by so many. */
    public static boolean mayGrow(long heldBytes, long moreBytes) {
        var claimant = new Claimant(CURRENT.isBound() ? CURRENT.get().room : HeapRoom.OF_PROCESS);
        boolean isGranted = claimant.room.grants(claimant, moreBytes, heldBytes + moreBytes);
        if (isGranted) {
            claimant.room.taken(moreBytes);
        }
        claimant.room.ended(claimant);
        return isGranted;
    }

    /** The task as a part of this thread's work, for another thread to run. */
    public static Runnable shared(Runnable task) {
        if (!CURRENT.isBound()) {
            return task;
        }
        ScopedValue.Carrier carrier = ScopedValue.where(CURRENT, CURRENT.get());
        return () -> carrier.run(task);
    }

    static <T> T take(long bytes, Supplier<T> maker) {
        if (!CURRENT.isBound()) {
            return maker.get();
        }
        Claimant claimant = CURRENT.get();
        if (claimant.wasRefused || !claimant.room.grants(claimant, bytes, claimant.claimedBytes.addAndGet(bytes))) {
            claimant.wasRefused = true;
            throw new Refused();
        }
        try {
            return maker.get();
        } finally {
            claimant.room.taken(bytes);
        }
    }
}
