package io.minitable.vector.scan;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.pair.PairCounter;
import io.minitable.vector.pair.PairList;
import io.minitable.vector.pair.PairLog;
import io.minitable.vector.pair.PairPile;
import io.minitable.vector.parallel.Workers;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How often each value occurs in each group. A shard never looks a value up: it only passes the counts on. So it keeps them as the pages
 * that gateways are sent, and counts only the rows that have come or gone since the last of those.
 */
final class ValueTallies implements Accumulator {
    private final boolean floats;
    private final @Nullable UnaryOperator<PairList> widener;
    private final PairLog log;
    /** The rows that are not in the log yet. */
    private @Nullable PairCounter counter;

    private long[] orders = {};
    private int groupCount;
    /** It bounds each count. */
    private long rowCount;
    /** The pairs in order of group, made for plain results and dropped by {@link #trim}. */
    private @Nullable ByGroup sorted;

    /** A wide code has two places. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ByGroup(int[] starts, long[] codes, long[] counts) {}

    /** Strings come as their wide codes, or as numbers for which the widener gives those. */
    ValueTallies(boolean floats, @Nullable UnaryOperator<PairList> widener) {
        this.floats = floats;
        this.widener = widener;
        this.log = new PairLog(widener != null);
    }

    @Override
    public void grow(int count) {
        groupCount = count;
    }

    @Override
    public void add(Updates rows, Arguments arguments) {
        add(rows, arguments, 1);
    }

    @Override
    public void remove(Updates rows, Arguments arguments) {
        add(rows, arguments, -1);
    }

    @SuppressWarnings("ReferenceEquality") // Only wide codes come with a second array.
    private void add(Updates rows, Arguments arguments, int sign) {
        countRows((long) sign * rows.count());
        long[] values = arguments.x();
        if (values != arguments.y()) {
            counter().addWide(rows.groups(), values, arguments.y(), rows.count(), sign);
        } else {
            counter()
                    .add(
                            rows.groups(),
                            floats ? inOrder(values, rows.count()) : values,
                            rows.count(),
                            sign,
                            groupCount);
        }
    }

    private long[] inOrder(long[] bits, int count) {
        orders = orders.length < count ? new long[Selection.BATCH_ROWS] : orders;
        for (int i = 0; i < count; i++) {
            orders[i] = Domain.order(bits[i]);
        }
        return orders;
    }

    private PairCounter counter() {
        counter = counter == null ? new PairCounter(widener) : counter;
        return counter;
    }

    private void countRows(long more) {
        rowCount += more;
        if (rowCount > Integer.MAX_VALUE) {
            throw ValueCounts.tooLarge();
        }
    }

    @Override
    public void merge(Accumulator other, int[] into) {
        var more = (ValueTallies) other;
        countRows(more.rowCount);
        if (more.counter != null) {
            counter().merge(more.counter, into);
        }
    }

    /** A low guess at the pairs that a scan has counted so far. */
    long fewestPairs() {
        return counter == null ? 0 : counter.fewestPairs();
    }

    /** The log, with a step for the rows that have come and gone since the last call. */
    PairLog log(Workers workers) {
        if (counter != null) {
            log.append(counter.summed(workers));
            counter = null;
            orders = new long[0];
            log.compact(workers);
        }
        return log;
    }

    @Override
    public BlockColumn column(int[] groups, long[] nulls) {
        ByGroup all = sorted();
        return ResultColumns.strings(
                groups,
                nulls,
                group -> ValueCounts.encode(
                        all.codes, widener != null, all.counts, all.starts[group], all.starts[group + 1]));
    }

    /** An entry is sorted, and then copied twice on its way into a column. */
    @Override
    public long columnBytes(int[] groups, long[] nulls) {
        int[] starts = sorted().starts;
        long entries = 0;
        for (int i = 0; i < groups.length; i++) {
            entries += Bitmaps.get(nulls, i) ? 0 : starts[groups[i] + 1] - starts[groups[i]];
        }
        return 4 * entries * (widener == null ? Long.BYTES + 1 : 2 * Long.BYTES + 1);
    }

    private synchronized ByGroup sorted() {
        sorted = sorted == null ? sort() : sorted;
        return sorted;
    }

    private ByGroup sort() {
        PairPile pairs = log(Workers.ALONE).summed();
        int size = Math.toIntExact(pairs.pairCount());
        int words = widener == null ? 1 : 2;
        var all = new ByGroup(Heap.ints(groupCount + 2), Heap.longs(words * size), Heap.longs(size));
        pairs.forEach(batch -> {
            for (int i = 0; i < batch.size(); i++) {
                all.starts[batch.owner(i) + 2]++;
            }
        });
        for (int group = 1; group < all.starts.length; group++) {
            all.starts[group] += all.starts[group - 1];
        }
        pairs.forEach(batch -> {
            for (int i = 0; i < batch.size(); i++) {
                int place = all.starts[batch.owner(i) + 1]++;
                all.codes[words * place] = batch.code(i);
                all.codes[words * place + words - 1] = batch.secondHalf(i);
                all.counts[place] = batch.count(i);
            }
        });
        return all;
    }

    @Override
    public synchronized void trim() {
        sorted = null;
    }

    @Override
    public long sizeBytes() {
        return log.sizeBytes() + (counter == null ? 0 : counter.sizeBytes());
    }
}
