package io.minitable.vector.scan;

import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.simd.Ranges;
import java.util.Arrays;

/** Keeps the rows whose number is in a set: a comparison with a constant, a range, or a list. Floats go by their order. */
final class Membership extends BatchCondition {
    private static final int MAX_TABLE_BITS = 1 << 23;
    private static final int MAX_LISTED_BASE = 1 << 18;

    private final Expression operand;
    private final boolean floats;
    private final ValueSet set;
    private final ValueSet others;

    /** Which of the values from {@link #tableStart} on are in the set. It has an empty word at each end, or a full one. */
    private long[] table = {};

    private long tableStart;

    /** A 1 for each small number that is in the set. */
    private byte[] list = {};

    Membership(Expression operand, boolean floats, ValueSet set) {
        this.operand = operand;
        this.floats = floats;
        this.set = set;
        this.others = set.complement();
    }

    @Override
    public boolean mayKeep(Block block) {
        return !(operand instanceof ColumnValues values
                        && values.column().scalar() instanceof Variable variable
                        && Frame.isStored(variable)
                        && Source.stored(block, variable) instanceof IntegerColumn numbers)
                || set.hasAny(numbers.min(), numbers.max());
    }

    @Override
    public void keep(Selection rows) {
        if (!(operand instanceof ColumnValues values
                && keepStored(values.column().in(rows), rows))) {
            super.keep(rows);
        }
    }

    /** Tests the values where they lie, or not at all where their bounds decide. False if they must be read out. */
    boolean keepStored(BlockColumn column, Selection rows) {
        if (column instanceof IntegerColumn numbers && isDecided(numbers.min(), numbers.max(), rows)) {
            rows.keepNulls(column.nulls(), false);
            return true;
        }
        if (StoredWords.areScattered(rows)) {
            return false;
        }
        rows.keepNulls(column.nulls(), false);
        return switch (column) {
            case IntegerColumn numbers ->
                scan(
                        numbers.values(),
                        numbers.width(),
                        numbers.base(),
                        set.within(numbers.min(), numbers.max()),
                        others.within(numbers.min(), numbers.max()),
                        rows);
            case FloatColumn numbers -> keepFloats(numbers, rows);
            case BytesColumn _ -> false;
        };
    }

    private boolean isDecided(long min, long max, Selection rows) {
        if (!set.hasAny(min, max)) {
            rows.clear();
            return true;
        }
        return set.hasAll(min, max);
    }

    /** Without signs and NaN, the bits of floats are in their order. */
    private boolean keepFloats(FloatColumn numbers, Selection rows) {
        long min = ValueCounts.code(numbers.min());
        long max = ValueCounts.code(numbers.max());
        if (min > max || isDecided(min, max, rows)) {
            return true;
        }
        ValueSet inside = set.within(min, max);
        if (Double.compare(numbers.min(), 0.0) < 0 || Double.isNaN(numbers.max()) || inside.runs() > 1) {
            return false;
        }
        if (numbers.width() == Float.BYTES) {
            double low = Double.longBitsToDouble(inside.first(0));
            double high = Double.longBitsToDouble(inside.last(0));
            inside = ValueSet.between(
                    Float.floatToIntBits((float) low) + ((float) low < low ? 1L : 0L),
                    Float.floatToIntBits((float) high) - ((float) high > high ? 1L : 0L));
        }
        StoredWords.keep(numbers.values(), numbers.width(), 0, inside, true, rows);
        return true;
    }

    private boolean scan(Bytes stored, int width, long base, ValueSet inside, ValueSet outside, Selection rows) {
        ValueSet tested = inside.runs() <= outside.runs() ? inside : outside;
        if (tested.runs() > StoredWords.maxRuns(width) || tested.last(0) - tested.first(0) < 0) {
            boolean listed =
                    width <= Character.BYTES && rows.count() * 4 >= rows.span() && base >= 0 && base <= MAX_LISTED_BASE;
            if (listed) {
                StoredWords.keep(stored, width, listUpTo((int) base + (1 << (Byte.SIZE * width))), (int) base, rows);
            }
            return listed;
        }
        StoredWords.keep(stored, width, base, tested, tested == inside, rows);
        return true;
    }

    private byte[] listUpTo(int end) {
        if (list.length < end) {
            list = Heap.bytes(2 * end);
            ValueSet listed = set.within(0, list.length - 1);
            for (int run = 0; run < listed.runs(); run++) {
                Arrays.fill(list, (int) listed.first(run), (int) listed.last(run) + 1, (byte) 1);
            }
        }
        return list;
    }

    @Override
    void test(Selection batch, long[] mask) {
        Vector vector = floats ? operand.evaluate(batch).toOrder() : operand.evaluate(batch);
        boolean tabled = set.runs() > 1 && hasTable();
        for (int word = 0; word * Long.SIZE < vector.count; word++) {
            int from = word * Long.SIZE;
            int to = Math.min(from + Long.SIZE, vector.count);
            long kept = set.runs() == 1
                    ? Ranges.of(vector.values, from, to, set.first(0), set.last(0) - set.first(0))
                    : tabled ? inTable(vector.values, from, to) : inRuns(vector.values, from, to);
            mask[word] = kept & ~vector.nulls[word];
        }
    }

    private long inTable(long[] values, int from, int to) {
        long first = tableStart;
        long last = first + (long) table.length * Long.SIZE - 1;
        long kept = 0;
        for (int i = from; i < to; i++) {
            int bit = (int) (Math.min(Math.max(values[i], first), last) - first);
            kept |= (table[bit >>> 6] >>> bit & 1) << i;
        }
        return kept;
    }

    private long inRuns(long[] values, int from, int to) {
        long kept = 0;
        for (int i = from; i < to; i++) {
            kept |= (set.hasAny(values[i], values[i]) ? 1L : 0L) << i;
        }
        return kept;
    }

    /** Makes the table, if all the ends of runs are close together. */
    private boolean hasTable() {
        if (table.length == 0) {
            long low = set.first(0) == Long.MIN_VALUE ? set.last(0) : set.first(0);
            int lastRun = set.runs() - 1;
            long high = set.last(lastRun) == Long.MAX_VALUE ? set.first(lastRun) : set.last(lastRun);
            if (low < Long.MIN_VALUE / 2 || high > Long.MAX_VALUE / 2 || high - low > MAX_TABLE_BITS) {
                return false;
            }
            tableStart = low - Long.SIZE;
            table = Bitmaps.none((int) (high - low) + 3 * Long.SIZE);
            ValueSet listed = set.within(tableStart, tableStart + (long) table.length * Long.SIZE - 1);
            for (int run = 0; run < listed.runs(); run++) {
                for (long value = listed.first(run); value <= listed.last(run); value++) {
                    Bitmaps.set(table, (int) (value - tableStart));
                }
            }
        }
        return true;
    }
}
