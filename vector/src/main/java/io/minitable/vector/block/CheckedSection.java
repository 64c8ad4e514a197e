package io.minitable.vector.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.minitable.vector.heap.Heap;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The stored bytes of a column, of which none is given out unchecked. Any thread may read them.
 *
 * <p>At any moment the system may drop a mapped page and read it again from a failing disk. So a read copies whole
 * chunks and then checks the copies. The chunks' checksums are taken in the pass that checks the column's own.
 */
final class CheckedSection {
    static final int CHUNK_BYTES = 1024;

    /** Each copy waits for memory once, however long it is. */
    private static final int AHEAD_CHUNKS = 24;

    private static final AtomicLong NEXT_CHUNK_ID = new AtomicLong(1);
    private static final ThreadLocal<Recent> RECENT = ThreadLocal.withInitial(() -> new Recent(32));

    /** Has what a thread's scan has read ahead, in each of about ten columns. A chunk is dropped once it has been read to its end. */
    private static final ThreadLocal<Recent> AHEAD = ThreadLocal.withInitial(() -> new Recent(256));

    private final MemorySegment stored;
    private final Function<String, RuntimeException> onDamage;
    private final int[] checksums;
    private final long firstChunkId;

    /** Some chunks that a thread has checked, a power of two of them. One that was dropped has the negative of its id. */
    private static final class Recent {
        final long[] ids;
        final byte[] copies;

        Recent(int chunks) {
            this.ids = Heap.longs(chunks);
            this.copies = Heap.bytes(chunks * CHUNK_BYTES);
        }
    }

    /** {@code onDamage} is told what is wrong, now or at a later read, and gives the error for the reader. */
    CheckedSection(MemorySegment stored, int checksum, Function<String, RuntimeException> onDamage) {
        this.stored = stored;
        this.onDamage = onDamage;
        this.checksums = Heap.ints(Math.ceilDiv(size(), CHUNK_BYTES));
        this.firstChunkId = NEXT_CHUNK_ID.getAndAdd(checksums.length);
        byte[] copy = Heap.bytes(Math.min(size(), AHEAD_CHUNKS * CHUNK_BYTES));
        var whole = new CRC32C();
        try {
            for (int first = 0; first < checksums.length; first += AHEAD_CHUNKS) {
                int count = Math.min(AHEAD_CHUNKS, checksums.length - first);
                whole.update(copy, 0, copy(first, count, copy, 0));
                for (int i = 0; i < count; i++) {
                    checksums[first + i] = checksum(first + i, copy, i * CHUNK_BYTES);
                }
            }
            require((int) whole.getValue() == checksum);
        } catch (InternalError fault) {
            throw unreadable();
        }
    }

    int size() {
        return Math.toIntExact(stored.byteSize());
    }

    private int length(int chunk) {
        return Math.min(CHUNK_BYTES, size() - chunk * CHUNK_BYTES);
    }

    /** A little-endian number of up to eight bytes. The bits above them mean nothing. */
    long number(int offset, int width) {
        int within = offset % CHUNK_BYTES;
        if (within + Long.BYTES > CHUNK_BYTES) {
            byte[] bytes = new byte[Long.BYTES];
            get(offset, bytes, 0, width);
            return Bytes.longAt(bytes, 0);
        }
        Objects.checkFromIndexSize(offset, width, size());
        Recent recent = RECENT.get();
        int chunk = offset / CHUNK_BYTES;
        if (!has(recent, chunk)) {
            copyAndCheck(recent, chunk, 1);
        }
        return Bytes.longAt(recent.copies, slotOf(recent, chunk) * CHUNK_BYTES + within);
    }

    /** Puts the unsigned values of some rows of a column of numbers, which starts at an offset, at the start of {@code out}. */
    void gather(int start, int width, int[] rows, int from, int count, long[] out) {
        for (int done = 0; done < count; done += Long.SIZE) {
            long missing = 0;
            for (int i = done; i < Math.min(count, done + Long.SIZE); i++) {
                missing |= (CheckedNumbers.find(firstChunkId, start + rows[from + i] * width, out, i) ? 0L : 1L) << i;
            }
            for (; missing != 0; missing &= missing - 1) {
                int i = done + Long.numberOfTrailingZeros(missing);
                int offset = start + rows[from + i] * width;
                out[i] = number(offset, width) & (-1L >>> (Long.SIZE - width * Byte.SIZE));
                CheckedNumbers.remember(firstChunkId, offset, out[i]);
            }
        }
    }

