package io.minitable.duckdb.worker;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Has Linux refuse this process more than so much private memory, whoever asks for it. DuckDB then fails a query, or the
 * JVM ends. Other systems do not enforce such a limit.
 */
@SuppressWarnings("restricted")
final class MemoryCap {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final int RLIMIT_DATA = 2;
    private static final long NO_LIMIT = -1;

    private final MethodHandle getLimit = function("getrlimit");
    private final MethodHandle setLimit = function("setrlimit");
    private long limitBytes = NO_LIMIT;

    /** The limit counts what is mapped and not yet used, as stacks are, so it is set above what there is at the start. */
    MemoryCap(long furtherBytes) throws IOException {
        if (Files.isReadable(STATUS)) {
            limitBytes = Files.readAllLines(STATUS).stream()
                    .filter(line -> line.startsWith("VmData:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
            raise(furtherBytes);
            // If the whole machine runs short, the kernel should end a worker before any node.
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        }
    }

    private static MethodHandle function(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS));
    }

    synchronized void raise(long bytes) {
        if (limitBytes == NO_LIMIT) {
            return;
        }
        limitBytes += bytes;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment softAndHard = arena.allocate(ValueLayout.JAVA_LONG, 2);
            call(getLimit, softAndHard);
            long hard = softAndHard.getAtIndex(ValueLayout.JAVA_LONG, 1);
            softAndHard.setAtIndex(
                    ValueLayout.JAVA_LONG, 0, hard == NO_LIMIT ? limitBytes : Math.min(hard, limitBytes));
            call(setLimit, softAndHard);
        }
    }

    private static void call(MethodHandle function, MemorySegment limits) {
        int status;
        try {
            status = (int) function.invokeExact(RLIMIT_DATA, limits);
        } catch (Throwable e) {
            throw new IllegalStateException("Could not cap the worker's memory", e);
        }
        Preconditions.checkState(status == 0, "Could not cap the worker's memory");
    }
}
