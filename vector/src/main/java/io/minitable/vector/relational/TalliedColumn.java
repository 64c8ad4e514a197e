package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Tally;
import io.minitable.vector.scan.Unsupported;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A count, a sum, an average or an extreme of numbers. Where groups are large, one change would have most rows read again. So there it
 * keeps what each row gave, and takes that out when the row changes.
 */
final class TalliedColumn extends AggregateColumn {
    private static final int FEW_ROWS = 4_096;
    private static final int LARGE_GROUP_ROWS = 16;
    private static final long MAX_EXACT_DOUBLE = 1L << 53;

    private final Tally.Kind kind;
    private final boolean isAverage;
    private @Nullable Running running;

    /**
     * A tally of all the groups.
     *
     * @param counted the rows that are in it and have not changed, whose {@code values} are kept unless it only counts
     * @param entering those that are still to be added, if the relation has them
     * @param leaving what is still to be taken out. That comes second, so that a maximum which only grows stays known
     */
    private record Running(Tally tally, BitSet counted, ColumnStore values, BitSet entering, List<Given> leaving) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Given(int[] groups, Column values) {}

    private TalliedColumn(Tally.Kind kind, boolean isAverage, Operands operands, SqlType type) {
        super(operands, type);
        this.kind = kind;
        this.isAverage = isAverage;
    }

    /** Empty if the aggregate is of another kind. */
    static Optional<ColumnNode> of(Aggregate call, Operands operands) {
        boolean isAverage = call.name().equals("avg");
        return kindOf(call, operands.argument().type)
                .map(kind -> operands.rows()
                        .flow
                        .shared(
                                TalliedColumn.class,
                                List.of(kind, isAverage, operands, call.type()),
                                () -> new TalliedColumn(kind, isAverage, operands, call.type())));
    }

    /** What an aggregate of this argument tallies, if anything. A sum of reals would have to round as a real. */
    static Optional<Tally.Kind> kindOf(Aggregate call, SqlType argument) {
        boolean isNumber = Encoding.of(argument) != Encoding.CODE;
        boolean isAlike = isNumber && Encoding.areAlike(argument, call.type());
        return Optional.ofNullable(
                switch (call.name()) {
                    case "count", "minitable_sample_rows" -> Tally.Kind.COUNT;
                    case "sum" -> isAlike && !call.type().is(PgType.FLOAT4) ? Tally.Kind.SUM : null;
                    case "avg" -> isNumber && Encoding.of(call.type()) == Encoding.FLOAT ? Tally.Kind.SUM : null;
                    case "min", "bool_and", "every" -> isAlike ? Tally.Kind.MIN : null;
                    case "max", "bool_or" -> isAlike ? Tally.Kind.MAX : null;
                    default -> null;
                });
    }

    @Override
    Changes outdated() {
        Changes rows = changesOf(operands.ofRows());
        if (rows.isAll()) {
            running = null;
        } else if (running != null) {
            int[] left = RowSets.list(rows.among(running.counted));
            if (left.length > 0) {
                running.leaving.add(new Given(
                        operands.numbers().groupsBefore(left, changesOf(operands.numbers())),
                        kind == Tally.Kind.COUNT
                                ? integers(left)
                                : running.values.take(left, operands.argument().type, null)));
            }
            running.counted.andNot(rows.rows());
            running.entering.or(rows.rows());
        } else if (!operands.isDistinct()
                && operands.rows().rows().cardinality()
                        > Math.max(
                                FEW_ROWS,
                                (long) LARGE_GROUP_ROWS * operands.numbers().groupLimit())) {
            running = newRunning();
        }
        return super.outdated();
    }

    private Running newRunning() {
        return new Running(
                newTally(),
                new BitSet(),
                new ColumnStore(),
                (BitSet) operands.rows().rows().clone(),
                new ArrayList<>());
    }

    private Tally newTally() {
        return new Tally(kind, operands.argument().type);
    }

    @Override
    Column compute(int[] groups) {
        if (running != null) {
            while (!catchUp(running)) {
                running = newRunning();
            }
            return results(running.tally, groups);
        }
        GroupNumbers.Members members = members(groups);
        Column values = operands.argument().at(members.rows());
        Optional<Column> quick = isAverage ? Optional.empty() : NarrowTotals.of(kind, members, values, type);
        if (quick.isPresent()) {
            return quick.get();
        }
        Tally tally = newTally();
        tally.grow(groups.length);
        tally.add(members.places(), values);
        return results(tally, IntStream.range(0, groups.length).toArray());
    }

    /** Whether the tally is right afterwards. A new one always is. */
    private boolean catchUp(Running state) {
        BitSet present = RowSets.both(state.entering, operands.rows().rows());
        int[] rows = RowSets.list(present);
        Column values = operands.argument().at(rows);
        state.tally.grow(operands.numbers().groupLimit());
        state.tally.add(operands.numbers().groupsAt(rows), values);
        if (kind != Tally.Kind.COUNT) {
            state.values.set(rows, present.length(), values);
        }
        for (int i = 0; values.nulls() != null && i < rows.length; i++) {
            if (values.isNull(i)) {
                present.clear(rows[i]);
            }
        }
        state.counted.or(present);
        state.entering.clear();
        boolean isRight = state.leaving.stream().allMatch(given -> state.tally.remove(given.groups, given.values));
        state.leaving.clear();
        return isRight;
    }

    private Column results(Tally tally, int[] groups) {
        return finished(tally.results(groups), isAverage ? place -> tally.count(groups[place]) : null, type);
    }

    /** Totals as the results of an aggregate of some type. With counts, they are divided by those. */
    static Column finished(Column totals, @Nullable IntToLongFunction counts, SqlType type) {
        if (counts == null) {
            if (totals.highs() != null && type.precision() < totals.type().precision()) {
                throw new Unsupported("error");
            }
            return totals;
        }
        long[] bits = Heap.longs(totals.rowCount());
        for (int row = 0; row < bits.length; row++) {
            bits[row] =
                    totals.isNull(row) ? 0 : Double.doubleToRawLongBits(quotient(totals, row, counts.applyAsLong(row)));
        }
        return Column.ofNumbers(type, bits.length, bits, totals.nulls());
    }

    /** The quotient of exact numbers is rounded once. */
    private static double quotient(Column sums, int row, long count) {
        long sum = sums.values()[row];
        if (Encoding.of(sums.type()) == Encoding.FLOAT) {
            return Double.longBitsToDouble(sum) / (double) count;
        }
        long divisor = LongMath.saturatedMultiply(
                count, LongMath.saturatedPow(10, sums.type().scale()));
        return sums.highs() == null && sum < MAX_EXACT_DOUBLE && sum > -MAX_EXACT_DOUBLE && divisor < MAX_EXACT_DOUBLE
                ? (double) sum / (double) divisor
                : ((BigDecimal) requireNonNull(sums.get(row)))
                        .divide(BigDecimal.valueOf(count), MathContext.DECIMAL128)
                        .doubleValue();
    }

    @Override
    long sizeBytes() {
        return super.sizeBytes()
                + (running == null
                        ? 0
                        : running.tally.sizeBytes()
                                + 2
                                        * running.leaving.stream()
                                                .mapToLong(given -> given.values.sizeBytes())
                                                .sum()
                                + running.values.sizeBytes()
                                + 2 * RowSets.sizeBytes(running.counted));
    }
}
