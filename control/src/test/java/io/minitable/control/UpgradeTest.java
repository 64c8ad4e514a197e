package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.SqlState;
import org.junit.jupiter.api.Test;

/** {@code RollingUpgradeTest} has a later build, and so an upgrade that succeeds. */
class UpgradeTest {
    private static final ClusterVersion NEXT = new ClusterVersion(Build.NEWEST.number() + 1);

    private final VirtualCluster cluster = new VirtualCluster(1, 4);

    @Test
    void aNewClusterIsAtItsBuildsVersionAlready() {
        assertThat(cluster.await(cluster.client.finishUpgrade(Build.NEWEST)))
                .isEqualTo("the cluster is at version " + Build.NEWEST);
        cluster.assertRefused(
                cluster.client.finishUpgrade(ClusterVersion.parse("0.3")), SqlState.INVALID_PARAMETER_VALUE);
    }

    @Test
    void aNodeThatIsDownStandsInTheWayUnlessItWasDrained() {
        cluster.createTable("docs", 1);
        var _ = cluster.await(cluster.client.drainNode("t2"));
        cluster.node("t1").crash();
        cluster.node("t2").crash();
        cluster.runSeconds(5);

        assertThatThrownBy(() -> cluster.await(cluster.client.finishUpgrade(NEXT)))
                .hasMessageContainingAll("t1 is down", "t3 runs " + Build.CURRENT.version())
                .hasMessageNotContaining("t2");
        assertThat(cluster.await(cluster.gateway.agent.refreshCatalog())
                        .state()
                        .getClusterVersion()
                        .getRequired())
                .isLessThan(NEXT.number());
    }
}
