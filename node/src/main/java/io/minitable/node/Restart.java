package io.minitable.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces this process with a new run of its command line. To the node that is a crash, and to its supervisor nothing. */
@SuppressWarnings("restricted")
public final class Restart {
    private static final Logger LOG = LoggerFactory.getLogger(Restart.class);
    private static final Path SELF = Path.of("/proc/self");
    private static final int FIRST_OWN_DESCRIPTOR = 3;
    private static final int LAST_DESCRIPTOR = -1;
    private static final int CLOSE_RANGE_CLOEXEC = 4;
    private static final int CHILDREN_SECONDS = 5;

    private Restart() {}

    /** Returns only if it has failed, as it does on any system but Linux. */
    public static void inPlace() {
        try (Arena arena = Arena.ofConfined()) {
            // The words are bytes, each ended by a zero, and this encoding keeps them as they are.
            String[] words =
                    Files.readString(SELF.resolve("cmdline"), ISO_8859_1).split("\0", -1);
            MemorySegment arguments = arena.allocate(ADDRESS, words.length);
            for (int i = 0; i < words.length - 1; i++) {
                arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(words[i], ISO_8859_1));
            }
            MemorySegment program =
                    arena.allocateFrom(SELF.resolve("exe").toRealPath().toString());
            endChildren();
            // Java's files and sockets would otherwise stay open, with their locks and ports.
            int status = (int) function("close_range", JAVA_INT, JAVA_INT, JAVA_INT)
                    .invokeExact(FIRST_OWN_DESCRIPTOR, LAST_DESCRIPTOR, CLOSE_RANGE_CLOEXEC);
            if (status == 0) {
                int _ = (int) function("execv", ADDRESS, ADDRESS).invokeExact(program, arguments);
            }
            LOG.error("The system refuses to start the node again");
        } catch (Throwable failure) {
            LOG.error("The node cannot start itself again: {}", failure.toString());
        }
    }

    /** The new run would not know them, so they would stay as zombies. One that hangs in a disk is not waited for. */
    private static void endChildren() {
        CompletableFuture<?>[] exits = ProcessHandle.current()
                .children()
                .map(child -> {
                    child.destroyForcibly();
                    return child.onExit();
                })
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(exits)
                .completeOnTimeout(null, CHILDREN_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private static MethodHandle function(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
