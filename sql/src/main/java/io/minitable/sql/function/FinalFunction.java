package io.minitable.sql.function;

import com.google.common.collect.Maps;
import io.minitable.core.MinitableException;
import io.minitable.sql.compute.CastBodies;
import io.minitable.sql.compute.FloatBodies;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The functions with which rewrites merge, scale and check partial results. Users cannot call them, and only gateways compute them.
 * Unlike that of other calls, their SQL is not cast to their type, so they pass an {@link #UNROUNDED} total on as it is.
 */
@SuppressWarnings("ImmutableEnumChecker") // A function does not change once it is defined.
public enum FinalFunction {
    /** The value as the call's type. A double is rounded as it is, and not by its first 15 digits. */
    STORED(true, call -> call.fill(Literals.cast("{0}", call.type())), FinalFunction::stored),
    /** The same, but NULL if the type cannot hold it. */
    STORED_OR_NULL(true, call -> call.fill("TRY_" + Literals.cast("{0}", call.type())), FinalFunction::storedOrNull),
    /** A total times a constant weight. The product is a double unless the weight is a {@code bigint}. */
    SCALED(
            true,
            call -> call.fill("{0} * " + (call.argument(1).type().isInteger() ? call.constant(1) : "{1}")),
            _ -> null),
    /** A double under the name of an exact type, which only DuckDB can hold. Sums of such totals are rounded once. */
    UNROUNDED(true, call -> call.fill("{0}"), _ -> null),
    OR_ZERO(false, call -> call.fill("coalesce({0}, 0)"), _ -> null),
    OR_ELSE(false, call -> call.fill("coalesce({0}, {1})"), _ -> null),
    /** The quotient of two numbers as a double, or NULL if the divisor is zero. */
    RATIO(
            true,
            call -> call.fill("CAST({0} AS DOUBLE) / nullif({1}, 0)"),
            _ -> row -> row.real(1) == 0 ? null : row.real(0) / row.real(1)),
    /** The second argument if the first is true, and otherwise the third. */
    IF(
            false,
            call -> call.fill(
                    "CASE WHEN {0} THEN {1}" + (Scalars.isNull(call.argument(2)) ? "" : " ELSE {2}") + " END"),
            _ -> null),
    /** Whether two keys are of one group. DuckDB joins by hashing on this spelling. */
    SAME(false, call -> call.fill("{0} IS NOT DISTINCT FROM {1}"), _ -> null),
    /** A count, or a limit if that is known and lower. A limit below the third argument is disproved, and ignored. */
    AT_MOST(
            false,
            call -> call.fill(
                    "CASE WHEN {0} IS NOT NULL THEN least({0}, nullif(greatest(CAST({1} AS BIGINT), {2} - 1), {2} - 1)) END"),
            _ -> row -> row.isNull(0) || row.isNull(1) || (!row.isNull(2) && row.whole(1) < row.whole(2))
                    ? row.orNull(0)
                    : (Long) Math.min(row.whole(0), row.whole(1))),
    /** A sum of doubles. It fails as an overflow if that is not finite. */
    FINITE(
            true,
            call -> call.fill("CASE WHEN NOT isfinite({0}) THEN " + FloatArithmetic.OVERFLOW + " ELSE {0} END"),
            _ -> row -> FloatBodies.finite(row.real(0)));

    private static final Map<Builtin, FinalFunction> BY_FUNCTION =
            Maps.uniqueIndex(List.of(values()), each -> each.function);

    private final Builtin function;

    FinalFunction(boolean strict, Function<Invocation, String> sql, JavaBody.Factory java) {
        this.function =
                Builtin.ofFinalStep("final " + name().toLowerCase(Locale.ROOT).replace('_', ' '), strict, sql, java);
    }

    public Call call(SqlType type, Scalar... arguments) {
        return new Call(function, List.of(arguments), type);
    }

    /** Whether the expression is a call of this function. */
    public boolean is(Scalar scalar) {
        return scalar instanceof Call call && call.function().equals(function);
    }

    /** The expression in terms of ordinary functions, if it calls a function of rewrites that has no body for that reason. */
    public static Scalar expanded(Scalar scalar) {
        if (PlanFunction.COMPARE_DOUBLES.is(scalar)
                && scalar.children().getLast() instanceof Constant(String operator, var _)) {
            return new Call(
                    operator,
                    scalar.children().stream().limit(2).map(Numbers::asDouble).toList(),
                    scalar.type());
        }
        FinalFunction called =
                scalar instanceof Call call && call.function().needsGateway() ? BY_FUNCTION.get(call.function()) : null;
        if (called == null) {
            return scalar;
        }
        List<Scalar> arguments = scalar.children();
        Scalar first = arguments.getFirst();
        SqlType type = scalar.type();
        return switch (called) {
            case STORED, STORED_OR_NULL -> first.type().equals(type) ? expanded(first) : scalar;
            case SCALED -> new Call("*", List.of(first, arguments.getLast()), type);
            case OR_ZERO -> new Call("coalesce", List.of(first, new Constant(Folding.number(0, type), type)), type);
            case SAME -> new Call("not", List.of(new Call("is distinct from", arguments, type)), type);
            case OR_ELSE -> new Call("coalesce", arguments, type);
            case IF -> new Call("case", arguments, type);
            default -> scalar;
        };
    }

    private static @Nullable JavaBody stored(Call call) {
        SqlType from = call.arguments().getFirst().type();
        return Numbers.isNumber(call.type()) && (Numbers.isNumber(from) || from.is(PgType.BOOL))
                ? CastBodies.plain(from, call.type())
                : null;
    }

    private static @Nullable JavaBody storedOrNull(Call call) {
        JavaBody stored = stored(call);
        return stored == null
                ? null
                : row -> {
                    try {
                        return stored.apply(row);
                    } catch (MinitableException outOfRange) {
                        return null;
                    }
                };
    }
}
