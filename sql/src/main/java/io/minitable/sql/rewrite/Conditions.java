package io.minitable.sql.rewrite;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Takes conditions apart and puts them together. */
public final class Conditions {
    private static final Map<String, String> MIRRORED =
            Map.of("=", "=", "<>", "<>", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

    private Conditions() {}

    /** {@code operand operator constant}, whichever way round it was written. */
    public record Comparison(Scalar operand, String operator, Object constant) {}

    public static Relation filter(Relation input, List<Scalar> conjuncts) {
        return conjuncts.isEmpty() ? input : new Filter(input, Scalars.and(conjuncts));
    }

    /** The comparison that holds with the operands swapped, if the operator is a comparison. */
    public static Optional<String> mirrored(String operator) {
        return Optional.ofNullable(MIRRORED.get(operator));
    }

    public static Optional<Comparison> comparison(Scalar condition) {
        if (!(condition instanceof Call(Builtin operator, List<Scalar> operands, SqlType _))) {
            return Optional.empty();
        }
        String mirrored = MIRRORED.get(operator.name());
        if (mirrored != null && operands.getLast() instanceof Constant right && right.value() != null) {
            return Optional.of(new Comparison(operands.getFirst(), operator.name(), right.value()));
        }
        if (mirrored != null && operands.getFirst() instanceof Constant left && left.value() != null) {
            return Optional.of(new Comparison(operands.getLast(), mirrored, left.value()));
        }
        return Optional.empty();
    }

    /** Whether it is one of the ways in which tools ask for no rows: {@code false}, or a comparison of integers such as {@code 1 = 0}. */
    public static boolean neverHolds(Scalar condition) {
        if (condition instanceof Constant constant) {
            return !Objects.equals(constant.value(), true);
        }
        return comparison(condition)
                .filter(test -> unwidened(test.operand()) instanceof Constant left
                        && left.value() instanceof Integer one
                        && test.constant() instanceof Integer other
                        && !holds(test.operator(), one.compareTo(other)))
                .isPresent();
    }

    private static boolean holds(String operator, int order) {
        return order == 0 ? operator.contains("=") : operator.contains(order < 0 ? "<" : ">");
    }

    /** The expression without the casts that change neither a value's order nor its hash. */
    public static Scalar unwidened(Scalar scalar) {
        return scalar instanceof Cast(Scalar value, SqlType type) && widens(value.type(), type)
                ? unwidened(value)
                : scalar;
    }

    private static boolean widens(SqlType from, SqlType to) {
        return switch (from.kind()) {
            case INT2 -> to.kind() == PgType.INT4 || to.kind() == PgType.INT8;
            case INT4 -> to.kind() == PgType.INT8;
            case TEXT, VARCHAR -> to.kind() == PgType.TEXT || to.kind() == PgType.VARCHAR;
            default -> false;
        };
    }
}
