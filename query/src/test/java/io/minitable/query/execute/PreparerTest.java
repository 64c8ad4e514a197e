package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.JoinedPlan;
import io.minitable.query.fetch.Cancellation;
import io.minitable.sql.tree.Interrupts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kept plans against fresh ones. {@code -Dqueries=2000} runs more. */
class PreparerTest {
    /** {@code <} and {@code >} in quotes stand for the ends of a window, and {@code ?} for any value. */
    private static final List<String> FILTERS = List.of(
            "fetched BETWEEN '<' AND '>'",
            "fetched >= TIMESTAMP '<' AND fetched < TIMESTAMP '>' AND lang = 'en'",
            "fetched >= to_timestamp('<', 'YYYY-MM-DD HH24:MI:SS') AND fetched < to_timestamp('>', 'YYYY-MM-DD HH24:MI:SS')",
            "fetched > TIMESTAMPTZ '>' - INTERVAL '1 day'",
            "fetched::date >= TIMESTAMP '<'::date",
            "(fetched < '<' OR fetched > '>')",
            "TIMESTAMPTZ '<' < '2026-01-01 12:00:00' AND fetched < '>'",
            "lang IN ('?', 'de') AND bytes > ? AND (score <= ? OR lang <> '?')",
            "fetched > '<' AND lang = '?' AND bytes BETWEEN ? AND ?000",
            "host < '>' OR fetched IN ('<', '>') OR ok");

    /** {@code #} stands for a filter. */
    private static final List<String> PANELS = List.of(
            "SELECT count(*), sum(cost), avg(bytes) FROM docs WHERE #",
            "SELECT date_trunc('hour', fetched), count(*) FROM docs WHERE # GROUP BY 1 ORDER BY 1",
            "SELECT lang, count(*) FILTER (WHERE fetched >= '<'), count(DISTINCT lang), count(DISTINCT host) FROM docs WHERE # GROUP BY 1",
            "SELECT TIMESTAMPTZ '>' - fetched > INTERVAL '5 hours', count(*) FROM docs WHERE # GROUP BY 1",
            "SELECT host, count(*) FROM docs WHERE # GROUP BY 1 HAVING avg(score) > 20 ORDER BY 2 DESC, 1 LIMIT 3",
            "SELECT family, sum(bytes), TIMESTAMPTZ '>' FROM docs JOIN langs ON code = lang WHERE # GROUP BY 1",
            "SELECT url FROM docs WHERE # ORDER BY fetched DESC, url LIMIT 5",
            "WITH d AS (SELECT lang, count(*) n FROM docs WHERE # GROUP BY 1) SELECT lang, n / (SELECT sum(n) FROM d) FROM d",
            "SELECT ok, percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes) FROM docs WHERE # GROUP BY 1",
            "SELECT minitable_watermark(), minitable_low(sum(bytes)), minitable_high(count(*)) FROM docs WHERE #",
            "SELECT ok, count(*) FROM docs WHERE # GROUP BY 1 HAVING min(fetched) < '>'",
            "SELECT count(DISTINCT CASE WHEN fetched > '<' THEN lang END) FROM docs WHERE #",
            "SELECT t, n FROM generate_series(date_trunc('hour', TIMESTAMPTZ '<'), '>', '1 hour') t"
                    + " LEFT JOIN (SELECT date_trunc('hour', fetched) t, count(*) n FROM docs WHERE # GROUP BY 1) d USING (t)",
            "SELECT count(*), sum(hits) FROM events WHERE site = 3 AND at >= '<' AND at < '>'");

    private static final DateTimeFormatter WRITTEN =
            DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss").withZone(ZoneOffset.UTC);

    @AutoClose
    private static LocalTables tables;

