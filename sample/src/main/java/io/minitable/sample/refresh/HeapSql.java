package io.minitable.sample.refresh;

import static java.util.stream.Collectors.joining;

import io.minitable.engine.query.PartialSql;
import io.minitable.protocol.PartialAggregate.Function;
import io.minitable.protocol.PartialQuery;
import io.minitable.sample.refresh.Totals.Total;
import io.minitable.sample.store.SignedPart;
import java.util.ArrayList;
import java.util.List;

/**
 * The statements that feed {@link HeapCells}. Their columns are the groups, a time if there is a window, a sign, and the
 * totals without their sign. Planning is most of a refresh's cost, so they are as flat and short as they can be.
 */
record HeapSql(PartialQuery query, Totals totals) {
    /**
     * A row for each group and sign, and each time outside the inner window. Each part is totalled apart, so that the
     * scan of a base has no sign to group by.
     */
    String totalled(List<SignedPart> parts, Reach reach) {
        return parts.stream().map(part -> totalled(part, reach)).collect(joining(" UNION ALL "));
    }

    private String totalled(SignedPart part, Reach reach) {
        List<String> columns = keys(part, CellSql.edge(reach.inner()));
        int keyCount = columns.size() - (part.onlyAdded() ? 1 : 0);
        totals.totals().forEach(total -> columns.add(total.function() + "(" + total.input() + ")"));
        return select(columns, part, reach) + PartialSql.groupBy(keyCount);
    }

    /** A row for each signed row. For a few hundred, that costs half as much as setting up a grouping. */
    String listed(SignedPart part, Reach reach) {
        List<String> columns = keys(part, query.getWindow().getExpression());
        totals.totals().forEach(total -> columns.add(ofOneRow(total)));
        return select(columns, part, reach);
    }

    /** A count is given as any whole number. */
    private static String ofOneRow(Total total) {
        if (total.function() == Function.SUM) {
            return total.input() + "::" + total.type();
        }
        return total.input().equals("*") ? "1" : "(" + total.input() + " NOTNULL)::INT";
    }

    private List<String> keys(SignedPart part, String time) {
        List<String> keys = new ArrayList<>(query.getOutputsList());
        if (query.hasWindow()) {
            keys.add(time);
        }
        keys.add(part.onlyAdded() ? "1" : "_sign");
        return keys;
    }

    private String select(List<String> columns, SignedPart part, Reach reach) {
        return "SELECT " + String.join(", ", columns) + " "
                + totals.withArguments(part.where(PartialSql.condition(reach.widen(query))));
    }
}
