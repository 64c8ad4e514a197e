package io.minitable.vector.scan;

/** Knuth's exact error of an addition of doubles. A sum that carries these beside it has about 30 digits. */
public final class TwoSum {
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
}
