package io.minitable.sample.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Says when memory outside the heap may be freed. Whoever reads some holds a lease, which covers all that is in use at any
 * time from its start to its {@link Lease#limit}. Any thread may use this.
 */
final class Leases {
    private final Set<Lease> open = new HashSet<>();
    private final List<Retired> retired = new ArrayList<>();
    private long now;

    private record Retired(long from, long to, Runnable free) {}

    final class Lease implements AutoCloseable {
        private final long from = now();
        private volatile long to = Long.MAX_VALUE;

        /** Covers nothing that is made later, so that a long read holds only what it has. */
        void limit() {
            to = now();
        }

        @Override
        public void close() {
            synchronized (Leases.this) {
                open.remove(this);
            }
        }
    }

    /** A number above any that it gave before. */
    synchronized long now() {
        return ++now;
    }

    synchronized Lease take() {
        var lease = new Lease();
        open.add(lease);
        return lease;
    }

    /** Has {@link #reclaim} free something that was made at {@code madeAt}, and that no new reader can reach. */
    synchronized void retire(long madeAt, Runnable free) {
        retired.add(new Retired(madeAt, now(), free));
    }

    /** Frees what no lease covers. It blocks. */
    void reclaim() {
        takeUncovered().forEach(each -> each.free.run());
    }

    private synchronized List<Retired> takeUncovered() {
        List<Retired> uncovered = new ArrayList<>();
        retired.removeIf(each ->
                open.stream().noneMatch(lease -> lease.from < each.to && each.from < lease.to) && uncovered.add(each));
        return uncovered;
    }
}
