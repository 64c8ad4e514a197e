package io.minitable.estimate.statistics;

import static java.util.Comparator.comparingDouble;

import io.minitable.estimate.statistics.Histogram.Weighted;
import io.minitable.estimate.statistics.Measurement.Trial;
import io.minitable.protocol.TailRow;
import io.minitable.rpc.TailRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table of one group and perhaps others, with its tails and surveys: the bounds that SQL would give for that group. */
final class Source {
    private static final int DRAWS = 10;

    private final Population group;
    private final List<Population> all;
    private final List<Tail> tails;
    private final List<Tables> surveys;

    /** One draw of the tablets' tail, and the part of it that is in the group, from the lowest value up. */
    private record Tail(List<Weighted> all, List<Weighted> own, Map<Double, Histogram> histograms) {
        GroupTail beyond(double edge, int sign) {
            double excess = 0;
            double variance = 0;
            double largest = edge;
            for (Weighted row : sign > 0 ? own.reversed() : own) {
                double distance = sign * row.value() - edge;
                if (distance <= 0) {
                    break;
                }
                excess += row.weight() * distance;
                variance += row.weight() * (row.weight() - 1) * distance * distance;
                largest = Math.max(largest, sign * row.value());
            }
            return new GroupTail(excess, variance, largest);
        }
    }

    private record Tables(TableTail lower, TableTail upper) {}

    Source(Population group, List<Population> others) {
        this.group = group;
        this.all = Stream.concat(Stream.of(group), others.stream()).toList();
        this.tails =
                IntStream.range(0, DRAWS).parallel().mapToObj(this::drawTail).toList();
        this.surveys = Sample.LARGEST.parallelStream().map(this::survey).toList();
    }

    private Tail drawTail(int seed) {
        var random = new SplittableRandom(seed);
        List<TailRow> rows = new ArrayList<>();
        double threshold = 0;
        for (int number = 0; number < all.size(); number++) {
            double[] values = all.get(number).values();
            // In sorted order nearly every row would be kept for a while.
            for (long step = 0; step < values.length; step++) {
                int row = (int) (step * 7_919 % values.length);
                double priority = TailRows.priority(Math.abs(values[row]), random.nextLong());
                if (priority > threshold) {
                    rows.add(TailRow.newBuilder()
                            .setCommitTimestamp((long) number * Population.ROWS + row)
                            .setSize(Math.abs(values[row]))
                            .setPriority(priority)
                            .setThreshold(threshold)
                            .build());
                }
                if (rows.size() == 10_000) {
                    rows = new ArrayList<>(TailRows.thinned(rows, TailRows.MAX_BYTES));
                    threshold = rows.getFirst().getThreshold();
                }
            }
        }
        List<TailRow> kept = TailRows.thinned(rows, TailRows.MAX_BYTES);
        List<Weighted> own = kept.stream()
                .filter(row -> row.getCommitTimestamp() < Population.ROWS)
                .map(this::weighted)
                .toList();
        return new Tail(
                kept.stream().map(this::weighted).toList(),
                own.stream().sorted(comparingDouble(Weighted::value)).toList(),
                new ConcurrentHashMap<>());
    }

    /** The row's timestamp holds its position in the table. */
    private Weighted weighted(TailRow row) {
        int position = (int) row.getCommitTimestamp();
        return new Weighted(
                all.get(position / Population.ROWS).values()[position % Population.ROWS], 1 / TailRows.chance(row));
    }

    private Tail tailOf(Sample sample) {
        return tails.get(sample.largest % DRAWS);
    }

    private Tables survey(Sample sample) {
        Histogram histogram = new Histogram(all.stream()
                        .flatMap(rows -> Population.histogram(sample.valuesOf(rows)).bins().stream())
                        .toList())
                .extendedBy(tailOf(sample)
                        .histograms
                        .computeIfAbsent(sample.fraction, fraction -> Histogram.ofTail(tailOf(sample).all, fraction)));
        return new Tables(histogram.lowerTail(), histogram.upperTail());
    }

    Trial sum(Sample sample) {
        return sum(sample, surveys.get(sample.largest));
    }

    /** The survey then has only the sample's own rows. */
    Trial sumOfLargestSample(Sample sample) {
        return sum(sample, survey(sample));
    }

    private Trial sum(Sample sample, Tables table) {
        Moments values = Population.moments(sample.valuesOf(group));
        Tail tail = tailOf(sample);
        return new Trial(
                values.sum() / sample.fraction,
                new Bounds(
                        new Amounts(values, sample.fraction, table.lower, tail.beyond(Math.max(0, -values.min()), -1))
                                .sumLow(),
                        new Amounts(values, sample.fraction, table.upper, tail.beyond(Math.max(0, values.max()), 1))
                                .sumHigh()),
                Math.sqrt(values.squares()) / sample.fraction);
    }

    Trial average(Sample sample) {
        Moments values = Population.moments(sample.valuesOf(group));
        Tables table = surveys.get(sample.largest);
        Tail tail = tailOf(sample);
        double mean = values.sum() / values.count();
        double variance = (values.squares() - mean * values.sum()) / (values.count() - 1);
        return new Trial(
                mean,
                new Bounds(
                        new Amounts(values, sample.fraction, table.lower, tail.beyond(-values.min(), -1)).averageLow(),
                        new Amounts(values, sample.fraction, table.upper, tail.beyond(values.max(), 1)).averageHigh()),
                Math.sqrt(variance / values.count()));
    }

    Trial variance(Sample sample) {
        double[] sampled = sample.valuesOf(group);
        Moments values = Population.moments(sampled);
        Tail tail = tailOf(sample);
        var spread = new Spread(
                values,
                sample.fraction,
                Arrays.stream(sampled).map(value -> Math.pow(value, 4)).sum(),
                tail.histograms.get(Sample.LARGEST_FRACTION).certainFrom(),
                tail.beyond(-values.min(), -1),
                tail.beyond(values.max(), 1));
        return new Trial(values.variance() / values.count(), spread.bounds(), Double.NaN);
    }
}
