package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is made of estimates is not taken for exact, or for fairer than it is. */
class DerivedEstimatesTest extends OnCrawlTables {
    private static final String TOTALS = "(SELECT count(*) n, count(*) FILTER (WHERE score > 64) rare FROM docs) t";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM (SELECT ntile(10) OVER (PARTITION BY host ORDER BY score, url) r FROM docs) t WHERE r = 1",
                "SELECT count(*) FROM (SELECT ntile(100) OVER (PARTITION BY lang ORDER BY score, url) r FROM docs) t WHERE r = 1",
                "SELECT count(*) FROM (SELECT ntile(1000) OVER (ORDER BY score, url) r FROM docs) t WHERE r = 1000",
                "SELECT url, percent_rank() OVER (PARTITION BY host ORDER BY score) FROM docs",
                "SELECT avg(r) FROM (SELECT cume_dist() OVER (PARTITION BY host ORDER BY score) r FROM docs) t",
                "SELECT sum(n / 25) FROM (SELECT count(*) n FROM docs GROUP BY host) t",
                "SELECT sum(1000 * round(n / 1000.0, 2)) FROM (SELECT count(*) n FROM docs GROUP BY host) t",
                "SELECT sum(2 * round(b / 2e4)) FROM (SELECT sum(bytes) b FROM docs GROUP BY host) t",
                "SELECT sum(m) FROM (SELECT (count(*) / 20.0)::int m FROM docs GROUP BY host) t",
                "SELECT sum(count(*) / 25) OVER () FROM docs GROUP BY host",
                "SELECT k, v = 0 FROM " + TOTALS + ", LATERAL (VALUES ('all', n), ('rare', rare)) u (k, v)",
                "SELECT code, (SELECT rare = 0) FROM " + TOTALS + ", langs",
                "SELECT avg(v) FROM (SELECT count(*) n FROM docs GROUP BY host) t, LATERAL (VALUES (n)) u (v)"
            })
    void whatWouldMisleadIsRefused(String sql) {
        EstimatesTest.assertRefused(sql);
        assertThat(tables.run(sql, "100%", 2)).hasSameSizeAs(tables.unsplit(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM (SELECT ntile(4) OVER (PARTITION BY ok ORDER BY score, url) r FROM docs) t WHERE r = 1",
                "SELECT count(*) FROM (SELECT percent_rank() OVER (ORDER BY score) r FROM docs) t WHERE r < 0.5",
                "SELECT sum(n / 25) FROM (SELECT count(*) n FROM docs GROUP BY ok) t",
                "SELECT sum(b) FROM (SELECT round(sum(bytes) / 1024.0, 2) b FROM docs GROUP BY host) t",
                "SELECT sum(2 * (b / 3.0)::numeric(20, 1)) FROM (SELECT sum(bytes) b FROM docs GROUP BY host) t",
                "SELECT sum(round(count(*) / 7.0, 3)) OVER () FROM docs GROUP BY host",
                "SELECT sum(n / 25.0) FROM (SELECT count(*) n FROM docs GROUP BY host) t",
                "SELECT sum(v) FROM (SELECT count(*) n FROM docs GROUP BY host) t, LATERAL (VALUES (n), (2 * n)) u (v)",
                "SELECT count(*) FROM docs, (SELECT avg(score) a FROM docs) t, LATERAL (SELECT score - a d) u WHERE d > 0"
            })
    void whatIsFairIsAnswered(String sql) {
        assertThat(number(tables.run(sql, "10%", 2).getFirst().getFirst()))
                .isCloseTo(number(tables.run(sql, null, 1).getFirst().getFirst()), withinPercentage(20));
    }

    /** {@code @} stands for a bound. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @(v) FROM " + TOTALS + " CROSS JOIN LATERAL (VALUES (n), (rare)) u (v)",
                "SELECT @(v) FROM " + TOTALS + ", LATERAL (SELECT sum(length(code) * n) v FROM langs) u",
                "SELECT @(v) FROM " + TOTALS + ", LATERAL (SELECT sum(n) OVER () v FROM langs) u",
                "SELECT @((SELECT count(*) FROM generate_series(1, 9000, 10) k WHERE k < n)) FROM " + TOTALS,
                "SELECT @(count(*)::float8 / nullif(sum(score - 32), 0)) FROM docs",
                "SELECT @(power(sum(score - 32), -1)) FROM docs",
                "SELECT @(count(*)) FROM docs WHERE score > (SELECT avg(score) FROM docs)",
                "SELECT @(count(*)) FROM docs JOIN (SELECT avg(score) a FROM docs) t ON score > a",
                "SELECT @(count(*) FILTER (WHERE score > a)) FROM docs, (SELECT avg(score) a FROM docs) t",
                "SELECT @(max(cost)) FROM docs WHERE score < (SELECT avg(score) FROM docs)",
                "SELECT @(avg(score)) FROM (SELECT score, ntile(4) OVER (ORDER BY score) r FROM docs) t GROUP BY r"
            })
    void anErrorThatNoBoundAllowsForOpensBothSides(String template) {
        for (String side : List.of("minitable_low", "minitable_high")) {
            assertThat(tables.run(template.replace("@", side), "10%", 2))
                    .isNotEmpty()
                    .allSatisfy(row -> assertThat(row).containsOnlyNulls());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT @(sum(sum(bytes)) OVER (PARTITION BY 1)) FROM docs GROUP BY ok",
                "SELECT @(sum(sum(bytes)) OVER (PARTITION BY 1)) FROM docs",
                "SELECT @(count(*)) FROM docs JOIN (SELECT lang, count(*) n FROM docs GROUP BY 1 ORDER BY n DESC LIMIT 2) t USING (lang) GROUP BY lang, n"
            })
    void othersKeepTheirBounds(String template) {
        assertThat(tables.run(template.replace("@", "minitable_low"), "10%", 2))
                .isNotEmpty()
                .allSatisfy(row -> assertThat(row).doesNotContainNull());
    }

    private static double number(@Nullable Object value) {
        return ((Number) requireNonNull(value)).doubleValue();
    }
}
