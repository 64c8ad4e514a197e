package io.minitable.sql.compute;

import io.minitable.sql.function.Arguments;
import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.JavaBody;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.types.value.ValueOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Comparisons of any type. The choices and junctions have no bodies, since they must not compute all their operands. */
public final class LogicBodies {
    /** Floating numerics that are closer than this, relative to their size, are compared by their digits. */
    private static final double CLOSE = 1e-12;

    private LogicBodies() {}

    /** The order of two arguments that are not NULL. */
    private interface Order {
        int of(Arguments row, int one, int other);
    }

    static void register(JavaBody.Registrar registrar) {
        ordered(registrar, "=,<>,<,<=,>,>=(any, any)", (call, order) -> {
            IntPredicate holds = test(call.name());
            return row -> (row.isNull(0) || row.isNull(1)) ? null : holds.test(order.of(row, 0, 1));
        });
        ordered(registrar, "in(any, any...)", LogicBodies::among);
        ordered(
                registrar,
                "greatest,least(element...)",
                (call, order) -> extreme(order, call.name().equals("least") ? -1 : 1));
        registrar.implement("minitable_low,minitable_high(any)", row -> row.orNull(0));
        registrar.implement("num_nulls(any...)", LogicBodies::nullCount);
        registrar.implement("num_nonnulls(any...)", row -> row.count() - nullCount(row));
    }

    /** Whether a comparison holds, given the sign of the difference of its operands. */
    public static IntPredicate test(String operator) {
        boolean below = operator.contains("<");
        boolean equal = operator.contains("=");
        boolean above = operator.contains(">");
        return order -> order < 0 ? below : order == 0 ? equal : above;
    }

    private static void ordered(
            JavaBody.Registrar registrar, String signature, BiFunction<Call, Order, JavaBody> factory) {
        registrar.specialize(signature, call -> {
            SqlType type = call.arguments().getFirst().type();
            return CompareKeys.areNeeded(type)
                    ? null
                    : factory.apply(call, orderOf(type, call.type().is(PgType.BOOL)));
        });
    }

    private static Order orderOf(SqlType type, boolean isTest) {
        if (type.isFloatingNumeric() && isTest) {
            return (row, one, other) -> compareSettled(row.real(one), row.real(other));
        }
        return Coercions.isString(type.kind())
                ? (row, one, other) -> ValueOrder.compare(row.text(one), row.text(other))
                : (row, one, other) -> ValueOrder.compare(row.value(one), row.value(other));
    }

    /** The order of two floating numerics, which are equal if their first 15 digits are. */
    public static int compareSettled(double one, double other) {
        return one == other || !(Math.abs(one - other) <= CLOSE * Math.abs(other)) || Double.isInfinite(other)
                ? ValueOrder.compareReals(one, other)
                : NumericBodies.settled(one).compareTo(NumericBodies.settled(other));
    }

    private static JavaBody among(Call call, Order order) {
        Scalar operand = call.arguments().getFirst();
        List<Scalar> candidates = call.arguments().subList(1, call.arguments().size());
        if (candidates.stream().allMatch(candidate -> candidate instanceof Constant(String _, var _))) {
            Set<@Nullable Object> texts = new HashSet<>();
            candidates.forEach(candidate -> texts.add(((Constant) candidate).value()));
            return new JavaBody.Over(List.of(operand), row -> row.isNull(0) ? null : texts.contains(row.text(0)));
        }
        return row -> {
            for (int i = 1; i < row.count() && !row.isNull(0); i++) {
                if (!row.isNull(i) && order.of(row, 0, i) == 0) {
                    return true;
                }
            }
            return nullCount(row) > 0 ? null : false;
        };
    }

    private static JavaBody extreme(Order order, int direction) {
        return row -> {
            int best = 0;
            for (int i = 1; i < row.count(); i++) {
                best = row.isNull(best) || (!row.isNull(i) && direction * order.of(row, i, best) > 0) ? i : best;
            }
            return row.orNull(best);
        };
    }

    private static long nullCount(Arguments row) {
        long nulls = 0;
        for (int i = 0; i < row.count(); i++) {
            nulls += row.isNull(i) ? 1 : 0;
        }
        return nulls;
    }
}
