package io.minitable.estimate;

import io.minitable.sql.function.Builtin;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Keeps a check from failing on a value that only the check makes, as in a half of the sample or with one more row. */
final class Domains {
    private static final Builtin NOT_ZERO = domain("not zero", "{0} <> 0", (x, _) -> x != 0);
    private static final Builtin NOT_NEGATIVE = domain("not negative", "{0} >= 0", (x, _) -> x >= 0);
    private static final Builtin POSITIVE = domain("positive", "{0} > 0", (x, _) -> x > 0);
    private static final Builtin UP_TO_ONE = domain("up to one", "{0} BETWEEN -1 AND 1", (x, _) -> Math.abs(x) <= 1);
    private static final Builtin BASE = domain(
            "a base",
            "{0} > 0 OR ({1} = floor({1}) AND ({0} < 0 OR {1} >= 0)) OR ({0} = 0 AND {1} > 0)",
            (base, power) -> base > 0 || (base < 0 ? power == Math.floor(power) : power >= 0));

    private Domains() {}

    /** The expression, but NULL where it would divide by zero or leave a function's domain. */
    static Scalar orNull(Scalar value) {
        return Trees.replace(value, part -> part instanceof Call call ? guarded(call) : part);
    }

    private static Scalar guarded(Call call) {
        int last = call.arguments().size() - 1;
        return switch (call.name()) {
            case "/", "%", "div" -> within(call, last, NOT_ZERO);
            case "sqrt" -> within(call, 0, NOT_NEGATIVE);
            case "ln", "log" -> within(call, last, POSITIVE);
            case "asin", "acos" -> within(call, 0, UP_TO_ONE);
            case "power" -> within(call, 0, BASE);
            default -> call;
        };
    }

    /** Its first argument where the condition holds, and elsewhere NULL. Its second is the last of the call that it guards. */
    private static Builtin domain(String name, String sql, BiPredicate<Double, Double> condition) {
        return Builtin.ofFinalStep(
                "only if " + name,
                true,
                call -> call.fill("CASE WHEN " + sql + " THEN {0} END"),
                _ -> row ->
                        Double.isNaN(row.real(0)) || condition.test(row.real(0), row.real(1)) ? row.value(0) : null);
    }

    private static Scalar within(Call call, int position, Builtin domain) {
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        Scalar argument = arguments.get(position);
        if (argument instanceof Constant || !Numbers.isNumber(argument.type())) {
            return call;
        }
        arguments.set(position, new Call(domain, List.of(argument, arguments.getLast()), argument.type()));
        return new Call(call.name(), arguments, call.type());
    }
}
