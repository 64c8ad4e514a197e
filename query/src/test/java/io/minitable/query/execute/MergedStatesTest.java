package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.query.gather.Rounds;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.ValueCounts;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The aggregates that are merged from states, where comparing with the unsplit query cannot show that they are right. */
class MergedStatesTest extends OnCrawlTables {
    private static final String MEDIAN = "percentile_cont(0.5) WITHIN GROUP (ORDER BY score)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lang, count(DISTINCT host), minitable_high(count(DISTINCT bytes)) FROM docs GROUP BY 1",
                "SELECT ok, minitable_low(" + MEDIAN + "), minitable_high(" + MEDIAN + ") FROM docs GROUP BY 1",
                "SELECT minitable_low(percentile_disc(0.999) WITHIN GROUP (ORDER BY bytes DESC)) FROM docs"
            })
    void estimatesAndBoundsAreTheSameFromSummariesAsFromRowsOfValues(String sql) {
        PreparedQuery query = tables.prepare(sql, "30%");
        assertThat(summarized(query.plan(1L))).isNotEmpty();
        assertThat(summarized(query.withoutRoom().plan(1L))).isEmpty();

        assertThat(Crawl.comparable(sql, tables.run(query, query.plan(1L), 3)))
                .isEqualTo(Crawl.comparable(
                        sql, tables.run(query, query.withoutRoom().plan(1L), 2)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "percentile_disc(0.3) WITHIN GROUP (ORDER BY cost - 50)",
                "percentile_disc(0.3) WITHIN GROUP (ORDER BY fetched - timestamptz '2026-01-03')",
                "percentile_cont(0.37) WITHIN GROUP (ORDER BY fetched - timestamptz '2026-01-02 07:00' DESC)"
            })
    void percentilesOfPricesAndDurationsAreSummariesToo(String percentile) {
        String sql = "SELECT host, " + percentile + " FROM docs GROUP BY 1 ORDER BY 1";
        assertThat(summarized(tables.prepare(sql, "100%").plan(1L))).isNotEmpty();
        assertThat(tables.run(sql, "100%", 3)).isEqualTo(tables.unsplit(sql));
    }

    @ParameterizedTest
    @EnumSource
    void eachHalfOfAProbedSampleHasSummariesOfItsOwn(Variant variant) {
        String sql = "SELECT avg(hosts), avg(median), avg(spread) FROM (SELECT count(DISTINCT host) hosts, " + MEDIAN
                + " median, stddev(score) spread FROM docs GROUP BY lang) t";
        PreparedQuery query = tables.prepare(sql, "50%");
        assertThat(summarized(query.plan(1L)))
                .singleElement()
                .matches(states -> states.subsets().size() > 1);

        Function<Boolean, List<String>> answer = hasRoom -> {
            Plan plan = (hasRoom ? query : query.withoutRoom()).plan(1L);
            return Crawl.comparable(
                    sql, tables.run(query, new Plan(plan.reads(), variant.apply(plan.finalQuery())), 3));
        };
        assertThat(answer.apply(true)).isEqualTo(answer.apply(false));
    }

    @Test
    void aVarianceKeepsItsDigitsFarFromZero() {
        String sql = "SELECT var_samp(score + %s), covar_pop(score + %1$s, bytes - %1$s) FROM docs";
        var near = tables.run(sql.formatted("0::float8"), null, 3).getFirst();
        var far = tables.run(sql.formatted("1e10::float8"), null, 3).getFirst();
        for (int i = 0; i < near.size(); i++) {
            assertThat((Double) far.get(i)).isCloseTo((Double) near.get(i), withinPercentage(1e-3));
        }
    }

    @Test
    void aVarianceIsNotANumberWithAnInfinityAndAnErrorIfItOverflows() {
        assertThat(tables.run(
                        "SELECT stddev(CASE WHEN bytes > 5000 THEN 'Infinity' ELSE score END) FROM docs", null, 3))
                .containsExactly(List.of(Double.NaN));
        assertThatThrownBy(() -> tables.run("SELECT variance(score * 1e200) FROM docs", null, 3))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.NUMERIC_OUT_OF_RANGE));
    }

    @Test
    void aStateThatNoMessageHoldsHasItsQueryPlannedAgain() {
        long[] many = new long[7_000_000];
        Plan plan =
                tables.prepare("SELECT count(DISTINCT host) FROM docs", "50%").plan(1L);
        var shards = new RowShards(1, _ -> {
            throw new AssertionError(
                    ValueCounts.encode(many, false, many, 0, many.length).length + " bytes were encoded");
        });

        assertThatThrownBy(
                        () -> shards.fetch((Read.Partial) plan.reads().getFirst(), new MemoryAccount(Long.MAX_VALUE)))
                .isInstanceOf(Rounds.NoRoom.class);
    }

    private static List<Gathering.Summarized> summarized(Plan plan) {
        return plan.reads().stream()
                .map(read -> ((Read.Partial) read).gathering())
                .map(gathering -> gathering instanceof Gathering.Filled filled ? filled.then() : gathering)
                .filter(Gathering.Summarized.class::isInstance)
                .map(Gathering.Summarized.class::cast)
                .toList();
    }
}
