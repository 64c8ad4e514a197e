package io.minitable.sql.fetch;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.RowBatch;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The space in which a gateway holds servers' answers until they are complete. */
public final class Spools {
    private static final int AHEAD_SHARE = 8;

    private final Path directory;
    private final long maxMemoryBytes;
    private final long maxDiskBytes;
    private final AtomicLong memoryBytes = new AtomicLong();
    private final AtomicLong diskBytes = new AtomicLong();

    public Spools(Path directory, Settings settings, MeterRegistry meters) {
        this.directory = directory;
        this.maxMemoryBytes = settings.orZero().bytes("gateway.spool_memory", 64L << 20);
        this.maxDiskBytes = settings.bytes("gateway.spool_disk", 16L << 30);
        Gauge.builder("minitable.gateway.spool.memory.bytes", memoryBytes::get)
                .description("Fetched rows held in memory")
                .register(meters);
        Gauge.builder("minitable.gateway.spool.disk.bytes", diskBytes::get)
                .description("Fetched rows held on disk")
                .register(meters);
    }

    /** One server's pages. They stay in memory while there is room, and then go to a file that has no name. */
    public final class Spool implements Feed {
        private final Deque<RowBatch> inMemory = new ArrayDeque<>();
        private final Deque<Integer> sizesOnDisk = new ArrayDeque<>();
        private @Nullable FileChannel file;
        private long readPosition;
        private long fileBytes;
        private long rowCount;

        long rowCount() {
            return rowCount;
        }

        /** Whether there is room for rows that nobody has asked for yet. They leave half of the disk to the others. */
        public boolean mayGrowAhead() {
            return fileBytes < maxDiskBytes / AHEAD_SHARE && diskBytes.get() < maxDiskBytes / 2;
        }

        public void add(RowBatch batch) {
            rowCount += batch.getRowCount();
            int size = batch.getSerializedSize();
            if (file == null && reserve(memoryBytes, size, maxMemoryBytes)) {
                inMemory.add(batch);
                return;
            }
            if (!reserve(diskBytes, size, maxDiskBytes)) {
                throw SqlState.LIMIT_EXCEEDED.error(
                        "the rows that queries have brought to this gateway exceed " + (maxDiskBytes >> 20) + " MB",
                        "Filter or aggregate more, use a smaller sample, or raise gateway.spool_disk.");
            }
            fileBytes += size;
            sizesOnDisk.add(size);
            try {
                batch.writeTo(Channels.newOutputStream(openFile().position(fileBytes - size)));
            } catch (IOException failure) {
                throw failed(failure);
            }
        }

        private FileChannel openFile() throws IOException {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(directory, "spool", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            return file;
        }

        @Override
        public @Nullable Chunk next() {
            RowBatch held = inMemory.poll();
            if (held != null) {
                memoryBytes.addAndGet(-held.getSerializedSize());
                return new Chunk.Encoded(held);
            }
            if (sizesOnDisk.isEmpty()) {
                return null;
            }
            try {
                byte[] bytes = Channels.newInputStream(openFile().position(readPosition))
                        .readNBytes(sizesOnDisk.remove());
                readPosition += bytes.length;
                return new Chunk.Encoded(RowBatch.parseFrom(bytes));
            } catch (IOException failure) {
                throw failed(failure);
            }
        }

        @Override
        public void close() {
            memoryBytes.addAndGet(
                    -inMemory.stream().mapToLong(RowBatch::getSerializedSize).sum());
            inMemory.clear();
            sizesOnDisk.clear();
            diskBytes.addAndGet(-fileBytes);
            fileBytes = 0;
            try {
                if (file != null) {
                    file.close();
                }
            } catch (IOException failure) {
                throw failed(failure);
            }
        }
    }

    private static boolean reserve(AtomicLong used, int bytes, long limit) {
        return used.getAndUpdate(before -> before + bytes <= limit ? before + bytes : before) + bytes <= limit;
    }

    private static MinitableException failed(IOException failure) {
        return MinitableException.ofDisk("the gateway cannot spool the rows that it has fetched", failure);
    }
}
