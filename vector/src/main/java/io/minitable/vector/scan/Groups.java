package io.minitable.vector.scan;

import com.google.common.collect.Lists;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.IndirectColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.parallel.Workers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups of a fragment, and the states of their aggregates. A group keeps its number for good. */
final class Groups {
    /** Groups that have lost all their rows stay in the table, up to this many more than there are others. */
    private static final int MAX_EMPTY_GROUPS = 1024;

    private final List<StringPool> pools;
    private final WideCodes wideCodes;
    private final GroupTable table;
    private final List<Accumulator> accumulators;
    private final BitSet shrunk = new BitSet();
    private final GroupStamps stamps = new GroupStamps();
    private final Contenders contenders = new Contenders(this);

    /** By the position of an aggregate, the groups whose state has to be {@linkplain Mending mended} before it is read. */
    private final Map<Integer, BitSet> doubts = new HashMap<>();

    private GroupLayout layout;
    private List<Scalar> keys;
    private @Nullable Outsiders outsiders;
    private int capacity;

    /** At least as many as have lost all their rows. */
    private int emptied;

    private boolean hasShrunk;

    /** Groups with the same pools, one for each result, can be merged. */
    Groups(GroupLayout layout, List<StringPool> pools, WideCodes wideCodes) {
        this.layout = layout;
        this.keys = layout.fragment().outputs();
        this.pools = pools;
        this.wideCodes = wideCodes;
        this.table = new GroupTable(keys.size());
        this.accumulators = layout.makers().stream()
                .map(maker -> maker.make(pools, wideCodes))
                .toList();
        makeRoom();
    }

    Groups emptyTwin() {
        return new Groups(layout, pools, wideCodes).without(outsiders);
    }

    /** Call it before it has any rows. */
    Groups without(@Nullable Outsiders others) {
        outsiders = others;
        return this;
    }

    /** Null if these are all the groups. */
    @Nullable
    Outsiders outsiders() {
        return outsiders;
    }

    boolean hasNullArguments() {
        return layout.results().stream()
                .anyMatch(result -> result.nulls() != GroupLayout.NONE
                        && counts(result.nulls()).nonZero() > 0);
    }

    GroupLayout layout() {
        return layout;
    }

    Accumulator state(int number) {
        return accumulators.get(number);
    }

    Counts counts(int number) {
        return (Counts) accumulators.get(number);
    }

    StringPool pool(int result) {
        return pools.get(result);
    }

    long rowsOf(int group) {
        return counts(GroupLayout.ALL_ROWS).get(group);
    }

    /** The rows that have gone into a state. */
    long rowsOf(int group, GroupLayout.Result result) {
        return counts(result.rows()).get(group) - counts(result.nulls()).get(group);
    }

    /** For some groups, the value of an aggregate that has no state, or else the rows that have gone into that. */
    long[] countsOf(GroupLayout.Result result, int[] groups) {
        long[] counts = counts(result.rows()).of(groups);
        for (int leftOut : new int[] {result.nulls(), result.zeros()}) {
            if (leftOut != GroupLayout.NONE) {
                counts(leftOut).takeFrom(counts, groups);
            }
        }
        return counts;
    }

    Grouping grouping(Compiler compiler, List<Scalar> by, long expectedRows) {
        return new Grouping(compiler, by, pools, table, expectedRows);
    }

    /** Whatever changes the state of a kept group must touch it here. */
    GroupStamps stamps() {
        return stamps;
    }

    /** The state of a {@code VALUE_COUNTS}, by its position among the aggregates. */
    ValueTallies tallies(int aggregate) {
        return (ValueTallies) state(layout.results().get(aggregate).state());
    }

    /** Gives the groups that are new in the table their states. There is always one more, which belongs to no group. */
    void makeRoom() {
        if (table.size() >= capacity) {
            capacity = Math.max(table.size() + 1, capacity + capacity / 2);
            accumulators.forEach(accumulator -> accumulator.grow(capacity));
        }
    }

    /** Takes in the groups of other threads, before any is kept. */
    void merge(List<Groups> others, Workers workers) {
        List<int[]> into = table.addAll(Lists.transform(others, other -> other.table), workers);
        capacity = Math.max(capacity, table.size() + table.size() / 16 + 1);
        workers.runAll(IntStream.range(0, accumulators.size())
                .<Runnable>mapToObj(number -> () -> {
                    state(number).grow(capacity);
                    for (int i = 0; i < others.size(); i++) {
                        state(number).merge(others.get(i).state(number), into.get(i));
                    }
                })
                .toList());
    }

