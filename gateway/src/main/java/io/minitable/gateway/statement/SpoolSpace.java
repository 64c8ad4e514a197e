package io.minitable.gateway.statement;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The folder in which statements keep rows that are checked but not yet written, and the bound on its size. */
public final class SpoolSpace {

    private final Path folder;
    private final LongSupplier capacity;
    private final AtomicLong usedBytes = new AtomicLong();

    /** The space of which this is one user's share, if it is one. */
    private final @Nullable SpoolSpace whole;

    private SpoolSpace(Path folder, LongSupplier capacity, @Nullable SpoolSpace whole) {
        this.folder = folder;
        this.capacity = capacity;
        this.whole = whole;
    }

    public SpoolSpace(Path folder, LongSupplier capacity, MeterRegistry meters) {
        this(folder, capacity, (SpoolSpace) null);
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

    /** A part of it, of at most so many bytes, and at most half. */
    public SpoolSpace share(long maxBytes) {
        return new SpoolSpace(folder, () -> Math.min(maxBytes, capacityBytes() / 2), this);
    }

    public void reserve(long bytes) {
        long capacityBytes = capacity.getAsLong();
        try {
            if (usedBytes.addAndGet(bytes) > capacityBytes) {
                throw full(capacityBytes);
            } else if (whole != null) {
                whole.reserve(bytes);
            }
        } catch (MinitableException full) {
            usedBytes.addAndGet(-bytes);
            throw full;
        }
    }

    private MinitableException full(long capacityBytes) {
        return whole == null
                ? SqlState.LIMIT_EXCEEDED.error(
                        "the rows that wait to be written exceed the gateway's spool of " + capacityBytes + " bytes",
                        "Write fewer rows in one statement, or raise gateway.write_spool_disk.")
                : SqlState.LIMIT_EXCEEDED.error(
                        "the rows that wait to be written exceed this user's share of the spool, of " + capacityBytes
                                + " bytes",
                        "Write fewer rows at once. An admin can lift the limit with GRANT CREATE ON SCHEMA public.");
    }

    public void release(long bytes) {
        if (whole != null) {
            whole.release(bytes);
        }
        usedBytes.addAndGet(-bytes);
    }
}
