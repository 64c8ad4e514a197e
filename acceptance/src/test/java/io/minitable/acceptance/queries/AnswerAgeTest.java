package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer's age is the one at which its first rows are sent. */
class AnswerAgeTest {
    private static final TestCluster cluster = TestCluster.shared();
    private static final long LIMIT_MILLIS = 3_000;

    /** The gateway needs a while for it, after the sample has been read. */
    private static final String SLOW = """
            (SELECT count(*) FROM aging) n,
            (SELECT max(length(md5(md5((a * b)::text)))) FROM generate_series(1, 1200) a, generate_series(1, 1200) b) m""";

    @BeforeAll
    static void create() throws SQLException {
        cluster.execute("CREATE TABLE aging (id bigint PRIMARY KEY)", "INSERT INTO aging VALUES (1), (2)");
        cluster.createSamples("aging", "100%");
    }

    private static Analyst analyst(String onStale) throws SQLException {
        return new Analyst(
                cluster,
                0,
                "SET minitable.sample = '100%'",
                "SET minitable.max_staleness = '" + LIMIT_MILLIS + "ms'",
                "SET minitable.on_stale = '" + onStale + "'");
    }

    /** Declares the cursor {@code c} while the sample is fresh, and waits until its watermark is not. */
    private static void declareAndWait(Analyst analyst, String columns) throws SQLException {
        await().atMost(TestCluster.PATIENCE).ignoreExceptions().until(() -> {
            analyst.run("CLOSE ALL");
            analyst.run("DECLARE c CURSOR WITH HOLD FOR SELECT " + columns + ", count(*) FROM aging");
            return analyst.notices().getFirst().endsWith("stale=false");
        });
        long declaredNanos = System.nanoTime();
        await().atMost(TestCluster.PATIENCE).until(() -> System.nanoTime() - declaredNanos > LIMIT_MILLIS * 1_000_000);
    }

    @Test
    void aCursorThatHasBecomeStaleIsRefusedAtItsFirstFetch() throws SQLException {
        try (Analyst analyst = analyst("refuse")) {
            declareAndWait(analyst, "1");
            analyst.assertFails("FETCH c", "72000", "too stale");
        }
    }

    @Test
    void aCursorThatHasBecomeStaleIsMarkedAtItsFirstFetch() throws SQLException {
        try (Analyst analyst = analyst("mark")) {
            declareAndWait(analyst, "minitable_stale(), minitable_age_ms(), round(minitable_age_ms() / 1000.0)");
            List<String> row = analyst.run("FETCH c").getFirst();
            assertThat(analyst.notices()).singleElement().asString().endsWith("age_ms=" + row.get(1) + " stale=true");
            assertThat(row.getFirst()).isEqualTo("t");
            assertThat(Long.parseLong(row.get(1))).isGreaterThan(LIMIT_MILLIS);
            assertThat(Long.parseLong(row.get(2))).isEqualTo(Math.round(Long.parseLong(row.get(1)) / 1000.0));
        }
    }

    @Test
    void aCursorWhoseRowsWereComputedFromAnEarlierAgeIsRefused() throws SQLException {
        try (Analyst analyst = analyst("mark")) {
            declareAndWait(analyst, "max(id + minitable_age_ms())");
            analyst.assertFails("FETCH c", "72000", "minitable_age_ms()");
        }
    }

    /** A plain read that is judged twice could be noticed as fresh, and then again as stale. */
    @Test
    void aPlainReadHasOneNoticeWithTheAgeAtWhichItIsSent() throws SQLException {
        try (Analyst analyst = analyst("mark")) {
            for (int read = 0; read < 100; read++) {
                long shown = analyst.number("SELECT minitable_age_ms(), count(*) FROM aging");
                assertThat(analyst.notices()).singleElement().asString().contains("age_ms=" + shown + " ");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT minitable_age_ms(), %s",
                "SELECT age, n, m FROM (SELECT minitable_age_ms() age, %s) t ORDER BY n LIMIT 5",
                "SELECT minitable_age_ms() + n - n, m FROM (SELECT %s) t"
            })
    void theAgeFunctionCountsTheLastStep(String query) throws SQLException {
        try (Analyst analyst = analyst("mark")) {
            long shown = analyst.number(query.formatted(SLOW));
            long noticed = Long.parseLong(analyst.notices().getFirst().replaceAll(".*age_ms=| stale=.*", ""));
            assertThat(shown).isGreaterThanOrEqualTo(noticed);
        }
    }
}
