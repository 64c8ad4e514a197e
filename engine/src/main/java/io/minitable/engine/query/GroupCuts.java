package io.minitable.engine.query;

import static java.util.stream.Collectors.joining;

import io.minitable.engine.EngineSession;
import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialQuery;
import java.util.stream.IntStream;

/** The SQL for a partial query's {@code cut}, which leaves out some of its groups. */
public final class GroupCuts {
    private static final String WANTED = "wanted";

    private GroupCuts() {}

    /** The groups that the query asks for, among those of a statement. Call it outside a transaction. */
    public static String apply(EngineSession session, PartialQuery query, String groups) {
        return switch (query.getCutCase()) {
            case LEADERS -> leaders(query.getLeaders(), groups);
            case ONLY_GROUPS -> {
                session.replace(WANTED, query.getOnlyGroups());
                String same = IntStream.range(0, query.getOutputsCount())
                        .mapToObj(i -> "g.p" + i + " IS NOT DISTINCT FROM w.p" + i)
                        .collect(joining(" AND "));
                yield "FROM (" + groups + ") AS g SEMI JOIN " + WANTED + " AS w ON " + same;
            }
            case FINISH_NEEDS, CUT_NOT_SET -> groups;
        };
    }

    private static String leaders(Leaders leaders, String groups) {
        return "SELECT *, row_number() OVER (%1$s) = %2$d FROM (FROM (%3$s) %1$s LIMIT %2$d)"
                .formatted("ORDER BY p" + leaders.getColumn() + " DESC NULLS FIRST", leaders.getCount(), groups);
    }
}