    private final Panels plans = new Panels(4 << 20, Ticker.systemTicker());

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = Crawl.load(directory);
    }

    @AfterEach
    void reset() {
        tables.allowDimensions();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("queries", 3 * PANELS.size()));
    }

    private static String at(String panel, long seconds) {
        Instant from = Crawl.START.plusSeconds(seconds);
        return panel.replace("'<'", "'" + WRITTEN.format(from) + "'")
                .replace("'>'", "'" + WRITTEN.format(from.plus(Duration.ofDays(1))) + "'");
    }

    private static List<String> outcome(String sql, Supplier<PreparedQuery> query) {
        try {
            return Crawl.comparable(sql, tables.run(query.get(), 2));
        } catch (MinitableException refusal) {
            assertThat(refusal.state()).as("%s: %s", sql, refusal).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            return List.of(refusal.getMessage());
        }
    }

    private PreparedQuery thirdRefresh(String panel, String rate) {
        tables.surveyed(plans, at(panel, 0), rate);
        tables.surveyed(plans, at(panel, 60), rate);
        return tables.surveyed(plans, at(panel, 120), rate);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aKeptPlanAnswersAsAFreshOneWhereverItsWindowMoves(int seed) {
        var random = new SplittableRandom(seed);
        String panel = PANELS.get(seed % PANELS.size()).replace("#", FILTERS.get(random.nextInt(FILTERS.size())));
        String rate = random.nextBoolean() ? "50%" : "100%";

        for (int refresh = 0; refresh < 4; refresh++) {
            String sql = at(panel, refresh == 1 ? 0 : random.nextInt(2 * 86_400))
                    .replace("'?'", List.of("'en'", "'fr'", "'de'", "''").get(refresh))
                    .replace("?", String.valueOf(random.nextInt(-9, 90)));
            assertThat(outcome(sql, () -> tables.surveyed(plans, sql, rate)))
                    .as(sql)
                    .isEqualTo(outcome(sql, () -> tables.surveyed(sql, rate, 2)));
        }
    }

    @Test
    void aPlanOutlastsChangesToOtherTables() {
        String panel = PANELS.getFirst().replace("#", FILTERS.getFirst());
        thirdRefresh(panel, "50%");

        tables.raiseCatalogVersion();

        assertThat(tables.surveyed(plans, at(panel, 180), "50%").reused()).isNotNull();
    }

    @Test
    void ordinaryPanelsAreNotPlannedAgain() {
        for (String panel : PANELS.subList(0, 9)) {
            for (String filter : FILTERS.subList(0, 4)) {
                String sql = panel.replace("#", filter);
                if (panel.matches(".*(DISTINCT|code =) lang.*") && filter.contains("lang =")) {
                    // Its plan uses the filter's value. One refresh goes to finding that other filters cannot share it.
                    tables.surveyed(plans, at(sql, 30), "50%");
                }
                assertThat(thirdRefresh(sql, "50%").reused())
                        .as("%s with %s", panel, filter)
                        .matches(use -> use != null && use.hasPlan());
            }
        }
    }

    @Test
    void theBoundsOfASumKeepTheirPlanAndTheirFinalStepWhileTheWindowMoves() {
        String panel =
                "SELECT lang, minitable_high(sum(bytes)), minitable_low(avg(score)) FROM docs WHERE fetched BETWEEN '<' AND '>' GROUP BY 1";
        PreparedQuery earlier = thirdRefresh(panel, "50%");
        PreparedQuery later = tables.surveyed(plans, at(panel, 7_200), "50%");

        assertThat(later.estimates().inquiry().columns()).hasSize(2);
        assertThat(later.reused().hasPlan()).isTrue();
        assertThat(later.joinedPlan(2).orElseThrow().plan().finalQuery())
                .isSameAs(earlier.joinedPlan(1).orElseThrow().plan().finalQuery());
        assertThat(outcome(panel, () -> later))
                .isEqualTo(outcome(panel, () -> tables.surveyed(at(panel, 7_200), "50%", 2)))
                .isNotEqualTo(outcome(panel, () -> earlier));
    }

    @Test
    void aConditionThatOnlyDuckDbComputesPicksTheSameRowsOfATail() {
        String panel = "SELECT ok, minitable_high(sum(bytes)) FROM docs WHERE %s GROUP BY 1";

        assertThat(outcome(
                        panel,
                        () -> tables.surveyed(
                                panel.formatted("cardinality(array_positions(ARRAY[lang], 'en')) = 1"), "50%", 2)))
                .isEqualTo(outcome(panel, () -> tables.surveyed(panel.formatted("lang = 'en'"), "50%", 2)));
    }

    @Test
    void aPlanThatReadsItsTimesOrItsWatermarkIsMadeAgain() {
        assertThat(thirdRefresh(PANELS.getLast(), "50%").reused().hasPlan()).isFalse();
        assertThat(thirdRefresh("SELECT minitable_watermark(), count(*) FROM docs", "50%")
                        .reused()
                        .hasPlan())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"site BETWEEN 3 AND minitable_watermark()", "site = minitable_watermark() / 2"})
    void aRepeatedPanelReadsTheKeysThatItsOwnWatermarkPicks(String keys) {
        String panel = "SELECT count(*) FROM events WHERE " + keys;

        assertThat(thirdRefresh(panel, "100%").plan(8L))
                .isEqualTo(tables.surveyed(panel, "100%", 2).plan(8L));
    }

    @Test
    void planningStopsWhenItsStatementIsCancelled() {
        String union =
                String.join(" UNION ALL ", Collections.nCopies(100, "SELECT count(*) FROM docs WHERE bytes > 7"));
        PreparedQuery query = tables.prepare(union, "50%");
        var cancellation = new Cancellation();
        MinitableException reason = SqlState.QUERY_CANCELED.error("too late");
        cancellation.cancel(reason);

        assertThatThrownBy(() -> Interrupts.checking(cancellation::check, () -> query.plan(1L)))
                .isSameAs(reason);
    }

    @Test
    void anotherRateLiteralOrDimensionIsAnotherPlan() {
        String join = "SELECT count(*) FROM docs JOIN ranks USING (url) WHERE 0 > rank - 500";
        assertThat(thirdRefresh(join, "50%").reused()).isNotNull();

        assertThat(tables.surveyed(plans, join, "25%").reused()).isNull();
        assertThat(tables.surveyed(plans, join + "0", "50%").reused()).isNull();
        tables.allowDimensions("ranks");
        assertThat(tables.surveyed(plans, join, "50%").reused()).isNull();
    }

    @Test
    void everyPanelOfTheRehearsalIsPlannedAndAllButOneAreKept() {
        assertThat(PanelRehearsal.panelsOf(0)).hasSize(7).allSatisfy(panel -> {
            String sql = panel.replace("FROM t)", "FROM docs)");
            assertThat(tables.prepare(plans, sql, "10%").reused()).isNull();
            PreparedQuery query = tables.prepare(plans, sql, "10%");
            assertThat(query.plan(0L).reads()).isNotEmpty();
            assertThat(query.reused() == null).as("it is planned anew").isEqualTo(panel.contains("count(DISTINCT"));
        });
    }

    @Test
    void plansThatAreNotAskedForMakeRoom() {
        for (int i = 0; i < 1_000; i++) {
            assertThat(thirdRefresh("SELECT count(*) FROM docs WHERE 0 < bytes - " + i, "50%")
                            .reused())
                    .isNotNull();
        }

        assertThat(plans.all().stream().mapToLong(Panel::keptPlans).sum()).isBetween(100L, 500L);
    }

    @Test
    void aSecondAttemptHasThePlanOfTheFirstAndSoFindsWhatThatHasKept() {
        for (String panel : PANELS) {
            PreparedQuery query = tables.surveyed(plans, at(panel.replace("#", "ok"), 0), "10%");

            assertThat(query.joinedPlan(1)).as(panel).isEqualTo(query.joinedPlan(1));
            assertThat(query.plan(1L)).as(panel).isEqualTo(query.plan(1L));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"second-corpus", "third-corpus"})
    void aPanelsPlanServesFiltersThatNobodyHasUsedAndEqualsTheirOwn(String name, @TempDir Path directory)
            throws IOException {
        var roomy = new Panels(256 << 20, Ticker.systemTicker());
        Function<PreparedQuery, Object> planned = query -> List.of(
                query.joinedPlan(1).orElseGet(() -> new JoinedPlan(query.plan(1L))),
                query.estimates().conclusions());
        List<String> plannedAgain = new ArrayList<>();
        try (LocalTables corpus = Dashboards.named(name).load(directory, 400)) {
            for (int choice = 0; choice < 4; choice++) {
                plannedAgain.clear();
                Dashboards.named(name).panels(Duration.ZERO, choice).forEach((panel, sql) -> {
                    PreparedQuery query = corpus.surveyed(roomy, sql, "50%");
                    assertThat(planned.apply(query))
                            .as(panel)
                            .isEqualTo(
                                    planned.apply(corpus.surveyed(new Panels(0, Ticker.systemTicker()), sql, "50%")));
                    if (query.reused() == null || !query.reused().hasPlan()) {
                        plannedAgain.add(panel);
                    }
                });
            }
        }
        assertThat(plannedAgain)
                .hasSizeLessThanOrEqualTo(Dashboards.named(name).panels().size() / 4);
    }
}
