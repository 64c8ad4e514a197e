package io.minitable.gateway.write;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * The keys of one statement, for finding a repeat before anything is written. Each is kept as a 127-bit fingerprint
 * in an open-addressed array. That is on the heap while there is room, and else in a
 * mapped file of the spool. For one thread.
 */
final class SeenKeys implements AutoCloseable {
    private static final int ZEROS_BYTES = 128 << 10;

    private static final int MAX_HEAP_LONGS = 1 << 30;

    private record Slots(MemorySegment longs, Runnable release) {
        long length() {
            return longs.byteSize() / Long.BYTES;
        }

        long get(long index) {
            return longs.getAtIndex(JAVA_LONG, index);
        }

        /** False if the fingerprint is there already. Its high half is not 0. */
        boolean add(long high, long low) {
            long mask = length() - 1;
            long slot = (low << 1) & mask;
            for (; get(slot) != 0; slot = (slot + 2) & mask) {
                if (get(slot) == high && get(slot + 1) == low) {
                    return false;
                }
            }
            longs.setAtIndex(JAVA_LONG, slot, high);
            longs.setAtIndex(JAVA_LONG, slot + 1, low);
            return true;
        }
    }

    private final MemoryAccount memory;
    private final SpoolSpace disk;
    private Slots slots = onHeap(8, () -> {});
    private long count;

    SeenKeys(MemoryAccount memory, SpoolSpace disk) {
        this.memory = memory;
        this.disk = disk;
    }

    /** False if the key was added before. Fails if neither memory nor disk has room for it. */
    boolean add(Key key) {
        HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(key.bytes());
        boolean isNew = slots.add(hash.getMostSignificantBits() | 1, hash.getLeastSignificantBits());
        if (isNew && ++count >= slots.length() / 8 * 3) {
            grow();
        }
        return isNew;
    }

    private void grow() {
        Slots larger = allocate(2 * slots.length());
        for (long slot = 0; slot < slots.length(); slot += 2) {
            if (slots.get(slot) != 0) {
                boolean _ = larger.add(slots.get(slot), slots.get(slot + 1));
            }
        }
        close();
        slots = larger;
    }

    private Slots allocate(long length) {
        Claim claim = memory.claim(Use.SPARE);
        return length <= MAX_HEAP_LONGS && claim.tryResize(length * Long.BYTES)
                ? onHeap((int) length, claim::close)
                : onDisk(length * Long.BYTES);
    }

    private static Slots onHeap(int length, Runnable release) {
        return new Slots(MemorySegment.ofArray(new long[length]), release);
    }

    @SuppressWarnings("MustBeClosedChecker") // The slots close it when they are released.
    private Slots onDisk(long bytes) {
        disk.reserve(bytes);
        Arena mapping = Arena.ofConfined();
        Runnable release = () -> {
            mapping.close();
            disk.release(bytes);
        };
        try (FileChannel file = disk.newFile()) {
            // Writing the zeros meets a full disk here, as an error, and not later as a fault in the mapping.
            ByteBuffer zeros = ByteBuffer.allocate(ZEROS_BYTES);
            while (file.position() < bytes) {
                file.write(zeros.clear());
            }
            return new Slots(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, mapping), release);
        } catch (IOException failure) {
            release.run();
            throw MinitableException.ofDisk("the gateway cannot spool the keys to be written", failure);
        }
    }

    @Override
    public void close() {
        slots.release().run();
        slots = onHeap(0, () -> {});
    }
}
