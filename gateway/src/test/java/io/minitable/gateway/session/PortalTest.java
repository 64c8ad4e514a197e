package io.minitable.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.SqlState;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.wire.Formats;
import io.minitable.sql.bind.Parameters;
import org.junit.jupiter.api.Test;

class PortalTest {
    @Test
    void aCommandThatIsCancelledAsItEndsHasSucceeded() {
        try (Portal portal = new Portal(null, Parameters.NONE, Formats.TEXT, null)) {
            portal.start(Plan.command(
                    "COMMIT", () -> portal.cancellation().cancel(SqlState.QUERY_CANCELED.error("too late"))));

            assertThat(portal.next()).isNull();
            assertThat(portal.tag(0)).isEqualTo("COMMIT");
        }
    }
}
