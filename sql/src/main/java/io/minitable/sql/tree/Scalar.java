package io.minitable.sql.tree;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.syntax.Frame;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A typed expression. Two that are equal compute the same, unless they call a volatile function. */
public sealed interface Scalar {
    SqlType type();

    /**
     * The expression with each direct operand replaced. It does not enter the relation of a {@link Subquery}. The common kinds give back
     * themselves if no operand has changed, since otherwise all the calls above them are copied and resolved again.
     */
    default Scalar map(UnaryOperator<Scalar> mapper) {
        return this;
    }

    default List<Scalar> children() {
        if (this instanceof Variable || this instanceof Constant) {
            return List.of();
        }
        List<Scalar> children = new ArrayList<>();
        Scalar _ = map(child -> {
            children.add(child);
            return child;
        });
        return children;
    }

    /** A column of some relation. The name is only for people. */
    record Variable(int id, String name, SqlType type) implements Scalar {}

    /** A value in the Java form that {@code io.minitable.types.value} gives its type. */
    record Constant(@Nullable Object value, SqlType type) implements Scalar {
        public static final Constant TRUE = new Constant(true, SqlType.BOOLEAN);

        public static Constant text(String value) {
            return new Constant(value, SqlType.TEXT);
        }
    }

    /** Stands for a value that is not known yet. It occurs only in a tree that was bound to be described. */
    record Parameter(int number, SqlType type) implements Scalar {}

    /**
     * A built-in function or operator, with its arguments already coerced. Operators have their symbols ({@code =},
     * {@code <>}, {@code ~~} for LIKE). Keyword forms are {@code and}, {@code or} (any number of operands), {@code not},
     * {@code is null}, {@code is distinct from}, {@code in} (value, candidates…), {@code case} (condition, result, …,
     * otherwise), {@code coalesce} and {@code array}.
     */
    record Call(Builtin function, List<Scalar> arguments, SqlType type) implements Scalar {
        /** A call of the overload that takes these arguments. */
        public Call(String name, List<Scalar> arguments, SqlType type) {
            this(Builtins.find(name, arguments), arguments, type);
        }

        public String name() {
            return function.name();
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // The list is the same if no argument has changed.
        public Call map(UnaryOperator<Scalar> mapper) {
            List<Scalar> mapped = Mapping.all(arguments, mapper);
            return mapped == arguments ? this : new Call(name(), mapped, type);
        }

        @Override
        public List<Scalar> children() {
            return arguments;
        }
    }

    /** A conversion that does not depend on the time zone; those that do are calls. */
    record Cast(Scalar value, SqlType type) implements Scalar {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public Cast map(UnaryOperator<Scalar> mapper) {
            Scalar mapped = mapper.apply(value);
            return mapped == value ? this : new Cast(mapped, type);
        }

        @Override
        public List<Scalar> children() {
            return List.of(value);
        }
    }

    /** DuckDB SQL from a rewrite, never from a user, with {@code {0}} where the first argument goes. */
    record Raw(String template, List<Scalar> arguments, SqlType type) implements Scalar {
        @Override
        public Raw map(UnaryOperator<Scalar> mapper) {
            return new Raw(template, Mapping.all(arguments, mapper), type);
        }
    }

    enum SubqueryKind {
        SCALAR,
        EXISTS,
        ARRAY,
        ANY
    }

    /**
     * A query inside an expression, which may use the variables around it. {@code ANY} is {@code operand operator ANY
     * (relation)}; {@code IN} is {@code = ANY}, and {@code ALL} is the negation of the opposite comparison.
     */
    record Subquery(SubqueryKind kind, List<Scalar> operands, String operator, Relation relation, SqlType type)
            implements Scalar {
        @Override
        public Subquery map(UnaryOperator<Scalar> mapper) {
            return new Subquery(kind, Mapping.all(operands, mapper), operator, relation, type);
        }

        public Subquery withRelation(Relation replacement) {
            return new Subquery(kind, operands, operator, replacement, type);
        }
    }

    /** Whether an aggregate was written bare, or inside {@code minitable_low} or {@code minitable_high}. */
    enum Side {
        ESTIMATE,
        LOW,
        HIGH
    }

    /**
     * An aggregate, only ever at the top of a binding of {@link Relation.Aggregation} or inside a {@link Window}.
     * {@code count(*)} and {@code minitable_sample_rows()} have no arguments. Percentiles and {@code mode} have their
     * values as the one key of {@code order}, and the fraction as the argument. {@code grouping} has key variables as
     * arguments.
     */
    record Aggregate(
            String name,
            List<Scalar> arguments,
            boolean distinct,
            @Nullable Scalar filter,
            List<SortKey> order,
            Side side,
            SqlType type)
            implements Scalar {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public Aggregate map(UnaryOperator<Scalar> mapper) {
            List<Scalar> newArguments = Mapping.all(arguments, mapper);
            Scalar newFilter = filter == null ? null : mapper.apply(filter);
            List<SortKey> newOrder = SortKey.mapAll(order, mapper);
            return newArguments == arguments && newFilter == filter && newOrder == order
                    ? this
                    : new Aggregate(name, newArguments, distinct, newFilter, newOrder, side, type);
        }

        /** Whether its result shows the order of its rows, and it names none. */
        public boolean takesRowsAsTheyCome() {
            return order.isEmpty() && name.matches("array_agg|string_agg");
        }

        public Aggregate orderedBy(List<SortKey> keys) {
            return new Aggregate(name, arguments, distinct, filter, keys, side, type);
        }

        public Aggregate withSide(Side replacement) {
            return new Aggregate(name, arguments, distinct, filter, order, replacement, type);
        }
    }

    /**
     * An aggregate or a function such as {@code rank} over a window, only ever at the top of a binding of {@link
     * Relation.Windowing}. Its children are the function's operands, not the function.
     */
    record Window(
            Aggregate function,
            List<Scalar> partition,
            List<SortKey> order,
            @Nullable Frame<Scalar> frame) implements Scalar {
        @Override
        public SqlType type() {
            return function.type();
        }

        @Override
        public Window map(UnaryOperator<Scalar> mapper) {
            return new Window(
                    function.map(mapper),
                    Mapping.all(partition, mapper),
                    SortKey.mapAll(order, mapper),
                    frame == null ? null : frame.map(mapper));
        }
    }
}
