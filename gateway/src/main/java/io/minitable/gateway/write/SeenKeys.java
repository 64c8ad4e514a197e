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
 * The keys of one statement or transaction, for finding a repeat before anything is written. Each is kept as a 127-bit fingerprint,
 * perhaps with a value, in an open-addressed array. That is on the heap while there is room, and else in a mapped file of the spool. For
 * one thread.
 */
final class SeenKeys implements AutoCloseable {
    private static final int ZEROS_BYTES = 128 << 10;

    private static final int MAX_HEAP_LONGS = 1 << 30;

    /** Set in the high half of every fingerprint, since 0 is a free slot. */
    private static final long IN_USE = 1;

    private static final int FINGERPRINT_LONGS = 2;
    private static final int FIRST_SLOTS = 4;

    private record Slots(MemorySegment longs, Runnable release) {
        long length() {
            return longs.byteSize() / Long.BYTES;
        }

        long get(long index) {
            return longs.getAtIndex(JAVA_LONG, index);
        }

        void set(long index, long value) {
            longs.setAtIndex(JAVA_LONG, index, value);
        }
    }

    private final MemoryAccount memory;
    private final SpoolSpace disk;
    private final int slotLongs;
    private Slots slots;

    /** A power of two. */
    private long capacity = FIRST_SLOTS;

    private long count;

    SeenKeys(MemoryAccount memory, SpoolSpace disk) {
        this(memory, disk, FINGERPRINT_LONGS);
    }

    private SeenKeys(MemoryAccount memory, SpoolSpace disk, int slotLongs) {
        this.memory = memory;
        this.disk = disk;
        this.slotLongs = slotLongs;
        this.slots = onHeap(FIRST_SLOTS * slotLongs, () -> {});
    }

    /** One that takes {@link #put} and {@link #get}. */
    static SeenKeys withValues(MemoryAccount memory, SpoolSpace disk) {
        return new SeenKeys(memory, disk, FINGERPRINT_LONGS + 1);
    }

    /** False if the key was added before. Fails if neither memory nor disk has room for it. */
    boolean add(Key key) {
        long before = count;
        long _ = occupy(key);
        return count > before;
    }

    void put(Key key, long value) {
        long slot = occupy(key);
        slots.set(slot + FINGERPRINT_LONGS, value);
    }

    long get(Key key, long ifAbsent) {
        long slot = find(hash(key));
        return slots.get(slot) == 0 ? ifAbsent : slots.get(slot + FINGERPRINT_LONGS);
    }

    /** Returns the key's slot. If it fails, nothing has changed. */
    private long occupy(Key key) {
        HashValue128 hash = hash(key);
        long slot = find(hash);
        if (slots.get(slot) == 0) {
            if (count + 1 >= capacity / 4 * 3) {
                grow();
                slot = find(hash);
            }
            slots.set(slot, hash.getMostSignificantBits() | IN_USE);
            slots.set(slot + 1, hash.getLeastSignificantBits());
            count++;
        }
        return slot;
    }

    private long find(HashValue128 hash) {
        return find(hash.getMostSignificantBits() | IN_USE, hash.getLeastSignificantBits());
    }

    /** The index of the slot that has the fingerprint, or of the free one where it belongs. */
    private long find(long high, long low) {
        for (long place = low; ; place++) {
            long slot = (place & (capacity - 1)) * slotLongs;
            if (slots.get(slot) == 0 || (slots.get(slot) == high && slots.get(slot + 1) == low)) {
                return slot;
            }
        }
    }

    private static HashValue128 hash(Key key) {
        return Hashing.xxh3_128().hashBytesTo128Bits(key.bytes());
    }

    private void grow() {
        Slots old = slots;
        slots = allocate(2 * old.length());
        capacity *= 2;
        for (long from = 0; from < old.length(); from += slotLongs) {
            if (old.get(from) != 0) {
                long to = find(old.get(from), old.get(from + 1));
                for (int i = 0; i < slotLongs; i++) {
                    slots.set(to + i, old.get(from + i));
                }
            }
        }
        old.release().run();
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
