package io.minitable.vector.block;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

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
    private static final int RECENT_CHUNKS = 32;
    private static final AtomicLong NEXT_CHUNK_ID = new AtomicLong(1);
    private static final ThreadLocal<Recent> RECENT = ThreadLocal.withInitial(Recent::new);

    private final MemorySegment stored;
    private final Function<String, RuntimeException> onDamage;
    private final int[] checksums;
    private final long firstChunkId;

    /** The chunks that a thread has last checked for the sake of a few of their bytes. */
    private static final class Recent {
        final long[] ids = new long[RECENT_CHUNKS];
        final byte[] copies = new byte[RECENT_CHUNKS * CHUNK_BYTES];
    }

    /** {@code onDamage} is told what is wrong, now or at a later read, and gives the error for the reader. */
    CheckedSection(MemorySegment stored, int checksum, Function<String, RuntimeException> onDamage) {
        this.stored = stored;
        this.onDamage = onDamage;
        this.checksums = new int[Math.ceilDiv(size(), CHUNK_BYTES)];
        this.firstChunkId = NEXT_CHUNK_ID.getAndAdd(checksums.length);
        byte[] copy = new byte[Math.min(size(), CHUNK_BYTES)];
        var whole = new CRC32C();
        try {
            Arrays.setAll(checksums, chunk -> {
                int ofChunk = copy(chunk, copy, 0);
                whole.update(copy, 0, length(chunk));
                return ofChunk;
            });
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
        return Bytes.longAt(recent.copies, startIn(recent, offset / CHUNK_BYTES) + within);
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
        for (int done = 0; done < length; ) {
            int chunk = (offset + done) / CHUNK_BYTES;
            int within = (offset + done) % CHUNK_BYTES;
            int some = Math.min(length - done, length(chunk) - within);
            if (some == length(chunk)) {
                copyAndCheck(chunk, out, outOffset + done);
            } else {
                Recent recent = RECENT.get();
                System.arraycopy(recent.copies, startIn(recent, chunk) + within, out, outOffset + done, some);
            }
            done += some;
        }
    }

    private int startIn(Recent recent, int chunk) {
        long id = firstChunkId + chunk;
        int slot = (int) (id % RECENT_CHUNKS);
        if (recent.ids[slot] != id) {
            recent.ids[slot] = 0;
            copyAndCheck(chunk, recent.copies, slot * CHUNK_BYTES);
            recent.ids[slot] = id;
        }
        return slot * CHUNK_BYTES;
    }

    private void copyAndCheck(int chunk, byte[] out, int at) {
        try {
            require(copy(chunk, out, at) == checksums[chunk]);
        } catch (InternalError fault) {
            throw unreadable();
        }
    }

    /** Gives the copy's checksum. The JVM survives a bad sector under a copy, but not one under a checksum. */
    private int copy(int chunk, byte[] out, int at) {
        int length = length(chunk);
        // A copy that fails must not leave the right bytes of an earlier one.
        out[at] ^= 1;
        out[at + length - 1] ^= 2;
        MemorySegment.copy(stored, JAVA_BYTE, (long) chunk * CHUNK_BYTES, out, at, length);
        var crc = new CRC32C();
        crc.update(out, at, length);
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
