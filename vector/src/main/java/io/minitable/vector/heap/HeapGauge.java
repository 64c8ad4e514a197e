package io.minitable.vector.heap;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** What the collector can tell of a heap. Its figures include garbage, except just after {@link #collect}. */
interface HeapGauge {
    long maxBytes();

    long usedBytes();

    /** Without the objects that are new and not huge. */
    long oldBytes();

    /** It rises with each collection, however partial. */
    long collections();

    /** Stops the process until all garbage is gone. */
    void collect();

    /** That of this process. */
    final class OfProcess implements HeapGauge {
        private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();

        /** A collector that has no pool for new objects counts all its objects as old. */
        private final List<MemoryPoolMXBean> oldPools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool ->
                        pool.getType() == MemoryType.HEAP && !pool.getName().matches(".*(Eden|Young).*"))
                .toList();

        @Override
        public long maxBytes() {
            return Runtime.getRuntime().maxMemory();
        }

        @Override
        public long usedBytes() {
            return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        }

        @Override
        public long oldBytes() {
            return oldPools.stream()
                    .mapToLong(pool -> pool.getUsage().getUsed())
                    .sum();
        }

        @Override
        public long collections() {
            return collectors.stream()
                    .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                    .sum();
        }

        @Override
        public void collect() {
            System.gc();
        }
    }
}
