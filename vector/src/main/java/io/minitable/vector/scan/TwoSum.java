package io.minitable.vector.scan;

/** Knuth's exact error of an addition of doubles. A sum that carries these beside it has about 30 digits. */
public final class TwoSum {
    /** How much larger than a sum the values removed from it may be together, before its last digit is in doubt. */
    private static final double MAX_REMOVED = 0x1p20;

    /** A row that is removed after a shift was rounded otherwise when it was added, and leaves that difference behind. */
    private static final double MAX_REMOVED_IF_SHIFTED = 8;

    /** Less than half the last digit of the largest double. Removing no more than this undoes no overflow. */
    private static final double MAX_REMOVED_IF_NOT_FINITE = 0x1p969;

    private TwoSum() {}

    /** What {@code a + b} loses by its rounding. */
    public static double errorOf(double a, double b) {
        double sum = a + b;
        double taken = sum - a;
        return (a - (sum - taken)) + (b - taken);
    }

    /** The errors of a sum that is not finite mean nothing. */
    public static double total(double sum, double errors) {
        return sum + (Double.isFinite(errors) ? errors : 0);
    }

    /** What {@link #total} loses by its rounding. */
    public static double residue(double sum, double errors) {
        double residue = errorOf(sum, errors);
        return Double.isFinite(residue) ? residue : 0;
    }

    /** Whether a total is as good as one of only the rows that remain, given the magnitudes of those that were removed. */
    public static boolean isSure(double total, double removed, boolean isShifted) {
        if (!Double.isFinite(total)) {
            return removed <= MAX_REMOVED_IF_NOT_FINITE;
        }
        return Double.isFinite(removed)
                && !(removed > (isShifted ? MAX_REMOVED_IF_SHIFTED : MAX_REMOVED) * Math.abs(total));
    }
}
