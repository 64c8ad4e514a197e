package io.minitable.rpc.net;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Lowers a thread's share of a busy core. The JVM ignores {@link Thread#setPriority} on Linux. */
@SuppressWarnings("restricted")
public final class ThreadPriority {
    /** About a sixth of an ordinary thread's share, so that the work still ends on a saturated machine. */
    private static final int NICENESS = 8;

    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final int PRIO_PROCESS = 0;

    private ThreadPriority() {}

    /** Lowers the calling thread's priority for good. On systems where threads share one, only {@link Thread#getPriority} shows it. */
    @SuppressWarnings("ThreadPriorityCheck")
    static void lower() {
        Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
        if (IS_LINUX) {
            lower(0, 0);
        }
    }

    /**
     * Lowers the JVM's optimizing compiler to the level of background work. For a minute after a start it would otherwise take six times
     * the share of a long scan, for which an analyst waits. Its threads must all exist by now: see {@code bin/jvm/queries.options}.
     */
    public static void lowerCompiler() throws IOException {
        lowerNamed("C2 Compiler");
    }

    /** Lowers the threads that exist now and whose names begin so, such as a native library's. A second call lowers them no further. */
    public static void lowerNamed(String prefix) throws IOException {
        if (!IS_LINUX) {
            return;
        }
        try (DirectoryStream<Path> threads =
                Files.newDirectoryStream(Path.of("/proc/self/task"), thread -> isNamed(thread, prefix))) {
            threads.forEach(thread -> lower(
                    Integer.parseInt(thread.getFileName().toString()),
                    Math.toIntExact(ProcessHandle.current().pid())));
        }
    }

    private static boolean isNamed(Path thread, String prefix) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith(prefix);
        } catch (IOException ended) {
            return false;
        }
    }

    /** Puts one thread below another. It takes Linux's ids, or 0 for the caller. */
    private static void lower(int threadId, int belowId) {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor ofThread =
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
        MethodHandle get = linker.downcallHandle(linker.defaultLookup().findOrThrow("getpriority"), ofThread);
        MethodHandle set = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                ofThread.appendArgumentLayouts(ValueLayout.JAVA_INT).dropReturnLayout());
        try {
            set.invokeExact(PRIO_PROCESS, threadId, (int) get.invokeExact(PRIO_PROCESS, belowId) + NICENESS);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not lower a thread's priority", e);
        }
    }
}
