package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * States an equality that a condition implies, as one in every branch of an {@code OR}, so that DuckDB joins by a hash table and does not try all pairs.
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
                    List<Set<Scalar>> branches = call.arguments().stream()
                            .filter(branch -> !Conditions.neverHolds(branch))
                            .map(ExposeJoinKeys::equalitiesOf)
                            .toList();
                    branches.stream().limit(1).forEach(implied::addAll);
                    implied.removeIf(equality -> !branches.stream()
                            .allMatch(branch -> branch.contains(equality)
                                    || branch.contains(equal(equality.children().reversed()))));
                }
                case "not" -> {
                    if (call.arguments().getFirst() instanceof Call test
                            && test.name().equals("<>")) {
                        implied.addAll(equalitiesOf(equal(test.arguments())));
                    }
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

    private static Scalar equal(List<Scalar> operands) {
        return new Call("=", operands, SqlType.BOOLEAN);
    }
}
