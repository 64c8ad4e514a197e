package io.minitable.scheduling;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Measures a platform thread's work: its CPU time, and what others have done on its behalf. A busy machine stretches the wall time of
 * every query, and by that measure all of them would look dear.
 */
public final class WorkClock {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<long[]> CREDITED = ThreadLocal.withInitial(() -> new long[1]);

    private WorkClock() {}

    /** Only the difference between two readings on one thread has a meaning. */
    public static long nanos() {
        return THREADS.getCurrentThreadCpuTime() + CREDITED.get()[0];
    }

    /** Adds the work of a helper thread or a worker process, for which the calling thread has waited. */
    public static void credit(long nanos) {
        CREDITED.get()[0] += nanos;
    }
}
