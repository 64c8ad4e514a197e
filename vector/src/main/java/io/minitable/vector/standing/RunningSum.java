package io.minitable.vector.standing;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;

import com.google.common.math.LongMath;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.Halves;
import io.minitable.vector.scan.SignedTotals;
import io.minitable.vector.scan.TwoSum;
import java.util.ArrayList;
import java.util.List;

/** One count or sum of {@link SummedTotals}. It is added up in the merged column itself, with what else it needs beside that. */
abstract sealed class RunningSum {
    final GrowingColumn merged;
    private final List<GrowingColumn> own = new ArrayList<>();

    private RunningSum(GrowingColumn merged) {
        this.merged = merged;
    }

    static RunningSum of(PartialAggregate total, GrowingColumn merged) {
        if (total.function() == PartialAggregate.Function.COUNT) {
            return new OfRows(merged);
        }
        return Encoding.of(total.type()) == Encoding.FLOAT ? new OfFloats(merged) : new OfIntegers(merged);
    }

    /** Adds a page's groups to their rows. It has each group's number of rows, this total, and its {@linkplain SignedTotals extras}. */
    abstract void add(int[] rows, Column groupRows, Column total, List<Column> extras);

    /** Adds a number to each value that some rows have summed. */
    void shift(int[] rows, long by) {}

    /** Ends an update of some rows. It is false if one of them can no longer be trusted. */
    boolean finish(int[] rows) {
        return true;
    }

    final GrowingColumn newColumn(SqlType type) {
        own.add(new GrowingColumn(type));
        return own.getLast();
    }

    final void makeRoom(int rowCount) {
        own.forEach(column -> column.makeRoom(rowCount));
    }

    final long sizeBytes() {
        return own.stream().mapToLong(GrowingColumn::sizeBytes).sum();
    }

    private static final class OfRows extends RunningSum {
        OfRows(GrowingColumn merged) {
            super(merged);
        }

        @Override
        void add(int[] rows, Column groupRows, Column total, List<Column> extras) {
            long[] counts = total.values();
            for (int i = 0; i < rows.length; i++) {
                merged.add(rows[i], total.isNull(i) ? 0 : counts[i]);
            }
        }
    }

    /** A sum, which is NULL while it has no values. */
    private abstract static sealed class OfValues extends RunningSum {
        final GrowingColumn valueCounts = newColumn(SqlType.BIGINT);

        OfValues(GrowingColumn merged) {
            super(merged);
        }

        @Override
        final void add(int[] rows, Column groupRows, Column total, List<Column> extras) {
            long[] leftOut =
                    extras.isEmpty() ? null : extras.get(SignedTotals.LEFT_OUT).values();
            for (int i = 0; i < rows.length; i++) {
                if (!total.isNull(i)) {
                    valueCounts.add(rows[i], leftOut == null ? 1 : groupRows.values()[i] - leftOut[i]);
                    add(rows[i], total, extras, i);
                }
            }
        }

        abstract void add(int row, Column total, List<Column> extras, int group);

        @Override
        final boolean finish(int[] rows) {
            boolean isSure = true;
            for (int row : rows) {
                isSure &= finish(row);
                if (valueCounts.value(row) == 0) {
                    merged.setNull(row);
                }
            }
            return isSure;
        }

        abstract boolean finish(int row);
    }

    private static final class OfIntegers extends OfValues {
        OfIntegers(GrowingColumn merged) {
            super(merged);
        }

        @Override
        void add(int row, Column total, List<Column> extras, int group) {
            long[] highs = total.highs();
            add(row, total.values()[group], highs == null ? 0 : highs[group]);
        }

        private void add(int row, long low, long high) {
            long before = merged.value(row);
            merged.set(
                    row,
                    before + low,
                    TotalMerger.checkedHigh(
                            LongMath.saturatedAdd(merged.high(row) + Halves.carryOf(before, low), high)));
        }

        @Override
        void shift(int[] rows, long by) {
            for (int row : rows) {
                add(row, valueCounts.value(row) * by, Halves.highOfProduct(valueCounts.value(row), by));
            }
        }

        @Override
        boolean finish(int row) {
            return true;
        }
    }

    /** With its residue a sum has about 30 digits, as on a shard, so it hardly depends on the changes by which it came about. */
    private static final class OfFloats extends OfValues {
        private final GrowingColumn zeros = newColumn(SqlType.BIGINT);
        private final GrowingColumn residues = newColumn(SqlType.DOUBLE);
        private final GrowingColumn removed = newColumn(SqlType.DOUBLE);
        private boolean isShifted;

        OfFloats(GrowingColumn merged) {
            super(merged);
        }

        @Override
        void add(int row, Column total, List<Column> extras, int group) {
            add(row, at(total, group), extras.isEmpty() ? 0 : at(extras.get(SignedTotals.RESIDUE), group));
            if (!extras.isEmpty()) {
                zeros.add(row, extras.get(SignedTotals.ZEROS).values()[group]);
                set(removed, row, at(removed, row) + at(extras.get(SignedTotals.REMOVED), group));
            }
        }

        private void add(int row, double value, double residue) {
            double sum = at(merged, row) + value;
            double errors = TwoSum.errorOf(at(merged, row), value) + at(residues, row) + residue;
            set(merged, row, TwoSum.total(sum, errors));
            set(residues, row, TwoSum.residue(sum, errors));
        }

        @Override
        void shift(int[] rows, long by) {
            isShifted = true;
            for (int row : rows) {
                add(row, valueCounts.value(row) * longBitsToDouble(by), 0);
            }
        }

        @Override
        boolean finish(int row) {
            if (valueCounts.value(row) == zeros.value(row)) {
                List.of(merged, residues, removed).forEach(column -> set(column, row, 0));
            }
            return TwoSum.isSure(at(merged, row), at(removed, row), isShifted);
        }

        private static double at(Column column, int row) {
            return longBitsToDouble(column.values()[row]);
        }

        private static double at(GrowingColumn column, int row) {
            return longBitsToDouble(column.value(row));
        }

        private static void set(GrowingColumn column, int row, double value) {
            column.set(row, doubleToRawLongBits(value), 0);
        }
    }
}
