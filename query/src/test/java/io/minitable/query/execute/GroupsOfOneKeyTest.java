package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sample has all the rows of a key or none, so a group of one key is never scaled. */
class GroupsOfOneKeyTest extends OnCrawlTables {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT site + 1, at, count(*) FROM events GROUP BY 1, 2",
                "SELECT 7 - site * 3, at, count(*) FROM events GROUP BY 1, 2",
                "SELECT -site, at, count(*) FROM events GROUP BY 1, 2",
                "SELECT concat('https://', url), count(*) FROM docs GROUP BY 1",
                "SELECT reverse(url), count(*) FROM docs GROUP BY 1",
                "SELECT at, count(*) FROM events WHERE site = (SELECT count(*) FROM langs) GROUP BY 1",
                "SELECT url, count(*) OVER (ORDER BY url GROUPS CURRENT ROW) FROM docs",
                "SELECT at, count(*) OVER (PARTITION BY site ORDER BY at RANGE CURRENT ROW) FROM events"
            })
    void whereTheQueryShowsItTheCountIsExact(String sql) {
        assertThat(tables.run(sql, "10%", 2))
                .isNotEmpty()
                .allMatch(row -> Long.valueOf(1).equals(row.getLast()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lower(url), count(*) FROM docs GROUP BY 1",
                "SELECT fetched, count(*) FROM docs GROUP BY 1",
                "SELECT lower(url) FROM docs GROUP BY 1 HAVING sum(bytes) BETWEEN 1 AND 2",
                "SELECT CASE WHEN host = 'h1' THEN host ELSE url END, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
                "SELECT u, sum(bytes) FROM (SELECT host || url u, bytes FROM docs) t GROUP BY 1 ORDER BY 2 DESC LIMIT 3",
                "SELECT split_part(url, '/', 2), count(*) FROM docs GROUP BY ROLLUP (1)",
                "SELECT site % 100, date_trunc('minute', at), count(*) FROM events GROUP BY 1, 2",
                "SELECT r.url, count(*) FROM docs LEFT JOIN ranks r USING (url) GROUP BY 1",
                "SELECT u, sum(n) FROM (SELECT lower(url) u, ok, count(*) n FROM docs GROUP BY 1, 2) t GROUP BY 1",
                "SELECT lower(url), count(*) FROM (SELECT url FROM docs UNION ALL SELECT url FROM ranks) t GROUP BY 1",
                "SELECT lower(url), count(*) FROM docs, langs GROUP BY 1",
                "SELECT count(*) OVER (PARTITION BY lower(url)) FROM docs",
                "SELECT count(*) OVER (ORDER BY url GROUPS 1 PRECEDING) FROM docs",
                "SELECT count(*) OVER (PARTITION BY site ORDER BY at RANGE '1 minute' PRECEDING) FROM events",
                "SELECT count(*) FROM docs WHERE url = (SELECT url FROM docs ORDER BY score, url LIMIT 1)"
            })
    void whereOnlyTheRowsSuggestItTheQueryIsRefused(String sql) {
        EstimatesTest.assertRefused(sql);
        assertThat(tables.run(sql, "100%", 2)).hasSameSizeAs(tables.unsplit(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT split_part(url, '/', 1), count(*) FROM docs GROUP BY 1",
                "SELECT site * 0, at::date, count(*) FROM events GROUP BY 1, 2",
                "SELECT bytes / 10, count(*) FROM docs GROUP BY 1",
                "SELECT sum(n)::bigint FROM (SELECT count(*) n FROM docs GROUP BY lower(url)) t",
                "SELECT sum(n)::bigint FROM (SELECT ok, count(*) n FROM docs GROUP BY ok, lower(url)) t GROUP BY ok",
                "SELECT count(*) OVER (ORDER BY url) FROM docs",
                "SELECT count(*) OVER (PARTITION BY site ORDER BY at RANGE '3 days' PRECEDING) FROM events"
            })
    void otherGroupsAreScaled(String sql) {
        assertThat(tables.run(sql, "10%", 2))
                .isNotEmpty()
                .allMatch(row -> row.getLast() instanceof Long count && count % 10 == 0);
    }
}
