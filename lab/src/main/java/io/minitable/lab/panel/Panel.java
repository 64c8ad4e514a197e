package io.minitable.lab.panel;

import io.minitable.core.Micros;
import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialAggregate.Function;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import java.util.List;

/**
 * One panel, as a shard gets it and as ClickHouse's SQL. Both give the same ordered rows of text and integers.
 *
 * @param peerSql has {@code %1$s} for the table, and {@code %2$s} and {@code %3$s} for a window's bounds
 */
record Panel(String name, PartialQuery query, String peerSql) {
    private static final long DAY_MICROS = 24 * 3600 * Micros.PER_SECOND;
    private static final PartialAggregate COUNT = PartialAggregate.getDefaultInstance();

    static final List<Panel> ALL = List.of(
            new Panel(
                    "count by language",
                    grouped("FROM partial ORDER BY 1", "c2")
                            .addAggregates(COUNT)
                            .build(),
                    "SELECT language, count() FROM %1$s GROUP BY 1 ORDER BY 1"),
            new Panel(
                    "hourly, moving 24 h",
                    grouped("SELECT epoch_us(p0) // 1000000, p1, p2 FROM partial ORDER BY 1", "date_trunc('hour', c5)")
                            .addAggregates(COUNT)
                            .addAggregates(sum("c4"))
                            .setFilter("c3 = 200")
                            .setWindow(TimeWindow.newBuilder().setExpression("c5"))
                            .build(),
                    "SELECT toUnixTimestamp(toStartOfHour(fetched)), count(), sum(bytes) FROM %1$s WHERE status = 200"
                            + " AND fetched >= fromUnixTimestamp64Micro(%2$s) AND fetched < fromUnixTimestamp64Micro(%3$s)"
                            + " GROUP BY 1 ORDER BY 1"),
            new Panel(
                    "mean score by status",
                    grouped("SELECT p0, floor(p2 / p1 * 1e6)::BIGINT FROM partial ORDER BY 1", "c3")
                            .addAggregates(COUNT.toBuilder().setArgument("c6"))
                            .addAggregates(sum("c6"))
                            .build(),
                    "SELECT status, toInt64(floor(avg(score) * 1e6)) FROM %1$s GROUP BY 1 ORDER BY 1"),
            new Panel(
                    "regular expression on the URL",
                    grouped("")
                            .addAggregates(COUNT)
                            .setFilter("contains(c0, '/news/') AND contains(c0, 'pdf')"
                                    + " AND regexp_matches(c0, '(?s)/news/.*[.]pdf$')")
                            .build(),
                    "SELECT count() FROM %1$s WHERE match(url, '/news/.*[.]pdf$')"),
            new Panel(
                    "top hosts",
                    grouped("FROM partial ORDER BY 2 DESC, 1 LIMIT 20", "c1")
                            .addAggregates(COUNT)
                            .build(),
                    "SELECT host, count() FROM %1$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"),
            new Panel(
                    "distinct hosts",
                    grouped("SELECT count(*) FROM partial", "c1")
                            .addAggregates(COUNT)
                            .setFilter("c2 = 'l2'")
                            .build(),
                    "SELECT uniqExact(host) FROM %1$s WHERE language = 'l2'"),
            new Panel(
                    "median size",
                    grouped(
                                    "SELECT min(p0) FROM (SELECT p0, sum(p1) OVER (ORDER BY p0) AS up_to, sum(p1) OVER () AS n"
                                            + " FROM partial) WHERE up_to > n // 2",
                                    "c4")
                            .addAggregates(COUNT)
                            .setFilter("c2 = 'l2'")
                            .build(),
                    "SELECT quantileExact(0.5)(bytes) FROM %1$s WHERE language = 'l2'"));

    private static PartialQuery.Builder grouped(String finish, String... groups) {
        return PartialQuery.newBuilder()
                .setAggregated(true)
                .addAllOutputs(List.of(groups))
                .setFinish(finish);
    }

    private static PartialAggregate sum(String argument) {
        return PartialAggregate.newBuilder()
                .setFunction(Function.SUM)
                .setArgument(argument)
                .build();
    }

    PartialQuery queryAt(long now) {
        PartialQuery.Builder moved = query.toBuilder();
        if (query.hasWindow()) {
            moved.getWindowBuilder().setFromMicros(now - DAY_MICROS).setToMicros(now);
        }
        return moved.build();
    }

    /** The same query in a shape that a shard has not seen. */
    PartialQuery disguisedAt(long now) {
        String filter = query.getFilter().isEmpty() ? "true" : query.getFilter();
        return queryAt(now).toBuilder()
                .setFilter(filter + " AND " + now + " > 0")
                .build();
    }

    String peerSqlAt(long now, String table) {
        return peerSql.formatted(table, now - DAY_MICROS, now);
    }
}
