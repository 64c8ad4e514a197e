package io.minitable.query.fetch;

import com.google.common.collect.MapMaker;
import com.google.common.io.ByteStreams;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.LiveSettings;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.RowBatch;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.types.batch.RowBatches;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The space in which a gateway holds servers' answers until they are complete. */
public final class Spools {
    private static final int AHEAD_SHARE = 8;

    /** Rows come back from the disk in pieces of this size, or of one row, so that a reader who pauses holds little. */
    static final int PIECE_BYTES = 32 << 10;

    /** The most that an array of one-letter texts grows when it is decoded. */
    private static final int UNPACKED_BYTES_FOR_A_BYTE = 16;

    private final Path directory;
    private final MemoryAccount memory;
    private final long maxMemoryBytes;
    private final Settings settings;
    private final AtomicLong memoryBytes = new AtomicLong();
    private final AtomicLong diskBytes = new AtomicLong();

    /** By identity, the chunks that readers stand on, and that are so large that others may have to wait for their memory. */
    private final Map<Feed.Chunk, Spool> holders = new MapMaker().weakKeys().makeMap();

    public Spools(Path directory, MemoryAccount memory, Settings settings, MeterRegistry meters) {
        this.directory = directory;
        this.memory = memory;
        this.maxMemoryBytes = settings.orZero().bytes("gateway.spool_memory", 64L << 20);
        this.settings = settings;
        Gauge.builder("minitable.gateway.spool.memory.bytes", memoryBytes::get)
                .description("Fetched rows held in memory")
                .register(meters);
        Gauge.builder("minitable.gateway.spool.disk.bytes", diskBytes::get)
                .description("Fetched rows held on disk")
                .register(meters);
    }

    public MemoryAccount memory() {
        return memory;
    }

    /** The spool that gave this chunk, if others may have to wait for its memory. */
    Optional<Spool> holderOf(Feed.Chunk chunk) {
        return Optional.ofNullable(holders.get(chunk));
    }

    /** Turns what was written to the disk back into rows. */
    interface Decoder {
        Feed.Chunk decode(byte[] bytes) throws IOException;
    }

    private record InMemory(Supplier<Feed.Chunk> chunk, long heapBytes, int limitedBytes) {}

    private record OnDisk(int bytes, Decoder decoder, boolean isPacked) {}

    /**
     * Rows that wait for their reader. They stay in memory while there is room, and then go to a file that has no name. A chunk
     * is counted until the next is taken.
     */
    public final class Spool implements Feed {
        private final Deque<InMemory> inMemory = new ArrayDeque<>();
        private final Deque<OnDisk> onDisk = new ArrayDeque<>();
        private final Claim held = memory.claim(Use.SPARE);
        private final Claim readBack = memory.claim(Use.OPEN_ROWS);
        private final Cancellation cancellation;
        private long heldBytes;
        private @Nullable InMemory takenFromMemory;
        private @Nullable OnDisk takenFromDisk;
        private @Nullable FileChannel file;
        private long readPosition;
        private long fileBytes;
        private long rowCount;

        /** The cancellation ends a wait for the memory that a large row takes when it is read back. */
        public Spool(Cancellation cancellation) {
            this.cancellation = cancellation;
        }

        long rowCount() {
            return rowCount;
        }

        /** Whether there is room for rows that nobody has asked for yet. They leave half of the disk to the others. */
        public boolean mayGrowAhead() {
            long maxDiskBytes = settings.get(LiveSettings.SPOOL_DISK);
            return fileBytes < maxDiskBytes / AHEAD_SHARE && diskBytes.get() < maxDiskBytes / 2;
        }

        /** Adds a server's page. */
        public void add(RowBatch batch) {
            int size = batch.getSerializedSize();
            rowCount += batch.getRowCount();
            if (!keep(new InMemory(() -> new Chunk.Encoded(batch), size, size))) {
                RowBatches.cut(batch, PIECE_BYTES).forEach(piece -> write(piece, Spools::batchOf, false));
            }
        }

        /** Adds an engine's page, which is never cut. Only those that lie behind another count as spool memory. */
        public void addWhole(RowBatch batch) {
            int size = batch.getSerializedSize();
            rowCount += batch.getRowCount();
            if (!keep(new InMemory(() -> new Chunk.Encoded(batch), size, isEmpty() ? 0 : size))) {
                write(batch, Spools::batchOf, false);
            }
        }

        /** Adds rows that are decoded already, or if there is no room for them, the pieces from which they can be again. */
        void add(Chunk chunk, long heapBytes, Supplier<List<? extends MessageLite>> pieces, Decoder decoder) {
            rowCount += chunk.rowCount();
            if (!keep(new InMemory(() -> chunk, heapBytes, 0))) {
                pieces.get().forEach(piece -> write(piece, decoder, false));
            }
        }

        /** Adds rows that take far more memory once they are decoded, which is done only when their reader comes to them. */
        void addPacked(MessageLite piece, int rows, Decoder decoder) {
            rowCount += rows;
            byte[] bytes = piece.toByteArray();
            if (!keep(new InMemory(() -> unpack(bytes, decoder), bytes.length, 0))) {
                write(piece, decoder, true);
            }
        }

