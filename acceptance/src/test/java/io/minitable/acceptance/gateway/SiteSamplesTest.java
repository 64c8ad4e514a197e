package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.client.MinitableClient;
import io.minitable.client.Table;
import io.minitable.core.Key;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Samples by a part of the key, as they are made, kept and dropped. */
class SiteSamplesTest {
    private Sql sql;

    @BeforeEach
    void createLinks() throws SQLException {
        sql = Sql.connect(0);
        sql.run("CREATE TABLE site_links (src int, dst int, seen timestamptz, PRIMARY KEY (src, dst))"
                + " WITH (tablet_splits = '{100,200}', shard_splits = '{200}')");
    }

    @AfterEach
    void dropTables() throws SQLException {
        try (Sql _ = sql) {
            sql.run("DROP TABLE IF EXISTS site_links, site_pages");
        }
    }

    @Test
    void linksAreSampledWithTheirPagesThroughWritesSplitsMergesExpiryAndTruncation() throws Exception {
        sql.run("CREATE TABLE site_pages (id bigint PRIMARY KEY)");
        sql.run("INSERT INTO site_pages SELECT * FROM generate_series(0, 399)");
        sql.run("CALL minitable.create_sample('site_pages', '40%', wait => true)");
        insertLinks();
        sql.run("CALL minitable.create_sample('site_links', '10%', by => 'src')");
        sql.run("CALL minitable.create_sample('site_links', '40%', by => 'SRC', wait => true)");
        sql.run("CALL minitable.create_sample('site_links', '40%', true, '\"dst\"')");
        sql.run("CALL minitable.create_sample('site_links', '10%', true)");
        assertLinksFollowPages();

        sql.run("CALL minitable.split_tablet('site_links', '250', '200')");
        sql.run("DELETE FROM site_links WHERE (src + dst) % 3 = 0");
        sql.run("UPDATE site_links SET seen = '2001-01-01' WHERE (src + dst) % 5 = 0");
        sql.run("CALL minitable.merge_tablet('site_links', '100')");
        try (MinitableClient client = TestCluster.shared().client()) {
            Table links = client.table("site_links");
            IntStream.range(0, 400)
                    .mapToObj(page -> links.put(Arrays.asList(page, 399 - page, null)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        sql.run("ALTER TABLE site_links SET (ttl_column = seen, ttl = '1 day', ttl_every = '1 s')");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> sql.rows("SELECT count(seen) FROM site_links").equals("0"));
        assertLinksFollowPages();
        assertThat(sql.rows("SELECT count(DISTINCT watermark) FROM minitable.samples WHERE table_name = 'site_links'"))
                .isEqualTo("1");
        assertThat(sql.rows("SELECT rate, sampled_by, rows_checked, mismatches FROM minitable.audit('site_links')"))
                .isEqualTo(
                        "10%%|null|%s|0 10%%|src|%s|0 40%%|src|%s|0 40%%|dst|%s|0",
                        count("(10)"), count("(10) BY (src)"), count("(40) BY (src)"), count("(40) BY (dst)"));

        sql.run("TRUNCATE site_links");
        insertLinks();
        assertLinksFollowPages();
    }

    @Test
    void aSampleIsNamedByItsRateAndColumnsAndFollowsARename() throws SQLException {
        String create = "CALL minitable.create_sample('site_links', '1%%', by => %s)";
        sql.refuses("22023", create.formatted("'seen'"));
        sql.refuses("22023", create.formatted("'src / 2'"));
        sql.refuses("22023", create.formatted("''"));
        sql.refuses("42703", create.formatted("'host'"));
        sql.refuses("42701", create.formatted("'src, src'"));
        sql.refuses("22004", create.formatted("NULL"));
        sql.refuses("42883", create.formatted("'src', by => 'dst'"));
        sql.refuses("42883", "CALL minitable.create_sample('site_links', by => 'src')");
        for (String by : List.of("'src'", "'src'", "'src, dst'", "'dst, src'")) {
            sql.run(create.formatted(by));
        }
        sql.run("ALTER TABLE site_links RENAME src TO source");
        assertThat(samplesOf("site_links")).isEqualTo("1%|null 1%|source 1%|dst,source");

        sql.refuses("42704", "CALL minitable.drop_sample('site_links', '1%', by => 'dst')");
        sql.run("CALL minitable.drop_sample('site_links', '1%')");
        sql.run("CALL minitable.drop_sample('site_links', '1%', by => 'dst,source')");
        assertThat(samplesOf("site_links")).isEqualTo("1%|source");
    }

    @Test
    void aLiveTableGetsAGeneratedColumnAndASampleByItWhichGoesOnlyWithCascade() throws SQLException {
        sql.run("CREATE TABLE site_pages (url varchar(99) PRIMARY KEY, n int)");
        sql.run("INSERT INTO site_pages SELECT 'h' || 5000 / n || '/' || n FROM generate_series(1, 5000) n");
        try (MinitableClient client = TestCluster.shared().client()) {
            Table unaware = client.table("site_pages");
            sql.run("ALTER TABLE site_pages ADD host text GENERATED ALWAYS AS (split_part(url, '/', 1)) STORED");
            sql.run("ALTER TABLE site_pages RENAME url TO address");
            sql.run("CALL minitable.create_sample('site_pages', '50%', by => 'host', wait => true)");
            IntStream.range(0, 100)
                    .mapToObj(host -> unaware.put(List.of("h" + host + "/java", 1)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        String pagesOfHosts = "SELECT host, count(*) FROM site_pages %s GROUP BY 1 ORDER BY 1";
        List<List<String>> hosts = TestCluster.query(sql.connection(), pagesOfHosts.formatted(""));
        awaitSamplesOf("site_pages", "UPDATE site_pages SET n = 2 WHERE address = 'h0/java'");

        assertThat(TestCluster.query(sql.connection(), pagesOfHosts.formatted("TABLESAMPLE BERNOULLI (50) BY (host)")))
                .hasSizeGreaterThan(50)
                .isEqualTo(hosts.stream()
                        .filter(host -> Key.of(host.getFirst()).hash() >= 0)
                        .toList());

        sql.refuses("2BP01", "ALTER TABLE site_pages DROP host");
        sql.run("ALTER TABLE site_pages DROP host CASCADE");
        assertThat(samplesOf("site_pages")).isEmpty();
        assertThat(sql.run("DELETE FROM site_pages")).isEqualTo(5_100);
    }

    private void insertLinks() throws SQLException {
        sql.run("INSERT INTO site_links (src, dst) SELECT n / 50, n * 7 % 400 FROM generate_series(0, 14999) n");
    }

    private String samplesOf(String table) throws SQLException {
        return sql.rows("SELECT rate, sampled_by FROM minitable.samples WHERE table_name = '" + table + "'");
    }

    private String count(String sample) throws SQLException {
        return sql.rows("SELECT count(*) FROM site_links TABLESAMPLE BERNOULLI " + sample);
    }

    private void awaitSamplesOf(String table, String lastWrite) throws SQLException {
        String current =
                "SELECT bool_and(state = 'ready' AND watermark >= %s) FROM minitable.samples WHERE table_name = '%s'"
                        .formatted(sql.rows(lastWrite + " RETURNING _commit_ts"), table);
        await().atMost(TestCluster.PATIENCE).until(() -> sql.rows(current).equals("t"));
    }

    private void assertLinksFollowPages() throws SQLException {
        awaitSamplesOf(
                "site_links", "INSERT INTO site_links VALUES (0, 0) ON CONFLICT (src, dst) DO UPDATE SET seen = NULL");
        for (String by : List.of("src", "dst")) {
            for (int percent : List.of(10, 25, 40)) {
                String links = "SELECT src, dst, _commit_ts FROM site_links %s ORDER BY 1, 2";
                String sample = "TABLESAMPLE BERNOULLI (" + percent + ")";
                String pages = sql.rows("SELECT id FROM site_pages " + sample).replace(' ', ',');
                assertThat(sql.rows(links.formatted(sample + " BY (" + by + ")")))
                        .isNotEmpty()
                        .isEqualTo(sql.rows(links.formatted("WHERE " + by + " IN (" + pages + ")")));
            }
        }
    }
}
