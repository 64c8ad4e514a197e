package io.minitable.sql.fragment;

import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.function.UnaryOperator;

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
}
