package io.minitable.tablet.storage.rocks;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.core.SystemError;
import io.minitable.tablet.storage.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a read error that passes from a bad sector: a file is lost only if fresh tries still fail after a long time. While its
 * store could not be replaced, giving it up would gain nothing, and the tries go on.
 */
final class UnreadableFiles {
    static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(UnreadableFiles.class);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int BUFFER_BYTES = 1 << 20;

    private final long patienceNanos;
    private final Map<Path, Long> failingSinceNanos = new ConcurrentHashMap<>();
    private final BooleanSupplier isReplaceable;
    private volatile boolean lost;
    private volatile boolean isKeptForLackOfRoom;

    UnreadableFiles(Duration patience, BooleanSupplier isReplaceable) {
        this.patienceNanos = patience.toNanos();
        this.isReplaceable = isReplaceable;
    }

    void note(Path file, String failure) {
        if (failingSinceNanos.putIfAbsent(file, System.nanoTime()) == null) {
            LOG.warn("A file cannot be read, and will be tried again: {}", failure);
        }
    }

    /** Whether a file has failed a read, and has not been read in full since. */
    boolean any() {
        return !failingSinceNanos.isEmpty();
    }

    boolean anyLost() {
        return lost;
    }

    /** Blocks while it reads each of them again. */
    synchronized void retry() {
        failingSinceNanos.forEach((file, sinceNanos) -> {
            boolean isLastTry = System.nanoTime() - sinceNanos >= patienceNanos;
            try {
                readInFull(file);
                failingSinceNanos.remove(file);
                LOG.info("{} can be read again", file);
            } catch (NoSuchFileException compactedAway) {
                failingSinceNanos.remove(file);
            } catch (IOException e) {
                if (isLastTry && !(e instanceof AccessDeniedException) && !SystemError.DENIED.caused(e)) {
                    giveUp(file);
                }
            }
        });
        isKeptForLackOfRoom &= any();
    }

    private void giveUp(Path file) {
        if (isReplaceable.getAsBoolean()) {
            lost = true;
        } else if (!isKeptForLackOfRoom) {
            isKeptForLackOfRoom = true;
            LOG.error(
                    "{} stays unreadable, and the disk has no room for a second store, so the server waits. Mend or enlarge"
                            + " the disk, or, if every tablet is ready, stop the server and delete that file's folder",
                    file);
        }
    }

    private static void readInFull(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
            long position = 0;
            while (channel.read(buffer.clear(), position) >= 0) {
                position += buffer.position();
            }
        }
    }

    /** For a read that no other replica can do instead. It blocks until the read works or its file is lost. */
    <T extends @Nullable Object> T outlast(Supplier<T> read) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return read.get();
            } catch (StoreException failure) {
                if (failure.kind() != StoreException.Kind.UNREADABLE) {
                    throw failure;
                }
                startNanos = isKeptForLackOfRoom ? System.nanoTime() : startNanos;
                boolean isLastTry = System.nanoTime() - startNanos > 2 * patienceNanos;
                if (!lost) {
                    Uninterruptibles.sleepUninterruptibly(PAUSE);
                    retry();
                }
                if (lost) {
                    throw new StoreException(StoreException.Kind.CORRUPT, "a file stays unreadable", failure);
                }
                if (isLastTry && !isKeptForLackOfRoom) {
                    throw failure;
                }
            }
        }
    }
}
