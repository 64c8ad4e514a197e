package io.minitable.vector.standing;

import io.minitable.estimate.statistics.Quantiles;
import io.minitable.planner.Summary;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.page.Page;
import io.minitable.vector.pair.PairPile;
import io.minitable.vector.standing.Resolution.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The values of each scope in order, as finely as their {@link Resolution} tells them apart. */
final class RankedValues implements CountedValues {
    private final Resolution resolution;
    private final int partBits;
    private final List<RankedCounts> scopes = new ArrayList<>();
    private long sizeBytes;

    RankedValues(Resolution resolution, int partBits) {
        this.resolution = resolution;
        this.partBits = partBits;
    }

    Resolution resolution() {
        return resolution;
    }

    List<RankedCounts> scopes() {
        return scopes;
    }

    @Override
    public void addScopes(int scopeCount, Page keys, IntUnaryOperator scopeOfRow) {
        while (scopes.size() < scopeCount) {
            scopes.add(new RankedCounts(1 << partBits, bytes -> sizeBytes += bytes));
        }
    }

    @Override
    public void add(PairPile changes, Runnable checkpoint) {
        changes.forEach(pairs -> {
            checkpoint.run();
            for (int i = 0; i < pairs.size(); i++) {
                int scope = pairs.owner(i) >> partBits;
                scopes.get(scope).add(pairs.code(i), pairs.owner(i) - (scope << partBits), pairs.count(i));
            }
        });
    }

    /** The ranks that a quantile is made of, from 1 for the least of so many values: two if it interpolates, and none if it is NULL. */
    static long[] ranksOf(Summary.Quantile quantile, long rows, double share) {
        double fraction = quantile.fraction();
        double place = fraction * (double) (rows - 1);
        double rank = switch (quantile.kind()) {
            case DISCRETE -> Math.max(1, Math.ceil(fraction * (double) rows));
            case CONTINUOUS, BEFORE, WEIGHT -> Math.floor(place) + 1;
            case AFTER -> Math.ceil(place) + 1;
            case LOW_BOUND ->
                Quantiles.ranks((double) rows, fraction, quantile.sampled() * share)
                        .low();
            case HIGH_BOUND ->
                Quantiles.ranks((double) rows, fraction, quantile.sampled() * share)
                        .high();
        };
        if (!(rank >= 1 && rank <= (double) rows)) {
            return new long[0];
        }
        long first = quantile.descending() ? rows + 1 - (long) rank : (long) rank;
        return quantile.kind() == Summary.Quantile.Kind.CONTINUOUS && place > Math.floor(place)
                ? new long[] {first, first + (quantile.descending() ? -1 : 1)}
                : new long[] {first};
    }

    /** Sets a row to a quantile of some hash parts of a scope. It is false if the resolution is too coarse to tell it. */
    boolean write(Summary.Quantile quantile, int scope, int subset, double share, GrowingColumn column, int row) {
        RankedCounts counts = scopes.get(scope);
        long rows = counts.total(subset);
        long[] values = ranksOf(quantile, rows, share);
        for (int i = 0; i < values.length; i++) {
            Stretch candidates = resolution.valuesOf(counts.codeAt(values[i], subset));
            if (candidates.length() > 1 || resolution.stretchOf(candidates.first()) == null) {
                return false;
            }
            values[i] = candidates.first();
        }
        if (values.length == 0) {
            column.setNull(row);
        } else if (quantile.type().isInteger()) {
            column.set(row, values[values.length - 1], 0);
        } else {
            double place = quantile.fraction() * (double) (rows - 1);
            double first = doubleOf(values[0]);
            double second = doubleOf(values[values.length - 1]);
            double weight = place - Math.floor(place);
            double between = Double.compare(first, second) == 0 ? first : first + (second - first) * weight;
            column.set(
                    row,
                    Double.doubleToRawLongBits(quantile.kind() == Summary.Quantile.Kind.WEIGHT ? weight : between),
                    0);
        }
        return true;
    }

    private double doubleOf(long value) {
        return resolution.isInteger() ? (double) value : ValueCounts.doubleOf(value);
    }

    @Override
    public long bytesToApply(PairPile changes) {
        return changes.sizeBytes() + 3L * Long.BYTES * changes.pairCount();
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }
}
