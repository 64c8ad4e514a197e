package io.minitable.vector.scan;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which states a fragment's aggregates need, and which rows and values feed each. States are numbered. Aggregates with the
 * same {@code FILTER} share a {@link Lane}, and those that also have the same arguments share an {@link Input}, so nothing
 * is computed or counted twice.
 */
final class GroupLayout {
    static final int NONE = -1;

    /** The state that counts all of a group's rows. */
    static final int ALL_ROWS = 0;

    private final Fragment fragment;
    private final List<PartialAggregate> aggregates;
    private final List<Lane> lanes = new ArrayList<>();
    private final List<Maker> makers = new ArrayList<>();
    private final List<Result> results;

    /** Makes a state, given a pool for each of the fragment's results. */
    interface Maker {
        Accumulator make(List<StringPool> pools, WideCodes wideCodes);
    }

    /** The rows that pass a filter, and the state that counts them. The first lane has them all. */
    record Lane(Scalar filter, int rows, List<Input> inputs) {}

    /**
     * Some arguments, and the states that they feed.
     *
     * @param pool unless {@link #NONE}, the result whose pool numbers the strings
     * @param nulls counts the rows of the lane for which an argument is NULL
     * @param states that of {@code COUNT} counts the zeros
     */
    record Input(List<Scalar> arguments, int pool, int nulls, Map<PartialAggregate.Function, Integer> states) {
        /** Whether it is of numerics that may be too wide for a {@code long}. */
        boolean isInHalves() {
            return Limits.isWide(arguments.getFirst().type());
        }
    }

    /** An aggregate has the count of {@code rows}, less those of the next two. Without a state, that is its value. */
    record Result(int rows, int nulls, int zeros, int state) {}

    GroupLayout(Fragment fragment) {
        this.fragment = fragment;
        this.aggregates =
                fragment.aggregates().stream().map(GroupLayout::ofTimeItself).toList();
        lane(Constant.TRUE);
        // Counts come last, since they can use what the others count anyway.
        for (int i = 0; i < fragment.aggregates().size(); i++) {
            if (fragment.aggregates().get(i).function() != PartialAggregate.Function.COUNT) {
                result(i);
            }
        }
        this.results = IntStream.range(0, fragment.aggregates().size())
                .mapToObj(this::result)
                .toList();
    }

    /** The greatest age is that of the earliest time, which is kept in its place since it does not change as time passes.
     * Likewise the longest span between two columns is kept as its microseconds.
     */
    private static PartialAggregate ofTimeItself(PartialAggregate aggregate) {
        boolean least = aggregate.function() == PartialAggregate.Function.MIN;
        if (!least && aggregate.function() != PartialAggregate.Function.MAX) {
            return aggregate;
        }
        Scalar argument = unguarded(aggregate);
        if (isBetweenColumns(argument)) {
            Scalar micros = new Call("extract", List.of(Constant.text("epoch"), argument), SqlType.BIGINT);
            return new PartialAggregate(aggregate.function(), List.of(micros), aggregate.filter());
        }
        Affine affine = Affine.of(argument);
        if (!(affine.base() instanceof Variable time)
                || !TimeCompiler.isTime(time.type())
                || time.equals(argument)
                || !isComputedInPlace(argument)) {
            return aggregate;
        }
        return new PartialAggregate(
                least == (affine.slope().signum() > 0) ? PartialAggregate.Function.MIN : PartialAggregate.Function.MAX,
                List.of(time),
                aggregate.filter());
    }

    /** The argument, without the {@code CASE} that keeps it from failing on the rows that the filter drops. */
    private static Scalar unguarded(PartialAggregate aggregate) {
        Scalar argument = aggregate.arguments().getFirst();
        return argument instanceof Call call
                        && call.name().equals("case")
                        && call.arguments().getFirst().equals(aggregate.filter())
                ? call.arguments().get(1)
                : argument;
    }

    private static boolean isBetweenColumns(Scalar span) {
        return TimeCompiler.isElapsed(span)
                && span.children().stream().allMatch(end -> columnOf(end) instanceof Variable);
    }

    private static Scalar columnOf(Scalar time) {
        return time instanceof Cast cast && NumberCompiler.changesNothing(cast) ? columnOf(cast.value()) : time;
    }

    private static boolean isComputedInPlace(Scalar value) {
        if (!Domain.of(value).isNumber()) {
            return TimeCompiler.isElapsed(value);
        }
        var compiler = new Compiler();
        Expression _ = compiler.number(value);
        return compiler.derived() == 0;
    }

    /** What the state at a position among the fragment's aggregates holds. */
    PartialAggregate held(int position) {
        return aggregates.get(position);
    }

    /** The results of the aggregate at a position, from those of what is {@link #held} for it. */
    BlockColumn finish(int position, BlockColumn held) {
        PartialAggregate wanted = fragment.aggregates().get(position);
        if (wanted.equals(held(position))) {
            return held;
        }
        long[] present = Bitmaps.all(held.rowCount());
        held.nulls().removeFrom(present);
        Scalar result = unguarded(wanted);
        // What is held then stands for the span's end, and the epoch for its start.
        Scalar start = isBetweenColumns(result) ? columnOf(result.children().getLast()) : null;
        Source times = Source.of(
                held.rowCount(),
                time -> time.equals(start)
                        ? IntegerColumn.of(Heap.longs(held.rowCount()), null, held.rowCount())
                        : held);
        return new Frame(times, null, present).column(result, Bitmaps.rows(present));
    }

