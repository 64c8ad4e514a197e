package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Build;
import io.minitable.core.MinitableException;
import io.minitable.rpc.KnownFields;
import io.minitable.simulation.VirtualNetwork.Packet;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** What nodes say to each other while any of them may be of the last release. {@code StoredFormatsTest} has the statements that wait. */
class ClosedGatesTest {
    private final SampleScene scene = SampleScene.beforeUpgrade(3, Map.of(), "30%", "100%");

    /** The fields and calls that the last release would have refused. */
    private final Set<String> news = new TreeSet<>();

    @Test
    void nothingNewIsSentUntilTheUpgradeIsFinished() {
        scene.network.tap(this::note);
        scene.churn();
        runWithASlowServer();
        scene.split(7);
        scene.moveOffLeader(7);
        assertThat(news).isEmpty();
        scene.finish();
    }

    private void runWithASlowServer() {
        scene.network.delayFrom(scene.leader(7).name(), 0.5, Duration.ofMillis(300));
        scene.runSeconds(5);
        scene.network.heal();
    }

    private void note(Packet packet) {
        try {
            KnownFields.requireAllowed(packet.message(), Build.CURRENT.oldest());
        } catch (MinitableException refusal) {
            news.add(packet.method().name() + ": " + refusal.getMessage());
        }
    }
}
