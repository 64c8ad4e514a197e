package io.minitable.vector.standing;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;

/**
 * Counts of codes in each hash part, which are put in order only as far as the ranks that are asked for need it, as in database
 * cracking. The codes' range is cut into <i>pieces</i>, each with its totals and an unordered list of changes. A change is appended to its
 * piece. Looking for a rank cuts its piece at a few random codes, as quickselect does at one, until that is small enough to sort. The cuts stay, so the next look
 * near that rank is short, and most codes are never sorted at all.
 */
final class RankedCounts {
    private static final int SMALL_PIECE = 64;
    private static final int WAYS = 8;
    private static final int PART_BITS = 2;
    private static final int PART_MASK = (1 << PART_BITS) - 1;

    /** The objects of a piece, or of the whole, without the changes. */
    private static final int OVERHEAD_BYTES = 150;

    private final int partCount;
    private final LongConsumer growth;
    private final List<Piece> pieces = new ArrayList<>(1);

    /** The least code of each piece's range. */
    private long[] bounds = {Long.MIN_VALUE};

    private final class Piece {
        final long[] totals = Heap.longs(partCount);
        long[] codes = {};

        /** A count, which may be negative, above the number of its part. */
        long[] changes = {};

        int size;
        boolean isSorted;

        /** At this size the changes of each code are added up. There is no limit while the first piece is being filled. */
        int limit = Integer.MAX_VALUE;

        Piece() {
            growth.accept(OVERHEAD_BYTES);
        }

        Piece(int room) {
            this();
            resize(room);
            limit = 2 * room + SMALL_PIECE;
        }

        void append(long code, long change) {
            if (size == codes.length) {
                resize(size + (limit == Integer.MAX_VALUE ? size : size / 4) + 2);
            }
            codes[size] = code;
            changes[size++] = change;
        }

        void resize(int room) {
            growth.accept(2L * Long.BYTES * (room - codes.length));
            codes = Heap.copyOf(codes, room);
            changes = Heap.copyOf(changes, room);
        }

        /** Leaves one positive count for each code and part, in the order of the codes. */
        void sort() {
            long[] distinct = Heap.copyOf(codes, size);
            Arrays.sort(distinct);
            int count = 0;
            for (long code : distinct) {
                if (count == 0 || code != distinct[count - 1]) {
                    distinct[count++] = code;
                }
            }
            long[] sums = Heap.longs(count * partCount);
            for (int i = 0; i < size; i++) {
                sums[Arrays.binarySearch(distinct, 0, count, codes[i]) * partCount + partOf(changes[i])] +=
                        changes[i] >> PART_BITS;
            }
            size = 0;
            for (int i = 0; i < sums.length; i++) {
                if (sums[i] != 0) {
                    append(distinct[i / partCount], (sums[i] << PART_BITS) | (i % partCount));
                }
            }
            isSorted = true;
            limit = 2 * size + SMALL_PIECE;
            if (codes.length > 2 * limit) {
                resize(size);
            }
        }
    }

    /** It tells {@code growth} of each change of its size in bytes. */
    RankedCounts(int partCount, LongConsumer growth) {
        this.partCount = partCount;
        this.growth = growth;
        growth.accept(OVERHEAD_BYTES);
        pieces.add(new Piece());
    }

    private static int partOf(long change) {
        return (int) change & PART_MASK;
    }

    /** The sum of some parts' counts. The subset has a bit for each part that is wanted. */
    static long sum(long[] counts, int subset) {
        long sum = 0;
        for (int rest = subset; rest != 0; rest &= rest - 1) {
            sum += counts[Integer.numberOfTrailingZeros(rest)];
        }
        return sum;
    }

    /** No count may fall below 0. */
    void add(long code, int part, long more) {
        int found = Arrays.binarySearch(bounds, 0, pieces.size(), code);
        int index = found < 0 ? ~found - 1 : found;
        Piece piece = pieces.get(index);
        piece.append(code, (more << PART_BITS) | part);
        piece.totals[part] += more;
        piece.isSorted = false;
        if (more < 0 && index > 0 && sum(piece.totals, (1 << partCount) - 1) == 0) {
            remove(index);
        } else if (piece.size >= piece.limit) {
            piece.sort();
        }
    }

