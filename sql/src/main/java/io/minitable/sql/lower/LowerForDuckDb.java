package io.minitable.sql.lower;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Variables;

/** The rewrites of this package, in the order in which they apply. */
public final class LowerForDuckDb {
    private LowerForDuckDb() {}

    /** A relation with the same columns, for which DuckDB gives the rows that PostgreSQL would give for this one. */
    public static Relation of(Relation relation) {
        Variables variables = Variables.forEmitter();
        Relation ordered = Trees.rewrite(new KeepElementOrder(variables).apply(relation), FilterLateralSides::rewrite);
        Relation drawn = Trees.containsScalar(ordered, PlanFunction.DRAW::is)
                ? Trees.rewrite(ordered, operator -> DrawForEachRow.rewrite(operator, variables))
                : ordered;
        Relation exact = Trees.rewrite(
                drawn, operator -> KeepOuterValues.rewrite(HoldFrameEdges.rewrite(operator, variables), variables));
        // A guard makes a subquery correlated, so the totals are split last.
        Relation guarded = Trees.rewrite(exact, operator -> GuardSubqueries.rewrite(operator, variables));
        Relation split = Trees.rewrite(guarded, SplitGrandTotals::rewrite);
        Relation decided = Trees.rewrite(split, new CountUnknowns(variables)::rewrite);
        return Trees.rewrite(decided, operator -> KeepEmptyTotals.rewrite(ExposeJoinKeys.rewrite(operator), variables));
    }

    /** Whether PostgreSQL gives these rows in an order, which {@link #of} keeps only if it sees where that comes from. */
    public static boolean hasOrder(Relation rows) {
        return new RowOrder(Variables.forEmitter(), true).placed(rows).isPresent();
    }
}
