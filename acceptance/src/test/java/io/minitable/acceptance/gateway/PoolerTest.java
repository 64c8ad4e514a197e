package io.minitable.acceptance.gateway;

import static io.minitable.acceptance.gateway.Wire.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.io.IOException;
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
    void aPersonWhoSpellsItAsPgBouncerDoesIsWarned() throws IOException {
        try (Wire psql = new Wire(TestCluster.shared())) {
            assertThat(psql.send(query("SET DateStyle='ISO';")).readThrough('Z'))
                    .isEqualTo("C Z");
            psql.send(query("SET minitable.read_at = 17")).readThrough('Z');
            assertThat(psql.send(query("SET DateStyle='ISO';")).readThrough('Z'))
                    .isEqualTo("N C S Z");
        }
    }

    private static void handOver(Wire session, String dateStyle) throws IOException {
        if (!dateStyle.equals(session.reported("DateStyle"))) {
            assertThat(session.send(query("SET DateStyle='" + dateStyle + "';SET application_name='next';"))
                            .readThrough('Z'))
                    .matches("(N )*C C.*");
        }
    }
}