    /** The number here of each of some other groups, whose keys have the same pools. Those that are missing are added, with no rows. */
    int[] numbersOf(Groups others) {
        int before = table.size();
        int[] numbers = table.addAll(others.table);
        emptied += table.size() - before;
        makeRoom();
        return numbers;
    }

    /** Notes the groups that rows are removed from. */
    void shrink(Updates rows) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            shrunk.set(groups[i]);
        }
    }

    /** Adds some numbers to the arguments of each aggregate, in all rows; or with a sign of -1, takes them away. */
    void shift(List<List<BigDecimal>> shifts, int sign) {
        var done = new BitSet();
        for (int i = 0; i < shifts.size(); i++) {
            GroupLayout.Result result = layout.results().get(i);
            if (result.state() != GroupLayout.NONE
                    && !done.get(result.state())
                    && layout.held(i).equals(layout.fragment().aggregates().get(i))
                    && shifts.get(i).stream().anyMatch(by -> by.signum() != 0)) {
                done.set(result.state());
                List<Scalar> arguments = layout.fragment().aggregates().get(i).arguments();
                try {
                    shift(
                            result,
                            numberOf(shifts.get(i).getFirst(), sign, arguments.getFirst()),
                            numberOf(shifts.get(i).getLast(), sign, arguments.getLast()));
                } catch (ArithmeticException overflow) {
                    throw new Rescan(Rescan.Reason.PARAMETERS);
                }
            }
        }
    }

    private void shift(GroupLayout.Result result, long x, long y) {
        for (int group = 0; group < table.size(); group++) {
            long rows = rowsOf(group, result);
            if (rows != 0) {
                state(result.state()).shift(group, rows, x, y);
                stamps.touch(group);
            }
        }
    }

    /** A shift as a value of an argument is held, which for a float is its bits. */
    static long numberOf(BigDecimal shift, int sign, Scalar argument) {
        if (!ValueSet.canSpan(argument)) {
            throw new Rescan(Rescan.Reason.PARAMETERS);
        }
        return Domain.of(argument) == Domain.FLOAT
                ? Double.doubleToLongBits(sign * shift.doubleValue())
                : Math.multiplyExact(
                        shift.movePointRight(argument.type().scale()).longValueExact(), sign);
    }

    /** Ends a refresh, after which the groups have the parameters of a layout. */
    void settle(GroupLayout latest) {
        // The extreme of an age is held as that of its time, so its result moves with the present although no state
        // does.
        List<PartialAggregate> before = layout.fragment().aggregates();
        if (IntStream.range(0, before.size())
                .anyMatch(i -> !layout.held(i).equals(before.get(i))
                        && !latest.fragment().aggregates().get(i).equals(before.get(i)))) {
            IntStream.range(0, table.size()).forEach(stamps::touch);
        }

        layout = latest;
        keys = latest.fragment().outputs();
        for (int i = 0; i < layout.results().size(); i++) {
            GroupLayout.Result result = layout.results().get(i);
            BitSet doubtful = doubts.computeIfAbsent(i, _ -> new BitSet());
            for (int group = -1; result.state() != GroupLayout.NONE && (group = shrunk.nextSetBit(group + 1)) >= 0; ) {
                long rows = rowsOf(group, result);
                if (!state(result.state()).settle(group, rows)) {
                    doubtful.set(group);
                } else if (rows == 0) {
                    doubtful.clear(group);
                }
            }
        }
        doubts.values().removeIf(BitSet::isEmpty);
        emptied += (int) shrunk.stream().filter(group -> rowsOf(group) == 0).count();
        hasShrunk |= !shrunk.isEmpty();
        shrunk.clear();
    }

    /** If so, no difference can bring these groups up to date: it cannot tell which zeros a group's remaining rows have. */
    boolean metNegativeZero() {
        return table.metNegativeZero();
    }

    boolean isWorthKeeping() {
        int allowed = (table.size() + MAX_EMPTY_GROUPS) / 2;
        if (emptied > allowed) {
            emptied = table.size() - counts(GroupLayout.ALL_ROWS).nonZero();
        }
        return emptied <= allowed && !(hasShrunk && table.metNegativeZero());
    }

    boolean hasDoubts(int aggregate) {
        return doubts.containsKey(aggregate);
    }

    boolean hasDoubts() {
        return !doubts.isEmpty();
    }

    /** For each key, some values among which are those of the groups in doubt. */
    List<ValueSet> keysInDoubt() {
        return IntStream.range(0, keys.size())
                .mapToObj(key -> Domain.of(keys.get(key)) == Domain.FLOAT
                        ? ValueSet.ALL
                        : ValueSet.of(doubts.values().stream()
                                .flatMapToInt(BitSet::stream)
                                .filter(group -> !table.isNull(group, key))
                                .mapToLong(group -> table.key(group, key))))
                .toList();
    }

    /** Keeps the rows of which each key is NULL or has one of these values. */
    Condition having(Compiler compiler, List<ValueSet> values) {
        return new Condition.All(IntStream.range(0, keys.size())
                .<Condition>mapToObj(key -> new Condition.Unless(new Membership(
                        compiler.key(keys.get(key), pools.get(key)),
                        false,
                        values.get(key).complement())))
                .toList());
    }

    /**
     * Replaces states that are in doubt by those of a {@linkplain #emptyTwin twin} that was given some of the rows. A state is taken
     * if the twin's has all its rows, or has any and the aggregate passes a test.
     */
    void mend(Groups twin, Predicate<PartialAggregate> isDecidedByAnyRow) {
        int[] here = table.addAll(twin.table);
        int unused = table.size();
        doubts.forEach((aggregate, doubtful) -> {
            GroupLayout.Result result = layout.results().get(aggregate);
            Accumulator state = state(result.state());
            boolean anyRow = isDecidedByAnyRow.test(layout.held(aggregate));
            int[] into = Heap.ints(here.length);
            for (int group = 0; group < here.length; group++) {
                boolean isProved = doubtful.get(here[group])
                        && twin.rowsOf(group, result) >= (anyRow ? 1 : rowsOf(here[group], result));
                into[group] = isProved ? here[group] : unused;
                state.settle(into[group], 0);
            }
            state.merge(twin.state(result.state()), into);
            state.settle(unused, 0);
            for (int group = 0; group < here.length; group++) {
                if (into[group] != unused) {
                    if (twin.rowsOf(group, result) < rowsOf(here[group], result)) {
                        state.markPartial(here[group]);
                    }
                    doubtful.clear(here[group]);
                    stamps.touch(here[group]);
                }
            }
        });
        doubts.values().removeIf(BitSet::isEmpty);
    }

    /** A bitmap of the counts that are not 0. */
    private static long[] nonZero(long[] counts) {
        long[] bitmap = Bitmaps.none(counts.length);
        for (int word = 0; word < bitmap.length; word++) {
            long bits = 0;
            for (int i = Math.min(counts.length, (word + 1) * Long.SIZE) - 1; i >= word * Long.SIZE; i--) {
                bits = 2 * bits + (-counts[i] >>> 63);
            }
            bitmap[word] = bits;
        }
        return bitmap;
    }

    int size() {
        return table.size();
    }

    /** Whether they can be used under a view that was opened before this call. */
    boolean areReadable() {
        return pools.stream().allMatch(StringPool::isReadable);
    }

    /** Drops what only a running query needs. */
    void trim() {
        pools.forEach(StringPool::dropTranslations);
        accumulators.forEach(Accumulator::trim);
    }

    /** Without the pools, which it may share. */
    long sizeBytes() {
        long bytes = table.sizeBytes()
                + (outsiders == null ? 0 : outsiders.sizeBytes())
                + stamps.sizeBytes()
                + contenders.sizeBytes();
        for (Accumulator accumulator : accumulators) {
            bytes += accumulator.sizeBytes();
        }
        return bytes;
    }

    /** A low guess at the values that a scan has counted so far. */
    long fewestValues() {
        long count = 0;
        for (Accumulator accumulator : accumulators) {
            count += accumulator instanceof ValueTallies values ? values.fewestPairs() : 0;
        }
        return count;
    }

    /** About how many counted values a subscriber would be sent. */
    long countedValues(Workers workers) {
        long count = 0;
        for (Accumulator accumulator : accumulators) {
            count += accumulator instanceof ValueTallies values
                    ? values.log(workers).pairCount()
                    : 0;
        }
        return count;
    }

    long poolBytes() {
        return pools.stream().mapToLong(StringPool::sizeBytes).sum();
    }

    /** The groups as rows, whose variables are the fragment's results. A column that has been made stays as it is. */
    List<Frame> frames(MemoryBudget.Account memory) {
        return frames(table.size(), place -> place, memory);
    }

    List<Frame> frames(int[] groups, MemoryBudget.Account memory) {
        return frames(groups.length, place -> groups[place], memory);
    }

    private List<Frame> frames(int count, IntUnaryOperator groupAt, MemoryBudget.Account memory) {
        List<Frame> frames = new ArrayList<>();
        for (int from = 0; from < count; from += Block.MAX_ROWS) {
            int first = from;
            int[] groups = Heap.ints(Math.min(Block.MAX_ROWS, count - from));
            Arrays.setAll(groups, i -> groupAt.applyAsInt(first + i));
            frames.add(frame(groups, memory));
        }
        return frames;
    }

    /** The groups that a frame of groups still wants. */
    static IntStream numbersOf(Frame frame) {
        int[] groups = ((Listed) frame.source()).groups;
        return IntStream.of(Bitmaps.rows(frame.detach())).map(row -> groups[row]);
    }

    boolean isKey(Variable result) {
        return Columns.resultPosition(result) < keys.size();
    }

    /** The numbers that stand for some keys of a group. Two groups have equal lists just if they agree in those keys. */
    List<@Nullable Long> keysOf(int group, List<Variable> results) {
        return results.stream()
                .map(Columns::resultPosition)
                .<@Nullable Long>map(key -> table.isNull(group, key) ? null : Long.valueOf(table.key(group, key)))
                .toList();
    }

    Contenders contenders() {
        return contenders;
    }

    /** Likewise for up to a block's worth of groups. It wants those that have rows. */
    Frame frame(int[] groups, MemoryBudget.Account memory) {
        return new Frame(
                source(groups, memory),
                null,
                keys.isEmpty()
                        ? Bitmaps.all(groups.length)
                        : nonZero(counts(GroupLayout.ALL_ROWS).of(groups)));
    }

    Source source(int[] groups, MemoryBudget.Account memory) {
        return new Listed(groups, memory);
    }

    private final class Listed implements Source {
        private final int[] groups;
        private final MemoryBudget.Account memory;

        Listed(int[] groups, MemoryBudget.Account memory) {
            this.memory = memory;
            this.groups = groups;
        }

        @Override
        public int rowCount() {
            return groups.length;
        }

        @Override
        public Computed column(Scalar expression, long[] rows) {
            if (!(expression instanceof Variable variable)) {
                throw new Unsupported("having");
            }
            int position = Columns.resultPosition(variable);
            if (position < keys.size()) {
                return Computed.of(key(position, nulls(rows, group -> table.isNull(group, position))));
            }
            GroupLayout.Result result = layout.results().get(position - keys.size());
            long[] counts = countsOf(result, groups);
            if (result.state() == GroupLayout.NONE) {
                return Computed.of(IntegerColumn.of(counts, null, groups.length));
            }
            long[] nulls = Bitmaps.all(groups.length);
            long[] present = nonZero(counts);
            Arrays.setAll(nulls, word -> nulls[word] & ~(rows[word] & present[word]));
            memory.add(state(result.state()).columnBytes(groups, nulls));
            return Computed.of(
                    layout.finish(position - keys.size(), state(result.state()).column(groups, nulls)));
        }

        private long[] nulls(long[] wanted, IntPredicate isNull) {
            long[] nulls = Bitmaps.all(groups.length);
            for (int word = 0; word < nulls.length; word++) {
                for (long left = wanted[word]; left != 0; left &= left - 1) {
                    int row = word * Long.SIZE + Long.numberOfTrailingZeros(left);
                    nulls[word] ^= (isNull.test(groups[row]) ? 0L : 1L) << row;
                }
            }
            return nulls;
        }

        private BlockColumn key(int position, long[] nulls) {
            IntToLongFunction number = group -> table.key(group, position);
            StringPool pool = pools.get(position);

            return switch (Domain.of(keys.get(position))) {
                case INTEGER -> ResultColumns.integers(groups, nulls, number);
                case FLOAT -> ResultColumns.floats(groups, nulls, number);
                default -> new IndirectColumn(ResultColumns.integers(groups, nulls, number), pool.strings());
            };
        }
    }
}
