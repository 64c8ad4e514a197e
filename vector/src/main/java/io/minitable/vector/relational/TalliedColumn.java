package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.scan.Tally;
import io.minitable.vector.scan.Unsupported;
import java.math.BigDecimal;
import java.math.MathContext;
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

    /** A tally of all the groups, with the rows that are in it and those of them that are out of date. */
    private record Running(Tally tally, BitSet counted, BitSet outdated, RowMap groups, ColumnStore values) {}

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
            running.outdated.or(rows.rows());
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
                newTally(), new BitSet(), (BitSet) operands.rows().rows().clone(), new RowMap(), new ColumnStore());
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
        Tally tally = newTally();
        tally.grow(groups.length);
        tally.add(members.places(), operands.argument().at(members.rows()));
        return results(tally, IntStream.range(0, groups.length).toArray());
    }

    /** Whether the tally is right afterwards. A new one always is. */
    private boolean catchUp(Running state) {
        BitSet present = RowSets.both(state.outdated, operands.rows().rows());
        int[] entering = RowSets.list(present);
        int[] leaving = RowSets.list(RowSets.both(state.outdated, state.counted));
        Column values = operands.argument().at(entering);
        int[] groups = operands.numbers().groupsAt(entering);
        state.tally.grow(operands.numbers().groupLimit());
        state.tally.add(groups, values);
        boolean isRight =
                state.tally.remove(state.groups.get(leaving), state.values.take(leaving, values.type(), null));
        state.groups.set(entering, groups);
        state.values.set(entering, present.length(), values);
        state.counted.andNot(state.outdated);
        state.counted.or(present);
        state.outdated.clear();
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
        long[] bits = new long[totals.rowCount()];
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
                                + running.groups.sizeBytes()
                                + running.values.sizeBytes()
                                + 2 * RowSets.sizeBytes(running.counted));
    }
}
