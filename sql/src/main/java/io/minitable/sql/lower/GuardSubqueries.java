package io.minitable.sql.lower;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a subquery that can fail from the rows for which {@code CASE} or {@code coalesce} does not reach it. DuckDB turns
 * a subquery into a join, which runs for every row before the choice is made. So the choice becomes a column of the
 * operator's input, and the subquery has no rows unless it is chosen.
 *
 * <pre>
 * SELECT CASE WHEN n &gt; 0 THEN (SELECT x / n FROM u) END FROM t
 *   →  SELECT CASE WHEN branch = 0 THEN (SELECT x / n FROM u WHERE branch = 0) END
 *      FROM (SELECT *, CASE WHEN n &gt; 0 THEN 0 ELSE 1 END AS branch FROM t)
 * </pre>
 */
public final class GuardSubqueries {

    private final Variables variables;

    /** Only an operator with one input has a place for more columns. Elsewhere a choice is repeated. */
    private final boolean addsColumns;

    /** Each may use those before it. */
    private final List<Binding> added = new ArrayList<>();

    private GuardSubqueries(Variables variables, boolean addsColumns) {
        this.variables = variables;
        this.addsColumns = addsColumns;
    }

    static Relation rewrite(Relation operator, Variables variables) {
        if (operator.scalars().stream().noneMatch(GuardSubqueries::isAtRisk)) {
            return operator;
        }
        var guards = new GuardSubqueries(variables, operator.inputs().size() == 1);
        Relation guarded = operator.map(input -> input, scalar -> guards.guard(scalar, Constant.TRUE));
        return Widening.hidden(operator, guarded.map(input -> Widening.with(input, guards.added), scalar -> scalar));
    }

    /** PostgreSQL computes the expression only in the rows where {@code reached} is true. */
    private Scalar guard(Scalar scalar, Scalar reached) {
        if (!isAtRisk(scalar) || (!addsColumns && Scalars.isVolatile(scalar))) {
            return scalar;
        }
        return switch (scalar) {
            case Call call when call.name().equals("case") -> choice(call.arguments(), call.type(), reached);
            case Call call when call.name().equals("coalesce") -> firstValue(call.arguments(), call.type(), reached);
            case Call call ->
                new Call(call.name(), GuardFailures.argumentsOf(call), call.type()).map(each -> guard(each, reached));
            case Subquery subquery ->
                onlyWhere(
                        reached,
                        subquery.map(
                                operand -> canFail(operand) ? nullUnless(reached, guard(operand, reached)) : operand));
            // A lambda's parameters mean nothing outside it.
            case Scalar.Raw raw
            when raw.template().contains("lambda ") ->
                raw.map(operand -> Scalars.usesLambdaParameter(operand) ? operand : guard(operand, reached));
            default -> scalar.map(operand -> guard(operand, reached));
        };
    }

    /** The parts are conditions with their results, and then the result for the other rows. */
    private Scalar choice(List<Scalar> parts, SqlType type, Scalar reached) {
        if (IntStream.range(1, parts.size()).noneMatch(index -> isAtRisk(parts.get(index)))) {
            List<Scalar> guarded = new ArrayList<>(parts);
            guarded.set(0, guard(parts.getFirst(), reached));
            return new Call("case", guarded, type);
        }
        // A later condition that is at risk needs a guard itself, so it starts a choice inside the last result.
        int branches = 1;
        while (2 * branches + 1 < parts.size() && !isAtRisk(parts.get(2 * branches))) {
            branches++;
        }
        List<Scalar> numbered = new ArrayList<>();
        for (int index = 0; index < branches; index++) {
            numbered.add(guard(parts.get(2 * index), reached));
            numbered.add(Scalars.integer(index));
        }
        numbered.add(Scalars.integer(branches));
        Scalar branch = column(nullUnless(reached, new Call("case", numbered, SqlType.INTEGER)));
        List<Scalar> guarded = new ArrayList<>();
        for (int index = 0; index < branches; index++) {
            Scalar taken = Scalars.call("=", branch, Scalars.integer(index));
            guarded.add(taken);
            guarded.add(guard(parts.get(2 * index + 1), taken));
        }
        List<Scalar> rest = parts.subList(2 * branches, parts.size());
        guarded.add(guard(
                rest.size() == 1 ? rest.getFirst() : new Call("case", rest, type),
                Scalars.call("=", branch, Scalars.integer(branches))));
        return new Call("case", guarded, type);
    }

