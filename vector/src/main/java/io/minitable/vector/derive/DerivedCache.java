package io.minitable.vector.derive;

import com.google.common.base.Ticker;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.vector.scan.ExpiringCache;
import io.minitable.vector.scan.Lifetime;
import java.time.Duration;
import java.util.function.Supplier;

/** All that a server has derived, up to a number of bytes. What is used least goes first. Any thread may use it. */
final class DerivedCache {
    /** Nothing says when a block is merged away, and young ones are at every tick. */
    private static final Duration IDLE_LIMIT = Duration.ofMinutes(5);

    private static final int OVERHEAD_BYTES = 512;
    private static final int MAX_SHARES = 4;

    private final ExpiringCache<Object, Entry> entries;
    private final long maxBytes;
    private final long maxEntryBytes;

    interface Entry {
        long sizeBytes();
    }

    DerivedCache(long maxBytes, CacheBudget budget, Ticker clock) {
        this.maxBytes = maxBytes;
        this.maxEntryBytes = Math.min(maxBytes / MAX_SHARES, 1 << 30);
        this.entries =
                new ExpiringCache<>(maxBytes, IDLE_LIMIT, entry -> OVERHEAD_BYTES + entry.sizeBytes(), budget, clock);
    }

    /** The entry of a key, which is made once if there is none. Each class of key has one class of entry. */
    <E extends Entry> E get(Object key, Class<E> kind, Supplier<E> maker) {
        Duration life = kind == SideIndex.class ? Lifetime.OF_SENT_SIDES : Lifetime.OF_DERIVED;
        return kind.cast(entries.get(key, life, maker::get));
    }

    boolean has(Object key) {
        return entries.find(key) != null;
    }

    /** Weighs an entry again, if it is still there. */
    void resized(Object key, Entry entry) {
        entries.replace(key, entry, entry);
    }

    long maxBytes() {
        return maxBytes;
    }

    /** A running query holds on to its entries even if they are evicted, so each is bounded too. */
    long maxEntryBytes() {
        return maxEntryBytes;
    }

    long sizeBytes() {
        return entries.sizeBytes();
    }
}
