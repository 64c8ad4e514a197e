package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Plays PgBouncer's part in transaction mode: it keeps each client's reported settings, and sets those that differ. */
class PoolerTest {
    private static final String SETTINGS = "SELECT concat_ws(' ', current_setting('minitable.sample'),"
            + " current_setting('minitable.on_stale'), current_setting('minitable.read_at'), current_setting('DateStyle'))";
    private static final String DEFAULTS = "off refuse  ISO, MDY";

    @Test
    void settingsFollowTheirClientFromSessionToSession() throws IOException {
        try (Wire first = new Wire(TestCluster.shared());
                Wire second = new Wire(TestCluster.shared())) {
            String billing = first.reported("DateStyle");
            first.send(query("SET minitable.sample = '1%'; SET minitable.on_stale = mark; SET minitable.read_at = 17"))
                    .readThrough('Z');
            String analyst = first.reported("DateStyle");

            handOver(first, billing);
            assertThat(first.value(SETTINGS)).isEqualTo(DEFAULTS);
            handOver(second, analyst);
            assertThat(second.value(SETTINGS)).isEqualTo("1% mark 17 ISO, MDY");
            // JDBC starts up with this one.
            handOver(second, "ISO");
            assertThat(second.value(SETTINGS)).isEqualTo(DEFAULTS);
        }
    }

    @Test
    void aClientsOwnDateStyleLeavesItsSampleAlone() throws Exception {
        try (Sql sql = Sql.connect(0)) {
            sql.run("SET minitable.sample = '1%'");
            sql.run("SET DateStyle = 'ISO, MDY'");
            sql.run("SET DateStyle='ISO';");
            assertThat(sql.rows("SHOW minitable.sample")).isEqualTo("1%");
        }
    }

    @Test
    void theAutomaticRateAndItsErrorFollowTheirClient() throws IOException {
        try (Wire session = new Wire(TestCluster.shared())) {
            session.send(query("SET minitable.sample = 'auto'; SET minitable.max_error = '2.5%'"))
                    .readThrough('Z');
            String analyst = session.reported("DateStyle");

            handOver(session, "ISO");
            assertThat(session.value("SHOW minitable.max_error")).isEqualTo("5%");
            handOver(session, analyst);
            assertThat(session.value("SHOW minitable.sample")).isEqualTo("auto");
            assertThat(session.value("SHOW minitable.max_error")).isEqualTo("2.5%");
        }
    }

    @Test
    void aPersonWhoSpellsItAsPgBouncerDoesIsWarned() throws IOException {
        try (Wire psql = new Wire(TestCluster.shared())) {
            assertThat(psql.send(query("SET DateStyle='ISO';")).readThrough('Z'))
                    .isEqualTo("C Z");
            psql.send(query("SET minitable.read_at = 17")).readThrough('Z');
            assertThat(psql.send(query("SET DateStyle='ISO';")).readThrough('Z'))
                    .isEqualTo("N C S Z");
        }
    }

