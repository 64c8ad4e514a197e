package io.minitable.sql.fragment;

import com.google.common.collect.Streams;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What happens to the rows that passed a fragment's filter, before they are listed or aggregated. */
public sealed interface Step {
    /** The columns that it adds. */
    List<Variable> columns();

    /** A copy with each expression, and each of its own columns, replaced. */
    Step map(UnaryOperator<Scalar> mapper);

    /** The same operator in a tree. */
    Relation over(Relation rows);

    /** Keeps the rows for which a condition on added columns is true. */
    record Filter(Scalar condition) implements Step {
        @Override
        public List<Variable> columns() {
            return List.of();
        }

        @Override
        public Step map(UnaryOperator<Scalar> mapper) {
            return new Filter(mapper.apply(condition));
        }

        @Override
        public Relation over(Relation rows) {
            return new Relation.Filter(rows, condition);
        }
    }

    /**
     * Repeats each row for the elements of its arrays, side by side, and pads the shorter arrays with NULL. Each array is
     * the call of a function that returns a set, such as {@code unnest}: it has the elements' type, and prints as a list.
     */
    record Unnest(List<Binding> arrays) implements Step {
        @Override
        public List<Variable> columns() {
            return Binding.variables(arrays);
        }

        @Override
        public Step map(UnaryOperator<Scalar> mapper) {
            return new Unnest(arrays.stream()
                    .map(array -> new Binding((Variable) mapper.apply(array.variable()), mapper.apply(array.value())))
                    .toList());
        }

        @Override
        public Relation over(Relation rows) {
            return new Relation.Unnest(rows, arrays);
        }
    }

    /**
     * Repeats each row for the rows of a side whose keys equal its own. With no keys, that is all of them.
     *
     * @param keepsUnmatched whether a row without a match stays, with NULL in the columns
     * @param columns those of the side: first one for each key, stored as the key is, and then the others
     */
    record Join(boolean keepsUnmatched, List<Key> keys, List<Variable> columns, Broadcast side) implements Step {
        /** It is never a float. */
        public record Key(Scalar value, boolean matchesNull) {
            /** The key of a {@link #test}. */
            public static Key of(Scalar test) {
                List<Scalar> operands = test.children();
                return operands.size() == 2
                        ? new Key(operands.getFirst(), false)
                        : new Key(operands.getFirst().children().getFirst(), true);
            }

            /** Whether it matches the first cell of one of some rows, which are in the engine's forms. */
            public Scalar isAmong(List<@Nullable Object[]> rows) {
                List<Scalar> operands = new ArrayList<>(List.of(value));
                rows.stream()
                        .filter(row -> row[0] != null)
                        .forEach(row -> operands.add(EngineValues.exactConstant(row[0], value.type())));
                Scalar isListed = operands.size() == 1
                        ? new Constant(false, SqlType.BOOLEAN)
                        : new Call("in", operands, SqlType.BOOLEAN);
                return matchesNull && operands.size() <= rows.size()
                        ? Scalars.call("or", isListed, Scalars.call("is null", value))
                        : isListed;
            }

            /** Whether the side's column matches. */
            public Scalar test(Scalar column) {
                var test = new Call(matchesNull ? "is distinct from" : "=", List.of(value, column), SqlType.BOOLEAN);
                return matchesNull ? new Call("not", List.of(test), SqlType.BOOLEAN) : test;
            }
        }

        public Join withColumns(List<Variable> replacement) {
            return new Join(keepsUnmatched, keys, replacement, side);
        }

        public Join withSide(Broadcast replacement) {
            return new Join(keepsUnmatched, keys, columns, replacement);
        }

        /** Whether no row can have two matches. It reads the whole side. */
        public boolean matchesOnce() {
            return new SideRows(side).areUniqueIn(keys.size());
        }

        /** The {@link Key#test tests} of the keys. */
        public List<Scalar> conditions() {
            return Streams.zip(keys.stream(), columns.stream(), Key::test).toList();
        }

        @Override
        public Step map(UnaryOperator<Scalar> mapper) {
            return new Join(
                    keepsUnmatched,
                    keys.stream()
                            .map(key -> new Key(mapper.apply(key.value), key.matchesNull))
                            .toList(),
                    columns.stream()
                            .map(column -> (Variable) mapper.apply(column))
                            .toList(),
                    side);
        }

        /** The side is a relation of its name. */
        @Override
        public Relation over(Relation rows) {
            return new Relation.Join(
                    keepsUnmatched ? JoinKind.LEFT : JoinKind.INNER,
                    rows,
                    new Relation.Raw(side.name(), columns),
                    Scalars.and(conditions()));
        }
    }
}
