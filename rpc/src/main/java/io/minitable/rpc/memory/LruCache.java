package io.minitable.rpc.memory;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache within a {@link CacheBudget} that drops what was used least recently. A value lasts for a fixed time after it was put, however
 * often it is used. Any thread may use it.
 *
 * <p>Guava's caches can neither tell their weight nor shrink, and Caffeine's turn new entries away in favour of frequent ones.
 */
public final class LruCache<K, V> {
    private final Limits limits;
    private final ToLongFunction<V> weigher;
    private final LongSupplier nanoTime;
    private final CacheBudget budget;
    private final CacheBudget.Share share;

    /** The least recently used come first. */
    private final Map<K, Entry<V>> entries = new LinkedHashMap<>(16, 0.75f, true);

    private long sizeBytes;

    /** For the length of {@code grace} the budget spares a value that has yet to be read, since a request is on its way to it. */
    public record Limits(long maxBytes, Duration life, Duration grace) {
        public Limits(long maxBytes, Duration life) {
            this(maxBytes, life, Duration.ZERO);
        }
    }

    private static final class Entry<V> {
        final V value;
        final long bytes;
        final long putNanos;
        boolean isRead;

        Entry(V value, long bytes, long putNanos) {
            this.value = value;
            this.bytes = bytes;
            this.putNanos = putNanos;
        }
    }

    public LruCache(Limits limits, ToLongFunction<V> weigher, CacheBudget budget, LongSupplier nanoTime) {
        this.limits = limits;
        this.weigher = weigher;
        this.nanoTime = nanoTime;
        this.budget = budget;
        this.share = budget.add(bytes -> shrinkTo(bytes, limits.grace));
    }

    public synchronized @Nullable V find(K key) {
        Entry<V> entry = entries.get(key);
        if (entry == null) {
            return null;
        } else if (isOlderThan(entry, limits.life)) {
            remove(key);
            return null;
        }
        entry.isRead = true;
        return entry.value;
    }

    /** The key's value, which is made if there is none. The maker runs under the cache's lock, so it must be trivial. */
    public V get(K key, Supplier<V> maker) {
        V value;
        synchronized (this) {
            value = find(key);
            if (value == null) {
                value = maker.get();
                store(key, value, weigher.applyAsLong(value));
            }
        }
        budget.enforce();
        return value;
    }

    /** A value that is larger than the cache is not kept, and pushes nothing out. */
    public void put(K key, V value) {
        store(key, value, weigher.applyAsLong(value));
        budget.enforce();
    }

    private synchronized void store(K key, V value, long bytes) {
        remove(key);
        if (bytes <= limits.maxBytes) {
            entries.put(key, new Entry<>(value, bytes, nanoTime.getAsLong()));
            sizeBytes += bytes;
            shrinkTo(limits.maxBytes, Duration.ZERO);
        }
    }

    public synchronized void remove(K key) {
        Entry<V> old = entries.remove(key);
        if (old != null) {
            sizeBytes -= old.bytes;
            share.resize(sizeBytes);
        }
    }

    /** It also drops the expired entries that come next in line. */
    private synchronized void shrinkTo(long targetBytes, Duration grace) {
        for (Iterator<Entry<V>> line = entries.values().iterator(); line.hasNext(); ) {
            Entry<V> entry = line.next();
            if (sizeBytes <= targetBytes && !isOlderThan(entry, limits.life)) {
                break;
            } else if (entry.isRead || isOlderThan(entry, grace)) {
                line.remove();
                sizeBytes -= entry.bytes;
            }
        }
        share.resize(sizeBytes);
    }

    private boolean isOlderThan(Entry<V> entry, Duration age) {
        return nanoTime.getAsLong() - entry.putNanos >= age.toNanos();
    }

    public synchronized long sizeBytes() {
        return sizeBytes;
    }
}
