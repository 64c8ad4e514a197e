package io.minitable.gateway.statement;

import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A condition that names one row by its whole key.
 *
 * @param equalities one for each column of the key
 * @param residual what the row must meet besides
 */
public record KeyMatch(
        TableSchema schema, List<Scalar.Variable> columns, List<Scalar> equalities, List<Scalar> residual) {

    /** The columns are the variables of the table's scan. */
    public static Optional<KeyMatch> of(TableSchema schema, List<Scalar.Variable> columns, Scalar condition) {
        List<Scalar> residual = new ArrayList<>(Scalars.conjuncts(condition));
        List<Scalar> equalities = new ArrayList<>();
        for (int position : schema.keyColumns()) {
            Optional<Scalar> equality = residual.stream()
                    .filter(each -> fixes(each, columns.get(position)))
                    .findFirst();
            if (equality.isEmpty()) {
                return Optional.empty();
            }
            residual.remove(equality.get());
            equalities.add(equality.get());
        }
        return Optional.of(new KeyMatch(schema, columns, equalities, residual));
    }

    private static boolean fixes(Scalar condition, Scalar.Variable column) {
        return condition instanceof Scalar.Call call
                && call.name().equals("=")
                && call.arguments().stream().anyMatch(Arguments::isPlain)
                && call.arguments().stream().map(Conditions::unwidened).anyMatch(column::equals);
    }

    /** The key, given the parameters' values. Empty if no row can have it. */
    public Optional<Key> key(List<@Nullable Object> values) {
        KeySelection picked = KeySelection.of(schema, columns, Arguments.putAll(values, equalities));
        return picked.isPoints()
                        && picked.ranges().size() == 1
                        && picked.residual().isEmpty()
                ? Optional.of(picked.ranges().getFirst().start())
                : Optional.empty();
    }
}
