package io.minitable.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** What one client of PgBouncer sets does not reach the next on its session. */
class PoolerLeaksTest {
    private final TestCluster cluster = TestCluster.shared();

    @Test
    void notEvenTheSessionsFirstStatement() throws IOException {
        try (Wire session = new Wire(cluster)) {
            String next = session.reported("DateStyle");
            session.send(Wire.query("SET minitable.max_staleness = '5ms'")).readThrough('Z');

            PoolerTest.handOver(session, next);

            assertThat(session.value("SHOW minitable.max_staleness")).isEqualTo("10s");
        }
    }

    @Test
    @KnownBug(
            value = "for JDBC, a session's first SET passes for the pool's connect_query",
            failsWith = "but was: \"5ms\"")
    void notEvenIfTheNextHasADateStyleOfItsOwn() throws IOException {
        try (Wire session = new Wire(cluster)) {
            session.send(Wire.query("SET minitable.max_staleness = '5ms'")).readThrough('Z');

            PoolerTest.handOver(session, "ISO");

            assertThat(session.value("SHOW minitable.max_staleness")).isEqualTo("10s");
        }
    }

    @Test
    void norALevelThatSilencesNotices() throws IOException, SQLException {
        cluster.execute("CREATE TABLE pooled_quiet (id integer PRIMARY KEY)");
        cluster.createSamples("pooled_quiet", "100%");
        try (Wire session = new Wire(cluster)) {
            String next = session.reported("DateStyle");
            session.value("SELECT 1");
            session.send(Wire.query("SET client_min_messages = warning")).readThrough('Z');
            String quiet = session.reported("DateStyle");

            PoolerTest.handOver(session, next);

            session.send(Wire.query("SET minitable.max_staleness = '1h'")).readThrough('Z');
            session.send(Wire.query("SELECT count(*) FROM pooled_quiet TABLESAMPLE BERNOULLI (100)"));
            assertThat(session.readThrough('Z'))
                    .contains("D")
                    .as("the watermark's notice")
                    .contains("N");
            PoolerTest.handOver(session, quiet);
            assertThat(session.value("SHOW client_min_messages")).isEqualTo("warning");
        } finally {
            cluster.execute("DROP TABLE pooled_quiet");
        }
    }
}
