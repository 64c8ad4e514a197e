package io.minitable.sql.lower;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a division, a logarithm, a root or a cast of text from the rows that an earlier test of its operand has decided.
 * PostgreSQL stops at that test, while
 * DuckDB evaluates the operands of {@code AND} and {@code OR} in any order, or all of them.
 *
 * <pre>
 * n &gt; 0 AND x / n &gt; 5  →  n &gt; 0 AND CASE WHEN n &gt; 0 IS FALSE THEN false ELSE x / n &gt; 5 END
 * </pre>
 */
public final class GuardFailures {
    /** Each guard repeats its tests, so a long chain would grow with its square. */
    private static final int MAX_TESTS = 4;

    /** Functions that fail for some values of their last argument. */
    private static final Set<String> PARTIAL = Set.of("/", "%", "ln", "log", "sqrt");

    private record Test(Scalar condition, Set<Variable> variables) {}

    private GuardFailures() {}

    /** The arguments to print for the call. */
    public static List<Scalar> argumentsOf(Call call) {
        if (!call.name().equals("and") && !call.name().equals("or")) {
            return call.arguments();
        }
        boolean decisive = call.name().equals("or");
        Scalar decided = new Constant(decisive, SqlType.BOOLEAN);
        List<Test> earlier = new ArrayList<>();
        List<Scalar> guarded = new ArrayList<>();
        for (Scalar operand : call.arguments()) {
            Set<Variable> atRisk = new HashSet<>();
            collectAtRisk(operand, atRisk);
            if (Scalars.contains(operand, PlanFunction.FAILURE::is)) {
                guarded.add(unlessDecided(
                        operand,
                        call.arguments().stream()
                                .filter(GuardFailures::cannotFail)
                                .map(test -> new Test(test, Set.of()))
                                .toList(),
                        decisive,
                        decided));
            } else if (atRisk.isEmpty()) {
                guarded.add(operand);
                if (Trees.isMovable(operand)) {
                    earlier.add(new Test(operand, Trees.variables(operand)));
                }
            } else if (mayBeJoinKey(operand)) {
                guarded.add(operand.map(side ->
                        unlessDecided(side, testsOf(side, earlier), decisive, new Constant(null, side.type()))));
            } else {
                guarded.add(unlessDecided(operand, testsOf(operand, earlier), decisive, decided));
            }
        }
        return guarded;
    }

    private static List<Test> testsOf(Scalar operand, List<Test> earlier) {
        Set<Variable> atRisk = new HashSet<>();
        collectAtRisk(operand, atRisk);
        return earlier.stream()
                .filter(test -> !atRisk.isEmpty() && atRisk.containsAll(test.variables))
                .limit(MAX_TESTS)
                .toList();
    }

    private static boolean cannotFail(Scalar test) {
        Set<Variable> atRisk = new HashSet<>();
        collectAtRisk(test, atRisk);
        return atRisk.isEmpty() && Trees.isMovable(test) && !Scalars.contains(test, PlanFunction.FAILURE::is);
    }

    /** Adds the variables for some of whose values the expression fails. */
    private static void collectAtRisk(Scalar scalar, Set<Variable> variables) {
        if ((scalar instanceof Call call && PARTIAL.contains(call.name()))
                || (scalar instanceof Cast cast
                        && cast.value().type().is(PgType.TEXT)
                        && Numbers.isNumber(cast.type()))) {
            variables.addAll(Trees.variables(scalar.children().getLast()));
        } else if (scalar instanceof Scalar.Subquery subquery) {
            Set<Variable> inside = new HashSet<>();
            Trees.operators(subquery.relation())
                    .forEach(operator -> operator.scalars().forEach(each -> collectAtRisk(each, inside)));
            inside.retainAll(Trees.outerVariables(subquery.relation()));
            variables.addAll(inside);
        }
        scalar.children().forEach(child -> collectAtRisk(child, variables));
    }

    /** Inside a {@code CASE}, it could not drive a hash join, so its sides are guarded instead. */
    private static boolean mayBeJoinKey(Scalar condition) {
        return condition instanceof Call call
                && call.name().equals("=")
                && call.arguments().stream()
                        .noneMatch(side -> Trees.variables(side).isEmpty());
    }

    private static Scalar unlessDecided(Scalar operand, List<Test> tests, boolean decisive, Scalar decided) {
        List<Scalar> parts = new ArrayList<>();
        for (Test test : tests) {
            parts.add(Scalars.call("is " + decisive, test.condition));
            parts.add(decided);
        }
        return parts.isEmpty() ? operand : new Call("case", Trees.append(parts, operand), operand.type());
    }
}
