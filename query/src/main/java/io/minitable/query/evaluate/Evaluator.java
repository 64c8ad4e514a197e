package io.minitable.query.evaluate;

import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.syntax.Query.SetOperator;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One query, compiled to be run once. */
public final class Evaluator {
    /** A template may repeat its arguments, so nested ones can grow without bound. */
    private static final int MAX_NODES = 20_000;

    private final EngineFunctions engineFunctions = new EngineFunctions();
    private final boolean isListing;
    private final Supplier<Rows> root;
    private ReadRows reads = (_, _) -> List.of();
    private Budget budget = new Budget(0, _ -> true, () -> {});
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
        reads = (name, _) -> List.of(readsByName.apply(name));
        return root.get();
    }

    /**
     * All the rows, or empty if the engine has to compute them after all.
     *
     * @param inputCells the size of all the reads, to which memory and time are held in proportion
     * @param heap says whether the run may hold so many cells
     * @param pause is called every few thousand rows. If it fails with an SQL error, the result is empty.
     */
    public Optional<List<@Nullable Object[]>> run(ReadRows rows, long inputCells, LongPredicate heap, Runnable pause) {
        reads = rows;
        budget = new Budget(inputCells, heap, pause);
        try {
            return Optional.of(hold(root.get())).filter(_ -> !engineFunctions.lacksValues());
        } catch (LeftToEngine | ArithmeticException | MinitableException | StackOverflowError notOrdinary) {
            return Optional.empty();
        }
    }

    /** Whether it calls no function that only the engine has. */
    public boolean isSelfSufficient() {
        return !engineFunctions.areUsed();
    }

    /** Whether the last run lacked some values of the engine's functions, which are now known to a new evaluator of the query. */
    public boolean learns(Function<Relation, List<@Nullable Object[]>> engine) {
        try {
            LeftToEngine.unless(engineFunctions.lacksValues());
            engineFunctions.computeMissing(engine);
            return true;
        } catch (LeftToEngine _) {
            return false;
        } catch (MinitableException failure) {
            // The NULL for a missing value may have led the run to an argument that the query never meets.
            if (!failure.state().code().matches("(22|0A|54).*")) {
                throw failure;
            }
            return false;
        }
    }

    EngineFunctions engineFunctions() {
        return engineFunctions;
    }

    Budget.Tally tally() {
        return budget.new Tally();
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
        List<List<@Nullable Object[]>> parts = Parts.reduce(rows, part -> {
            Budget.Tally tally = tally();
            return part.map(row -> {
                        tally.hold(row.length + 1);
                        return row;
                    })
                    .toList();
        });
        List<@Nullable Object[]> held = parts.getFirst();
        parts.subList(1, parts.size()).forEach(held::addAll);
        return held;
    }

    Supplier<Rows> compile(Relation relation) {
        return compile(relation, 0);
    }

    /** If the rows come from a read, those that agree in so many of its first columns are in one part. */
    Supplier<Rows> compile(Relation relation, int keyCount) {
        return switch (relation) {
            case Relation.Raw read -> read(read, keyCount);
            case Values values -> values(values);
            case Filter filter -> filter(filter, keyCount);
            case Project project -> project(project, keyCount);
            case Aggregation aggregation when aggregation.groupingSets().isEmpty() -> new Grouping(this, aggregation);
            case Windowing windowing -> window(windowing);
            case Relation.Unnest unnest when unnest.arrays().size() == 1 -> unnest(unnest);
            case Relation.Join join -> new HashJoin(this, join);
            case SetOperation set when set.operator() == SetOperator.UNION && set.all() -> concatenate(set);
            case Sort sort -> new Sorting(this, sort, Long.MAX_VALUE);
            case Limit limit -> limit(limit);
            default -> throw new LeftToEngine();
        };
    }

    private Supplier<Rows> read(Relation.Raw read, int keyCount) {
        SqlType[] types = read.columns().stream().map(Scalar::type).toArray(SqlType[]::new);
        LeftToEngine.unless(Arrays.stream(types).noneMatch(type -> type.kind().isArray()));
        if (isListing) {
            return () -> Parts.of(reads.parts(read.sql(), 0));
        }
        return () -> Parts.each(Parts.of(reads.parts(read.sql(), keyCount)), part -> {
            Budget.Tally tally = tally();
            return part.map(row -> {
                tally.step();
                @Nullable Object[] values = new Object[types.length];
                for (int i = 0; i < values.length; i++) {
                    values[i] = Operands.of(row[i], types[i]);
                }
                return values;
            });
        });
    }

    private Supplier<Rows> values(Values values) {
        var scalars = new ScalarCompiler(this, List.of());
        List<Computation[]> rows = values.rows().stream().map(scalars::compile).toList();
        return () -> Rows.of(rows.stream()
                .<@Nullable Object[]>map(row -> Computation.valuesIn(row, new Object[0]))
                .iterator());
    }

    private Supplier<Rows> filter(Filter filter, int keyCount) {
        Supplier<Rows> input = compile(filter.input(), keyCount);
        Computation condition = over(filter.input()).compile(filter.condition());
        return () -> Parts.each(input.get(), rows -> () -> {
            var row = rows.next();
            while (row != null && !condition.holdsIn(row)) {
                row = rows.next();
            }
            return row;
        });
    }

    private Supplier<Rows> project(Project project, int keyCount) {
        Supplier<Rows> input = compile(project.input(), keyCount);
        Computation[] values = over(project.input()).compile(project.scalars());
        return () -> input.get().map(row -> Computation.valuesIn(values, row));
    }

    private Supplier<Rows> unnest(Relation.Unnest unnest) {
        LeftToEngine.unless(
                ArrayFunctions.stepsOfLongSeries(unnest.scalars().getFirst()).isEmpty());
        Supplier<Rows> input = compile(unnest.input());
        Computation array = over(unnest.input()).compile(unnest.scalars().getFirst());
        return () -> {
            List<@Nullable Object[]> repeated = new ArrayList<>();
            Budget.Tally tally = tally();
            for (var row : hold(input.get())) {
                for (Object element : array.valueIn(row) instanceof List<?> elements ? elements : List.of()) {
                    tally.hold(row.length + 2);
                    repeated.add(Arrays.copyOf(row, row.length + 1));
                    repeated.getLast()[row.length] =
                            Operands.of(element, unnest.columns().getLast().type());
                }
            }
            return Rows.of(repeated.iterator());
        };
    }

    private Supplier<Rows> window(Windowing windowing) {
        Supplier<Rows> input = compile(windowing.input());
        ScalarCompiler scalars = over(windowing.input());
        List<WindowColumn> windows = windowing.windows().stream()
                .map(window -> new WindowColumn(
                        (Scalar.Window) window.value(),
                        scalars,
                        windowing.columns().size()))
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

    private Supplier<Rows> limit(Limit limit) {
        Supplier<Rows> input = limit.input() instanceof Sort sort
                ? new Sorting(this, sort, LongMath.saturatedAdd(limit.count(), limit.offset()))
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
