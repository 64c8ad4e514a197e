package io.minitable.vector.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Policy;
import com.google.common.base.Ticker;
import com.google.common.primitives.Ints;
import io.minitable.rpc.memory.CacheBudget;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what scans compute from stored rows, within a {@link CacheBudget}. What is used least goes first. No value outlasts its
 * {@linkplain Lifetime lifetime}, however much it is used or grows. Any thread may use it.
 */
public final class ExpiringCache<K, V> {
    /** The values that one scan makes must not end together, so each loses up to this part of its life. */
    private static final int JITTER_SHARE = 4;

    private final long maxBytes;
    private final ToLongFunction<V> weigher;
    private final Ticker clock;
    private final CacheBudget budget;
    private final CacheBudget.Share share;
    private final Cache<K, Dated<V>> entries;
    private final Policy.Eviction<K, Dated<V>> eviction;
    private final Map<K, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();

    private record Dated<V>(V value, long bytes, long endNanos) {}

    private record Expiries<K, V>(long idleNanos) implements Expiry<K, Dated<V>> {
        @Override
        public long expireAfterCreate(K key, Dated<V> entry, long nowNanos) {
            return Math.clamp(entry.endNanos - nowNanos, 0, idleNanos);
        }

        @Override
        public long expireAfterUpdate(K key, Dated<V> entry, long nowNanos, long leftNanos) {
            return expireAfterCreate(key, entry, nowNanos);
        }

        @Override
        public long expireAfterRead(K key, Dated<V> entry, long nowNanos, long leftNanos) {
            return expireAfterCreate(key, entry, nowNanos);
        }
    }

    /** A value that is not used within {@code idleLimit} ends early. */
    public ExpiringCache(
            long maxBytes, Duration idleLimit, ToLongFunction<V> weigher, CacheBudget budget, Ticker clock) {
        this.maxBytes = maxBytes;
        this.weigher = weigher;
        this.clock = clock;
        this.budget = budget;
        this.entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(clock::read)
                .expireAfter(new Expiries<K, V>(idleLimit.toNanos()))
                .maximumWeight(maxBytes)
                .<K, Dated<V>>weigher((_, entry) -> Ints.saturatedCast(entry.bytes))
                .build();
        this.eviction = entries.policy().eviction().orElseThrow();
        this.share = budget.add(this::shrinkTo);
    }

    public @Nullable V find(K key) {
        Dated<V> entry = entries.getIfPresent(key);
        return entry == null ? null : entry.value;
    }

    /**
     * The key's value, which is made to last at most so long if there is none. Those who want it meanwhile wait for that. The maker holds
     * no lock of the cache, since it may wait for memory.
     */
    public V get(K key, Duration life, Supplier<V> maker) {
        V known = find(key);
        return known == null ? make(key, life, maker) : known;
    }

    private V make(K key, Duration life, Supplier<V> maker) {
        var mine = new CompletableFuture<Boolean>();
        try {
            CompletableFuture<Boolean> other = underWay.putIfAbsent(key, mine);
            if (other != null) {
                boolean _ = other.join();
            }
            V value = find(key);
            if (value == null) {
                long jitterNanos = ThreadLocalRandom.current().nextLong(life.toNanos() / JITTER_SHARE);
                long endNanos = clock.read() + life.toNanos() - jitterNanos;
                value = maker.get();
                entries.put(key, new Dated<>(value, weigher.applyAsLong(value), endNanos));
                noteGrowth();
            }
            return value;
        } finally {
            underWay.remove(key, mine);
            mine.complete(true);
        }
    }

    /** Weighs a value again that has grown, in place or as a copy, if it is still there. It ends when the old one would have. */
    public void replace(K key, V old, V grown) {
        long bytes = weigher.applyAsLong(grown);
        entries.asMap()
                .computeIfPresent(
                        key, (_, entry) -> entry.value.equals(old) ? new Dated<>(grown, bytes, entry.endNanos) : entry);
        noteGrowth();
    }

    private void noteGrowth() {
        share.resize(sizeBytes());
        budget.enforce();
    }

    private void shrinkTo(long targetBytes) {
        eviction.setMaximum(Math.min(targetBytes, maxBytes));
        eviction.setMaximum(maxBytes);
        share.resize(sizeBytes());
    }

    public long sizeBytes() {
        entries.cleanUp();
        return eviction.weightedSize().orElseThrow();
    }
}
