package io.minitable.query.execute;

import io.minitable.duckdb.LoneRow;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.sql.function.LargeValues;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;

/**
 * Runs a final query whose read has given one row, such as {@code upper(name)} by key. Making a table for the row and
 * planning the query would take far longer than running it, so the row goes as parameters to a plan that is kept.
 */
final class LoneRowQuery {
    private LoneRowQuery() {}

    /** Whether the query gives at most one row for one, and its plan stays small: no hash table, sort or huge constant. */
    static boolean canRun(Relation query) {
        boolean isLight = switch (query) {
            case Relation.Raw _, Relation.Project _, Relation.Filter _, Relation.Limit _ -> true;
            case Relation.Aggregation total ->
                total.keys().isEmpty()
                        && total.groupingSets().isEmpty()
                        && total.aggregates().stream()
                                .allMatch(part -> Merge.in(part.value()).isPresent());
            default -> false;
        };
        return isLight
                && query.scalars().stream().noneMatch(scalar -> Scalars.contains(scalar, LoneRowQuery::isHeavy))
                && query.inputs().stream().allMatch(LoneRowQuery::canRun);
    }

    private static boolean isHeavy(Scalar part) {
        return part instanceof Scalar.Subquery || (part instanceof Scalar.Call call && LargeValues.builds(call));
    }

    static String sql(Relation query, LoneRow row) {
        Relation overRow = Trees.rewrite(
                query,
                operator -> operator instanceof Relation.Raw read
                        ? new Relation.Raw(row.relation(), read.columns())
                        : operator);
        return DuckDbSql.query(overRow);
    }
}