    Fragment fragment() {
        return fragment;
    }

    List<Lane> lanes() {
        return lanes;
    }

    List<Maker> makers() {
        return makers;
    }

    List<Result> results() {
        return results;
    }

    /** The state that counts the zeros among the values of another state, or {@link #NONE}. */
    int zerosBeside(int state) {
        return lanes.stream()
                .flatMap(lane -> lane.inputs.stream())
                .filter(input -> input.states.containsValue(state))
                .mapToInt(input -> input.states.getOrDefault(PartialAggregate.Function.COUNT, NONE))
                .findFirst()
                .orElse(NONE);
    }

    private Lane lane(Scalar filter) {
        return find(lanes, lane -> lane.filter.equals(filter), () -> new Lane(filter, counts(), new ArrayList<>()));
    }

    private static <T> T find(List<T> known, Predicate<T> wanted, Supplier<T> maker) {
        for (T each : known) {
            if (wanted.test(each)) {
                return each;
            }
        }
        known.add(maker.get());
        return known.getLast();
    }

    private int register(Maker maker) {
        makers.add(maker);
        return makers.size() - 1;
    }

    private int counts() {
        return register((_, _) -> new Counts());
    }

    private Result result(int position) {
        PartialAggregate aggregate = aggregates.get(position);
        Scalar filter = Objects.requireNonNullElse(aggregate.filter(), Constant.TRUE);
        List<Scalar> arguments = aggregate.arguments().stream().distinct().toList();
        if (aggregate.function() == PartialAggregate.Function.COUNT) {
            return arguments.isEmpty()
                    ? new Result(lane(filter).rows, NONE, NONE, NONE)
                    : count(filter, arguments.getFirst());
        }
        Lane lane = lane(filter);
        boolean pooled = aggregate.function() == PartialAggregate.Function.VALUE_COUNTS
                && Domain.of(arguments.getFirst()) == Domain.BYTES;
        Input input = find(
                lane.inputs,
                known -> known.arguments.equals(arguments) && pooled == (known.pool != NONE),
                () -> new Input(
                        arguments,
                        pooled ? fragment.outputs().size() + position : NONE,
                        counts(),
                        new LinkedHashMap<>()));
        return new Result(lane.rows, input.nulls, NONE, state(aggregate.function(), input));
    }

    /** Every sum on a sample has {@code count(nullif(x, 0))} beside it, which need not read {@code x} again. */
    private Result count(Scalar filter, Scalar argument) {
        Scalar nonZero = operandOfZeroTest(argument);
        for (Lane lane : lanes) {
            for (Input input : lane.filter.equals(filter) ? lane.inputs : List.<Input>of()) {
                if (input.arguments.equals(List.of(argument))) {
                    return new Result(lane.rows, input.nulls, NONE, NONE);
                } else if (nonZero != null && input.arguments.equals(List.of(nonZero))) {
                    return new Result(lane.rows, input.nulls, state(PartialAggregate.Function.COUNT, input), NONE);
                }
            }
        }
        Scalar present = new Call("not", List.of(ConditionCompiler.isNull(argument)), SqlType.BOOLEAN);
        return new Result(lane(Scalars.and(List.of(filter, present))).rows, NONE, NONE, NONE);
    }

    /** The {@code x} of {@code nullif(x, 0)}, without a cast to a double. */
    private static @Nullable Scalar operandOfZeroTest(Scalar scalar) {
        if (!(scalar instanceof Call call && call.name().equals("nullif") && Numbers.isNumber(call.type()))) {
            return null;
        }
        BigDecimal excluded = Affine.valueOf(call.arguments().getLast());
        Scalar operand = call.arguments().getFirst();
        if (excluded == null || excluded.signum() != 0) {
            return null;
        }
        return operand instanceof Cast cast
                        && cast.type().is(PgType.FLOAT8)
                        && Numbers.isNumber(cast.value().type())
                ? cast.value()
                : operand;
    }

    private int state(PartialAggregate.Function function, Input input) {
        SqlType type = input.arguments.getFirst().type();
        Domain domain = Domain.of(type);
        boolean floats = domain == Domain.FLOAT;
        boolean least = function == PartialAggregate.Function.MIN;
        return input.states.computeIfAbsent(
                function,
                _ -> register((pools, wideCodes) -> switch (function) {
                    case COUNT -> new Counts.OfZeros(floats);
                    case SUM -> floats ? new FloatSums() : new IntegerSums(input.isInHalves());
                    case MIN, MAX ->
                        Domain.hasOrderedCells(type)
                                ? new StringExtremes(least)
                                : input.isInHalves() ? new WideExtremes(least) : new Extremes(least, floats);
                    case CO_MOMENT -> new CoMoments();
                    case VALUE_COUNTS ->
                        new ValueTallies(
                                floats,
                                input.pool == NONE
                                        ? null
                                        : numbers -> pools.get(input.pool).widen(numbers, type, wideCodes));
                }));
    }
}
