package io.minitable.vector.scan;

import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.IndirectColumn;
import io.minitable.vector.block.IntegerColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a fragment, and the states of their aggregates. Aggregates with the same {@code FILTER} share a {@link
 * Lane}, and those that also have the same arguments share an {@link Input}, so nothing is computed or counted twice.
 */
final class Groups {
    /** Groups that have lost all their rows stay in the table, up to this many more than there are others. */
    private static final int MAX_EMPTY_GROUPS = 1024;

    private static final int FEW_ROWS_SHARE = 8;

    private final List<Scalar> keys;
    private final List<StringPool> pools;
    private final WideCodes wideCodes;
    private final GroupTable table;
    private final List<Lane> lanes = new ArrayList<>();
    private final List<Accumulator> accumulators = new ArrayList<>();
    private final List<Result> results = new ArrayList<>();
    private final BitSet shrunk = new BitSet();
    private final GroupStamps stamps = new GroupStamps();
    private int capacity;
    private boolean hasShrunk;

    /** The rows that pass a filter. The first lane has them all. */
    record Lane(Scalar filter, Counts rows, List<Input> inputs) {}

    /** {@code nulls} counts the rows of its lane for which an argument is NULL. With a pool, strings come as their numbers. */
    record Input(
            List<Scalar> arguments,
            @Nullable StringPool pool,
            Counts nulls,
            Map<PartialAggregate.Function, Accumulator> states) {
        /** Whether it is a column of numerics that may be too wide for a {@code long}. */
        boolean isInHalves() {
            return arguments.getFirst() instanceof Variable column && Limits.isWide(column.type());
        }
    }

    /** An aggregate. It is a count if it has no state. */
    private record Result(
            Lane lane, @Nullable Input input, @Nullable Accumulator state) {
        long rows(int group) {
            return lane.rows.get(group) - (input == null ? 0 : input.nulls.get(group));
        }
    }

    /** Groups with the same pools, one for each result, can be merged. */
    Groups(Fragment fragment, List<StringPool> pools, WideCodes wideCodes) {
        this.keys = fragment.outputs();
        this.pools = pools;
        this.wideCodes = wideCodes;
        this.table = new GroupTable(keys.size());
        lane(Constant.TRUE);
        List<PartialAggregate> aggregates = fragment.aggregates();
        aggregates.stream()
                .filter(aggregate -> aggregate.function() != PartialAggregate.Function.COUNT)
                .forEach(aggregate -> result(aggregate, pools.get(keys.size() + aggregates.indexOf(aggregate))));
        aggregates.forEach(aggregate -> results.add(result(aggregate, pools.get(results.size() + keys.size()))));
        makeRoom();
    }

    private Lane lane(Scalar filter) {
        return find(
                lanes,
                lane -> lane.filter.equals(filter),
                () -> new Lane(filter, register(new Counts()), new ArrayList<>()));
    }

    private static <T> T find(List<T> known, Predicate<T> wanted, Supplier<T> maker) {
        return known.stream().filter(wanted).findFirst().orElseGet(() -> {
            known.add(maker.get());
            return known.getLast();
        });
    }

    private <T extends Accumulator> T register(T accumulator) {
        accumulators.add(accumulator);
        return accumulator;
    }

    private Result result(PartialAggregate aggregate, StringPool pool) {
        Scalar filter = Objects.requireNonNullElse(aggregate.filter(), Constant.TRUE);
        List<Scalar> arguments = aggregate.arguments().stream().distinct().toList();
        Predicate<Input> same = input -> input.arguments.equals(arguments);
        if (aggregate.function() != PartialAggregate.Function.COUNT) {
            Lane lane = lane(filter);
            boolean pooled = aggregate.function() == PartialAggregate.Function.VALUE_COUNTS
                    && Domain.of(arguments.getFirst()) == Domain.BYTES;
            Input input = find(
                    lane.inputs,
                    same.and(known -> pooled == (known.pool != null)),
                    () -> new Input(arguments, pooled ? pool : null, register(new Counts()), new LinkedHashMap<>()));
            return new Result(
                    lane,
                    input,
                    input.states.computeIfAbsent(aggregate.function(), _ -> register(stateOf(aggregate, input))));
        }
        for (Lane lane : lanes) {
            if (lane.filter.equals(filter) && lane.inputs.stream().anyMatch(same)) {
                return new Result(
                        lane, lane.inputs.stream().filter(same).findFirst().orElseThrow(), null);
            }
        }
        List<Scalar> conditions = new ArrayList<>(List.of(filter));
        arguments.forEach(argument ->
                conditions.add(new Call("not", List.of(ConditionCompiler.isNull(argument)), SqlType.BOOLEAN)));
        return new Result(
                lane(arguments.isEmpty() ? filter : new Call("and", conditions, SqlType.BOOLEAN)), null, null);
    }

    private Accumulator stateOf(PartialAggregate aggregate, Input input) {
        StringPool pool = input.pool;
        SqlType type = aggregate.arguments().getFirst().type();
        Domain domain = Domain.of(type);
        boolean least = aggregate.function() == PartialAggregate.Function.MIN;
        return switch (aggregate.function()) {
            case COUNT -> throw new IllegalArgumentException("a count has no state");
            case SUM -> domain == Domain.FLOAT ? new FloatSums() : new IntegerSums(input.isInHalves());
            case MIN, MAX ->
                domain == Domain.BYTES
                        ? new StringExtremes(least)
                        : input.isInHalves() ? new WideExtremes(least) : new Extremes(least, domain == Domain.FLOAT);
            case CO_MOMENT -> new CoMoments();
            case VALUE_COUNTS ->
                new ValueTallies(domain == Domain.FLOAT, pool == null ? null : () -> pool.widener(type, wideCodes));
        };
    }

