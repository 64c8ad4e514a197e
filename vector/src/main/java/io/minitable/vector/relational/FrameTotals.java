package io.minitable.vector.relational;

import com.google.common.math.LongMath;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Unsupported;
import java.math.BigDecimal;

/** Computes a count, a sum or an average over each row's frame. */
record FrameTotals(WindowFrame frame, Dataflow flow) {
    /** A sliding sum of doubles may add so many values for each row that an operator may make. */
    private static final int ADDITIONS_A_ROW = 64;

    /** The values are those of the layout's rows. */
    long[] counts(Partitions.Layout layout, Column values) {
        int[] before = Heap.ints(values.rowCount() + 1);
        for (int place = 0; place < values.rowCount(); place++) {
            before[place + 1] = before[place] + (values.isNull(place) ? 0 : 1);
        }
        return WindowCursor.map(
                layout,
                at -> Math.max(
                        0,
                        before[frame.end().applyAsInt(at)]
                                - before[frame.start().applyAsInt(at)]));
    }

    Column sums(Partitions.Layout layout, Column values, boolean isAverage, SqlType type) {
        long[] counts = counts(layout, values);
        long[] empty = Bitmaps.none(counts.length);
        for (int place = 0; place < counts.length; place++) {
            empty[place >>> 6] |= (counts[place] == 0 ? 1L : 0L) << place;
        }
        Column sums = Encoding.of(values.type()) == Encoding.FLOAT
                ? Column.ofNumbers(SqlType.DOUBLE, counts.length, floatSums(layout, values), empty)
                : exactSums(layout, values, empty);
        return TalliedColumn.finished(sums, isAverage ? place -> counts[place] : null, type);
    }

    /** Differences of running sums would lose digits. So a frame that only grows is carried on, and any other is added up anew. */
    private long[] floatSums(Partitions.Layout layout, Column values) {
        long[] bits = Heap.longs(values.rowCount());
        long additions = 0;
        double sum = 0;
        int start = 0;
        int end = 0;
        for (var at = new WindowCursor(layout); at.advance(); ) {
            if (frame.start().applyAsInt(at) != start) {
                start = frame.start().applyAsInt(at);
                end = start;
                sum = 0;
            }
            for (int last = frame.end().applyAsInt(at); end < last; end++, additions++) {
                sum += values.isNull(end) ? 0 : Double.longBitsToDouble(values.values()[end]);
            }
            flow.requireProportionate(additions / ADDITIONS_A_ROW);
            bits[at.place] = Double.doubleToRawLongBits(sum);
        }
        return bits;
    }

    private Column exactSums(Partitions.Layout layout, Column values, long[] empty) {
        SqlType type = SqlType.numeric(SqlType.MAX_DIGITS, values.type().scale());
        long[] before = Heap.longs(values.rowCount() + 1);
        boolean isNarrow = values.highs() == null;
        for (int place = 0; place < values.rowCount(); place++) {
            long sum = LongMath.saturatedAdd(before[place], values.isNull(place) ? 0 : values.values()[place]);
            isNarrow &= sum < Long.MAX_VALUE / 2 && sum > Long.MIN_VALUE / 2;
            before[place + 1] = sum;
        }
        if (!isNarrow) {
            return wideSums(layout, values.as(type, null), empty);
        }
        long[] sums = WindowCursor.map(
                layout,
                at -> before[frame.end().applyAsInt(at)] - before[frame.start().applyAsInt(at)]);
        return Column.ofNumbers(type, sums.length, sums, empty);
    }

    private Column wideSums(Partitions.Layout layout, Column values, long[] empty) {
        var before = new BigDecimal[values.rowCount() + 1];
        before[0] = BigDecimal.ZERO;
        for (int place = 0; place < values.rowCount(); place++) {
            before[place + 1] =
                    values.get(place) instanceof BigDecimal value ? before[place].add(value) : before[place];
        }
        var sums = new ColumnAppender(values.type(), values.rowCount());
        for (var at = new WindowCursor(layout); at.advance(); ) {
            BigDecimal sum = before[frame.end().applyAsInt(at)].subtract(
                    before[frame.start().applyAsInt(at)]);
            if (sum.precision() > SqlType.MAX_DIGITS) {
                throw new Unsupported("error");
            }
            sums.add(Bitmaps.get(empty, at.place) ? null : sum);
        }
        return sums.finish();
    }
}
