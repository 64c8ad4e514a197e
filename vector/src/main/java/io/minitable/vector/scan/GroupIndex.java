package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import java.util.List;

/**
 * An array with a cell for each combination of some small numbers, which remembers its group. It stands in front of the
 * hash table, so only the first row of a combination computes and hashes its keys. It grows as the numbers spread.
 */
final class GroupIndex {
    /** So many cells outgrow the processor's cache. */
    private static final int MANY_CELLS = 1 << 19;
    /** A large index pays only if it knows the groups of all but one row in so many. */
    private static final int ROWS_FOR_A_MISS = 3;

    private final long maxCells;
    private final List<Expression> numbers;
    private final Vector[] vectors;
    private final Finder finder;
    private final long[] mask = Selection.newMask();
    private final Selection missed = new Selection();
    private int[] places = {};
    private int[] found = {};

    /** For each number, the value that stands for NULL. The values after it are its own, to make up the extent. */
    private final long[] origins;

    private final long[] extents;

    /** A group plus one, or 0. */
    private int[] cells = {};
    /** Of the present cells: their look-ups, less {@link #ROWS_FOR_A_MISS} for each that found an empty one. */
    private long credit;

    /** Writes the group of each row of a batch, which no cell knows yet. */
    interface Finder {
        void find(Selection batch, int[] groups);
    }

    /** Keys often share a number, as the year and the month share the day's. */
    GroupIndex(List<Expression> numbers, long maxCells, Finder finder) {
        this.maxCells = maxCells;
        this.numbers = numbers.stream().distinct().toList();
        this.finder = finder;
        this.vectors = new Vector[this.numbers.size()];
        this.origins = Heap.longs(vectors.length);
        this.extents = Heap.longs(vectors.length);
    }

    /** Gives each row its group. If it returns false, as the numbers have spread too far, or if it throws, it is of no more use. */
    boolean assign(Selection batch, Updates out) {
        boolean alike = true;
        for (int i = 0; i < vectors.length; i++) {
            Vector vector = numbers.get(i).evaluate(batch);
            if (seemsConstant(vector) || !covers(i, vector)) {
                vector.tighten();
            }
            alike &= vector.min == vector.max && !vector.hasNulls;
            vectors[i] = vector;
        }
        if (!cover()) {
            return false;
        }
        int count = alike ? 1 : batch.count();
        int[] groups = out.several(count);
        long[] located = locate(count);
        credit += batch.count();
        if (!lookUp(located, count, groups)) {
            fill(located, batch, count, groups);
        }
        if (alike) {
            out.allIn(groups[0], batch.count());
        }
        return true;
    }

    private static boolean seemsConstant(Vector vector) {
        long differences = 0;
        for (int i = vector.count - 1; i > 0; i -= Long.SIZE) {
            differences |= vector.values[i] ^ vector.values[0];
        }
        return differences == 0;
    }

    /** Has the first row of each empty cell found. Meanwhile that cell has the complement of the row's place among those. */
    private void fill(long[] located, Selection batch, int count, int[] groups) {
        if (places.length < count) {
            places = Heap.ints(Selection.roomFor(count));
            found = Heap.ints(places.length);
        }
        Arrays.fill(mask, 0);
        int misses = 0;
        for (int i = 0; i < count; i++) {
            if (groups[i] < 0) {
                int place = (int) located[i];
                if (cells[place] == 0) {
                    Bitmaps.set(mask, i);
                    places[misses] = place;
                    cells[place] = ~misses++;
                }
                groups[i] = cells[place];
            }
        }
        credit -= (long) ROWS_FOR_A_MISS * misses;
        missed.copy(batch);
        missed.keep(mask);
        finder.find(missed, found);
        for (int i = 0; i < misses; i++) {
            cells[places[i]] = found[i] + 1;
        }
        for (int i = 0; i < count; i++) {
            if (groups[i] < 0) {
                groups[i] = found[~groups[i]];
            }
        }
    }

    /** Makes room for the vectors' values, and says whether that was possible. */
    private boolean cover() {
        boolean grown = false;
        long cellCount = 1;
        long before = origins[0];
        for (int i = 0; i < vectors.length; i++) {
            Vector number = vectors[i];
            if (number.min < Long.MIN_VALUE / 2 || number.max > Long.MAX_VALUE / 2) {
                return false;
            }
            if (!covers(i, number)) {
                grow(i, number.min, number.max);
                grown = true;
            }
            cellCount = LongMath.saturatedMultiply(cellCount, extents[i]);
        }
        // Growing forgets the cells of several numbers, which nearly unique keys would have it do again and again.
        boolean isInVain = grown && vectors.length > 1 && cells.length > MANY_CELLS && credit < 0;
        if (cellCount > maxCells || isInVain) {
            return false;
        }
        if (grown) {
            int[] old = cells;
            credit = 0;
            cells = Heap.ints((int) cellCount);
            // With one number the cells only move. A large dictionary grows block after block.
            if (vectors.length == 1 && old.length > 0) {
                cells[0] = old[0];
                System.arraycopy(old, 1, cells, (int) (before - origins[0]) + 1, old.length - 1);
            }
        }
        return true;
    }

    /** Whether there are cells for all that lies within the bounds of the number at a position. */
    private boolean covers(int position, Vector number) {
        return number.min > origins[position] && number.max < origins[position] + extents[position];
    }

    /** Growing is dear, so it leaves room on the side that grew. */
    private void grow(int number, long min, long max) {
        long low = min;
        long high = max;
        if (extents[number] > 0) {
            long first = origins[number] + 1;
            long last = origins[number] + extents[number] - 1;
            long room = Math.min(maxCells, (Math.max(max, last) - Math.min(min, first)) / 2);
            low = min < first ? min - room : first;
            high = max > last ? max + room : last;
        }
        origins[number] = low - 1;
        extents[number] = LongMath.saturatedAdd(LongMath.saturatedSubtract(high, low), 2);
    }

    /** The cells of the first {@code count} rows, which take the place of the first vector's values. */
    private long[] locate(int count) {
        long[] located = vectors[0].values;
        long first = origins[0];
        vectors[0].replaceNulls(first);
        for (int i = 0; i < count; i++) {
            located[i] -= first;
        }
        for (int number = 1; number < vectors.length; number++) {
            vectors[number].replaceNulls(origins[number]);
            long[] values = vectors[number].values;
            long origin = origins[number];
            long extent = extents[number];
            for (int i = 0; i < count; i++) {
                located[i] = located[i] * extent + (values[i] - origin);
            }
        }
        return located;
    }

    /** Writes the group of each cell, or -1, and says whether all were known. */
    private boolean lookUp(long[] located, int count, int[] groups) {
        int[] known = cells;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int group = known[(int) located[i]] - 1;
            groups[i] = group;
            signs |= group;
        }
        return signs >= 0;
    }

    long sizeBytes() {
        return (long) Integer.BYTES * cells.length;
    }
}
