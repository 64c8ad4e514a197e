package io.minitable.vector.scan;

/**
 * Adds a batch to a count and to some sums in one loop. Rows of one group wait for each other's additions, and in one loop the
 * states wait side by side. It takes only sums that cannot overflow, so it checks nothing.
 */
final class SmallSums {
    private static final int MAX_SUMS = 3;

    private final long[][] totals = new long[MAX_SUMS][0];
    private final long[][] values = new long[MAX_SUMS][0];
    private int size;

    /** Says whether it will add a vector without NULLs to a state, in which case the vector must stay as it is until then. */
    boolean takes(Accumulator state, Vector vector) {
        long[] sums = size < MAX_SUMS && state instanceof IntegerSums exact ? exact.withRoomFor(vector) : null;
        if (sums != null) {
            totals[size] = sums;
            values[size++] = vector.values;
        }
        return sums != null;
    }

    /** Counts the rows, and adds what it has taken. */
    void add(Updates rows, Counts counts) {
        switch (size) {
            case 0 -> counts.add(rows, 1);
            case 1 -> addOne(rows.groups(), rows.count(), counts.all());
            case 2 -> addTwo(rows.groups(), rows.count(), counts.all());
            default -> addThree(rows.groups(), rows.count(), counts.all());
        }
        size = 0;
    }

    private void addOne(int[] groups, int count, long[] counts) {
        long[] first = totals[0];
        long[] x = values[0];
        for (int i = 0; i < count; i++) {
            counts[groups[i]]++;
            first[groups[i]] += x[i];
        }
    }

    private void addTwo(int[] groups, int count, long[] counts) {
        long[] first = totals[0];
        long[] second = totals[1];
        long[] x = values[0];
        long[] y = values[1];
        for (int i = 0; i < count; i++) {
            counts[groups[i]]++;
            first[groups[i]] += x[i];
            second[groups[i]] += y[i];
        }
    }

    private void addThree(int[] groups, int count, long[] counts) {
        long[] first = totals[0];
        long[] second = totals[1];
        long[] third = totals[2];
        long[] x = values[0];
        long[] y = values[1];
        long[] z = values[2];
        for (int i = 0; i < count; i++) {
            counts[groups[i]]++;
            first[groups[i]] += x[i];
            second[groups[i]] += y[i];
            third[groups[i]] += z[i];
        }
    }
}
