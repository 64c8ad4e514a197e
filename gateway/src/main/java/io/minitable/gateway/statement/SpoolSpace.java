package io.minitable.gateway.statement;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The folder in which statements keep rows that are checked but not yet written, and the bound on its size. */
public final class SpoolSpace {

    private final Path folder;
    private final LongSupplier capacity;
    private final AtomicLong usedBytes = new AtomicLong();

    public SpoolSpace(Path folder, LongSupplier capacity, MeterRegistry meters) {
        this.folder = folder;
        this.capacity = capacity;
        Gauge.builder("minitable.gateway.write.spool.bytes", usedBytes, AtomicLong::get)
                .description("Disk used by rows that wait to be written")
                .register(meters);
    }

    /** A file that is unlinked at once where the system allows, so that a crash leaves nothing behind. */
    public FileChannel newFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile(Files.createDirectories(folder), "rows", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    long capacityBytes() {
        return capacity.getAsLong();
    }

    public void reserve(long bytes) {
        long capacityBytes = capacity.getAsLong();
        if (usedBytes.addAndGet(bytes) > capacityBytes) {
            release(bytes);
            throw SqlState.LIMIT_EXCEEDED.error(
                    "the rows that wait to be written exceed the gateway's spool of " + capacityBytes + " bytes",
                    "Write fewer rows in one statement, or raise gateway.write_spool_disk.");
        }
    }

    public void release(long bytes) {
        usedBytes.addAndGet(-bytes);
    }
}
