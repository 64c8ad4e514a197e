package io.minitable.sql.evaluate;

import com.google.common.collect.Ordering;
import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One query, compiled to be run once. */
public final class Evaluator {
    /** A template may repeat its arguments, so nested ones can grow without bound. */
    private static final int MAX_NODES = 20_000;

    /** Up to this many rows, the first of an order are selected without sorting the rest. */
    private static final int MAX_SELECTED = 10_000;

    private final boolean isListing;
    private final Supplier<Rows> root;
    private Function<String, Rows> reads = _ -> () -> null;
    private Budget budget = new Budget(0, () -> {});
    private int nodes;

    private Evaluator(Relation query) {
        this.isListing = isListing(query);
        this.root = compile(query);
    }

    /** Empty if the query has an operator or a function that only the engine has. */
    public static Optional<Evaluator> of(Relation query) {
        try {
            return Optional.of(new Evaluator(query));
        } catch (LeftToEngine | StackOverflowError notOrdinary) {
            return Optional.empty();
        }
    }

    /** Whether the query only picks columns and rows, so that it holds none and never needs the engine. */
    public boolean isListing() {
        return isListing;
    }

    private static boolean isListing(Relation query) {
        return switch (query) {
            case Relation.Raw _ -> true;
            case Limit limit -> isListing(limit.input());
            case Project _, Values _ ->
                query.scalars().stream()
                                .allMatch(value -> value instanceof Scalar.Variable || value instanceof Scalar.Constant)
                        && query.inputs().stream().allMatch(Evaluator::isListing);
            default -> false;
        };
    }

    /** The rows of a listing, as the reads give them. */
    public Rows stream(Function<String, Rows> readsByName) {
        reads = readsByName;
        return root.get();
    }

    /**
     * All the rows, or empty if the engine has to compute them after all.
     *
     * @param readsByName gives a read's rows from the start, each time that it is asked
     * @param inputCells the size of all the reads, to which memory and time are held in proportion
     * @param pause is called every few thousand rows. If it fails with an SQL error, the result is empty.
     */
    public Optional<List<@Nullable Object[]>> run(Function<String, Rows> readsByName, long inputCells, Runnable pause) {
        budget = new Budget(inputCells, pause);
        try {
            return Optional.of(hold(stream(readsByName)));
        } catch (LeftToEngine | ArithmeticException | MinitableException | StackOverflowError notOrdinary) {
            return Optional.empty();
        }
    }

    Budget budget() {
        return budget;
    }

    void countNode() {
        LeftToEngine.unless(++nodes <= MAX_NODES || isListing);
    }

    ScalarCompiler over(Relation input) {
        return new ScalarCompiler(this, input.columns());
    }

    List<@Nullable Object[]> hold(Rows rows) {
        List<@Nullable Object[]> held = new ArrayList<>();
        for (var row = rows.next(); row != null; row = rows.next()) {
            budget.hold(row.length + 1);
            held.add(row);
        }
        return held;
    }

    Supplier<Rows> compile(Relation relation) {
        return switch (relation) {
            case Relation.Raw read -> read(read);
            case Values values -> values(values);
            case Filter filter -> filter(filter);
            case Project project -> project(project);
            case Aggregation aggregation when aggregation.groupingSets().isEmpty() -> aggregate(aggregation);
            case Windowing windowing -> window(windowing);
            case Relation.Join join -> new HashJoin(this, join);
            case SetOperation set when set.operator() == SetOperator.UNION && set.all() -> concatenate(set);
            case Sort sort -> sort(sort, Long.MAX_VALUE);
            case Limit limit -> limit(limit);
            default -> throw new LeftToEngine();
        };
    }

    private Supplier<Rows> read(Relation.Raw read) {
        SqlType[] types = read.columns().stream().map(Scalar::type).toArray(SqlType[]::new);
        LeftToEngine.unless(Arrays.stream(types).noneMatch(type -> type.kind().isArray()));
        if (isListing) {
            return () -> reads.apply(read.sql());
        }
        return () -> reads.apply(read.sql()).map(row -> {
            budget.step();
            @Nullable Object[] values = new Object[types.length];
            for (int i = 0; i < values.length; i++) {
                values[i] = Operands.of(row[i], types[i]);
            }
            return values;
        });
    }

    private Supplier<Rows> values(Values values) {
        var scalars = new ScalarCompiler(this, List.of());
        List<Computation[]> rows = values.rows().stream().map(scalars::compile).toList();
        return () -> Rows.of(rows.stream()
                .<@Nullable Object[]>map(row -> Computation.valuesIn(row, new Object[0]))
                .iterator());
    }

