package io.minitable.vector.pair;

import io.minitable.vector.heap.Heap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A count for each place of a range, in one byte. What overflows is carried into a wider array, which only those stretches have that
 * need it. Ids mostly occur a few times each, so their counts take a quarter of the memory and of the cache.
 */
final class DenseCounts {
    private static final int STRETCH = 1024;
    private static final int[] NO_CARRIES = {};
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_SEVEN_BITS = 0x7F7F_7F7F_7F7F_7F7FL;

    private final int length;

    /** Padded to whole words. */
    private final byte[] lows;

    /** By stretch. A count is its low byte plus 256 times its carry. */
    private final int[][] carries;

    DenseCounts(int length) {
        this.length = length;
        this.lows = Heap.bytes(Math.ceilDiv(length, Long.BYTES) * Long.BYTES);
        this.carries = new int[Math.ceilDiv(length, STRETCH)][];
        Arrays.fill(carries, NO_CARRIES);
    }

    int length() {
        return length;
    }

    long get(int place) {
        int[] high = carries[place / STRETCH];
        return Byte.toUnsignedInt(lows[place]) + (high.length == 0 ? 0 : (long) high[place % STRETCH] << Byte.SIZE);
    }

    /** A count below 0 has a negative carry. */
    void add(int place, long more) {
        long sum = Byte.toUnsignedInt(lows[place]) + more;
        lows[place] = (byte) sum;
        if (sum >> Byte.SIZE != 0) {
            carry(place, (int) (sum >> Byte.SIZE));
        }
    }

    /** The low bytes by place. Whoever takes one past its range must {@link #carry}. */
    byte[] lows() {
        return lows;
    }

    void carry(int place, int more) {
        int stretch = place / STRETCH;
        if (carries[stretch].length == 0) {
            carries[stretch] = Heap.ints(Math.min(STRETCH, length - stretch * STRETCH));
        }
        carries[stretch][place % STRETCH] += more;
    }

    /** Adds the counts of another, whose first place is {@code start} here. Eight small counts are added at once. */
    void addAll(DenseCounts other, int start) {
        byte[] ours = lows;
        byte[] theirs = other.lows;
        int whole = other.length & -Long.BYTES;
        for (int from = 0; from < whole; from += Long.BYTES) {
            long more = (long) WORDS.get(theirs, from);
            long before = (long) WORDS.get(ours, start + from);
            if (((before | more) & ~LOW_SEVEN_BITS) == 0 || before == 0) {
                WORDS.set(ours, start + from, before + more);
            } else {
                addLows(theirs, from, from + Long.BYTES, start);
            }
        }
        addLows(theirs, whole, other.length, start);
        for (int stretch = 0; stretch < other.carries.length; stretch++) {
            for (int i = 0; i < other.carries[stretch].length; i++) {
                if (other.carries[stretch][i] != 0) {
                    carry(start + stretch * STRETCH + i, other.carries[stretch][i]);
                }
            }
        }
    }

    private void addLows(byte[] more, int from, int to, int start) {
        for (int place = from; place < to; place++) {
            add(start + place, Byte.toUnsignedInt(more[place]));
        }
    }

    int stretchCount() {
        return carries.length;
    }

    /** Appends a pair for each place of a stretch whose count is not 0. Its code is the place plus {@code first}. */
    void list(int stretch, int owner, long first, PairList into) {
        int end = Math.min(length, (stretch + 1) * STRETCH);
        into.makeRoom(STRETCH);
        int size = into.size;
        if (carries[stretch].length > 0) {
            for (int place = stretch * STRETCH; place < end; place++) {
                long count = get(place);
                into.set(size, owner, first + place, 0, count);
                size += 1 & Long.signum(count);
            }
        } else {
            for (int from = stretch * STRETCH; from < end; from += Long.SIZE) {
                for (long rest = nonZero(from, Math.min(end, from + Long.SIZE)); rest != 0; rest &= rest - 1) {
                    int place = from + Long.numberOfTrailingZeros(rest);
                    into.set(size++, owner, first + place, 0, Byte.toUnsignedInt(lows[place]));
                }
            }
        }
        into.size = size;
    }

    /** A bit for each of up to 64 low bytes that is not 0. The product gathers the top bits of a word's bytes. */
    private long nonZero(int from, int to) {
        long bits = 0;
        for (int at = from; at < to; at += Long.BYTES) {
            long word = (long) WORDS.get(lows, at);
            long tops = (((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | word) & ~LOW_SEVEN_BITS;
            bits |= ((tops * 0x0002_0408_1020_4081L) >>> (Long.SIZE - Byte.SIZE)) << (at - from);
        }
        return bits;
    }
}