    /** The first call also ends the filling. */
    long total(int subset) {
        long total = 0;
        for (Piece piece : pieces) {
            total += sum(piece.totals, subset);
            piece.limit = Math.min(piece.limit, 2 * piece.size + SMALL_PIECE);
        }
        return total;
    }

    /** The code that has a rank, from 1 up to the {@link #total}. */
    long codeAt(long rank, int subset) {
        long left = rank;
        for (int index = 0; ; ) {
            Piece piece = pieces.get(index);
            long inside = sum(piece.totals, subset);
            if (inside < left) {
                left -= inside;
                index++;
            } else if (piece.size > SMALL_PIECE) {
                cut(index);
            } else {
                return codeAt(piece, left, subset);
            }
        }
    }

    private static long codeAt(Piece piece, long rank, int subset) {
        if (!piece.isSorted) {
            piece.sort();
        }
        int place = -1;
        for (long left = rank; left > 0; ) {
            long change = piece.changes[++place];
            left -= ((subset >> partOf(change)) & 1) * (change >> PART_BITS);
        }
        return piece.codes[place];
    }

    /** Cuts a piece at some of its codes. If that parts nothing, they are mostly a code that repeats, and then adding up shrinks it. */
    private void cut(int index) {
        Piece whole = pieces.get(index);
        long[] pivots = Heap.longs(whole.size > WAYS * SMALL_PIECE ? WAYS : WAYS / 2);
        Arrays.setAll(pivots, _ -> whole.codes[ThreadLocalRandom.current().nextInt(whole.size)]);
        pivots[0] = bounds[index];
        Arrays.sort(pivots);
        byte[] ways = Heap.bytes(whole.size);
        int[] sizes = Heap.ints(pivots.length);
        for (int i = 0; i < ways.length; i++) {
            ways[i] = (byte) wayOf(whole.codes[i], pivots);
            sizes[ways[i]]++;
        }
        if (sizes[ways[0]] == whole.size) {
            whole.sort();
            return;
        }
        var parts = new Piece[pivots.length];
        Arrays.setAll(parts, way -> sizes[way] == 0 ? whole : new Piece(sizes[way]));
        for (int i = 0; i < ways.length; i++) {
            Piece part = parts[ways[i]];
            part.append(whole.codes[i], whole.changes[i]);
            part.totals[partOf(whole.changes[i])] += whole.changes[i] >> PART_BITS;
        }
        remove(index);
        for (int way = pivots.length - 1; way >= 0; way--) {
            if (sizes[way] > 0) {
                bounds = Heap.ensureCapacity(bounds, pieces.size() + 1, pieces.size());
                System.arraycopy(bounds, index, bounds, index + 1, pieces.size() - index);
                bounds[index] = pivots[way];
                pieces.add(index, parts[way]);
            }
        }
        bounds[index] = pivots[0];
    }

    /** The last pivot that is not above the code, found with no branch. Their number is a power of two. */
    private static int wayOf(long code, long[] pivots) {
        int way = 0;
        for (int step = pivots.length / 2; step > 0; step /= 2) {
            long pivot = pivots[way + step];
            long difference = code - pivot;
            long isBelow = (difference ^ ((code ^ pivot) & (difference ^ code))) >> 63;
            way += step & ~(int) isBelow;
        }
        return way;
    }

    private void remove(int index) {
        growth.accept(-OVERHEAD_BYTES - 2L * Long.BYTES * pieces.remove(index).codes.length);
        System.arraycopy(bounds, index + 1, bounds, index, pieces.size() - index);
    }

    /** Gives each code with its count, once for each part that has it. */
    void forEach(ValueCounts.Entries entries) {
        for (Piece piece : pieces) {
            piece.sort();
            for (int place = 0; place < piece.size; place++) {
                entries.add(piece.codes[place], piece.changes[place] >> PART_BITS);
            }
        }
    }
}
