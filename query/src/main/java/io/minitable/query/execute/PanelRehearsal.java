package io.minitable.query.execute;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs typical panels on a few of the cluster's own sampled rows when a gateway starts. Until the JVM has loaded and compiled their way, from the
 * parser to the merged groups and the last row, each of its first panels would take many times as long.
 */
final class PanelRehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(PanelRehearsal.class);

    /** A cluster whose samples are all smaller has few analysts to wait for it. */
    private static final long LARGE_ROWS = 1_000_000;

    private static final long MOST_ROWS = 50_000;
    private static final int MOST_DIMENSIONS = 16;
    private static final int ROUNDS = 300;
    private static final int ROUNDS_A_SHAPE = 6;
    private static final Duration LONGEST = Duration.ofMinutes(2);

    /** It ends once analysts have had so many panels, which do the rest. */
    private static final int REAL_PANELS = 20;

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** Columns of several types, made of the one that every table has. */
    private static final String ROWS = """
            (SELECT _commit_ts AS id, to_timestamp(_commit_ts % 9000) AS ts, CASE _commit_ts % 3 WHEN 0 THEN 'a' WHEN 1 THEN 'b' ELSE 'c' END AS kind,
                (_commit_ts % 997)::int AS size, (_commit_ts % 89)::float8 AS score, _commit_ts % 83 * 0.01 AS price FROM t) made""";

    /** {@code #} stands for the rows in a window, and {@code @} for all of them. */
    private static final String PANELS = """
            SELECT floor(extract(epoch FROM ts) / 60) * 60, kind, count(*) # AND kind IN ('a', 'b') GROUP BY 1, 2 ORDER BY 1
            SELECT 100.0 * count(*) FILTER (WHERE size > 9) / nullif(count(*), 0), round(avg(price), 2), max(score) #
            SELECT date_trunc('day', ts), count(DISTINCT id % 9973), percentile_cont(0.9) WITHIN GROUP (ORDER BY size) # GROUP BY 1
            SELECT lower(kind), sum(size) / 1e3 AS total # AND kind LIKE '%a%' GROUP BY 1 HAVING avg(score) > 1 ORDER BY total DESC LIMIT 9
            SELECT to_char(ts, 'YYYY-MM'), sum(CASE WHEN size < 9 THEN price ELSE 0 END), count(*) / sum(count(*)) OVER () # GROUP BY 1
            WITH top AS (SELECT kind # GROUP BY 1 ORDER BY count(*) DESC LIMIT 5) SELECT ts::date, kind, count(*) FROM @ JOIN top USING (kind) GROUP BY 1, 2
            SELECT id, coalesce(kind, '') # ORDER BY ts DESC LIMIT 99
            """;

    private PanelRehearsal() {}

    /** Takes a thread for some seconds, if the cluster has a large sample. {@code panels} counts those that the runner has run. */
    static void beginIfWorthIt(
            Environment environment, WatermarkReader watermarks, QueryRunner runner, LongSupplier panels) {
        var _ = watermarks
                .read(List.of(), TIMEOUT)
                .thenCompose(first -> {
                    List<Catalog.Table> sampled = first.catalog().tables().stream()
                            .filter(table -> !table.sampleRates().isEmpty())
                            .toList();
                    return watermarks
                            .readAtLeast(sampled.stream().map(Catalog.Table::id).toList(), 0, TIMEOUT)
                            .thenCompose(reading -> sampled.stream()
                                    .filter(table -> readyRates(table, reading)
                                            .anyMatch(rate -> reading.approximateRows(table.id(), rate) >= LARGE_ROWS))
                                    .findFirst()
                                    .map(table -> {
                                        Worker worker = environment.newWorker("gateway-rehearsal", 2);
                                        return CompletableFuture.allOf(
                                                worker.run(() -> readDimensions(reading.catalog(), runner)),
                                                worker.run(() ->
                                                        rehearse(table, fewRowsOf(table, reading), runner, panels)));
                                    })
                                    .orElseGet(Futures::done));
                })
                .exceptionally(failure -> {
                    LOG.info("No panels were rehearsed: {}", failure.toString());
                    return null;
                });
    }

    private static Stream<Rate> readyRates(Catalog.Table table, WatermarkReading reading) {
        return table.sampleRates().stream().filter(rate -> reading.isReady(table.id(), rate));
    }

    private static Rate fewRowsOf(Catalog.Table table, WatermarkReading reading) {
        Rate rate = readyRates(table, reading).min(Comparator.naturalOrder()).orElseThrow();
        while (reading.approximateRows(table.id(), rate) > MOST_ROWS) {
            rate = new Rate(rate.percent().movePointLeft(1));
        }
        return rate;
    }

    private static void rehearse(Catalog.Table table, Rate rate, QueryRunner runner, LongSupplier panels) {
        Stopwatch time = Stopwatch.createStarted();
        Multiset<String> outcomes = TreeMultiset.create();
        IntStream.range(0, ROUNDS)
                .boxed()
                .flatMap(PanelRehearsal::panelsOf)
                .takeWhile(_ ->
                        time.elapsed().compareTo(LONGEST) < 0 && panels.getAsLong() < outcomes.size() + REAL_PANELS)
                .forEach(panel -> outcomes.add(outcomeOf(panel, table, rate, runner)));
        LOG.info("Rehearsed panels for {}: {}", time, outcomes);
    }

    /** Their window moves with each round, and every few rounds they have a new threshold. */
    static Stream<String> panelsOf(int round) {
        String window = "FROM @ WHERE ts BETWEEN '%s' AND TIMESTAMP '1970-01-02 00:00:00' AND size > %d"
                .formatted(Instant.ofEpochSecond(round), round / ROUNDS_A_SHAPE);
        return PANELS.lines().map(panel -> panel.replace("#", window).replace("@", ROWS));
    }

    /** A tablet server starts its engine at its first exact query, and for those seconds every panel that joins a dimension would wait. */
    private static void readDimensions(Catalog catalog, QueryRunner runner) {
        List<String> outcomes = catalog.tables().stream()
                .filter(table -> table.samples().isEmpty())
                .limit(MOST_DIMENSIONS)
                .map(table ->
                        outcomeOf("SELECT _commit_ts FROM t WHERE _commit_ts % 2 < 2 LIMIT 100", table, null, runner))
                .toList();
        LOG.info("Read a few rows of tables without samples: {}", outcomes);
    }

    /** The query calls the table {@code t}. */
    private static String outcomeOf(String sql, Catalog.Table table, @Nullable Rate rate, QueryRunner runner) {
        var names = new FixedNamespace(
                List.of(new Table.Stored("t", table.id(), table.schema())), ZoneOffset.UTC, Instant.EPOCH);
        BoundQuery panel = Binder.bindQuery(Parser.parseQuery(sql), names, Parameters.NONE);
        var context = new QueryContext(
                ReadSettings.DEFAULTS.withSample(rate),
                null,
                null,
                new SeenWatermark(),
                Requester.UNKNOWN,
                new Cancellation());
        try (QueryResult result = runner.open(panel, context)) {
            return Stream.generate(result::next).takeWhile(Objects::nonNull).count() == 0 ? "empty" : "answered";
        } catch (MinitableException failure) {
            return failure.state().code();
        }
    }
}