    Grouping grouping(Compiler compiler, long expectedRows) {
        return new Grouping(compiler, keys, pools, table, expectedRows);
    }

    /** Whatever changes the state of a kept group must touch it here. */
    GroupStamps stamps() {
        return stamps;
    }

    /** The state of a {@code VALUE_COUNTS}, by its position among the aggregates. */
    ValueTallies tallies(int aggregate) {
        return (ValueTallies) Objects.requireNonNull(results.get(aggregate).state);
    }

    List<Lane> lanes() {
        return lanes;
    }

    /** Gives the groups that are new in the table their states. */
    void makeRoom() {
        if (table.size() > capacity) {
            capacity = Math.max(table.size(), capacity + capacity / 2);
            accumulators.forEach(accumulator -> accumulator.grow(capacity));
        }
    }

    void merge(Groups other) {
        stamps.disown();
        int[] into = table.addAll(other.table);
        makeRoom();
        for (int i = 0; i < accumulators.size(); i++) {
            accumulators.get(i).merge(other.accumulators.get(i), into);
        }
    }

    /** Notes the groups that rows are removed from. */
    void shrink(Updates rows) {
        int[] groups = rows.groups();
        for (int i = 0; i < rows.count(); i++) {
            shrunk.set(groups[i]);
        }
    }

    /** Ends the removal of rows, and gives the groups that are no longer as good as ones made from the rows that remain. */
    BitSet settle() {
        var doubtful = new BitSet();
        for (Result result : results) {
            for (int group = -1; result.state != null && (group = shrunk.nextSetBit(group + 1)) >= 0; ) {
                if (!result.state.settle(group, result.rows(group))) {
                    doubtful.set(group);
                }
            }
        }
        hasShrunk |= !shrunk.isEmpty();
        shrunk.clear();
        return doubtful;
    }

    boolean isWorthKeeping() {
        if (!hasShrunk) {
            return true;
        }
        hasShrunk = false;
        long live = lanes.getFirst().rows.nonZero();
        return !table.metNegativeZero() && table.size() - live <= live + MAX_EMPTY_GROUPS;
    }

    /** For each key, the values that some groups have. Null unless the groups with such values have few of all the rows. */
    @Nullable
    List<ValueSet> keysOfFewRows(BitSet groups) {
        if (keys.isEmpty() || keys.stream().anyMatch(key -> Domain.of(key) == Domain.FLOAT)) {
            return null;
        }
        List<ValueSet> values = IntStream.range(0, keys.size())
                .mapToObj(key -> ValueSet.of(groups.stream()
                        .filter(group -> !table.isNull(group, key))
                        .mapToLong(group -> table.key(group, key))))
                .toList();
        long all = 0;
        long some = 0;
        for (int group = 0; group < table.size(); group++) {
            long rows = lanes.getFirst().rows.get(group);
            boolean has = keys.size() > 1 || groups.get(group) || table.isNull(group, 0);
            for (int key = 0; has && key < keys.size(); key++) {
                has = table.isNull(group, key) || values.get(key).hasAny(table.key(group, key), table.key(group, key));
            }
            all += rows;
            some += has ? rows : 0;
        }
        return some * FEW_ROWS_SHARE <= all ? values : null;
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
        long bytes = table.sizeBytes() + stamps.sizeBytes();
        for (Accumulator accumulator : accumulators) {
            bytes += accumulator.sizeBytes();
        }
        return bytes;
    }

    long poolBytes() {
        return pools.stream().mapToLong(StringPool::sizeBytes).sum();
    }

    /** The groups as rows, whose variables are the fragment's results. A column that has been made stays as it is. */
    List<Frame> frames(MemoryBudget.Account memory) {
        List<Frame> frames = new ArrayList<>();
        for (int from = 0; from < table.size(); from += Block.MAX_ROWS) {
            int first = from;
            int[] groups = new int[Math.min(Block.MAX_ROWS, table.size() - from)];
            Arrays.setAll(groups, i -> first + i);
            frames.add(frame(groups, memory));
        }
        return frames;
    }

    /** Likewise for up to a block's worth of groups. It wants those that have rows. */
    Frame frame(int[] groups, MemoryBudget.Account memory) {
        return new Frame(
                source(groups, memory),
                null,
                keys.isEmpty()
                        ? Bitmaps.all(groups.length)
                        : nonZero(lanes.getFirst().rows.less(null, groups)));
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
            Result result = results.get(position - keys.size());
            long[] counts = result.lane.rows.less(result.input == null ? null : result.input.nulls, groups);
            if (result.state == null) {
                return Computed.of(IntegerColumn.of(counts, null, groups.length));
            }
            long[] nulls = Bitmaps.all(groups.length);
            long[] present = nonZero(counts);
            Arrays.setAll(nulls, word -> nulls[word] & ~(rows[word] & present[word]));
            memory.add(result.state.columnBytes(groups, nulls));
            return Computed.of(result.state.column(groups, nulls));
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
