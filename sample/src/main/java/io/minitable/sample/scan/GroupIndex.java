package io.minitable.sample.scan;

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
        for (int i = 0; i < numbers.length; i++) {
            Vector number = numbers[i];
            if (number.min < Long.MIN_VALUE / 2 || number.max > Long.MAX_VALUE / 2) {
                return false;
            }
            if (number.min <= origins[i] || number.max >= origins[i] + extents[i]) {
                grow(i, number.min, number.max);
                grown = true;
            }
            cellCount = LongMath.saturatedMultiply(cellCount, extents[i]);
        }
        if (cellCount > maxCells) {
            return false;
        }
        cells = grown ? new int[(int) cellCount] : cells;
        return true;
    }

    /** Growing forgets every cell, so it leaves room on the side that grew. */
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

    /** Writes the cells of the first {@code count} rows. */
    void locate(Vector[] numbers, int count, int[] places) {
        for (int number = 0; number < numbers.length; number++) {
            numbers[number].replaceNulls(origins[number]);
            long[] values = numbers[number].values;
            int origin = (int) origins[number];
            int extent = number == 0 ? 0 : (int) extents[number];
            for (int i = 0; i < count; i++) {
                places[i] = places[i] * extent + ((int) values[i] - origin);
            }
        }
    }

    /** Writes the group of each cell, or -1, and says whether all were known. */
    boolean lookUp(int[] places, int count, int[] groups) {
        int[] known = cells;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int group = known[places[i]] - 1;
            groups[i] = group;
            signs |= group;
        }
        return signs >= 0;
    }

    /** Marks a cell whose group is about to be found, and says whether it is the first time. */
    boolean claim(int place) {
        boolean first = cells[place] == 0;
        cells[place] = first ? -1 : cells[place];
        return first;
    }

    void remember(int place, int group) {
        cells[place] = group + 1;
    }

    long sizeBytes() {
        return (long) Integer.BYTES * cells.length;
    }
}
