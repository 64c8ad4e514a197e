package io.minitable.sql.statistics;

import static java.util.Comparator.comparingDouble;

import java.util.List;
import java.util.TreeMap;

/** The values of a column in a large sample of its whole table, in bins of an eighth of an octave. */
public record Histogram(List<Bin> bins) {
    public static final int BINS_PER_OCTAVE = 8;
    public static final Histogram EMPTY = new Histogram(List.of());

    /** With this many values in the last bin, the column ends there. A tail would have thinned out first. */
    private static final int CROWD = 20;

    /** The values whose size rounds up to that of {@code outerEdge}, and which have its sign. */
    public record Bin(double outerEdge, double count, double sum) {
        private Bin plus(Bin other) {
            return new Bin(outerEdge, count + other.count, sum + other.sum);
        }

        private double upperEdge() {
            return outerEdge > 0 ? outerEdge : outerEdge / Math.pow(2, 1.0 / BINS_PER_OCTAVE);
        }
    }

    /** Merges bins that come in any order, and more than once, and keeps them from the highest down. */
    public Histogram {
        var merged = new TreeMap<Bin, Bin>(comparingDouble(bin -> 0.0 - bin.outerEdge));
        bins.forEach(bin -> merged.merge(bin, bin, Bin::plus));
        bins = List.copyOf(merged.values());
    }

    public TableTail upperTail() {
        double values = bins.stream().mapToDouble(Bin::count).sum();
        return values == 0 ? TableTail.UNKNOWN : TableTail.of(values, ceiling(), this::sumOfLargest);
    }

    /** The upper tail of the negated values. */
    public TableTail lowerTail() {
        return new Histogram(bins.stream()
                        .map(bin -> new Bin(-bin.outerEdge, bin.count, -bin.sum))
                        .toList())
                .upperTail();
    }

    private double ceiling() {
        Bin last = bins.getFirst();
        if (last.count >= CROWD) {
            return last.upperEdge();
        }
        return last.outerEdge <= 0 ? 0 : Double.POSITIVE_INFINITY;
    }

    private double sumOfLargest(double count) {
        double sum = 0;
        double wanted = count;
        for (Bin bin : bins) {
            double taken = Math.min(wanted, bin.count);
            sum += taken * bin.sum / bin.count;
            wanted -= taken;
        }
        return sum;
    }
}
