package io.minitable.sample.query;

import static io.minitable.sample.query.SourceModel.SECOND;

import io.minitable.core.Micros;
import io.minitable.core.TableSchema;
import io.minitable.planner.FirstRead;
import io.minitable.protocol.PartialQuery;
import io.minitable.sql.fragment.Fragments;
import java.util.List;
import java.util.Random;

/** Partial queries over the table of {@link SourceModel}. */
final class Panels {
    private static final String TOTALS =
            "count(*), count(bytes), sum(bytes) FILTER (WHERE bytes > 900), sum(price) FROM t";

    /** {@code $from} and {@code $to} are times, {@code $micros} a commit timestamp, and {@code $last} a number column. */
    private static final List<String> SQL = List.of(
            "SELECT language, url, bytes, fetched, score, price, _commit_ts FROM t",
            "SELECT language, " + TOTALS + " GROUP BY 1",
            "SELECT language, " + TOTALS + " WHERE fetched >= $from GROUP BY 1",
            "SELECT date_trunc('minute', fetched), " + TOTALS + " WHERE fetched BETWEEN $from AND $to GROUP BY 1",
            "SELECT count(*), sum($last) FROM t WHERE language = 'l1' AND bytes < 100 AND _commit_ts < $micros",
            "SELECT language, min(bytes), max(url) FILTER (WHERE price > 0) FROM t WHERE fetched < $to GROUP BY 1",
            "SELECT language, sum(score) FROM t GROUP BY 1",
            // These two fail exactly when a row in scope has no bytes.
            "SELECT count(*) FROM t WHERE (CASE WHEN bytes = 0 THEN 'none' ELSE '1' END)::int = 1",
            "SELECT bytes % 10, sum(1000 / bytes) FROM t WHERE fetched < $to GROUP BY 1 ORDER BY 1 LIMIT 4",
            "SELECT max(_commit_ts) FROM t",
            "SELECT language, bytes % 20, max(_commit_ts), sum(price::float8 + 200), " + TOTALS + " GROUP BY 1, 2",
            "SELECT DISTINCT language, bytes > 500 FROM t",
            "SELECT url, bytes FROM t WHERE fetched >= $from ORDER BY bytes DESC, url LIMIT 7",
            "SELECT DISTINCT ON (language) language, url FROM t ORDER BY language, price, url",
            "SELECT part, count(*) FROM t, unnest(string_to_array(url, '1')) part GROUP BY 1",
            "SELECT language, sum(score) FILTER (WHERE score < 1e16) FROM t WHERE language = 'l1' OR bytes > 300 GROUP BY 1");

    static final int COUNT = SQL.size();
    static final PartialQuery LISTING = of(SQL.getFirst());

    private Panels() {}

    /** A panel as a dashboard would send it at {@code now}. Windows mostly move with the time, and sometimes jump. */
    static PartialQuery panel(int number, long now, int columnCount, Random random) {
        long end = now / SECOND * SECOND + SECOND * (random.nextInt(10) == 0 ? random.nextInt(4000) - 2000 : 0);
        var source = new SourceModel(random);
        while (source.schema().columns().size() < columnCount) {
            source.addColumn();
        }
        return of(
                SQL.get(number)
                        .replace("$from", "'" + Micros.toInstant(end - 600 * SECOND) + "'")
                        .replace("$to", "'" + Micros.toInstant(end) + "'")
                        .replace("$micros", Long.toString(end))
                        .replace("$last", source.schema().columns().getLast().name()),
                source.schema());
    }

    /** What the shards are asked for a query on the table {@code t}. */
    static PartialQuery of(String sql) {
        return of(sql, new SourceModel(new Random(0)).schema());
    }

    static PartialQuery of(String sql, TableSchema schema) {
        return Fragments.encode(FirstRead.of(sql, schema));
    }
}
