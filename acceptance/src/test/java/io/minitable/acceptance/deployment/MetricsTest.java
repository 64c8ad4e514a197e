package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
    private static final TestCluster CLUSTER = TestCluster.shared();

    @BeforeAll
    static void useEveryRole() throws Exception {
        CLUSTER.execute("CREATE TABLE metered (id integer PRIMARY KEY)", "INSERT INTO metered VALUES (1), (2)");
        CLUSTER.createSamples("metered", "100%");
        CLUSTER.query("SELECT count(*) FROM metered TABLESAMPLE BERNOULLI (100)");
        CLUSTER.query("SELECT count(*) FROM metered");
    }

    private static String metricsOf(LocalNode node) {
        return node.fetch("/metrics").orElseThrow();
    }

    @Test
    void promtoolFindsNothingWrong(@TempDir Path folder) throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/bin/promtool")), "run .ci/install-checkers first");
        for (LocalNode node : CLUSTER.local().nodes()) {
            Files.writeString(folder.resolve("metrics"), metricsOf(node));

            assertThat(Program.start(folder, Map.of(), "sh", "-c", "promtool check metrics < metrics")
                            .awaitExit(0))
                    .isEmpty();
        }
    }

    @Test
    void everyNodeCountsTheDelaysOfItsLoop() {
        assertThat(CLUSTER.local().nodes())
                .allSatisfy(node -> assertThat(metricsOf(node))
                        .containsPattern("minitable_loop_delay_seconds_count\\{role=\"\\w+\"} [1-9]"));
    }

    @Test
    void theAlertRulesUseMetricsThatExist() throws Exception {
        String served =
                CLUSTER.local().nodes().stream().map(MetricsTest::metricsOf).collect(Collectors.joining());
        String rules = Files.readString(TestCluster.ROOT.resolve("monitoring/alerts.yml"));

        assertThat(Pattern.compile("minitable_\\w+(\\{[^}]*})?|disk_\\w+")
                        .matcher(rules)
                        .results()
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(series -> assertThat(served).contains("\n" + series));
    }
}
