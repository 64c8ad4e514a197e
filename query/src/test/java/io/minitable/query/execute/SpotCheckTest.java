package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.ThinLimit;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Read;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.memory.MemoryAccount;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A few picked rows refuse a query on thin groups before those are fetched, and never one that all the groups would let pass. */
class SpotCheckTest extends OnCrawlTables {

    private static final long SAMPLE_ROWS = Crawl.DOCS / 2;
    private static final List<String> THIN = List.of(Refusal.THIN_GROUPS.name());

    private int fewRows = 100;
    private boolean hasFetchedGroups;
    private int pickingRounds;

    /** Each has a place for the key of the inner groups. */
    static Stream<String> queries() {
        return """
                SELECT tile, sum(b) FROM (SELECT sum(bytes) b, ntile(2) OVER (ORDER BY sum(bytes), %1$s) tile FROM docs GROUP BY %1$s) t GROUP BY 1 ORDER BY 1
                SELECT count(*), count(b.k) FROM (SELECT DISTINCT %1$s k FROM docs WHERE ok) a LEFT JOIN (SELECT DISTINCT %1$s k FROM docs) b USING (k)
                SELECT avg(n) FROM (SELECT count(*) n FROM docs GROUP BY %s) t
                SELECT avg(n) FROM (SELECT count(DISTINCT ok) n FROM docs GROUP BY %s) t
                SELECT count(*) FROM (SELECT FROM docs GROUP BY %s, score < 0 HAVING avg(score) > 5) t
                SELECT count(*) FILTER (WHERE a), count(*) FILTER (WHERE a AND b) FROM (SELECT bool_or(ok) a, bool_or(score > 9) b FROM docs GROUP BY %s) t
                SELECT avg(n) FROM (SELECT count(*) n FROM docs JOIN langs ON lang = code GROUP BY %s) t
                SELECT avg(n), max(m) FROM (SELECT count(*) n, mode() WITHIN GROUP (ORDER BY lang) m FROM docs GROUP BY %s) t
                """.lines();
    }

    @ParameterizedTest
    @MethodSource("queries")
    void thinGroupsAreRefusedUnfetched(String template) {
        assertThat(outcome(template.formatted("bytes"), SAMPLE_ROWS)).isEqualTo(THIN);
        assertThat(hasFetchedGroups).isFalse();
    }

    /** The groups have from 300 sampled rows down to 7, and the probe's own limit is crossed at about 13. */
    @ParameterizedTest
    @MethodSource("queries")
    void theOutcomeIsThatOfAllTheGroups(String template) {
        for (int groups : List.of(10, 190, 230, 400)) {
            String sql = template.formatted("(cost * 100)::int % " + groups);
            assertThat(outcome(sql, SAMPLE_ROWS)).as(sql).isEqualTo(outcome(sql, 0));
        }
    }

    /** One row in eleven has a group of its own, which a thousand picks do not prove. */
    @Test
    void morePicksSettleANarrowCase() {
        fewRows = 10;
        String sql = queries().findFirst().orElseThrow().formatted("CASE WHEN score < 5.8 THEN url ELSE lang END");

        assertThat(outcome(sql, 50L * fewRows)).isEqualTo(THIN);
        assertThat(hasFetchedGroups).isFalse();
        assertThat(pickingRounds).isEqualTo(2);
    }

    /** The binomial tail is added up term by term. */
    @Test
    void aShareJustAtTheLimitIsDisprovedOnceInATrillionTimesAtMost() {
        for (var limit : List.of(new ThinLimit(10, 0.05), new ThinLimit(2, 0.0003))) {
            for (int picks : List.of(0, 5, 30, 1_000)) {
                double[] chances = new double[picks + 1];
                chances[0] = Math.pow(1 - limit.share(), picks);
                for (int thin = 1; thin <= picks; thin++) {
                    chances[thin] = chances[thin - 1] * (picks - thin + 1) / thin * limit.share() / (1 - limit.share());
                }
                assertThat(IntStream.rangeClosed(0, picks)
                                .filter(thin -> limit.isDisprovedBy(thin, picks))
                                .mapToDouble(thin -> chances[thin])
                                .sum())
                        .isLessThan(1e-12);
            }
        }
    }

    /** A sample that is said to have no rows gets no spot check. */
    private List<String> outcome(String sql, long sampleRows) {
        var standing = new StandingResults(0, new MemoryAccount(Long.MAX_VALUE), new SimpleMeterRegistry());
        try {
            return Crawl.comparable(
                    sql,
                    tables.readingFrom(
                            read -> new Rounds(fewRows, standing, shardsOf(read)).fetch(read, sampleRows),
                            () -> tables.run(tables.prepare(sql, "50%"), 2)));
        } catch (Unsettled refusal) {
            return List.of(refusal.reason().name());
        }
    }

    private RowShards shardsOf(Read.Partial read) {
        return new RowShards(2, round -> {
            hasFetchedGroups |= round.equals(read);
            pickingRounds += round.fragment().aggregated() ? 0 : 1;
            return tables.answers(round, 2);
        });
    }
}
