package io.minitable.vector.scan;

import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.parallel.Workers;
import io.minitable.vector.simd.Packing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds rows to groups, or removes them, for one thread. */
final class Aggregator implements Sink {
    /** About the most that a row adds to counted values. */
    private static final int STATE_BYTES_A_ROW = 24;

    private final Groups groups;
    private final Grouping grouping;
    private final List<Lane> lanes;
    private final Selection batch = new Selection();
    private final Selection passed = new Selection();
    private final Updates all = new Updates();
    private final Updates filtered = new Updates();
    private final Updates present = new Updates();
    private final long[] mask = Selection.newMask();
    private final SmallSums smallSums = new SmallSums();
    private final long expectedRows;
    private Condition kept;
    private Condition wanted = Condition.ALWAYS;
    private @Nullable GroupLimit limit;
    private long rowCount;
    private boolean removing;

    private record Lane(Condition filter, Counts rows, List<Input> inputs) {}

    private record Input(List<Expression> arguments, boolean isInHalves, Counts nulls, List<Accumulator> states) {}

    /** The layout is that of the groups, or one with other parameters. */
    Aggregator(Compiler compiler, Groups groups, GroupLayout layout, long expectedRows) {
        this.groups = groups;
        this.expectedRows = expectedRows;
        Outsiders outsiders = groups.outsiders();
        this.kept = outsiders == null
                ? Condition.ALWAYS
                : outsiders.leading(compiler, layout.fragment().outputs());
        this.grouping = groups.grouping(compiler, layout.fragment().outputs(), expectedRows);
        this.lanes = layout.lanes().stream()
                .map(lane -> new Lane(
                        compiler.conditions().of(lane.filter(), true),
                        groups.counts(lane.rows()),
                        lane.inputs().stream()
                                .map(input -> compile(compiler, groups, input))
                                .toList()))
                .toList();
    }

    private static Input compile(Compiler compiler, Groups groups, GroupLayout.Input input) {
        Scalar first = input.arguments().getFirst();
        List<Expression> arguments = input.isInHalves()
                ? List.of(
                        input.states().containsKey(PartialAggregate.Function.VALUE_COUNTS)
                                ? compiler.number(first)
                                : compiler.value(first))
                : input.arguments().stream()
                        .map(argument -> input.pool() != GroupLayout.NONE
                                ? StringPool.orWideCodes(
                                        compiler.key(argument, groups.pool(input.pool())), argument.type())
                                : Domain.hasOrderedCells(argument.type())
                                        ? new Strings(Compiler.unrelabelled(argument))
                                        : compiler.number(argument))
                        .toList();
        return new Input(
                arguments,
                input.isInHalves(),
                groups.counts(input.nulls()),
                input.states().values().stream().map(groups::state).toList());
    }

    /** Makes it take only the rows that meet a condition. */
    Aggregator only(Condition condition) {
        wanted = condition;
        return this;
    }

    Aggregator within(GroupLimit shared) {
        limit = shared;
        return this;
    }

    /** Replaces the condition that turns away the rows of {@link Outsiders}. */
    void keepBy(Condition condition) {
        kept = condition;
    }

    Groups groups() {
        return groups;
    }

    /** The rows that it has added or removed. */
    long rowCount() {
        return rowCount;
    }

    void merge(Aggregator other) {
        groups.merge(List.of(other.groups), Workers.ALONE);
    }

    /** The rows from now on are taken out of the groups. */
    void setRemoving() {
        removing = true;
    }

    @Override
    public boolean accept(Selection rows) {
        kept.keep(rows);
        wanted.keep(rows);
        rows.compact();
        for (int from = 0; from < rows.size; from += batch.size) {
            batch.copy(rows, from, rows.batchEnd(from));
            grouping.assign(batch, all);
            groups.makeRoom();
            rowCount += batch.count();
            if (limit != null) {
                limit.check(groups, rowCount, expectedRows);
            }
            groups.stamps().touch(all);
            if (removing) {
                groups.shrink(all);
            }
            for (Lane lane : lanes) {
                passed.copy(batch);
                lane.filter.keep(passed);
                if (passed.count() == batch.count()) {
                    update(lane, batch, all);
                } else if (passed.count() > 0) {
                    if (all.only() == Updates.SEVERAL) {
                        batch.maskOf(passed, mask);
                    }
                    filtered.select(all, mask, passed.count());
                    update(lane, passed, filtered);
                }
            }
        }
        return false;
    }

    private void update(Lane lane, Selection rows, Updates updates) {
        for (Input input : lane.inputs) {
            if (isOutOfReach(input, rows)) {
                continue;
            }
            Expression first = input.arguments.getFirst();
            Vector x = first.evaluate(rows);
            Vector y =
                    input.arguments.size() == 1 ? x : input.arguments.getLast().evaluate(rows);
            x.addNulls(y);
            Updates counted = x.hasNulls ? withoutNulls(input, updates, x, y) : updates;
            var arguments = new Accumulator.Arguments(
                    x.values,
                    x.isWide ? x.highs : input.isInHalves ? Vector.ZEROS : y.values,
                    first instanceof Strings strings ? strings : null);
            for (Accumulator state : input.states) {
                if (removing) {
                    state.remove(counted, arguments);
                } else if (x.hasNulls || updates.only() != Updates.SEVERAL || !smallSums.takes(state, x)) {
                    state.add(counted, arguments);
                }
                if (state instanceof ValueTallies) {
                    rows.frame().noteGrowth(STATE_BYTES_A_ROW * counted.count());
                }
            }
        }
        if (removing) {
            lane.rows.add(updates, -1);
        } else {
            smallSums.add(updates, lane.rows);
        }
    }

    /** Whether a column feeds only extremes, and its block's bounds show that it changes none. It is then not read. */
    private boolean isOutOfReach(Input input, Selection rows) {
        if (groups.size() > Stripes.MAX_GROUPS || !(input.arguments.getFirst() instanceof ColumnValues values)) {
            return false;
        }
        for (Accumulator state : input.states) {
            if (!(state instanceof Extremes extremes
                    && values.column().in(rows) instanceof IntegerColumn numbers
                    && !numbers.nulls().any()
                    && !extremes.mayTake(numbers.min(), numbers.max(), groups.size()))) {
                return false;
            }
        }
        return true;
    }

    /** Counts the rows where {@code x} is NULL, and closes the gaps that they leave. */
    private Updates withoutNulls(Input input, Updates updates, Vector x, Vector y) {
        int nullCount = Bitmaps.count(x.nulls);
        present.select(updates, x.nulls, nullCount);
        input.nulls.add(present, removing ? -1 : 1);
        Arrays.setAll(mask, word -> ~x.nulls[word]);
        Bitmaps.keepBetween(mask, 0, x.count);
        present.select(updates, mask, x.count - nullCount);
        pack(x.values);
        if (x.isWide) {
            pack(x.highs);
        }
        if (y != x) {
            pack(y.values);
        }
        return present;
    }

    private void pack(long[] values) {
        for (int i = 0, next = 0; i < Selection.MASK_WORDS; i++) {
            Packing.pack(values, i * Long.SIZE, mask[i], next);
            next += Long.bitCount(mask[i]);
        }
    }

    @Override
    public long sizeBytes() {
        return groups.sizeBytes() + grouping.sizeBytes();
    }
}
