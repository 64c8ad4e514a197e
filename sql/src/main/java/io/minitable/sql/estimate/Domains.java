package io.minitable.sql.estimate;

import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import java.util.ArrayList;
import java.util.List;

/** Keeps a check from failing on a value that only the check makes, as in a half of the sample or with one more row. */
final class Domains {
    private Domains() {}

    /** The expression, but NULL where it would divide by zero or leave a function's domain. */
    static Scalar orNull(Scalar value) {
        return Trees.replace(value, part -> part instanceof Call call ? guarded(call) : part);
    }

    private static Scalar guarded(Call call) {
        int last = call.arguments().size() - 1;
        return switch (call.name()) {
            case "/", "%", "div" -> within(call, last, "{0} <> 0");
            case "sqrt" -> within(call, 0, "{0} >= 0");
            case "ln", "log" -> within(call, last, "{0} > 0");
            case "asin", "acos" -> within(call, 0, "{0} BETWEEN -1 AND 1");
            case "power" ->
                within(call, 0, "{0} > 0 OR ({1} = floor({1}) AND ({0} < 0 OR {1} >= 0)) OR ({0} = 0 AND {1} > 0)");
            default -> call;
        };
    }

    /** In the condition, {0} is the argument at that position and {1} the last. */
    private static Scalar within(Call call, int position, String condition) {
        List<Scalar> arguments = new ArrayList<>(call.arguments());
        Scalar argument = arguments.get(position);
        if (argument instanceof Constant || !Numbers.isNumber(argument.type())) {
            return call;
        }
        arguments.set(
                position,
                new Scalar.Raw(
                        "CASE WHEN " + condition + " THEN {0} END",
                        List.of(argument, arguments.getLast()),
                        argument.type()));
        return new Call(call.name(), arguments, call.type());
    }
}
