package io.minitable.vector.scan;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A count for each place of a range, in one byte. What overflows is carried into a wider array, which only those stretches have that
 * need it. Ids mostly occur a few times each, so their counts take a quarter of the memory and of the cache.
 */
public final class DenseCounts {
    private static final int STRETCH = 1024;
    private static final int[] NO_CARRIES = {};
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_SEVEN_BITS = 0x7F7F_7F7F_7F7F_7F7FL;

    private final int length;

    /** Padded to whole words. */
    private final byte[] lows;

    /** By stretch. A count is its low byte plus 256 times its carry. */
    private final int[][] carries;

    private long carryBytes;

    public DenseCounts(int length) {
        this.length = length;
        this.lows = new byte[Math.ceilDiv(length, Long.BYTES) * Long.BYTES];
        this.carries = new int[Math.ceilDiv(length, STRETCH)][];
        Arrays.fill(carries, NO_CARRIES);
    }

    int length() {
        return length;
    }

    public long get(int place) {
        int[] high = carries[place / STRETCH];
        return Byte.toUnsignedInt(lows[place]) + (high.length == 0 ? 0 : (long) high[place % STRETCH] << Byte.SIZE);
    }

    /** No count may fall below 0. */
    public void add(int place, long more) {
        long sum = Byte.toUnsignedInt(lows[place]) + more;
        lows[place] = (byte) sum;
        if (sum >> Byte.SIZE != 0) {
            carry(place, (int) (sum >> Byte.SIZE));
        }
    }

    private void carry(int place, int more) {
        int stretch = place / STRETCH;
        if (carries[stretch].length == 0) {
            carries[stretch] = new int[Math.min(STRETCH, length - stretch * STRETCH)];
            carryBytes += (long) Integer.BYTES * carries[stretch].length;
        }
        carries[stretch][place % STRETCH] += more;
    }

    /** Adds the counts of another, whose first place is {@code start} here. Eight small counts are added at once. */
    void addAll(DenseCounts other, int start) {
        for (int from = 0; from < other.length; from += Long.BYTES) {
            int to = Math.min(other.length, from + Long.BYTES);
            if (to - from == Long.BYTES && other.carries[from / STRETCH].length == 0) {
                long theirs = (long) WORDS.get(other.lows, from);
                long ours = (long) WORDS.get(lows, start + from);
                if (((ours | theirs) & ~LOW_SEVEN_BITS) == 0) {
                    WORDS.set(lows, start + from, ours + theirs);
                    continue;
                }
            }
            for (int place = from; place < to; place++) {
                add(start + place, other.get(place));
            }
        }
    }

    int nonZeroCount() {
        int count = 0;
        for (int place = 0; place < length; place++) {
            count += Long.signum(get(place));
        }
        return count;
    }

    int stretchCount() {
        return carries.length;
    }

    /** Writes the places of a stretch whose counts are not 0, and those counts, and says how many there are: at most 1,024. */
    int list(int stretch, long[] places, int[] counts) {
        int end = Math.min(length, (stretch + 1) * STRETCH);
        int found = 0;
        if (carries[stretch].length > 0) {
            for (int place = stretch * STRETCH; place < end; place++) {
                places[found] = place;
                counts[found] = (int) get(place);
                found += Integer.signum(counts[found]);
            }
            return found;
        }
        for (int from = stretch * STRETCH; from < end; from += Long.SIZE) {
            for (long rest = nonZero(from, Math.min(end, from + Long.SIZE)); rest != 0; rest &= rest - 1) {
                int place = from + Long.numberOfTrailingZeros(rest);
                places[found] = place;
                counts[found++] = Byte.toUnsignedInt(lows[place]);
            }
        }
        return found;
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

    public long sizeBytes() {
        return lows.length + (long) Integer.BYTES * carries.length + carryBytes;
    }
}
