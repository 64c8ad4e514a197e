package io.minitable.sql.emit;

import io.minitable.sql.function.Literals;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.function.Function;

/** The entry to the emitter. What has no faithful translation is refused here with 0A000. */
public final class DuckDbSql {
    private DuckDbSql() {}

    /** A query whose columns are the relation's, in order. One with no columns gets a single NULL column. */
    public static String query(Relation relation) {
        Variables variables = Variables.forEmitter();
        Relation ordered = new KeepElementOrder(variables).apply(relation);
        Relation drawn = Trees.containsScalar(ordered, PlanFunction.DRAW::is)
                ? Trees.rewrite(ordered, operator -> DrawForEachRow.rewrite(operator, variables))
                : ordered;
        Relation exact = Trees.rewrite(
                drawn, operator -> KeepOuterValues.rewrite(HoldFrameEdges.rewrite(operator, variables), variables));
        // A guard makes a subquery correlated, so the totals are split last.
        Relation guarded = Trees.rewrite(exact, operator -> GuardSubqueries.rewrite(operator, variables));
        Relation split = Trees.rewrite(guarded, SplitGrandTotals::rewrite);
        return new ScalarPrinter(DuckDbSql::name)
                .relations()
                .print(Trees.rewrite(split, new CountUnknowns(variables)::rewrite));
    }

    /** An expression or aggregate, with {@code names} giving the SQL of each variable that it uses. */
    public static String scalar(Scalar scalar, Function<Variable, String> names) {
        return new ScalarPrinter(names).print(scalar);
    }

    /** Whether PostgreSQL gives these rows in an order, which {@link #query} keeps only if it sees where that comes from. */
    public static boolean hasOrder(Relation rows) {
        return new RowOrder(Variables.forEmitter(), true).placed(rows).isPresent();
    }

    /** What a variable is called in {@link #query}. */
    public static String name(Variable variable) {
        return "v" + variable.id();
    }

    public static String type(SqlType type) {
        return Literals.type(type);
    }
}
