package io.minitable.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Has ZGC aim at a heap of twice what is live, and some room for garbage. Left alone it fills all of {@code -Xmx} before it
 * collects. That takes the memory in which the system would cache a shard's blocks, and leaves no reserve for a burst of allocation.
 * The goal is no limit: the heap still grows to {@code -Xmx} before any thread waits for the collector.
 */
final class HeapGoal {
    private static final long ROOM_BYTES = 512L << 20;

    private HeapGoal() {}

    /** It does nothing under another collector. */
    static void followLiveBytes() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector.getName().equals("ZGC Major Cycles")) {
                setFor(0);
                ((NotificationEmitter) collector)
                        .addNotificationListener((cycle, _) -> setFor(bytesAfter(cycle)), null, null);
            }
        }
    }

    private static long bytesAfter(Notification cycle) {
        return GarbageCollectionNotificationInfo.from((CompositeData) cycle.getUserData())
                .getGcInfo()
                .getMemoryUsageAfterGc()
                .values()
                .stream()
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }

    private static void setFor(long liveBytes) {
        long goalBytes =
                Math.min(2 * liveBytes + ROOM_BYTES, Runtime.getRuntime().maxMemory());
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(goalBytes));
    }
}
