package io.minitable.sql.tree;

import io.minitable.core.Sampling;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Scalar.Variable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator that yields rows. A {@code SELECT} becomes, from the leaves up: joins, Filter, Aggregation, Filter
 * ({@code HAVING}), Windowing, Unnest, Project, Aggregation ({@code DISTINCT}) or Windowing and Filter ({@code DISTINCT
 * ON}), Sort, Limit, Project. Views and common tables are expanded where they are used.
 */
public sealed interface Relation {
    List<Variable> columns();

    /** A copy with each direct input, and each expression of this operator itself, replaced. */
    default Relation map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
        return this;
    }

    default List<Relation> inputs() {
        Interrupts.step();
        List<Relation> inputs = new ArrayList<>();
        Relation _ = map(
                input -> {
                    inputs.add(input);
                    return input;
                },
                scalar -> scalar);
        return inputs;
    }

    default List<Scalar> scalars() {
        Interrupts.step();
        List<Scalar> scalars = new ArrayList<>();
        Relation _ = map(input -> input, scalar -> {
            scalars.add(scalar);
            return scalar;
        });
        return scalars;
    }

    private static List<Variable> concatenate(List<Variable> first, List<Variable> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    /** All of a table: one variable for each of {@link Table#columns()}. The planner replaces it before emission. */
    record Scan(
            Table table, List<Variable> columns, @Nullable BigDecimal samplePercent) implements Relation {
        /** The same scan of a stored table, for another kind of its samples. */
        public Scan sampledBy(Sampling by) {
            return new Scan(((Table.Stored) table).sampledBy(by), columns, samplePercent);
        }

        /** The sites of a history are its source's keys, which have at most one row for each time. */
        public boolean hasSitesOfAnySize() {
            return isBySite() && !isOfHistory();
        }

        public boolean isOfHistory() {
            return table instanceof Table.Stored stored && stored.isHistory();
        }

        /** Whether a sample of it has whole sites, instead of rows that were drawn one by one. */
        public boolean isBySite() {
            return table instanceof Table.Stored stored && !stored.by().isRows();
        }
    }

    /** A DuckDB table name or parenthesized query from the planner, whose columns are taken by position. */
    record Raw(String sql, List<Variable> columns) implements Relation {}

    record Values(List<Variable> columns, List<List<Scalar>> rows) implements Relation {
        /** What a {@code SELECT} without {@code FROM} reads. */
        public static final Values ONE_ROW = new Values(List.of(), List.of(List.of()));

        @Override
        public Values map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Values(
                    columns,
                    rows.stream().map(row -> row.stream().map(scalars).toList()).toList());
        }
    }

    record Filter(Relation input, Scalar condition) implements Relation {
        @Override
        public List<Variable> columns() {
            return input.columns();
        }

        @Override
        public Filter map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Filter(inputs.apply(input), scalars.apply(condition));
        }
    }

    record Project(Relation input, List<Binding> bindings) implements Relation {
        @Override
        public List<Variable> columns() {
            return Binding.variables(bindings);
        }

        @Override
        public Project map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Project(inputs.apply(input), Binding.mapAll(bindings, scalars));
        }
    }

    /** Yields the keys, then the aggregates. {@code groupingSets} is empty for a plain {@code GROUP BY} of all keys. */
    record Aggregation(Relation input, List<Binding> keys, List<List<Variable>> groupingSets, List<Binding> aggregates)
            implements Relation {
        @Override
        public List<Variable> columns() {
            return concatenate(Binding.variables(keys), Binding.variables(aggregates));
        }

        @Override
        public Aggregation map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Aggregation(
                    inputs.apply(input),
                    Binding.mapAll(keys, scalars),
                    groupingSets,
                    Binding.mapAll(aggregates, scalars));
        }
    }

    /** Adds a column for each {@link Scalar.Window}. */
    record Windowing(Relation input, List<Binding> windows) implements Relation {
        @Override
        public List<Variable> columns() {
            return concatenate(input.columns(), Binding.variables(windows));
        }

        @Override
        public Windowing map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Windowing(inputs.apply(input), Binding.mapAll(windows, scalars));
        }
    }

    /** Repeats each row for the elements of its arrays, side by side. Each variable has its array's element type. */
    record Unnest(Relation input, List<Binding> arrays) implements Relation {
        @Override
        public List<Variable> columns() {
            return concatenate(input.columns(), Binding.variables(arrays));
        }

        @Override
        public Unnest map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Unnest(inputs.apply(input), Binding.mapAll(arrays, scalars));
        }
    }

    /**
     * The right side may use the variables of the left ({@code LATERAL}). After {@code FROM a, b} the condition is true
     * and the predicate is in a filter above.
     */
    record Join(JoinKind kind, Relation left, Relation right, Scalar condition) implements Relation {
        @Override
        public List<Variable> columns() {
            return concatenate(left.columns(), right.columns());
        }

        @Override
        public Join map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Join(kind, inputs.apply(left), inputs.apply(right), scalars.apply(condition));
        }
    }

    /** Both sides have the types of {@code columns}, by position. */
    record SetOperation(SetOperator operator, boolean all, Relation left, Relation right, List<Variable> columns)
            implements Relation {
        @Override
        public SetOperation map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new SetOperation(operator, all, inputs.apply(left), inputs.apply(right), columns);
        }
    }

    /** A recursive common table. In {@code step}, a {@link Raw} of {@code name} reads the rows of the last round. */
    record Recursion(String name, boolean all, Relation seed, Relation step, List<Variable> columns)
            implements Relation {
        @Override
        public Recursion map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Recursion(name, all, inputs.apply(seed), inputs.apply(step), columns);
        }
    }

    /** Computes the definition once. In the body, each {@link Raw} of {@code name} reads its rows. */
    record With(String name, Relation definition, Relation body) implements Relation {
        @Override
        public List<Variable> columns() {
            return body.columns();
        }

        @Override
        public With map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new With(name, inputs.apply(definition), inputs.apply(body));
        }
    }

    record Sort(Relation input, List<SortKey> keys) implements Relation {
        @Override
        public List<Variable> columns() {
            return input.columns();
        }

        @Override
        public Sort map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Sort(inputs.apply(input), SortKey.mapAll(keys, scalars));
        }
    }

    /** Skips {@code offset} rows and keeps {@code count}, which is {@link Long#MAX_VALUE} for all. */
    record Limit(Relation input, long count, long offset) implements Relation {
        @Override
        public List<Variable> columns() {
            return input.columns();
        }

        @Override
        public Limit map(UnaryOperator<Relation> inputs, UnaryOperator<Scalar> scalars) {
            return new Limit(inputs.apply(input), count, offset);
        }
    }
}
