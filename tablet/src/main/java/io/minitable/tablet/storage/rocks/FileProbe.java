package io.minitable.tablet.storage.rocks;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a byte of each file in turn, so that one that hangs is soon met. For one thread at a time. */
final class FileProbe {
    private static final Logger LOG = LoggerFactory.getLogger(FileProbe.class);

    /** A slow disk gets fewer reads, so that their sum never looks like a hang. */
    static final Duration TIME_A_CALL = Duration.ofMillis(20);

    private final long nanosACall;
    private int turn;

    FileProbe(Duration timeACall) {
        nanosACall = timeACall.toNanos();
    }

    /** Reads at least one of the files, and then goes on while there is time. */
    void read(File[] files) {
        Arrays.sort(files);
        long startNanos = System.nanoTime();
        for (int count = 0;
                count < files.length && (count == 0 || System.nanoTime() - startNanos < nanosACall);
                count++) {
            turn = (turn + 1) % files.length;
            try (RandomAccessFile file = new RandomAccessFile(files[turn], "r")) {
                var _ = file.getChannel()
                        .read(
                                ByteBuffer.allocate(1),
                                ThreadLocalRandom.current().nextLong(file.length() + 1));
            } catch (IOException e) {
                // It may have been compacted away. The scrub judges those that are in use.
                LOG.debug("A file could not be probed", e);
            }
        }
    }
}
