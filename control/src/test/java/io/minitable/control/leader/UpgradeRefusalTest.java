package io.minitable.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.protocol.VersionState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradeRefusalTest {
    @ParameterizedTest
    @CsvSource({"4, 55000, the cluster is not ready", "5, 40003, the upgrade has begun and no node can go back"})
    void itSaysWhetherTheWayBackIsBarred(int required, String code, String start) {
        VersionState state =
                VersionState.newBuilder().setActive(4).setRequired(required).build();

        MinitableException refusal = Upgrade.refusal(state, new ClusterVersion(5), List.of("t1 is down"));

        assertThat(refusal.state().code()).isEqualTo(code);
        assertThat(refusal).hasMessageStartingWith(start).hasMessageEndingWith("t1 is down");
    }
}
