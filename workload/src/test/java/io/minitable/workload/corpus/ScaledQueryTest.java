package io.minitable.workload.corpus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScaledQueryTest {
    private static Optional<String> scaled(String sql) {
        return ScaledQuery.of(sql, Map.of("docs", List.of("url")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, scaled.count(*) FROM docs GROUP BY 1 HAVING scaled.SUM(bytes) > 9 ORDER BY scaled.count(*)",
                "SELECT sum(n) FROM (SELECT scaled.count(*) AS n FROM docs GROUP BY lang) AS langs",
                "WITH big AS (SELECT * FROM docs WHERE bytes > 9) SELECT scaled.count(DISTINCT url) FROM big",
                "SELECT scaled.sum(bytes) / sum(scaled.sum(bytes)) OVER () FROM docs GROUP BY lang",
                "SELECT url, scaled.count(*) OVER () FROM docs",
                "SELECT count(*), (SELECT scaled.count(*) FROM docs) FROM domains, (SELECT avg(bytes) FROM docs) AS mean",
                "SELECT scaled.count(*), 'sum(x)' FROM domains JOIN docs USING (domain)"
            })
    void totalsAreScaledWhereSampledRowsAreFirstAggregated(String expected) {
        assertThat(scaled(expected.replace("scaled.", ""))).contains(expected);
    }

    @Test
    void anExtrapolatedCountHasNoSuchQuery() {
        assertThat(scaled("SELECT count(DISTINCT host) FROM docs")).isEmpty();
    }

    @Test
    void aFactorInPlaceTakesInTheWholeCall() {
        assertThat(ScaledQuery.multipliedInPlace(
                        "SELECT 1 / scaled.count(*) FILTER (WHERE a = ')'), sum(scaled.sum(abs(b))) OVER () FROM t",
                        "100"))
                .isEqualTo(
                        "SELECT 1 / (100 * count(*) FILTER (WHERE a = ')')), sum((100 * sum(abs(b)))) OVER () FROM t");
    }
}