        private Chunk unpack(byte[] bytes, Decoder decoder) {
            cancellation.obtain(readBack, (long) UNPACKED_BYTES_FOR_A_BYTE * bytes.length);
            try {
                return counted(decoder.decode(bytes));
            } catch (IOException failure) {
                throw failed(failure);
            }
        }

        private Chunk counted(Chunk unpacked) {
            readBack.resize(
                    unpacked.rows().stream().mapToLong(Rows::heapBytesOf).sum());
            return unpacked;
        }

        /** Whether there was room for them in memory. */
        private boolean keep(InMemory rows) {
            boolean fits = onDisk.isEmpty()
                    && held.tryResizeLeavingRoom(heldBytes + rows.heapBytes)
                    && reserve(memoryBytes, rows.limitedBytes, maxMemoryBytes);
            if (fits) {
                heldBytes += rows.heapBytes;
                inMemory.add(rows);
            } else {
                held.resize(heldBytes);
            }
            return fits;
        }

        /** Adds a piece that waits on the disk. */
        void write(MessageLite piece, Decoder decoder, boolean isPacked) {
            if (onDisk.isEmpty()) {
                rewind();
            }
            int size = piece.getSerializedSize();
            long maxDiskBytes = settings.get(LiveSettings.SPOOL_DISK);
            if (!reserve(diskBytes, size, maxDiskBytes)) {
                throw SqlState.LIMIT_EXCEEDED.error(
                        "the rows that queries have brought to this gateway exceed " + (maxDiskBytes >> 20) + " MB",
                        "Filter or aggregate more, use a smaller sample, or raise gateway.spool_disk.");
            }
            fileBytes += size;
            onDisk.add(new OnDisk(size, decoder, isPacked));
            try {
                piece.writeTo(Channels.newOutputStream(openFile().position(fileBytes - size)));
            } catch (IOException failure) {
                throw failed(failure);
            }
        }

        private void rewind() {
            diskBytes.addAndGet(-fileBytes);
            fileBytes = 0;
            readPosition = 0;
        }

        public boolean isEmpty() {
            return inMemory.isEmpty() && onDisk.isEmpty();
        }

        private FileChannel openFile() throws IOException {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(Files.createDirectories(directory), "spool", null),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            return file;
        }

        @Override
        public @Nullable Chunk next() {
            Chunk chunk = take();
            if (chunk != null && !readBack.isSmall()) {
                holders.put(chunk, this);
            }
            return chunk;
        }

        private @Nullable Chunk take() {
            releaseTaken();
            takenFromMemory = inMemory.poll();
            if (takenFromMemory != null) {
                return takenFromMemory.chunk.get();
            }
            if (onDisk.isEmpty()) {
                return null;
            }
            OnDisk piece = onDisk.element();
            cancellation.obtain(
                    readBack, piece.isPacked ? (long) UNPACKED_BYTES_FOR_A_BYTE * piece.bytes : piece.bytes * 3L / 2);
            takenFromDisk = onDisk.remove();
            try {
                byte[] bytes = new byte[piece.bytes];
                ByteStreams.readFully(Channels.newInputStream(openFile().position(readPosition)), bytes);
                readPosition += bytes.length;
                Chunk chunk = piece.decoder.decode(bytes);
                return piece.isPacked ? counted(chunk) : chunk;
            } catch (IOException failure) {
                throw failed(failure);
            }
        }

        @Override
        public Feed givingBack(Chunk taken) {
            if (takenFromMemory != null) {
                inMemory.addFirst(takenFromMemory);
                takenFromMemory = null;
            } else if (takenFromDisk != null) {
                onDisk.addFirst(takenFromDisk);
                readPosition -= takenFromDisk.bytes;
            }
            releaseTaken();
            return this;
        }

        /** Stops counting the chunk that was taken last. */
        public void releaseTaken() {
            if (takenFromMemory != null) {
                heldBytes -= takenFromMemory.heapBytes;
                memoryBytes.addAndGet(-takenFromMemory.limitedBytes);
            }
            takenFromMemory = null;
            takenFromDisk = null;
            held.resize(heldBytes);
            readBack.close();
        }

        @Override
        public void close() {
            releaseTaken();
            memoryBytes.addAndGet(
                    -inMemory.stream().mapToLong(InMemory::limitedBytes).sum());
            inMemory.clear();
            onDisk.clear();
            heldBytes = 0;
            held.close();
            rewind();
            try {
                if (file != null) {
                    file.close();
                }
            } catch (IOException failure) {
                throw failed(failure);
            }
        }
    }

    private static Feed.Chunk batchOf(byte[] bytes) throws IOException {
        return new Feed.Chunk.Encoded(RowBatch.parseFrom(bytes));
    }

    private static boolean reserve(AtomicLong used, int bytes, long limit) {
        return used.getAndUpdate(before -> before + bytes <= limit ? before + bytes : before) + bytes <= limit;
    }

    private static MinitableException failed(IOException failure) {
        return MinitableException.ofDisk("the gateway cannot spool the rows that it has fetched", failure);
    }
}
