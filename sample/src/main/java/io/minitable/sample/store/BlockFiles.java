package io.minitable.sample.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.file.StandardOpenOption.READ;

import io.minitable.core.DurableFiles;
import io.minitable.sample.store.StoredBlock.Place;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockWriter;
import io.minitable.vector.block.ShardColumns;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a shard's blocks are. A large one is a mapped file from the start. A few short ones stay in memory, and get a file
 * only if they live to a checkpoint. So does any that the disk has no room for. Any thread may use this.
 */
final class BlockFiles {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFiles.class);
    private static final int MIN_MAPPED_BYTES = 256 << 10;

    /** Only a disk that takes no files leaves more than about this in memory. The short chunks of a backfill would, within seconds. */
    static final long MAX_SHORT_BYTES = 8 << 20;

    private final Path folder;
    private final ShardColumns columns;
    private final Leases leases;
    private final NativeMemory memory;
    private final AtomicLong lastNumber = new AtomicLong();
    private final AtomicLong unwrittenBytes = new AtomicLong();
    private final Set<StoredBlock> inUse = ConcurrentHashMap.newKeySet();

    /** The numbers of retired blocks whose files may still be there. */
    private final Set<Long> garbage = ConcurrentHashMap.newKeySet();

    /** No checkpoint names a block that was made later, so its file can go as soon as it does. */
    private volatile long checkpointedUpTo = Long.MAX_VALUE;

    BlockFiles(Path folder, ShardColumns columns, Leases leases, NativeMemory memory) {
        this.folder = folder;
        this.columns = columns;
        this.leases = leases;
        this.memory = memory;
    }

    Path file(long number) {
        return folder.resolve(number + ".block");
    }

    StoredBlock add(BlockWriter written, boolean inBase) {
        long number = lastNumber.incrementAndGet();
        if (written.sizeBytes() >= MIN_MAPPED_BYTES || unwrittenBytes.get() > MAX_SHORT_BYTES) {
            try {
                write(number, written.pieces());
                // Such a block will last, and a checkpoint that had to sync it would hold snapshots back.
                if (inBase && written.weight() >= Compaction.SHORT) {
                    DurableFiles.sync(file(number));
                    return map(number, inBase, Place.SYNCED_FILE);
                }
                return map(number, inBase, Place.FILE);
            } catch (IOException e) {
                LOG.debug("{} stays in memory", file(number), e);
            }
        }
        Block block = written.toBlock((bytes, _) -> memory.allocateSegment(bytes));
        unwrittenBytes.addAndGet(written.sizeBytes());
        return use(new StoredBlock(
                block, number, inBase, leases.now(), Place.MEMORY, () -> memory.freeNow(block.bytes())));
    }

    /** Opens a block that a checkpoint names. */
    StoredBlock load(long number, boolean inBase) throws IOException {
        lastNumber.accumulateAndGet(number, Math::max);
        StoredBlock stored = map(number, inBase, Place.SYNCED_FILE);
        columns.dictionaries().retain(stored.block);
        return stored;
    }

    private StoredBlock use(StoredBlock stored) {
        inUse.add(stored);
        return stored;
    }

    private void write(long number, List<byte[]> pieces) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file(number)), 64 << 10)) {
            for (byte[] piece : pieces) {
                out.write(piece);
            }
        } catch (IOException e) {
            Files.deleteIfExists(file(number));
            throw e;
        }
    }

    @SuppressWarnings({"restricted", "MustBeClosedChecker"})
    private StoredBlock map(long number, boolean inBase, Place place) throws IOException {
        Arena arena = Arena.ofShared();
        try (FileChannel channel = FileChannel.open(file(number), READ)) {
            // On a bad sector this fails plainly. The block's own read of its trailer would fault.
            channel.read(ByteBuffer.allocate(Block.TRAILER_BYTES), Math.max(0, channel.size() - Block.TRAILER_BYTES));
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            // This gives it the class that segments in memory have, so a scan's loops are compiled for one class.
            Block block = new Block(mapped.reinterpret(mapped.byteSize()), columns);
            return use(new StoredBlock(block, number, inBase, leases.now(), place, arena::close));
        } catch (IOException | RuntimeException failure) {
            arena.close();
            throw failure;
        }
    }

    /** Makes the files of blocks durable, but not their names. One thread at a time calls it, under a lease. */
    void sync(List<StoredBlock> blocks) throws IOException {
        for (StoredBlock stored : blocks) {
            if (placeOf(stored) == Place.MEMORY) {
                write(stored.number, List.of(stored.block.bytes().toArray(JAVA_BYTE)));
                move(stored, Place.FILE);
            }
        }
        for (StoredBlock stored : blocks) {
            if (placeOf(stored) == Place.FILE) {
                DurableFiles.sync(file(stored.number));
                move(stored, Place.SYNCED_FILE);
            }
        }
    }

    private synchronized Place placeOf(StoredBlock stored) {
        return stored.place;
    }

    private synchronized void move(StoredBlock stored, Place place) {
        if (!inUse.contains(stored)) {
            garbage.add(stored.number);
        } else if (stored.place == Place.MEMORY) {
            unwrittenBytes.addAndGet(-stored.block.bytes().byteSize());
        }
        stored.place = place;
    }

    void checkpointBegins() {
        checkpointedUpTo = Long.MAX_VALUE;
    }

    /** Also once the checkpoint that the store opens from has been loaded. */
    void checkpointEnded() {
        checkpointedUpTo = leases.now();
    }

    /** For a block that no band has any more. */
    synchronized void retire(StoredBlock stored) {
        inUse.remove(stored);
        if (stored.place == Place.MEMORY) {
            unwrittenBytes.addAndGet(-stored.block.bytes().byteSize());
        } else if (stored.madeAt <= checkpointedUpTo
                || !file(stored.number).toFile().delete()) {
            garbage.add(stored.number);
        }
        leases.retire(stored.madeAt, () -> {
            stored.free.run();
            columns.dictionaries().release(stored.block);
        });
    }

    /** Deletes the files of retired blocks, except these. No checkpoint may be under way. */
    void deleteGarbage(Set<Path> needed) throws IOException {
        for (long number : List.copyOf(garbage)) {
            if (!needed.contains(file(number))) {
                Files.deleteIfExists(file(number));
                garbage.remove(number);
            }
        }
    }

    /** The size of the blocks that are only in memory. */
    long unwrittenBytes() {
        return unwrittenBytes.get();
    }

    List<StoredBlock> inUse() {
        return List.copyOf(inUse);
    }

    /** Frees every block and dictionary once its readers have ended. The files stay. */
    void close() {
        inUse().forEach(this::retire);
        columns.dictionaries().retireAll();
    }
}
