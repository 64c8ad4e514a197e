package io.minitable.query.execute;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans typical panels on a made-up table when a gateway starts. Its first minute has only new shapes, and until the JVM has loaded and
 * compiled the planner each of them takes many times as long.
 */
final class PlanRehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(PlanRehearsal.class);

    /** A cluster whose samples are all smaller has few analysts to wait for it. */
    private static final long LARGE_ROWS = 1_000_000;

    private static final int ROUNDS = 100;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("ts", ColumnType.TIMESTAMPTZ),
                    Column.of("kind", ColumnType.TEXT),
                    Column.of("size", ColumnType.INTEGER),
                    Column.of("score", ColumnType.DOUBLE),
                    Column.of("price", ColumnType.numeric(10, 2))),
            "id");

    /** {@code #} stands for the table and a window. */
    private static final String PANELS = """
            SELECT floor(extract(epoch FROM ts) / 60) * 60, kind, count(*) # AND kind IN ('a', 'b') GROUP BY 1, 2 ORDER BY 1
            SELECT 100.0 * count(*) FILTER (WHERE size > 9) / nullif(count(*), 0), round(avg(price), 2), max(score) #
            SELECT date_trunc('day', ts), count(DISTINCT kind), percentile_cont(0.9) WITHIN GROUP (ORDER BY size) # GROUP BY 1
            SELECT lower(kind), sum(size) / 1e3 AS total # AND kind LIKE '%a%' GROUP BY 1 HAVING avg(score) > 1 ORDER BY total DESC LIMIT 9
            SELECT to_char(ts, 'YYYY-MM'), sum(CASE WHEN size < 9 THEN price ELSE 0 END), count(*) / sum(count(*)) OVER () # GROUP BY 1
            WITH top AS (SELECT kind # GROUP BY 1 ORDER BY count(*) DESC LIMIT 5) SELECT ts::date, kind, count(*) FROM t JOIN top USING (kind) GROUP BY 1, 2
            SELECT id, coalesce(kind, '') # ORDER BY ts DESC LIMIT 99
            """;

    private PlanRehearsal() {}

    /** Takes a background thread for a few seconds, if the cluster has a large sample. */
    static void beginIfWorthIt(Environment environment, Cluster cluster, WatermarkReader watermarks) {
        var _ = watermarks
                .read(List.of(), TIMEOUT)
                .thenCompose(first -> {
                    List<Catalog.Table> sampled = first.catalog().tables().stream()
                            .filter(table -> !table.sampleRates().isEmpty())
                            .toList();
                    return watermarks
                            .readAtLeast(sampled.stream().map(Catalog.Table::id).toList(), 0, TIMEOUT)
                            .thenApply(reading -> sampled.stream().anyMatch(table -> isLarge(table, reading)));
                })
                .thenCompose(isWorthIt -> isWorthIt
                        ? environment
                                .newBackgroundWorker("gateway-rehearsal", 1)
                                .run(() -> run(ROUNDS))
                        : Futures.done())
                .exceptionally(failure -> {
                    LOG.info("The planner was not rehearsed: {}", failure.toString());
                    return null;
                });
    }

    private static boolean isLarge(Catalog.Table table, WatermarkReading reading) {
        return table.sampleRates().stream()
                .anyMatch(rate ->
                        reading.isReady(table.id(), rate) && reading.approximateRows(table.id(), rate) >= LARGE_ROWS);
    }

    /** Returns how many plans were made. */
    static int run(int rounds) {
        var names = new FixedNamespace(List.of(new Table.Stored("t", 1, SCHEMA)), ZoneOffset.UTC, Instant.EPOCH);
        var state = Catalog.EMPTY.state().toBuilder();
        state.addTablesBuilder()
                .setId(1)
                .setName("t")
                .setSchema(Messages.of(SCHEMA))
                .addSampleRates("1%");
        var catalog = new Catalog(state.build());
        ReadSettings settings = ReadSettings.DEFAULTS.withSample(Rate.parse("1%"));
        int plans = 0;
        for (int round = 0; round < rounds; round++) {
            for (String panel : PANELS.replace(
                            "#", "FROM t WHERE ts BETWEEN '2027-01-07T00:00:00Z' AND TIMESTAMP '2027-01-08 00:00:00'")
                    .lines()
                    .toList()) {
                BoundQuery bound = Binder.bindQuery(Parser.parseQuery(panel), names, Parameters.NONE);
                QueryShape.Instance shaped = QueryShape.of(bound.relation());
                Function<Relation, PreparedQuery> preparer = relation -> PreparedQuery.of(
                        new BoundQuery(relation, List.of(), bound.variables().copy()),
                        settings,
                        catalog,
                        Dimensions.NONE,
                        false);
                plans += GenericPlan.of(
                                        () -> preparer.apply(shaped.shape().relation()),
                                        preparer.apply(bound.relation()),
                                        shaped.times())
                                .isPresent()
                        ? 1
                        : 0;
            }
        }
        return plans;
    }
}
