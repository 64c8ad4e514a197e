package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Host 0 has 30,000 pages and is not sampled. Each of the 10,000 others has three, and every tenth of those pages has two links. */
class SiteEstimatesTest {
    private static final String HOSTS = "SELECT count(DISTINCT host) FROM crawled";
    private static final String PER_HOST = "(SELECT count(*) n FROM crawled GROUP BY host) t";

    @BeforeAll
    static void load() throws SQLException {
        TestCluster.shared()
                .execute(
                        "CREATE TABLE crawled (url text PRIMARY KEY, host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED, id int) WITH (tablet_splits = '{5}', shard_splits = '{5}')",
                        "CREATE TABLE crawled_links (src text, dst int, site text GENERATED ALWAYS AS (split_part(src, '/', 1)) STORED, PRIMARY KEY (src, dst))",
                        "INSERT INTO crawled (url, id) SELECT greatest(i / 3 - 9999, 0) || '.org/' || i, i FROM generate_series(0, 59999) i",
                        "INSERT INTO crawled_links (src, dst) SELECT url, dst FROM crawled, generate_series(1, 2) dst WHERE id >= 30000 AND id % 10 = 0",
                        "CALL minitable.create_sample('crawled', '10%', wait => true)",
                        "CALL minitable.create_sample('crawled', '30%', by => 'host', wait => true)",
                        "CALL minitable.create_sample('crawled_links', '10%', wait => true)",
                        "CALL minitable.create_sample('crawled_links', '10%', by => 'src', wait => true)",
                        "CALL minitable.create_sample('crawled_links', '10%', by => 'site', wait => true)");
    }

    @AfterAll
    static void drop() throws SQLException {
        TestCluster.shared().execute("DROP TABLE IF EXISTS crawled, crawled_links");
    }

    private static void assertAnswer(Analyst analyst, String sql, long truth, String samples) throws SQLException {
        // The third run has a kept plan.
        for (int run = 0; run < 3; run++) {
            assertThat(analyst.number(sql)).as(sql).isCloseTo(truth, withinPercentage(15));
            assertThat(analyst.notices().getFirst().replaceAll("sample=| watermark.*stale=false", ""))
                    .as(sql)
                    .isEqualTo(samples);
        }
    }

    @Test
    void aFixedRateTakesSitesWhereRowsWouldNotDo() throws SQLException {
        try (var analyst = new Analyst(TestCluster.shared(), 0, "SET minitable.sample = '10%'")) {
            assertAnswer(analyst, "SELECT count(*) FROM crawled", 60_000, "10%");
            assertAnswer(analyst, "SELECT count(*) FROM crawled GROUP BY host ORDER BY 1 DESC LIMIT 1", 30_000, "10%");
            assertAnswer(analyst, HOSTS, 10_001, "10% by=host");
            assertAnswer(
                    analyst,
                    "SELECT count(DISTINCT split_part(u, '/', 1)) FROM (SELECT url u FROM crawled) t",
                    10_001,
                    "10% by=host");
            assertAnswer(analyst, "SELECT round(100 * avg(n)) FROM " + PER_HOST, 600, "10% by=host");
            assertAnswer(analyst, "SELECT count(*) FROM crawled JOIN crawled_links ON src = url", 6_000, "10% by=src");
            assertAnswer(analyst, HOSTS + " JOIN crawled_links ON src = url", 3_000, "10% by=host;site");
            assertAnswer(
                    analyst,
                    HOSTS + " a WHERE NOT EXISTS (SELECT FROM crawled b WHERE b.url = a.host || '/' || (a.id + 1))",
                    10_001,
                    "10% by=host");
            assertThat(analyst.run("EXPLAIN " + HOSTS).toString()).contains("Sample 10% by host of crawled");
        }
    }

    @Test
    void rowsCountTheSitesThatAreTooFewToBeSampled() throws SQLException {
        try (var analyst = new Analyst(TestCluster.shared(), 0, "SET minitable.sample = '10%'")) {
            assertAnswer(analyst, HOSTS + " WHERE id < 30000", 1, "10%");
            assertAnswer(
                    analyst,
                    "SELECT count(DISTINCT host), count(*) FROM crawled GROUP BY least(id / 3000, 10) ORDER BY 1",
                    1,
                    "10%");
        }
    }

    @Test
    void boundsAllowForALargeSiteThatOnlyRowsShow() throws SQLException {
        try (var analyst = new Analyst(TestCluster.shared(), 0, "SET minitable.sample = '10%'")) {
            analyst.assertFails("SELECT sum(n) FROM " + PER_HOST + " WHERE n > 2", "0A000", "off more than twofold");
            assertAnswer(analyst, "SELECT sum(n) FROM " + PER_HOST + " WHERE n < 9", 30_000, "10% by=host");
            assertThat(analyst.notices()).anyMatch(notice -> notice.contains("lacks most of the largest sites"));
            String high = "SELECT minitable_high(sum(n)) FROM " + PER_HOST + " WHERE n > 2";
            assertThat(analyst.number(high)).isBetween(60_000L, 70_000L);
        }
    }

    @Test
    void theAutomaticRateJudgesEachKindOfSampleByItsOwnError() throws SQLException {
        try (var analyst = new Analyst(
                TestCluster.shared(), 0, "SET minitable.sample = 'auto'", "SET minitable.max_staleness = '60s'")) {
            assertAnswer(analyst, "SELECT count(*) FROM crawled", 60_000, "10%");
            assertAnswer(analyst, HOSTS, 10_001, "30% by=host");
            assertAnswer(analyst, "SELECT sum(n) FROM " + PER_HOST + " WHERE n > 2", 60_000, "off");
            analyst.run("SET minitable.max_error = '1%'");
            assertAnswer(analyst, HOSTS, 10_001, "off");
        }
    }
}