    @Test
    void theLastWatermarkFollowsItsClient() throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE pooled (id integer PRIMARY KEY)");
        cluster.createSamples("pooled", "100%");
        try (Wire first = new Wire(cluster);
                Wire second = new Wire(cluster)) {
            String other = first.reported("DateStyle");
            first.send(query("SELECT count(*) FROM pooled TABLESAMPLE BERNOULLI (100)"))
                    .readThrough('Z');
            String watermark = first.value("SHOW minitable.last_watermark");
            String reader = first.reported("DateStyle");

            handOver(second, reader);
            assertThat(second.value("SHOW minitable.last_watermark"))
                    .isNotEmpty()
                    .isEqualTo(watermark);
            handOver(first, other);
            assertThat(first.value("SHOW minitable.last_watermark")).isEmpty();
            // As another pooler would set it back.
            assertThat(first.send(query("SET DateStyle TO '" + reader + "'")).readThrough('Z'))
                    .isEqualTo("C Z");
        }
    }

    @Test
    void aClientsNextSessionDoesNotGoBelowItsLastWatermark() throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE pooled_behind (id integer PRIMARY KEY)");
        cluster.createSamples("pooled_behind", "100%");
        try (Wire session = new Wire(cluster)) {
            // No table reaches this watermark, as if they were all stuck.
            handOver(session, "ISO, MDY|100%||mark|||||9000000000000000|");
            session.send(query("SET client_min_messages = warning")).readThrough('Z');
            assertThat(session.send(query("SELECT count(*) FROM pooled_behind")).readThrough('Z'))
                    .contains("N", "D");
        }
    }

    @Test
    void aClientThatHasReadOnlyTheSourceCarriesThatBoundToo() throws IOException {
        String carried = "ISO, MDY||||||||0+2gm8ejffksg|";
        try (Wire session = new Wire(TestCluster.shared())) {
            handOver(session, carried);

            assertThat(session.value("SHOW minitable.last_watermark")).isEmpty();
            assertThat(session.reported("DateStyle")).isEqualTo(carried);
        }
    }

    @Test
    void aClientIsNotHeldToTheWatermarkOfTheOneBefore() throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE pooled_apart (id integer PRIMARY KEY)");
        cluster.createSamples("pooled_apart", "100%");
        try (Wire session = new Wire(cluster)) {
            handOver(session, "ISO, MDY||||||||9000000000000000|");
            handOver(session, "ISO");

            assertThat(session.send(query("SELECT count(*) FROM pooled_apart TABLESAMPLE BERNOULLI (100)"))
                            .readThrough('Z'))
                    .contains("D");
        }
    }

    @Test
    void aHandOverIsCappedByALoweredCeiling() throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE ROLE pooled_user");
        try (Wire session = new Wire(cluster, 0, "pooled_user")) {
            session.send(query("SET minitable.sample = '50%'; SET minitable.allow_large_scans = on"))
                    .readThrough('Z');
            String analyst = session.reported("DateStyle");
            handOver(session, "ISO");
            cluster.execute(
                    "ALTER ROLE pooled_user SET minitable.sample = '10%'",
                    "ALTER ROLE pooled_user SET minitable.allow_large_scans = off");
            assertThat(session.send(query("SET minitable.sample = '50%'")).readThrough('Z'))
                    .isEqualTo("42501 Z");

            handOver(session, analyst);
            assertThat(session.value("SHOW minitable.sample")).isEqualTo("10%");
            assertThat(session.value("SHOW minitable.allow_large_scans")).isEqualTo("off");
            cluster.execute("DROP ROLE pooled_user");
            assertThat(session.send(query("SELECT 1")).readThrough('Z')).startsWith("28000");
        }
    }

    @Test
    void aGatewayThatIsOutOfTouchHandsOverAndRefusesOnlyWhatFollows() throws IOException {
        try (TestCluster cluster = TestCluster.start(1, 1, Map.of());
                Wire session = new Wire(cluster)) {
            List<LocalNode> others = Stream.of(RoleName.CONTROLLER, RoleName.TABLET)
                    .flatMap(role -> cluster.nodes(role).stream())
                    .toList();
            others.forEach(cluster::pause);
            try {
                await().atMost(TestCluster.PATIENCE)
                        .until(() ->
                                session.send(query("SELECT 1")).readThrough('Z').equals("57P03 Z"));
                handOver(session, "ISO, MDY||||||||17|");
                assertThat(session.send(query("SET TimeZone='Asia/Tokyo';")).readThrough('Z'))
                        .isEqualTo("C S Z");
                assertThat(session.send(query("SELECT 1")).readThrough('Z')).isEqualTo("57P03 Z");
            } finally {
                others.forEach(cluster::resume);
            }
        }
    }

    @Test
    void aPoolsOwnSettingsReachAClientThatStartsWithADateStyle() throws IOException {
        try (Wire session = new Wire(TestCluster.shared())) {
            session.send(query("SET minitable.max_staleness = '1s'")).readThrough('Z');
            handOver(session, "ISO");
            assertThat(session.value("SHOW minitable.max_staleness")).isEqualTo("1s");
        }
    }

    @Test
    void onlyTheFirstQuerysStricterSettingsReachSuchAClient() throws IOException {
        try (Wire session = new Wire(TestCluster.shared())) {
            session.send(query("SET minitable.max_staleness = '1min'; SET minitable.sample = '1%'"))
                    .readThrough('Z');
            session.send(query("SET minitable.max_staleness = '1s'")).readThrough('Z');
            handOver(session, "ISO");
            assertThat(session.value("SHOW minitable.max_staleness")).isEqualTo("10s");
            assertThat(session.value("SHOW minitable.sample")).isEqualTo("off");
        }
    }

    @Test
    void theHighestWatermarkFollowsItsClientPastAnOlderRead() throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE pooled_back (id integer PRIMARY KEY)");
        cluster.createSamples("pooled_back", "100%");
        String count = "SELECT count(*) FROM pooled_back";
        try (Wire first = new Wire(cluster);
                Wire second = new Wire(cluster, 1)) {
            first.send(query("SET minitable.sample = '100%';" + count)).readThrough('Z');
            String older = first.value("SHOW minitable.last_watermark");
            // No table reaches this watermark, as if they were all stuck.
            handOver(first, "ISO, MDY|100%||mark|||||9000000000000000|");
            first.send(query("SET minitable.read_at = " + older + ";" + count + "; RESET minitable.read_at"))
                    .readThrough('Z');

            handOver(second, first.reported("DateStyle"));
            assertThat(second.value("SHOW minitable.last_watermark")).isEqualTo(older);
            second.send(query("SET client_min_messages = warning")).readThrough('Z');
            assertThat(second.send(query(count)).readThrough('Z')).contains("N", "D");
        }
    }

    static void handOver(Wire session, String dateStyle) throws IOException {
        if (!dateStyle.equals(session.reported("DateStyle"))) {
            assertThat(session.send(query("SET DateStyle='" + dateStyle + "';SET application_name='next';"))
                            .readThrough('Z'))
                    .matches("(N )*C C.*");
        }
    }
}
