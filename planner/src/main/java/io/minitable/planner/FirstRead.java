package io.minitable.planner;

import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.PushFiltersDown;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Variables;
import java.time.Instant;

/** Plans a query on one table without a cluster. */
public final class FirstRead {
    private FirstRead() {}

    /** What the shards of a whole sample are first asked. */
    public static Fragment of(String sql, TableSchema schema) {
        BoundQuery query =
                Binder.bindQuery(Parser.parseQuery(sql), new LoneTable(schema, Instant.EPOCH), Parameters.NONE);
        return of(query.relation(), query.variables());
    }

    public static Fragment of(Relation query, Variables variables) {
        Plan plan = Plan.of(PushFiltersDown.apply(query), variables, _ -> new Origin.Sample(Rate.WHOLE));
        return ((Read.Partial) plan.reads().getFirst()).fragment();
    }
}
