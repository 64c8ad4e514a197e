package io.minitable.tablet;

import static io.minitable.tablet.Requests.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HungStoreTest {
    private final VirtualServers cluster = new VirtualServers(Map.of());

    @Test
    void aStoreWhoseCompactionsHangGivesUpItsLeadersAndSaysSo() {
        cluster.write(puts(0, 10, "a"));
        Server hung = cluster.leader(0);
        hung.memory().setBacklogged(true);
        cluster.world.runFor(Duration.ofSeconds(70));

        assertThat(cluster.leader(0)).isNotEqualTo(hung);
        cluster.write(puts(10, 20, "a"));
        assertThat(hung.role.isHealthy()).isFalse();
        assertThat(hung.role.trouble()).contains("hangs");
        assertThat(cluster.reports)
                .anyMatch(report -> report.getNode().equals(hung.node()) && report.getHungMicros() > 0);

        hung.memory().setBacklogged(false);
        cluster.until(hung.role::isHealthy);
        cluster.world.runFor(Duration.ofSeconds(1));
        cluster.lead(0, hung);
    }

    @Test
    void aStoreThatCannotReadAFileGivesUpItsLeadersAndKeepsItsRows() {
        cluster.write(puts(0, 10, "a"));
        Server failing = cluster.leader(0);
        failing.memory().setUnreadable(true);
        cluster.world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.leader(0)).isNotEqualTo(failing);
        cluster.write(puts(10, 20, "a"));
        assertThat(failing.role.isHealthy()).isFalse();
        assertThat(failing.holding(0)).isNotNull();

        failing.memory().setUnreadable(false);
        cluster.until(failing.role::isHealthy);
        cluster.awaitSameRows(0, failing);
    }

    @Test
    void aStoreThatStaysUnreadableCountsAsSilent() {
        cluster.write(puts(0, 10, "a"));
        Server failing = cluster.follower(0);
        failing.memory().setUnreadable(true);
        cluster.world.runFor(Duration.ofSeconds(80));

        assertThat(cluster.reports)
                .anyMatch(report -> report.getNode().equals(failing.node()) && report.getHungMicros() > 0);
    }

    @Test
    void whenEveryStoreHangsTheLeaderStays() {
        Server leader = cluster.leader(0);
        cluster.servers.forEach(server -> server.memory().setBacklogged(true));
        cluster.world.runFor(Duration.ofSeconds(70));
        Server last = cluster.leader(0);
        for (int look = 0; look < 100; look++) {
            cluster.world.runFor(Duration.ofMillis(70));
            assertThat(last.holds(0, LocalTablet::leading)).isTrue();
        }
        assertThat(leader.role.isHealthy()).isFalse();
    }

    @Test
    void aStoreThatIsDamagedAgainAndAgainIsFilledEverLessOften() {
        cluster.write(puts(0, 10, "a"));
        Server failing = cluster.follower(0);
        int stores = 0;
        for (int look = 0; look < 1200; look++) {
            if (failing.holding(0) != null) {
                failing.memory().corrupt();
                stores++;
            }
            cluster.world.runFor(Duration.ofMillis(100));
        }
        assertThat(stores).isBetween(3, 10);
        cluster.write(puts(10, 20, "a"));
        cluster.world.runFor(Duration.ofMinutes(5));
        cluster.awaitSameRows(0, failing);
    }
}
