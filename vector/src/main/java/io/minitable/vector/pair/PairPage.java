package io.minitable.vector.pair;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.vector.heap.Heap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Pairs in the form in which they are kept and sent. It is immutable.
 *
 * <p>A pair is five fields: its partition, owner, count, code and second half. Each is its distance from the page's least, in the 0 to 8
 * bytes that the greatest needs. So one partition's ids below 16 million, in 30 groups and seen a few times each, take 0 + 1 + 1 + 3 + 0 bytes.
 * The page starts with the number of pairs, and each field's width and least value.
 */
public final class PairPage {
    static final int PARTITIONS = 256;
    /** So many pairs, unpacked or in a hash table, fit in a core's cache. */
    static final int CACHED_PAIRS = 1 << 14;

    private static final int HEADER_BYTES = Integer.BYTES + 5 * (1 + Long.BYTES);
    private static final int OBJECT_BYTES = 256;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final ByteBuffer bytes;
    private final int size;
    private final int pairBytes;
    private final Field partition;
    private final Field owner;
    private final Field count;
    private final Field code;
    private final Field secondHalf;

    private record Field(int offset, int width, long mask, long least) {
        static Field read(ByteBuffer header, int offset) {
            int width = header.get();
            return new Field(offset, width, width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width), header.getLong());
        }

        int end() {
            return offset + width;
        }
    }

    private PairPage(ByteBuffer encoded) {
        this.bytes = encoded.slice().order(ByteOrder.LITTLE_ENDIAN);
        this.size = bytes.getInt();
        this.partition = Field.read(bytes, HEADER_BYTES);
        this.owner = Field.read(bytes, partition.end());
        this.count = Field.read(bytes, owner.end());
        this.code = Field.read(bytes, count.end());
        this.secondHalf = Field.read(bytes, code.end());
        this.pairBytes = secondHalf.end() - HEADER_BYTES;
        bytes.rewind();
    }

    /** It makes no copy. */
    public static PairPage decode(ByteString encoded) {
        return new PairPage(encoded.asReadOnlyByteBuffer());
    }

    /** It makes no copy. */
    public ByteString encoded() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** The pairs in the order of their partitions. */
    public static PairPage of(PairList pairs) {
        long[] partitions = Heap.longs(pairs.size);
        int[] starts = new int[PARTITIONS + 1];
        for (int i = 0; i < partitions.length; i++) {
            partitions[i] = partitionOf(pairs.codes[i], pairs.secondHalves[i]);
            starts[(int) partitions[i] + 1]++;
        }
        for (int i = 1; i < starts.length; i++) {
            starts[i] += starts[i - 1];
        }
        int[] order = Heap.ints(pairs.size);
        for (int i = 0; i < order.length; i++) {
            order[starts[(int) partitions[i]]++] = i;
        }
        return packed(pairs, partitions, order);
    }

    /** The pairs in their own order, and all marked as of one partition. */
    static PairPage of(PairList pairs, int partition) {
        long[] partitions = Heap.longs(pairs.size);
        int[] order = Heap.ints(pairs.size);
        Arrays.fill(partitions, partition);
        for (int i = 0; i < order.length; i++) {
            order[i] = i;
        }
        return packed(pairs, partitions, order);
    }

    private static int partitionOf(long code, long secondHalf) {
        long mixed = code * 0x9E37_79B9_7F4A_7C15L + secondHalf * 0xC2B2_AE3D_27D4_EB4EL;
        return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * 0xD6E8_FEB8_6659_FD93L) >>> (Long.SIZE - Byte.SIZE));
    }

    /** Each field is written as eight bytes, of which the next one overwrites those that are not needed. */
    private static PairPage packed(PairList pairs, long[] partitions, int[] order) {
        int size = order.length;
        int lastOwner = 0;
        for (int i = 0; i < size; i++) {
            lastOwner = Math.max(lastOwner, pairs.owners[i]);
        }
        var header =
                ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(size);
        int pairBytes = describe(header, partitions, size)
                + describe(header, new long[] {0, lastOwner}, 2)
                + describe(header, pairs.counts, size)
                + describe(header, pairs.codes, size)
                + describe(header, pairs.secondHalves, pairs.isWide ? size : 0);
        byte[] out = Heap.copyOf(header.array(), HEADER_BYTES + Math.multiplyExact(size, pairBytes) + Long.BYTES);
        var page = new PairPage(ByteBuffer.wrap(out));
        int ownerAt = page.owner.offset;
        int countAt = page.count.offset;
        int codeAt = page.code.offset;
        int secondHalfAt = page.secondHalf.offset;
        long leastPartition = page.partition.least;
        long leastCount = page.count.least;
        long leastCode = page.code.least;
        long leastSecondHalf = page.secondHalf.least;
        int[] owners = pairs.owners;
        long[] counts = pairs.counts;
        long[] codes = pairs.codes;
        long[] secondHalves = pairs.secondHalves;

        for (int i = 0, at = 0; i < size; i++, at += pairBytes) {
            int pair = order[i];
            LONGS.set(out, at + HEADER_BYTES, partitions[pair] - leastPartition);
            LONGS.set(out, at + ownerAt, (long) owners[pair]);
            LONGS.set(out, at + countAt, counts[pair] - leastCount);
            LONGS.set(out, at + codeAt, codes[pair] - leastCode);
            LONGS.set(out, at + secondHalfAt, secondHalves[pair] - leastSecondHalf);
        }
        return page;
    }

    /** Writes the width and the least of a field's values, and gives that width. */
    private static int describe(ByteBuffer header, long[] values, int size) {
        long least = size == 0 ? 0 : values[0];
        long greatest = least;
        for (int i = 0; i < size; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest - least), Byte.SIZE);
        header.put((byte) width).putLong(least);
        return width;
    }

    private long get(Field field, int pair) {
        return field.least + (bytes.getLong(field.offset + pair * pairBytes) & field.mask);
    }

    int size() {
        return size;
    }

    int owner(int pair) {
        return (int) get(owner, pair);
    }

    long count(int pair) {
        return get(count, pair);
    }

    long code(int pair) {
        return get(code, pair);
    }

    long secondHalf(int pair) {
        return get(secondHalf, pair);
    }

    /** Whether a pair has the code of one in a list. */
    boolean hasCode(int pair, PairList list, int other) {
        return get(code, pair) == list.codes[other]
                && (!list.isWide || get(secondHalf, pair) == list.secondHalves[other]);
    }

    /** The first pair that is of this partition or a later one. */
    int startOf(int wanted) {
        int low = wanted > partition.least + partition.mask ? size : 0;
        for (int high = wanted <= partition.least ? 0 : size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (get(partition, middle) < wanted) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Appends some of the pairs to a list. */
    void read(int from, int to, PairList into) {
        into.makeRoom(to - from);
        for (int pair = from, place = into.size; pair < to; pair++, place++) {
            into.set(place, owner(pair), get(code, pair), get(secondHalf, pair), count(pair));
        }
        into.size += to - from;
    }

    public long sizeBytes() {
        return (long) OBJECT_BYTES + bytes.capacity();
    }
}
