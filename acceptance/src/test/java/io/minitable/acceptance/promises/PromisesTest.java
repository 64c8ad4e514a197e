package io.minitable.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.UnderLoad;
import io.minitable.client.MinitableClient;
import io.minitable.node.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records what SQL and Java clients send and get back while nodes fail, and checks the record against the promises.
 * It shares no logic with the servers or with {@code minitable check}.
 *
 * <p>{@code -Dminitable.seed} picks the faults and the clients' choices, though not their timing. Each of
 * {@code -Dminitable.rounds} has every kind of fault once.
 */
@UnderLoad
class PromisesTest {
    private static final long SEED = Long.getLong("minitable.seed", 1);
    private static final int ROUNDS = Integer.getInteger("minitable.rounds", 1);

    /** Short enough for folds and shard switches to happen among the faults. */
    private static final Map<String, String> SETTINGS = Map.of("sample.retention", "8s", "sample.fold_interval", "2s");

    /** These begin with the second round. After the first of them, a split at the same instant rightly blocks a tablet. */
    private static final List<Faults.Kind> LATER_FAULTS =
            List.of(Faults.Kind.EVERYTHING_CRASHES_AND_DISKS_EMPTY, Faults.Kind.EMPTY_DISK_DURING_A_MOVE);

    private final Random random = new Random(SEED);
    private final Evidence evidence = new Evidence();
    private final Truncations truncations = new Truncations();

    @Test
    void everyAnswerKeepsThePromisesWhileNodesFail(@TempDir Path copies) throws Exception {
        try (TestCluster cluster = TestCluster.start(4, 3, SETTINGS);
                MinitableClient client = cluster.client()) {
            cluster.execute(
                    Ledger.CREATE + " WITH (tablet_splits = '{d,g}', shard_splits = '{f}')", Truncations.CREATE);
            cluster.createSamples("ledger", "10%", "50%");
            cluster.createSamples("scratch", "100%");
            Crowd crowd = gather(cluster, client);
            try {
                harm(new Faults(cluster, evidence, fork(), copies));
            } finally {
                crowd.stop();
                System.out.printf("Seed %d, %d rounds:%n%s", SEED, ROUNDS, evidence.summary());
            }
            readEverything(cluster);
            for (LocalNode node : cluster.local().nodes()) {
                // Recovery restarts whatever is down, so a node that halted itself would go unnoticed.
                Files.readAllLines(node.logFile())
                        .forEach(line -> evidence.require(!line.contains("Halting:"), node.name() + ": " + line));
            }
        }
        assertThat(evidence.findBreaks()).isEmpty();
        assertThat(truncations.findBreaks()).isEmpty();
        assertThat(List.of(
                        "panels",
                        "pinned blocks",
                        "read_at",
                        "watermarks, stale",
                        "row writes, unknown",
                        "reads across tables",
                        "truncations",
                        "reads of the truncated table",
                        "writes behind another to their key"))
                .allMatch(what -> evidence.counted(what) > 0);
        assertThat(evidence.counted("panels refused for lone groups")).isLessThan(evidence.counted("panels"));
    }

    private Random fork() {
        return new Random(random.nextLong());
    }

    private Crowd gather(TestCluster cluster, MinitableClient client) {
        Crowd crowd = new Crowd(evidence);
        for (int i = 0; i < 3; i++) {
            crowd.add(new SqlWriter(cluster, evidence, fork()), Duration.ofMillis(5));
            crowd.add(new SqlWriter(cluster, evidence, fork()), Duration.ofMillis(5));
            crowd.add(new Analyst(cluster, evidence, fork()), Duration.ofMillis(30));
            crowd.add(truncations.new User(cluster, evidence, fork()), Duration.ofMillis(100));
        }
        crowd.add(new JavaWriter(client.table("ledger"), evidence, fork()), Duration.ofMillis(10));
        Operator operator = new Operator(cluster, evidence, fork());
        crowd.add(operator, Duration.ofMillis(700));
        crowd.add(operator.new Undrainer(), Duration.ofMillis(700));
        crowd.add(new TableHopper(cluster, evidence, new Random(SEED)), Duration.ofMillis(30));
        return crowd;
    }

    private void harm(Faults faults) throws Exception {
        List<Faults.Kind> kinds = new ArrayList<>(List.of(Faults.Kind.values()));
        kinds.removeAll(LATER_FAULTS);
        for (int round = 0; round < ROUNDS; round++) {
            if (round == 1) {
                kinds.addAll(LATER_FAULTS);
            }
            faults.copyDisks();
            faults.awaitProgress();
            Collections.shuffle(kinds, random);
            for (Faults.Kind kind : kinds) {
                faults.inflict(kind);
            }
        }
    }

    /** So that a lost write shows even if no client came back to its key. */
    private void readEverything(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.connect();
                Statement statement = connection.createStatement()) {
            long start = Span.now();
            evidence.readSource(
                    Ledger.KEYS,
                    Ledger.rows(statement.executeQuery("SELECT " + Ledger.COLUMNS + " FROM ledger")),
                    Span.since(start));
        }
    }
}
