package io.minitable.vector.scan;

/**
 * Totals a batch for a few groups. An addition waits for the one before it to the same total, so four rows in a row go to
 * totals of their own.
 */
final class Stripes {
    static final int MAX_GROUPS = 64;
    static final int MIN_ROWS = 256;

    private static final int MASK = MAX_GROUPS - 1;

    private Stripes() {}

    static void count(int[] groups, int count, long sign, long[] totals) {
        int[] stripes = new int[4 * MAX_GROUPS];
        int i = 0;
        for (; i + 3 < count; i += 4) {
            stripes[groups[i] & MASK]++;
            stripes[MAX_GROUPS + (groups[i + 1] & MASK)]++;
            stripes[2 * MAX_GROUPS + (groups[i + 2] & MASK)]++;
            stripes[3 * MAX_GROUPS + (groups[i + 3] & MASK)]++;
        }
        for (; i < count; i++) {
            stripes[groups[i]]++;
        }
        for (int group = 0; group < totals.length; group++) {
            totals[group] += sign
                    * (stripes[group]
                            + stripes[MAX_GROUPS + group]
                            + stripes[2 * MAX_GROUPS + group]
                            + stripes[3 * MAX_GROUPS + group]);
        }
    }
}
