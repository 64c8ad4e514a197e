package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The benchmark's panels, on the real executor and a gateway's standing results, while rows change and time passes. */
class RepeatedDashboardsTest {
    private static final int ROWS = 2_000;
    private static final int CHANGES = 5;
    /** An update is two rows. The rest is for rows that an unnest repeats, or that cross a window's ends. */
    private static final int ROWS_IN_A_REQUEST = 8 * CHANGES;

    /** The shards fail a read that they would leave to DuckDB. */
    @ParameterizedTest
    @ValueSource(strings = {"corpus", "second-corpus", "third-corpus", "fourth-corpus", "fifth-corpus"})
    void noPanelFallsBackAndEachRepeatCostsOnlyTheChanges(String name, @TempDir Path directory) throws IOException {
        Dashboards dashboards = Dashboards.named(name);
        Map<String, String> faults = new TreeMap<>();
        try (LocalTables tables = dashboards.load(directory.resolve("gateway"), ROWS);
                var shards = new LiveShards(directory.resolve("shards"))) {
            tables.allowDimensions(Dashboards.DIMENSIONS.toArray(String[]::new));
            var random = new SplittableRandom(1);
            Map<String, LiveTable> live = new TreeMap<>();
            tables.forEachTable((table, rows) -> live.put(table.name(), new LiveTable(table.schema(), rows, random)));
            shards.load(live);
            var standing = new StandingResults(256 << 20, new MemoryAccount(1L << 30), new SimpleMeterRegistry());
            var rounds = new Rounds(Rounds.DEFAULT_FEW_ROWS, standing, shards);
            Map<String, String> later = dashboards.panels(Duration.ofMinutes(2));
            dashboards.panels(Duration.ofMinutes(1)).forEach((panel, first) -> {
                ask(tables, first, read -> rounds.fetch(read, Long.MAX_VALUE));
                for (LiveTable table : live.values()) {
                    table.churn(CHANGES);
                    shards.watermark = table.now();
                }
                ask(tables, later.get(panel), read -> {
                    shards.resetCounts();
                    Feed feed = rounds.fetch(read, Long.MAX_VALUE);
                    long sent = read.fragment().aggregated() ? shards.rowsSent.get() : 0;
                    if (shards.scans.get() > 0 || Math.max(shards.rowsRead.get(), sent) > ROWS_IN_A_REQUEST) {
                        faults.put(
                                panel,
                                "%s scans, %s rows read, %s sent".formatted(shards.scans, shards.rowsRead, sent));
                    }
                    return feed;
                });
                tables.takeFallbacks().forEach(reason -> faults.put(panel, "falls back for " + reason));
            });
        }
        assertThat(faults).isEmpty();
    }

    /** So few rows make the checks refuse some panels, but only after their reads. */
    private static void ask(LocalTables tables, String sql, Function<Read.Partial, Feed> reader) {
        PreparedQuery query = tables.surveyed(sql, "50%", 1);
        try {
            var _ = tables.readingFrom(
                    read -> read.rate() == null ? tables.partial(read, 1) : reader.apply(tables.folded(read)),
                    () -> tables.run(query, 1));
        } catch (Unsettled _) {
            return;
        }
    }
}
