package io.minitable.estimate.statistics;

/**
 * The bounds of a total over some of the rows of another, such as a running total. Its normal error is that of its own rows. Whatever else the
 * whole allows for, as for outliers, may all lie among them.
 *
 * @param squares the estimated sum of the squares of its values
 * @param wholeReach how far the whole's bound on the side that is asked for lies from its estimate
 */
public record Subtotal(double fraction, double estimate, double squares, double wholeSquares, double wholeReach) {
    public Bounds bounds() {
        double perSquare = Bounds.Z * Bounds.Z * (1 / fraction - 1);
        double reach = Math.sqrt(perSquare * squares + Math.max(0, wholeReach * wholeReach - perSquare * wholeSquares));
        return new Bounds(estimate - reach, estimate + reach);
    }
}
