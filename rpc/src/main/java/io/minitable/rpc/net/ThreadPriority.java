package io.minitable.rpc.net;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Lowers a thread's share of a busy core. The JVM ignores {@link Thread#setPriority} on Linux. */
@SuppressWarnings("restricted")
final class ThreadPriority {
    /** About a sixth of an ordinary thread's share, so that the work still ends on a saturated machine. */
    private static final int NICENESS = 8;

    private ThreadPriority() {}

    /** Lowers the calling thread's priority for good. On systems where threads share one, only {@link Thread#getPriority} shows it. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void lower() {
        Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
        try {
            nice.invokeExact(NICENESS);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not lower a thread's priority", e);
        }
    }
}
