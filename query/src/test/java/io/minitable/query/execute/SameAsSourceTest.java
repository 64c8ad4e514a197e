package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.estimate.SitePlanner.Extent;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Read;
import io.minitable.query.execute.AwkwardPanels.Kind;
import io.minitable.query.execute.AwkwardPanels.Panel;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.vector.scan.Unsupported;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A sample of 100% answers as its source does, and a smaller one never fails for any reason but a refusal. The source's answer is that
 * of the engine to the query as it was bound, without any rewrite. {@code -Dpanels.seed=7 -Dpanels=500} tries others.
 */
class SameAsSourceTest {
    private static final long SEED = Long.getLong("panels.seed", 1);
    private static final int PANELS = Integer.getInteger("panels", 10);
    private static final int REFRESHES = 3;
    private static final String PART = "50%";

    @AutoClose
    private LocalTables tables;

    @AutoClose
    private LiveShards shards;

    private final RandomGenerator random = new SplittableRandom(SEED);
    private final Panels plans = LocalTables.newPanels();
    private final List<String> faults = new ArrayList<>();
    private Rounds rounds;

    @BeforeEach
    void load(@TempDir Path directory) {
        List<List<Object>> rows = AwkwardPages.rows(random);
        tables = AwkwardPages.load(directory.resolve("gateway"), rows);
        shards = new LiveShards(directory.resolve("shards"));
        shards.load(new LiveTable(AwkwardPages.SCHEMA, rows, new SplittableRandom(SEED)));
        rounds = new Rounds(
                50, new StandingResults(64 << 20, new MemoryAccount(1L << 30), new SimpleMeterRegistry()), shards);
    }

    @ParameterizedTest
    @EnumSource
    void samplesAgreeWithTheirSource(Kind kind) {
        for (int number = 0; number < PANELS; number++) {
            check(AwkwardPanels.next(kind, random), AwkwardPages.ZONES.get(random.nextInt(AwkwardPages.ZONES.size())));
        }

        assertThat(faults).as("seed %s", SEED).isEmpty();
    }

    @Test
    void aConstantThatMovesReachesTheRowsWithNaN() {
        check(new Panel("SELECT sum(least(100 - score, @n)) FROM pages WHERE score <> 'Infinity'", 1), "UTC");

        assertThat(faults).isEmpty();
    }

    private void check(Panel panel, String zone) {
        tables.setTimeZone(ZoneId.of(zone));
        for (int refresh = 0; refresh < REFRESHES; refresh++) {
            changeRows();
            String sql = panel.at(refresh);
            checksOf(sql, refresh)
                    .forEach((how, check) -> Optional.ofNullable(catchThrowable(check::run))
                            .map(Throwables::getStackTraceAsString)
                            .ifPresent(
                                    fault -> faults.add("%n%s in %s: %s%n%.1500s".formatted(how, zone, sql, fault))));
        }
    }

    private Map<String, Runnable> checksOf(String sql, int refresh) {
        List<String> truth = lines(tables.unsplit(withConstantZones(sql).replaceAll("minitable_(low|high)", "")));
        Map<String, Runnable> checks = new LinkedHashMap<>();
        checks.put("refresh " + refresh, () -> assertSame(() -> onKeptResults(sql), truth));
        if (refresh == 0) {
            checks.put("by rows", () -> assertSame(() -> tables.run(sql, "100%", 3), truth));
            checks.put(
                    "by site", () -> assertSame(() -> tables.choosing(sql.replace("pages", "sects"), "100%"), truth));
            checks.put("in a mixed form", () -> assertSame(() -> tables.inForm(sql, Extent.WHERE_BETTER), truth));
            checks.put(
                    "in a form for sites",
                    () -> assertSame(() -> tables.inForm(sql.replace("pages", "sects"), Extent.LISTINGS_TOO), truth));
            checks.put("at " + PART, () -> checkPart(sql, truth));
        }
        return checks;
    }

    private void changeRows() {
        shards.table.churn(10);
        shards.watermark = shards.table.now();
        tables.replaceRows("pages", shards.table.rows());
        tables.replaceRows("sects", shards.table.rows());
    }

    /** Source and sample share their functions, so a zone from a column is checked against the same zone as a constant. */
    private static String withConstantZones(String sql) {
        return sql.replaceAll(
                "(date_trunc\\('\\w+', ts), tz\\)",
                AwkwardPages.ZONES.stream()
                        .map("WHEN '%s' THEN $1, '%<s')"::formatted)
                        .collect(joining(" ", "CASE tz ", " END")));
    }

    /** By way of kept plans, standing results and the shards' own executor, which leaves some reads to DuckDB. */
    private List<List<@Nullable Object>> onKeptResults(String sql) {
        return tables.readingFrom(
                read -> read.rate() == null ? tables.partial(read, 1) : fetch(tables.folded(read)),
                () -> tables.run(tables.surveyed(plans, sql, "100%"), 1));
    }

    private Feed fetch(Read.Partial read) {
        try {
            return rounds.fetch(read, Long.MAX_VALUE);
        } catch (AssertionError failure) {
            if (failure.getCause() instanceof Unsupported) {
                return new RowShards(1, round -> tables.answers(round, 1)).fetch(read, new MemoryAccount(1L << 30));
            }
            throw failure;
        }
    }

    /** A sample lists no row that the source does not, and counts no fewer values than it has. */
    private void checkPart(String sql, List<String> truth) {
        List<List<@Nullable Object>> rows;
        try {
            rows = tables.retryingSums(() -> tables.choosing(sql, PART));
        } catch (Unsettled _) {
            return;
        }
        if (sql.startsWith("SELECT url FROM")) {
            assertThat(surplus(lines(rows), truth)).isEmpty();
        } else if (sql.startsWith("SELECT count(DISTINCT") && rows.getFirst().size() == 1) {
            var seen = tables.unsplit(sql.replaceAll("pages( p\\b)?", "$0 TABLESAMPLE BERNOULLI (50)"));
            assertThat((Long) rows.getFirst().getFirst())
                    .isGreaterThanOrEqualTo((Long) seen.getFirst().getFirst());
        }
    }

    private void assertSame(Supplier<List<List<@Nullable Object>>> query, List<String> truth) {
        List<String> lines = lines(tables.retryingSums(query));
        assertThat(lines)
                .withFailMessage(() -> "has %s for %s".formatted(surplus(lines, truth), surplus(truth, lines)))
                .isEqualTo(truth);
    }

    /** The first few lines that the others lack, or have less often. */
    private static List<String> surplus(List<String> lines, List<String> others) {
        return Multisets.difference(HashMultiset.create(lines), HashMultiset.create(others)).stream()
                .sorted()
                .limit(3)
                .toList();
    }

    private static List<String> lines(List<List<@Nullable Object>> rows) {
        return Crawl.comparable("", rows);
    }
}
