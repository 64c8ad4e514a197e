package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed seeds. {@code bin/minitable simulate} runs others, and replays one with its steps. */
class SimulationTest {
    /** Two hundred of them have no disaster. */
    private static final int SEEDS = 266;

    @Test
    void everySeedKeepsThePromisesAndTheRareBranchesAreReached() {
        Campaign campaign =
                Campaign.run(0, SEEDS, Math.min(8, Runtime.getRuntime().availableProcessors()));
        assertThat(campaign.failures()).isEmpty();
        assertThat(List.of(
                        "minitable.replication.events snapshot_installed tablet",
                        "minitable.replication.events snapshot_installed control",
                        "minitable.replication.events snapshot_refused tablet",
                        "minitable.replication.events entries_fetched tablet",
                        "minitable.replication.events removed tablet",
                        "minitable.replication.events joined_as_new tablet",
                        "minitable.replication.events joined_as_learner tablet",
                        "minitable.replication.events joined_as_vouched_for tablet",
                        "minitable.replication.events joined_as_vouched_for control",
                        "minitable.replication.log.damaged tablet",
                        "minitable.control.decisions merge_operator",
                        "minitable.control.decisions merge_size",
                        "minitable.control.decisions split_merge",
                        "minitable.sample.gaps",
                        "minitable.sample.skipped.changes",
                        "minitable.sample.snapshot.rows",
                        "minitable.sample.copies",
                        "minitable.sample.audit.rows",
                        "minitable.sample.lost.histories",
                        "minitable.forward.messages ahead",
                        "minitable.rpc.requests.read.in.turns",
                        "minitable.tablet.commit.overdue.parts",
                        "minitable.tablet.commit.read.waits",
                        "simulation.commits list 40001",
                        "simulation.commits steps 57014",
                        "simulation.commits reload committed",
                        "simulation.commits under a stopped clock",
                        "simulation.restarts a tablet gave up waiting for the decision",
                        "simulation.restarts a tablet has dropped the rows that it had staged",
                        "simulation.restarts an earlier write to one of its rows is waiting",
                        "simulation.restarts another commit has locked row",
                        "simulation.rival erasures done",
                        "simulation.splits under a hold",
                        "simulation.sums of samples balanced across tables",
                        "simulation.sums of snapshots balanced across tables",
                        "simulation.disasters roll_back right",
                        "simulation.disasters roll_back reported",
                        "simulation.disasters return_of_the_replaced right",
                        "simulation.disasters damage right",
                        "simulation.disasters force_tablets reported",
                        "simulation.disasters force_controllers right"))
                .allSatisfy(counter ->
                        assertThat(campaign.counts().get(counter)).as(counter).isPositive());
        for (String kind : List.of("list", "steps", "transfer")) {
            assertMost(campaign, "simulation.commits " + kind, "committed");
        }
        assertMost(campaign, "simulation.snapshots", "read");
    }

    /** Checks prove little if nearly everything is refused. */
    private static void assertMost(Campaign campaign, String kind, String outcome) {
        double all = campaign.counts().entrySet().stream()
                .filter(count -> count.getKey().startsWith(kind + " "))
                .mapToDouble(Map.Entry::getValue)
                .sum();
        assertThat(campaign.counts().get(kind + " " + outcome)).as(kind).isGreaterThan(all / 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aSeedReplaysExactly(long seed) {
        assertThat(Simulation.run(seed, _ -> {})).isEqualTo(Simulation.run(seed, _ -> {}));
    }
}
