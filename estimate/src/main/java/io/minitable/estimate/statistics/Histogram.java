package io.minitable.estimate.statistics;

import static java.util.Comparator.comparingDouble;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The values of a column in a large sample of its whole table, in bins of an eighth of an octave.
 *
 * @param certainFrom the size from which the tablets' tail has every value; they keep smaller ones by the square of size
 */
public record Histogram(List<Bin> bins, double certainFrom) {
    public static final int BINS_PER_OCTAVE = 8;
    public static final Histogram EMPTY = new Histogram(List.of());

    /** With this many values in the last bin, the column ends there. A tail would have thinned out first. */
    private static final int CROWD = 20;

    /** So it does if a much larger crowd only just spills over into that bin. */
    private static final int SPILLING_CROWD = 1_000;

    private static final double ADJACENT = Math.pow(2, -1.5 / BINS_PER_OCTAVE);

    /** The values whose size rounds up to that of {@code outerEdge}, and which have its sign. */
    public record Bin(double outerEdge, double count, double sum) {
        /** The bin of a value that occurs so often. */
        public static Bin of(double value, double count) {
            double steps = Math.ceil(BINS_PER_OCTAVE * Math.log(Math.abs(value)) / Math.log(2));
            return new Bin(Math.signum(value) * Math.pow(2, steps / BINS_PER_OCTAVE), count, count * value);
        }

        private Bin plus(Bin other) {
            return new Bin(outerEdge, count + other.count, sum + other.sum);
        }

        private Bin mirrored() {
            return new Bin(-outerEdge, count, -sum);
        }

        private double upperEdge() {
            return outerEdge > 0 ? outerEdge : outerEdge / Math.pow(2, 1.0 / BINS_PER_OCTAVE);
        }
    }

    /** A value of the tablets' tail, and how many rows of the source it stands for. */
    public record Weighted(double value, double weight) {}

    /** Merges bins that come in any order, and more than once, and keeps them from the highest down. */
    public Histogram {
        var merged = new TreeMap<Bin, Bin>(comparingDouble(bin -> 0.0 - bin.outerEdge));
        bins.forEach(bin -> merged.merge(bin, bin, Bin::plus));
        bins = List.copyOf(merged.values());
    }

    public Histogram(List<Bin> bins) {
        this(bins, Double.POSITIVE_INFINITY);
    }

    /**
     * What a sample of this fraction would have of the tablets' tail. Values that the tail has for certain are left out,
     * since their groups are known.
     */
    public static Histogram ofTail(List<Weighted> tail, double fraction) {
        List<Weighted> uncertain = tail.stream().filter(row -> row.weight() > 1).toList();
        // An expression of several columns has no one threshold, so the highest stands for them.
        double threshold = uncertain.stream()
                .mapToDouble(row -> Math.abs(row.value()) * Math.sqrt(row.weight()))
                .filter(size -> size > 0)
                .max()
                .orElse(uncertain.isEmpty() ? Double.MIN_VALUE : Double.POSITIVE_INFINITY);
        return new Histogram(
                uncertain.stream()
                        .filter(row -> row.value() != 0)
                        .map(row -> Bin.of(row.value(), row.weight() * fraction))
                        .toList(),
                threshold);
    }

    /** With what the histogram {@link #ofTail of a tail} has beyond both ends. */
    public Histogram extendedBy(Histogram tail) {
        return new Histogram(
                Stream.concat(bins.stream(), tail.bins.stream().filter(this::liesBeyond))
                        .toList(),
                tail.certainFrom);
    }

    private boolean liesBeyond(Bin bin) {
        double mean = bin.sum / bin.count;
        return bins.isEmpty()
                || mean > bins.getFirst().upperEdge()
                || -mean > bins.getLast().mirrored().upperEdge();
    }

    public TableTail upperTail() {
        double values = bins.stream().mapToDouble(Bin::count).sum();
        return values == 0 ? TableTail.UNKNOWN : TableTail.of(values, ceiling(), certainFrom, this::sumOfLargest);
    }

    /** The upper tail of the negated values. */
    public TableTail lowerTail() {
        return new Histogram(bins.stream().map(Bin::mirrored).toList(), certainFrom).upperTail();
    }

    /** Whether no number that a bound takes from it differs from the other's by more than this fraction. */
    public boolean endsAs(Histogram other, double fraction) {
        double[] mine = numbersOfEnds();
        double[] theirs = other.numbersOfEnds();
        return mine.length == theirs.length
                && IntStream.range(0, mine.length)
                        .allMatch(i -> mine[i] == theirs[i]
                                || Math.abs(mine[i] - theirs[i])
                                        <= fraction * Math.min(Math.abs(mine[i]), Math.abs(theirs[i])));
    }

    private double[] numbersOfEnds() {
        return Stream.of(
                        DoubleStream.of(certainFrom),
                        upperTail().numbers(),
                        lowerTail().numbers())
                .flatMapToDouble(numbers -> numbers)
                .toArray();
    }

    private double ceiling() {
        Bin last = bins.getFirst();
        Bin before = bins.get(Math.min(1, bins.size() - 1));
        if (last.count >= CROWD
                || (before.count >= SPILLING_CROWD
                        && before.outerEdge > ADJACENT * last.outerEdge
                        && last.outerEdge > 0)) {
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
