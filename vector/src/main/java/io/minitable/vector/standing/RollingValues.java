package io.minitable.vector.standing;

import com.google.common.math.LongMath;
import io.minitable.planner.Summary;
import io.minitable.types.value.Interval;
import io.minitable.types.value.PgType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.pair.PairPile;
import io.minitable.vector.pair.RollingCounts;
import io.minitable.vector.parallel.SpareCores;
import io.minitable.vector.scan.KeyTable;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A state whose distinct counts are wanted in sliding windows. The read's first key is the step of time, and the others name its series. */
final class RollingValues implements CountedValues {
    private final List<Long> windowsMicros;
    private final RollingCounts counts;
    private @Nullable KeyTable seriesByKey;

    // By scope.
    private int[] series = {};
    private long[] stepsMicros = {};

    RollingValues(boolean isWide, int partBits, int[] subsets, int mostTimes, List<Long> windowsMicros) {
        this.windowsMicros = windowsMicros;
        this.counts = new RollingCounts(
                isWide,
                partBits,
                subsets,
                mostTimes,
                windowsMicros.stream().mapToLong(Long::longValue).toArray());
    }

    @Override
    public void addScopes(int scopeCount, Page keys, IntUnaryOperator scopeOfRow) {
        List<Column> labels = keys.columns().subList(1, keys.columns().size());
        seriesByKey = seriesByKey == null ? new KeyTable(keys.types().subList(1, labels.size() + 1)) : seriesByKey;
        int[] found = seriesByKey.numbersOf(labels, keys.rowCount());
        Column steps = keys.columns().getFirst();
        long unit = steps.type().is(PgType.DATE) ? Interval.DAY_MICROS : 1;
        series = Heap.copyOf(series, scopeCount);
        stepsMicros = Heap.copyOf(stepsMicros, scopeCount);
        for (int row = 0; row < found.length; row++) {
            series[scopeOfRow.applyAsInt(row)] = found[row];
            stepsMicros[scopeOfRow.applyAsInt(row)] = LongMath.saturatedMultiply(steps.values()[row], unit);
        }
        counts.setScopes(series, stepsMicros);
    }

    @Override
    public void add(PairPile changes, Runnable checkpoint) {
        counts.add(changes, SpareCores.forRows(changes.pairCount()), checkpoint);
    }

    long change(int scope, Summary.Edge edge, int subset, int times) {
        return counts.change(scope, windowsMicros.indexOf(edge.windowMicros()), edge.leaves(), subset, times);
    }

    @Override
    public long bytesToApply(PairPile changes) {
        return 2 * changes.sizeBytes() + counts.bytesOfThreads(changes, SpareCores.MAX_THREADS);
    }

    @Override
    public long sizeBytes() {
        return counts.sizeBytes() + (seriesByKey == null ? 0 : seriesByKey.sizeBytes());
    }
}
