package io.minitable.lab.panel;

import io.minitable.core.Micros;
import java.util.List;

/**
 * One panel, in Minitable's SQL and in ClickHouse's. Both give the same ordered rows of text and integers, and have
 * {@code %1$s} for the table, and {@code %2$s} and {@code %3$s} for a window's bounds.
 */
record Panel(String name, String sql, String peerSql) {
    private static final long DAY_MICROS = 24 * 3600 * Micros.PER_SECOND;

    static final List<Panel> ALL = List.of(
            new Panel(
                    "count by language",
                    "SELECT language, count(*) FROM %1$s GROUP BY 1 ORDER BY 1",
                    "SELECT language, count() FROM %1$s GROUP BY 1 ORDER BY 1"),
            new Panel(
                    "hourly, moving 24 h",
                    "SELECT extract(epoch FROM hour)::bigint, n, total FROM (SELECT date_trunc('hour', fetched) AS hour,"
                            + " count(*) AS n, sum(bytes) AS total FROM %1$s WHERE status = 200 AND fetched >= '%2$s'"
                            + " AND fetched < '%3$s' GROUP BY 1) AS hours ORDER BY 1",
                    "SELECT toUnixTimestamp(toStartOfHour(fetched)), count(), sum(bytes) FROM %1$s WHERE status = 200"
                            + " AND fetched >= fromUnixTimestamp64Micro(%2$s) AND fetched < fromUnixTimestamp64Micro(%3$s)"
                            + " GROUP BY 1 ORDER BY 1"),
            new Panel(
                    "mean score by status",
                    "SELECT status, floor(avg(score) * 1e6)::bigint FROM %1$s GROUP BY 1 ORDER BY 1",
                    "SELECT status, toInt64(floor(avg(score) * 1e6)) FROM %1$s GROUP BY 1 ORDER BY 1"),
            new Panel(
                    "regular expression on the URL",
                    "SELECT count(*) FROM %1$s WHERE url ~ '/news/.*[.]pdf$'",
                    "SELECT count() FROM %1$s WHERE match(url, '/news/.*[.]pdf$')"),
            new Panel(
                    "top hosts",
                    "SELECT host, count(*) FROM %1$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
                    "SELECT host, count() FROM %1$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20"),
            new Panel(
                    "distinct hosts",
                    "SELECT count(DISTINCT host) FROM %1$s WHERE language = 'l2'",
                    "SELECT uniqExact(host) FROM %1$s WHERE language = 'l2'"),
            new Panel(
                    "median size",
                    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM %1$s WHERE language = 'l2'",
                    "SELECT quantileExactLow(0.5)(bytes) FROM %1$s WHERE language = 'l2'"));

    String sqlAt(long now) {
        return sql.formatted("pages", Micros.toInstant(now - DAY_MICROS), Micros.toInstant(now));
    }

    String peerSqlAt(long now) {
        return peerSql.formatted(ClickHouse.SAMPLE, now - DAY_MICROS, now);
    }
}
