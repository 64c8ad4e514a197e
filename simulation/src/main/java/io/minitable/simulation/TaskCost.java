package io.minitable.simulation;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/**
 * The CPU time and the memory that a task really took. Tests bound the bytes, which grow with the items that it visits, and are the same
 * on a slow machine as on a fast one.
 */
public record TaskCost(long nanos, long allocatedBytes) {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    /** A reading, of which only differences mean anything. */
    static TaskCost ofThisThread() {
        return new TaskCost(THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
    }

    TaskCost since(TaskCost earlier) {
        return new TaskCost(nanos - earlier.nanos, allocatedBytes - earlier.allocatedBytes);
    }
}
