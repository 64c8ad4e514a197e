package io.minitable.vector.scan;

import com.google.common.math.LongMath;

/**
 * An array with a cell for each combination of some small numbers, which remembers its group. It stands in front of the
 * hash table, so only the first row of a combination computes and hashes its keys. It grows as the numbers spread.
 */
final class GroupIndex {
    private final long maxCells;

    /** For each number, the value that stands for NULL. The values after it are its own, to make up the extent. */
    private final long[] origins;

    private final long[] extents;

    /** A group plus one, or 0. */
    private int[] cells = {};

    GroupIndex(int numberCount, long maxCells) {
        this.maxCells = maxCells;
        this.origins = new long[numberCount];
        this.extents = new long[numberCount];
    }

    /** Makes room for the vectors' values, and says whether that was possible. If not, it is of no more use. */
    boolean cover(Vector[] numbers) {
        boolean grown = false;
        long cellCount = 1;
        long before = origins[0];
        for (int i = 0; i < numbers.length; i++) {
            Vector number = numbers[i];
            if (number.min < Long.MIN_VALUE / 2 || number.max > Long.MAX_VALUE / 2) {
                return false;
            }
            if (!covers(i, number)) {
                grow(i, number.min, number.max);
                grown = true;
            }
            cellCount = LongMath.saturatedMultiply(cellCount, extents[i]);
        }
        if (cellCount > maxCells) {
            return false;
        }
        if (grown) {
            int[] old = cells;
            cells = new int[(int) cellCount];
            // With one number the cells only move. A large dictionary grows block after block.
            if (numbers.length == 1 && old.length > 0) {
                cells[0] = old[0];
                System.arraycopy(old, 1, cells, (int) (before - origins[0]) + 1, old.length - 1);
            }
        }
        return true;
    }

    /** Whether there are cells for all that lies within the bounds of the number at a position. */
    boolean covers(int position, Vector number) {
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
    long[] locate(Vector[] numbers, int count) {
        long[] places = numbers[0].values;
        long first = origins[0];
        numbers[0].replaceNulls(first);
        for (int i = 0; i < count; i++) {
            places[i] -= first;
        }
        for (int number = 1; number < numbers.length; number++) {
            numbers[number].replaceNulls(origins[number]);
            long[] values = numbers[number].values;
            long origin = origins[number];
            long extent = extents[number];
            for (int i = 0; i < count; i++) {
                places[i] = places[i] * extent + (values[i] - origin);
            }
        }
        return places;
    }

    /** Writes the group of each cell, or -1, and says whether all were known. */
    boolean lookUp(long[] places, int count, int[] groups) {
        int[] known = cells;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int group = known[(int) places[i]] - 1;
            groups[i] = group;
            signs |= group;
        }
        return signs >= 0;
    }

    /** Marks a cell whose group is about to be found, and says whether it is the first time. */
    boolean claim(long place) {
        boolean first = cells[(int) place] == 0;
        cells[(int) place] = first ? -1 : cells[(int) place];
        return first;
    }

    void remember(long place, int group) {
        cells[(int) place] = group + 1;
    }

    long sizeBytes() {
        return (long) Integer.BYTES * cells.length;
    }
}
