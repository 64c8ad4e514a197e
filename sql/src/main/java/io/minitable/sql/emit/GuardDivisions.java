package io.minitable.sql.emit;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a division from the rows that an earlier test of its divisor has decided. PostgreSQL stops at that test, while
 * DuckDB evaluates the operands of {@code AND} and {@code OR} in any order, or all of them.
 *
 * <pre>
 * n &gt; 0 AND x / n &gt; 5  →  n &gt; 0 AND CASE WHEN n &gt; 0 IS FALSE THEN false ELSE x / n &gt; 5 END
 * </pre>
 */
final class GuardDivisions {
    /** Each division repeats its tests, so a long chain would grow with its square. */
    private static final int MAX_TESTS = 4;

    private record Test(Scalar condition, Set<Variable> variables) {}

    private GuardDivisions() {}

    /** The arguments to print for the call. */
    static List<Scalar> argumentsOf(Call call) {
        if (!call.name().equals("and") && !call.name().equals("or")) {
            return call.arguments();
        }
        List<Test> earlier = new ArrayList<>();
        List<Scalar> guarded = new ArrayList<>();
        for (Scalar operand : call.arguments()) {
            Set<Variable> divisors = new HashSet<>();
            collectDivisors(operand, divisors);
            if (divisors.isEmpty()) {
                guarded.add(operand);
                if (Trees.isMovable(operand)) {
                    earlier.add(new Test(operand, Trees.variables(operand)));
                }
            } else {
                List<Test> tests = earlier.stream()
                        .filter(test -> divisors.containsAll(test.variables))
                        .limit(MAX_TESTS)
                        .toList();
                guarded.add(unlessDecided(operand, tests, call.name().equals("or")));
            }
        }
        return guarded;
    }

    private static void collectDivisors(Scalar scalar, Set<Variable> variables) {
        if (scalar instanceof Call call
                && (call.name().equals("/") || call.name().equals("%"))) {
            variables.addAll(Trees.variables(call.arguments().getLast()));
        }
        scalar.children().forEach(child -> collectDivisors(child, variables));
    }

    private static Scalar unlessDecided(Scalar operand, List<Test> tests, boolean decisive) {
        List<Scalar> parts = new ArrayList<>();
        for (Test test : tests) {
            parts.add(Scalars.call("is " + decisive, test.condition));
            parts.add(new Constant(decisive, SqlType.BOOLEAN));
        }
        return parts.isEmpty() ? operand : new Call("case", Trees.append(parts, operand), SqlType.BOOLEAN);
    }
}
