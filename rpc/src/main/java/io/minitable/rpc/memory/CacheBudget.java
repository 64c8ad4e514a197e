package io.minitable.rpc.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * One limit for all of a node's caches, whose own limits add up to more. Past it the largest shrinks, so a small cache is never pushed
 * out by a large one. Any thread may use it.
 *
 * <p>Any thread may thus evict from any cache. So a cache must neither call {@link #enforce} nor wait for memory while it holds its lock.
 */
public final class CacheBudget {
    /** It frees this part of the limit beyond the excess, so that not every new entry causes an eviction. */
    private static final int SPARE_SHARE = 32;

    /** Caches of about one size take turns at giving up this part. */
    private static final int STEP_SHARE = 8;

    private final LongSupplier limitBytes;
    private final List<Share> shares = new CopyOnWriteArrayList<>();
    private final AtomicLong usedBytes = new AtomicLong();
    private final Lock evicting = new ReentrantLock();

    /** One cache's part. */
    public final class Share {
        private final LongConsumer shrinker;
        private final AtomicLong bytes = new AtomicLong();

        private Share(LongConsumer shrinker) {
            this.shrinker = shrinker;
        }

        /** Notes the cache's size. It evicts nothing, so the cache may hold its lock. */
        public void resize(long totalBytes) {
            usedBytes.addAndGet(totalBytes - bytes.getAndSet(totalBytes));
        }
    }

    private record Candidate(Share share, long bytes) {}

    /** The limit may change at any time. */
    public CacheBudget(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** For caches that only their own limits bound. */
    public static CacheBudget unlimited() {
        return new CacheBudget(() -> Long.MAX_VALUE);
    }

    /** Adds an empty cache. The shrinker evicts down to so many bytes, as far as it can, and resizes the share. */
    public Share add(LongConsumer shrinker) {
        var share = new Share(shrinker);
        shares.add(share);
        return share;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** Evicts if the caches are over the limit, unless another thread is at it. Call it after a cache has grown. */
    public void enforce() {
        long limit = limitBytes.getAsLong();
        if (usedBytes() > limit && evicting.tryLock()) {
            try {
                shrinkTo(limit - limit / SPARE_SHARE);
            } finally {
                evicting.unlock();
            }
        }
    }

    /** Evicts so many bytes, or all that it can, for work that needs them. */
    public void release(long bytes) {
        evicting.lock();
        try {
            shrinkTo(Math.max(0, usedBytes() - bytes));
        } finally {
            evicting.unlock();
        }
    }

    private void shrinkTo(long targetBytes) {
        List<Share> willing = new ArrayList<>(shares);
        for (long excess = usedBytes() - targetBytes;
                excess > 0 && !willing.isEmpty();
                excess = usedBytes() - targetBytes) {
            List<Candidate> bySize = willing.stream()
                    .map(share -> new Candidate(share, share.bytes.get()))
                    .sorted(Comparator.comparingLong(Candidate::bytes).reversed())
                    .toList();
            Candidate largest = bySize.getFirst();
            long lead = largest.bytes - (bySize.size() > 1 ? bySize.get(1).bytes : 0);
            long step = Math.min(excess, Math.max(lead, Math.ceilDiv(largest.bytes, STEP_SHARE)));
            largest.share.shrinker.accept(largest.bytes - step);
            if (largest.share.bytes.get() >= largest.bytes) {
                willing.remove(largest.share);
            }
        }
    }
}
