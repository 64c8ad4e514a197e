package io.minitable.query.evaluate;

import io.minitable.sql.function.Comparisons;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.value.PgType;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/** Compiles logic, comparisons and choices. */
final class Conditionals {
    /** Floating numerics that are closer than this, relative to their size, are compared by their digits. */
    private static final double CLOSE = 1e-12;

    private Conditionals() {}

    /** Empty if the call is of another kind. */
    static Optional<Computation> compile(Call call, ScalarCompiler scalars) {
        List<Scalar> arguments = call.arguments();
        return Optional.ofNullable(
                switch (call.name()) {
                    case "and" -> junction(scalars.compile(arguments), false);
                    case "or" -> junction(scalars.compile(arguments), true);
                    case "not" -> scalars.strict(arguments.getFirst(), value -> value.equals(false));
                    case "is null", "is unknown" -> is(scalars.compile(arguments.getFirst()), null);
                    case "is true" -> is(scalars.compile(arguments.getFirst()), true);
                    case "is false" -> is(scalars.compile(arguments.getFirst()), false);
                    case "=" -> comparison(call, scalars, order -> order == 0);
                    case "<>" -> comparison(call, scalars, order -> order != 0);
                    case "<" -> comparison(call, scalars, order -> order < 0);
                    case "<=" -> comparison(call, scalars, order -> order <= 0);
                    case ">" -> comparison(call, scalars, order -> order > 0);
                    case ">=" -> comparison(call, scalars, order -> order >= 0);
                    case "is distinct from" -> distinction(scalars.compile(arguments), orderOf(call));
                    case "in" -> amongConstants(call, scalars);
                    case "case" -> choice(scalars.compileBranches(arguments));
                    case "coalesce" -> firstKnown(scalars.compile(arguments));
                    case "nullif" -> nullIfEqual(scalars.compile(arguments));
                    case "least" -> extreme(scalars.compile(arguments), -1);
                    case "greatest" -> extreme(scalars.compile(arguments), 1);
                    default -> null;
                });
    }

    /** Whether the call is one of those above that compare their arguments. */
    static boolean compares(Call call) {
        return Comparisons.isComparison(call.name())
                || Set.of("is distinct from", "in", "nullif", "least", "greatest")
                        .contains(call.name());
    }

    private static Computation junction(Computation[] terms, Boolean decisive) {
        return row -> {
            boolean isKnown = true;
            for (Computation term : terms) {
                Object truth = term.valueIn(row);
                if (decisive.equals(truth)) {
                    return decisive;
                }
                isKnown &= truth != null;
            }
            return isKnown ? (Boolean) !decisive : null;
        };
    }

    private static Computation is(Computation value, @Nullable Boolean truth) {
        return truth == null ? row -> value.valueIn(row) == null : row -> truth.equals(value.valueIn(row));
    }

    private static Computation comparison(Call call, ScalarCompiler scalars, IntPredicate holds) {
        ToIntBiFunction<Object, Object> order = orderOf(call);
        return scalars.strict(call.arguments(), (one, other) -> holds.test(order.applyAsInt(one, other)));
    }

    private static ToIntBiFunction<Object, Object> orderOf(Call call) {
        if (call.type().is(PgType.UNKNOWN)
                || !call.arguments().getFirst().type().isFloatingNumeric()) {
            return Operands::compare;
        }
        return (one, other) -> {
            double gap = Math.abs(Arithmetic.real(one) - Arithmetic.real(other));
            return gap == 0 || gap > CLOSE * Math.abs(Arithmetic.real(other))
                    ? Operands.compare(one, other)
                    : Conversions.settled(one).compareTo(Conversions.settled(other));
        };
    }

    private static Computation distinction(Computation[] pair, ToIntBiFunction<Object, Object> order) {
        return row -> {
            Object one = pair[0].valueIn(row);
            Object other = pair[1].valueIn(row);
            if (one == null || other == null) {
                return one != null || other != null;
            }
            return order.applyAsInt(one, other) != 0;
        };
    }

    /** Whether values of the two are equal exactly when their {@linkplain Operands#key keys} are. */
    static boolean areEqualByKey(Scalar one, Scalar other) {
        return (Numbers.isExact(one.type()) && Numbers.isExact(other.type()))
                || (one.type().equals(other.type())
                        && !one.type().isFloatingNumeric()
                        && !one.type().is(PgType.JSONB));
    }

    private static Computation amongConstants(Call call, ScalarCompiler scalars) {
        Scalar operand = call.arguments().getFirst();
        Set<@Nullable Object> keys = new HashSet<>();
        for (Scalar candidate : call.arguments().subList(1, call.arguments().size())) {
            LeftToEngine.unless(candidate instanceof Scalar.Constant && areEqualByKey(operand, candidate));
            keys.add(Operands.key(scalars.compile(candidate).valueIn(new Object[0])));
        }
        Computation value = scalars.compileKey(operand);
        return row -> isAmong(Operands.key(value.valueIn(row)), keys);
    }

    static @Nullable Boolean isAmong(@Nullable Object key, Set<@Nullable Object> keys) {
        if (key != null && keys.contains(key)) {
            return true;
        }
        boolean isKnown = keys.isEmpty() || (key != null && !keys.contains(null));
        return isKnown ? Boolean.FALSE : null;
    }

    private static Computation choice(Computation[] parts) {
        return row -> {
            for (int i = 0; i + 1 < parts.length; i += 2) {
                if (parts[i].holdsIn(row)) {
                    return parts[i + 1].valueIn(row);
                }
            }
            return parts[parts.length - 1].valueIn(row);
        };
    }

    private static Computation firstKnown(Computation[] values) {
        return row -> {
            Object known = null;
            for (int i = 0; known == null && i < values.length; i++) {
                known = values[i].valueIn(row);
            }
            return known;
        };
    }

    private static Computation nullIfEqual(Computation[] pair) {
        return row -> {
            Object one = pair[0].valueIn(row);
            Object other = pair[1].valueIn(row);
            return one != null && other != null && Operands.compare(one, other) == 0 ? null : one;
        };
    }

    private static Computation extreme(Computation[] values, int direction) {
        return row -> {
            Object best = null;
            for (Computation each : values) {
                Object value = each.valueIn(row);
                if (value != null && (best == null || direction * Operands.compare(value, best) > 0)) {
                    best = value;
                }
            }
            return best;
        };
    }
}
