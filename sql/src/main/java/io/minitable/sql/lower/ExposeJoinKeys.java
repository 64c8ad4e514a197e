package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * States an equality that every branch of an {@code OR} has, so that DuckDB joins by a hash table and does not try all pairs.
 *
 * <pre>
 * (a.k = b.k AND a.x = 1) OR (a.k = b.k AND b.y = 2)  →  a.k = b.k AND (…the same…)
 * </pre>
 */
final class ExposeJoinKeys {
    private ExposeJoinKeys() {}

    static Relation rewrite(Relation operator) {
        return operator instanceof Relation.Join || operator instanceof Relation.Filter
                ? operator.map(input -> input, ExposeJoinKeys::withKeys)
                : operator;
    }

    private static Scalar withKeys(Scalar condition) {
        Set<Scalar> keys = equalitiesOf(condition);
        keys.removeAll(Scalars.conjuncts(condition));
        return keys.isEmpty() ? condition : Scalars.and(List.of(condition, Scalars.and(List.copyOf(keys))));
    }

    /** Those that hold wherever the condition does. */
    private static Set<Scalar> equalitiesOf(Scalar condition) {
        Set<Scalar> implied = new LinkedHashSet<>();
        if (condition instanceof Call call) {
            switch (call.name()) {
                case "and" -> call.arguments().forEach(part -> implied.addAll(equalitiesOf(part)));
                case "or" -> {
                    implied.addAll(equalitiesOf(call.arguments().getFirst()));
                    call.arguments().stream().skip(1).forEach(branch -> implied.retainAll(equalitiesOf(branch)));
                }
                case "=" -> {
                    if (call.arguments().stream().noneMatch(Constant.class::isInstance) && Trees.isMovable(call)) {
                        implied.add(call);
                    }
                }
                default -> {}
            }
        }
        return implied;
    }
}