    private Supplier<Rows> filter(Filter filter) {
        Supplier<Rows> input = compile(filter.input());
        Computation condition = over(filter.input()).compile(filter.condition());
        return () -> {
            Rows rows = input.get();
            return () -> {
                var row = rows.next();
                while (row != null && !condition.holdsIn(row)) {
                    row = rows.next();
                }
                return row;
            };
        };
    }

    private Supplier<Rows> project(Project project) {
        Supplier<Rows> input = compile(project.input());
        Computation[] values = over(project.input()).compile(project.scalars());
        return () -> input.get().map(row -> Computation.valuesIn(values, row));
    }

    private static final class Group {
        private final @Nullable Object[] keys;
        private final Fold.State[] states;

        Group(@Nullable Object[] keys, Fold[] folds) {
            this.keys = keys;
            this.states = new Fold.State[folds.length];
            Arrays.setAll(states, i -> folds[i].start());
        }

        @Nullable
        Object[] row() {
            @Nullable Object[] row = Arrays.copyOf(keys, keys.length + states.length);
            for (int i = 0; i < states.length; i++) {
                row[keys.length + i] = states[i].result();
            }
            return row;
        }
    }

    private Supplier<Rows> aggregate(Aggregation aggregation) {
        Supplier<Rows> input = compile(aggregation.input());
        ScalarCompiler scalars = over(aggregation.input());
        Computation[] keys =
                scalars.compile(aggregation.keys().stream().map(Binding::value).toList());
        Fold[] folds = aggregation.aggregates().stream()
                .map(aggregate -> Fold.compile(aggregate.value(), scalars))
                .toArray(Fold[]::new);
        return () -> {
            Map<@Nullable Object, Group> groups = new LinkedHashMap<>();
            if (keys.length == 0) {
                groups.put(List.of(), new Group(new Object[0], folds));
            }
            Rows rows = input.get();
            for (var row = rows.next(); row != null; row = rows.next()) {
                Object key = Computation.keyIn(keys, row);
                Group group = groups.get(key);
                if (group == null) {
                    budget.hold(1 + keys.length + folds.length);
                    group = new Group(Computation.valuesIn(keys, row), folds);
                    groups.put(key, group);
                }
                for (Fold.State state : group.states) {
                    state.add(row, budget);
                }
            }
            return Rows.of(
                    groups.values().stream().<@Nullable Object[]>map(Group::row).iterator());
        };
    }

    private Supplier<Rows> window(Windowing windowing) {
        Supplier<Rows> input = compile(windowing.input());
        ScalarCompiler scalars = over(windowing.input());
        List<WindowColumn> windows = windowing.windows().stream()
                .map(window -> new WindowColumn((Scalar.Window) window.value(), scalars))
                .toList();
        int first = scalars.columns().size();
        return () -> {
            List<@Nullable Object[]> rows = hold(input.get().map(row -> Arrays.copyOf(row, first + windows.size())));
            for (int i = 0; i < windows.size(); i++) {
                rows = windows.get(i).fill(rows, first + i);
            }
            return Rows.of(rows.iterator());
        };
    }

    private Supplier<Rows> concatenate(SetOperation union) {
        Supplier<Rows> left = compile(union.left());
        Supplier<Rows> right = compile(union.right());
        return () -> {
            List<@Nullable Object[]> rows = hold(left.get());
            rows.addAll(hold(right.get()));
            return Rows.of(rows.iterator());
        };
    }

    private Supplier<Rows> sort(Sort sort, long needed) {
        Supplier<Rows> input = compile(sort.input());
        Comparator<@Nullable Object[]> order = over(sort.input()).order(sort.keys());
        return () -> {
            List<@Nullable Object[]> rows = hold(input.get());
            if (needed <= MAX_SELECTED && rows.size() > MAX_SELECTED) {
                return Rows.of(Ordering.from(order).leastOf(rows, (int) needed).iterator());
            }
            rows.sort(order);
            return Rows.of(rows.iterator());
        };
    }

    private Supplier<Rows> limit(Limit limit) {
        Supplier<Rows> input = limit.input() instanceof Sort sort
                ? sort(sort, LongMath.saturatedAdd(limit.count(), limit.offset()))
                : compile(limit.input());
        return () -> new Rows() {
            private final Rows rows = input.get();
            private long skipped;
            private long given;

            @Override
            public @Nullable Object @Nullable [] next() {
                while (skipped < limit.offset() && rows.next() != null) {
                    skipped++;
                }
                return given++ < limit.count() ? rows.next() : null;
            }
        };
    }
}