    void get(int offset, byte[] out, int outOffset, int length) {
        Objects.checkFromIndexSize(offset, length, size());
        int last = (offset + length - 1) / CHUNK_BYTES;
        boolean isLong = length >= CHUNK_BYTES / 2;
        Recent recent = isLong ? AHEAD.get() : RECENT.get();
        for (int done = 0; done < length; ) {
            int chunk = (offset + done) / CHUNK_BYTES;
            int within = (offset + done) % CHUNK_BYTES;
            int chunks = chunk == last && has(recent, chunk) ? 1 : load(recent, chunk, last, isLong);
            int some = Math.min(length - done, chunks * CHUNK_BYTES - within);
            System.arraycopy(recent.copies, slotOf(recent, chunk) * CHUNK_BYTES + within, out, outOffset + done, some);
            for (int i = 0; isLong && i < (within + some) / CHUNK_BYTES; i++) {
                recent.ids[slotOf(recent, chunk + i)] *= -1;
            }
            done += some;
        }
    }

    private int slotOf(Recent recent, int chunk) {
        return (int) (firstChunkId + chunk) & (recent.ids.length - 1);
    }

    private boolean has(Recent recent, int chunk) {
        return recent.ids[slotOf(recent, chunk)] == firstChunkId + chunk;
    }

    /**
     * Makes a chunk a recent one, and says how many of those from it to {@code last} then lie side by side. A long read goes on beyond those if
     * the thread has just read the chunk before, but not this one.
     */
    private int load(Recent recent, int chunk, int last, boolean isLong) {
        int room = Math.min(recent.ids.length - slotOf(recent, chunk), checksums.length - chunk);
        int wanted = Math.min(room, last + 1 - chunk);
        int present = 0;
        while (present < wanted && has(recent, chunk + present)) {
            present++;
        }
        if (present > 0) {
            return present;
        }
        boolean follows = isLong
                && chunk > 0
                && Math.abs(recent.ids[slotOf(recent, chunk - 1)]) == firstChunkId + chunk - 1
                && recent.ids[slotOf(recent, chunk)] != -(firstChunkId + chunk);
        copyAndCheck(recent, chunk, follows ? Math.clamp(AHEAD_CHUNKS, wanted, room) : wanted);
        return wanted;
    }

    private void copyAndCheck(Recent recent, int first, int count) {
        int slot = slotOf(recent, first);
        Arrays.fill(recent.ids, slot, slot + count, 0);
        try {
            copy(first, count, recent.copies, slot * CHUNK_BYTES);
            for (int i = 0; i < count; i++) {
                require(checksum(first + i, recent.copies, (slot + i) * CHUNK_BYTES) == checksums[first + i]);
                recent.ids[slot + i] = firstChunkId + first + i;
            }
        } catch (InternalError fault) {
            throw unreadable();
        }
    }

    /** Says how many bytes it has copied. The JVM survives a bad sector under a copy, but not one under a checksum. */
    private int copy(int first, int count, byte[] out, int at) {
        // A copy that fails must not leave the right bytes of an earlier one.
        for (int i = 0; i < count; i++) {
            out[at + i * CHUNK_BYTES] ^= 1;
            out[at + i * CHUNK_BYTES + length(first + i) - 1] ^= 2;
        }
        int length = Math.min(count * CHUNK_BYTES, size() - first * CHUNK_BYTES);
        MemorySegment.copy(stored, JAVA_BYTE, (long) first * CHUNK_BYTES, out, at, length);
        return length;
    }

    private int checksum(int chunk, byte[] copy, int at) {
        var crc = new CRC32C();
        crc.update(copy, at, length(chunk));
        return (int) crc.getValue();
    }

    @SuppressWarnings("ThreadPriorityCheck")
    private void require(boolean matches) {
        if (!matches) {
            // The JVM throws the error of a failed copy only at a later call, such as this one.
            Thread.yield();
            throw onDamage.apply("fails its checksum");
        }
    }

    private RuntimeException unreadable() {
        return onDamage.apply("cannot be read");
    }
}
