package io.minitable.sql.lower;

import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Variables;
import java.util.List;

/**
 * Recursions whose rows have an order within each round, as from {@code unnest}. DuckDB streams the rounds in order, but not
 * the rows of one, so a limit that cuts a round must ask for {@link #first} rows.
 */
public final class OrderedRounds {
    /** A count of rows that no recursion reaches, and that does not yet stand for "no limit". */
    public static final long ALL = Long.MAX_VALUE - 1;

    private OrderedRounds() {}

    public static boolean areAt(Relation rows) {
        var order = new RowOrder(Variables.forEmitter(), true);
        return rows instanceof Recursion recursion
                && (order.placed(recursion.step()).isPresent()
                        || (!recursion.all() && order.placed(recursion.seed()).isPresent()));
    }

    /** Its first rows, in PostgreSQL's order, for which a sort without keys stands. No later round is computed. */
    public static Relation first(long count, Relation recursion) {
        return new Limit(new Sort(recursion, List.of()), count, 0);
    }
}
