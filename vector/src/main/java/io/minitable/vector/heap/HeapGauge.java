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

    /** Without the objects that were made since the last collection, unless the collector sets them apart as huge. */
    long oldBytes();

    /** It rises with each collection, however partial. */
    long collections();

    /** Waits until all garbage is gone. Most collectors stop the process meanwhile. */
    void collect();

    /** That of this process. */
    final class OfProcess implements HeapGauge {
        /** ZGC counts the pauses within a collection too, during which its figures are still those of the last. */
        private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Pauses"))
                .toList();

        private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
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
            return pools.stream().mapToLong(OfProcess::oldBytes).sum();
        }

        /** ZGC leaves survivors, however large, in the pool of new objects. Of that pool, what the last collection left counts. */
        private static long oldBytes(MemoryPoolMXBean pool) {
            boolean isForNewObjects =
                    pool.getName().contains("Eden") || pool.getName().contains("Young");
            return (isForNewObjects ? pool.getCollectionUsage() : pool.getUsage()).getUsed();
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
