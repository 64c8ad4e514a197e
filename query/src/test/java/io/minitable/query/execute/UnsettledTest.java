package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.Unsettled;
import org.junit.jupiter.api.Test;

/** What a caller that would try another rate learns from a refusal. */
class UnsettledTest extends OnNumbers {
    @Test
    void aRefusalThatThePlanShowsHasItsReason() {
        assertUnsettled(() -> tables.prepare("SELECT id FROM numbers OFFSET 5", "10%"), Refusal.POSITION);
    }

    @Test
    void oneThatALateRowShowsComesBeforeTheFirst() {
        String sql = "SELECT n, CASE WHEN n < 300000 THEN true ELSE EXISTS (SELECT FROM numbers WHERE copy < 0) END"
                + " FROM generate_series(1, 300000) n";
        assertUnsettled(() -> tables.firstRow(sql, "10%"), Refusal.NO_WITNESS);
    }

    @Test
    void unsupportedSqlIsNotUnsettled() {
        assertThatThrownBy(() -> tables.run("SELECT count(*) FROM numbers TABLESAMPLE BERNOULLI (1)", "10%", 1))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        failure -> assertThat(failure.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
                .isNotInstanceOf(Unsettled.class);
    }

    private static void assertUnsettled(Runnable query, Refusal reason) {
        assertThatThrownBy(query::run).isInstanceOfSatisfying(Unsettled.class, outcome -> {
            assertThat(outcome.reason()).isEqualTo(reason);
            assertThat(outcome.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
            assertThat(outcome.hint()).contains("minitable.sample");
        });
    }

    @Test
    void aConstantSortKeyDecidesNothing() {
        assertThat(first("SELECT id FROM (SELECT 2 a, id FROM numbers ORDER BY 1, 2 DESC LIMIT 1) q", null))
                .isEqualTo(ROWS - 1);
        assertThat(first("SELECT (SELECT 7 FROM numbers ORDER BY 1 LIMIT 1)", "10%"))
                .isEqualTo(7);
    }
}
