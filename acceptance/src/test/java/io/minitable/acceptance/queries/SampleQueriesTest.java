package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleQueriesTest {
    private static final int ROWS = 120_000;
    private static final TestCluster cluster = TestCluster.shared();

    @BeforeAll
    static void load() throws SQLException {
        Analyst.createNumbers(cluster, "measured", ROWS);
        cluster.execute(
                "CREATE TABLE kinds (kind int PRIMARY KEY, name text)",
                "INSERT INTO kinds VALUES (0, 'none'), (1, 'one')");
    }

    private static Analyst onSample(String rate) throws SQLException {
        return new Analyst(cluster, 0, "SET minitable.sample = '" + rate + "'");
    }

    @ParameterizedTest
    @CsvSource({"10%, 10", "1%, 100", "0.5%, 200"})
    void anEstimateIsTheSampleTimesItsWeight(String rate, long weight) throws SQLException {
        long[] ids = Analyst.sampledIds(ROWS, rate);
        try (Analyst analyst = onSample(rate)) {
            assertThat(analyst.run("SELECT count(*), sum(id), minitable_sample_rows() FROM measured"))
                    .containsExactly(List.of(
                            "" + ids.length * weight, "" + LongStream.of(ids).sum() * weight, "" + ids.length));
            assertThat(analyst.notices()).singleElement().asString().startsWith("sample=" + rate + " watermark=");
        }
    }

    @Test
    void aListingHasExactlyTheSampledRows() throws SQLException {
        assertThat(cluster.query("SELECT id FROM measured TABLESAMPLE BERNOULLI (10)").stream()
                        .map(row -> Long.valueOf(row.getFirst())))
                .containsExactlyInAnyOrder(
                        LongStream.of(Analyst.sampledIds(ROWS, "10%")).boxed().toArray(Long[]::new));
    }

    @Test
    void zeroPercentIsAnEmptyTable() throws SQLException {
        assertThat(cluster.value("SELECT count(*) FROM measured TABLESAMPLE BERNOULLI (0)"))
                .isEqualTo("0");
    }

    @Test
    void intervalsHoldTheTruthAndCountsByKeyRangeAreNotSkewed() throws SQLException {
        try (Analyst analyst = onSample("10%")) {
            List<List<String>> ranges = analyst.run(
                    "SELECT 200 BETWEEN minitable_low(count(*)) AND minitable_high(count(*)) FROM measured GROUP BY (id - 1) / 200");
            assertThat(ranges).hasSize(600);
            assertThat(Collections.frequency(ranges, List.of("t")) / 600.0).isBetween(0.93, 0.99);
        }
    }

    @Test
    void weakResultsAndExtremesComeWithANotice() throws SQLException {
        try (Analyst analyst = onSample("1%")) {
            analyst.run("SELECT max(weight) FROM measured WHERE id < 500");
            assertThat(analyst.notices())
                    .hasSize(3)
                    .anyMatch(notice -> notice.contains("fewer than 30 sampled rows"))
                    .anyMatch(notice -> notice.contains("MIN and MAX"));
        }
    }

    @Test
    void aSmallTableIsReadWholeAndALargeOneWithoutASampleIsRefused() throws SQLException {
        cluster.execute(
                "CREATE TABLE unsampled (id bigint PRIMARY KEY)", "INSERT INTO unsampled SELECT id FROM measured");
        try (Analyst analyst = onSample("10%")) {
            assertThat(analyst.number("SELECT count(*) FROM kinds")).isEqualTo(2);
            assertThat(analyst.notices()).isEmpty();
            assertThat(analyst.number("SELECT count(*) FROM measured JOIN kinds USING (kind) WHERE name = 'one'"))
                    .isEqualTo(10
                            * LongStream.of(Analyst.sampledIds(ROWS, "10%"))
                                    .filter(id -> id % 7 == 1)
                                    .count());
            analyst.assertFails("SELECT count(*) FROM unsampled", "0A000", "has no sample");
        }
    }

    @Test
    void aRateAboveTheLargestSampleNamesThoseThereAre() throws SQLException {
        try (Analyst analyst = onSample("20%")) {
            analyst.assertFails("SELECT count(*) FROM measured", "55000", "1%, 10%");
        }
    }

    @Test
    void aWriteOnASampleMustNameItsKeys() throws SQLException {
        try (Analyst analyst = onSample("10%")) {
            analyst.assertFails("DELETE FROM measured WHERE kind = 1", "0A000", "minitable.sample");
            analyst.assertFails("INSERT INTO kinds SELECT 9, 'x' FROM measured LIMIT 1", "0A000", "minitable.sample");
            assertThat(analyst.number("UPDATE measured SET weight = weight WHERE id = 7 RETURNING id"))
                    .isEqualTo(7);
        }
    }

    @Test
    void explainShowsTheSampleTheScalingAndTheShards() throws SQLException {
        try (Analyst analyst = onSample("1%")) {
            List<String> lines = analyst.run("EXPLAIN SELECT kind, count(*) FROM measured GROUP BY 1").stream()
                    .map(List::getFirst)
                    .toList();
            assertThat(String.join("\n", lines)).contains("Sample 1% of measured", "count is multiplied by 100");
            assertThat(lines).filteredOn(line -> line.contains("Shard")).hasSize(2);
        }
    }

    @Test
    void exactQueriesSpanAllTablets() throws SQLException {
        assertThat(cluster.query("SELECT count(*), max(id), count(DISTINCT weight) FROM measured"))
                .containsExactly(List.of("120000", "120000", "1000"));
        assertThat(cluster.query("SELECT id FROM measured WHERE kind < 7"))
                .hasSize(ROWS)
                .doesNotHaveDuplicates();
        assertThat(cluster.query("SELECT id FROM measured WHERE id > 39998 ORDER BY id LIMIT 3"))
                .containsExactly(List.of("39999"), List.of("40000"), List.of("40001"));
        assertThat(cluster.query("SELECT id FROM measured WHERE weight = 1 LIMIT 100"))
                .hasSize(100);
        for (String order : List.of("id", "id DESC")) {
            String listing = "SELECT id FROM measured WHERE weight = 1 ORDER BY " + order;
            assertThat(cluster.query(listing + " LIMIT 10 OFFSET 35"))
                    .isEqualTo(cluster.query(listing).subList(35, 45));
        }
    }

    @Test
    void aRunawayQueryIsStoppedAndTheSessionGoesOn() throws SQLException {
        try (Analyst analyst = new Analyst(cluster, 0, "SET statement_timeout = '1s'")) {
            analyst.assertFails(
                    "SELECT sum(a.weight * b.kind + c.id) FROM measured a, measured b, measured c", "57014", "timeout");
            analyst.run("RESET statement_timeout");
            assertThat(analyst.number("SELECT count(*) FROM measured")).isEqualTo(ROWS);
        }
    }
}