    private Scalar firstValue(List<Scalar> operands, SqlType type, Scalar reached) {
        List<Scalar> before = new ArrayList<>(List.of(guard(operands.getFirst(), reached)));
        for (Scalar operand : operands.subList(1, operands.size())) {
            if (isAtRisk(operand)) {
                Scalar found = column(nullUnless(reached, new Call("coalesce", before, type)));
                Scalar missing = column(Scalars.and(List.of(reached, Scalars.call("is null", found))));
                before = new ArrayList<>(List.of(found, guard(operand, missing)));
            } else {
                before.add(operand);
            }
        }
        return new Call("coalesce", before, type);
    }

    private Scalar column(Scalar value) {
        if (!addsColumns) {
            return value;
        }
        added.add(variables.bind("choice", value));
        return added.getLast().variable();
    }

    static Scalar nullUnless(Scalar condition, Scalar value) {
        return condition.equals(Constant.TRUE)
                ? value
                : new Call("case", List.of(condition, value, new Constant(null, value.type())), value.type());
    }

    private static Scalar onlyWhere(Scalar reached, Subquery subquery) {
        if (reached.equals(Constant.TRUE) || !canFail(subquery)) {
            return subquery;
        }
        Relation guarded = onlyWhere(reached, subquery.relation());
        return subquery.withRelation(mayHaveTooManyRows(subquery) ? filtered(guarded, reached) : guarded);
    }

    private static Relation onlyWhere(Scalar reached, Relation rows) {
        if (hasOwnOrder(rows)) {
            return rows;
        }
        Relation operator = Trees.mapChildren(rows, child -> onlyWhere(reached, child));
        if (operator.scalars().stream().noneMatch(GuardSubqueries::canFail)) {
            return operator;
        }
        return operator.map(
                input -> filtered(input, reached),
                scalar -> operator instanceof Values ? nullUnless(reached, scalar) : scalar);
    }

    /**
     * Whether it uses no outer row, and has rows in an order that DuckDB keeps only by streaming them. A guard below would make them
     * correlated, and scramble them. So such a part can fail though no row reaches it.
     */
    public static boolean hasOwnOrder(Relation rows) {
        return Trees.contains(rows, GuardSubqueries::makesOrder)
                && Trees.outerVariables(rows).isEmpty();
    }

    private static boolean makesOrder(Relation operator) {
        return switch (operator) {
            case Relation.Unnest _, Relation.Recursion _, Relation.SetOperation _, Relation.Windowing _, Sort _ -> true;
            case Values values -> values.rows().size() > 1;
            default -> false;
        };
    }

    /** The filter goes under a sort, whose order it would not keep. */
    static Relation filtered(Relation relation, Scalar condition) {
        return switch (relation) {
            case Limit limit
            when !(limit.input() instanceof Sort) && hasOwnOrder(limit) -> new Filter(relation, condition);
            case Project _, Sort _, Limit _ -> relation.map(input -> filtered(input, condition), scalar -> scalar);
            case Filter filter when filter.condition().equals(condition) -> filter;
            default -> new Filter(relation, condition);
        };
    }

    private static boolean isAtRisk(Scalar scalar) {
        return Scalars.contains(scalar, part -> part instanceof Subquery && canFail(part));
    }

    private static boolean canFail(Scalar scalar) {
        return Scalars.contains(
                scalar,
                part -> part instanceof Subquery subquery
                        ? mayHaveTooManyRows(subquery) || canFail(subquery.relation())
                        : Scalars.mayFailItself(part));
    }

    private static boolean canFail(Relation relation) {
        return relation.scalars().stream().anyMatch(GuardSubqueries::canFail)
                || relation.inputs().stream().anyMatch(GuardSubqueries::canFail);
    }

    private static boolean mayHaveTooManyRows(Subquery subquery) {
        return subquery.kind() == Scalar.SubqueryKind.SCALAR && !hasAtMostOneRow(subquery.relation());
    }

    static boolean hasAtMostOneRow(Relation relation) {
        return switch (relation) {
            case Aggregation aggregation ->
                aggregation.keys().isEmpty() && aggregation.groupingSets().isEmpty();
            case Limit limit -> limit.count() <= 1;
            case Values values -> values.rows().size() <= 1;
            case Project _, Filter _, Sort _ ->
                hasAtMostOneRow(relation.inputs().getFirst());
            default -> false;
        };
    }
}
