package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each backup of a chain restores exactly. One table is written to throughout, and is checked against its history. Another
 * changes between backups, in an order that the seed draws, as it does that of the faults. {@code -Dseed=N} draws others.
 */
class IncrementalChainTest {
    private static final String ROWS = "SELECT *, _commit_ts FROM %s ORDER BY id";

    @TempDir
    private Path folder;

    private final Random random = new Random(Long.getLong("seed", 1));
    private final List<Taken> chain = new ArrayList<>();
    private TestCluster cluster;
    private String notes = "notes";

    /** A backup, and the name and the rows that the second table had in it. */
    private record Taken(Path location, long timestamp, String notes, List<List<String>> rows) {}

    private interface Step {
        void run() throws Exception;
    }

    @Test
    void everyBackupOfAChainRestoresExactly() throws Exception {
        Map<String, String> settings =
                Map.of("backup.locations", folder.toString(), "gateway.backup_part_bytes", "32kB");
        try (TestCluster started = TestCluster.start(3, 1, settings)) {
            cluster = started;
            cluster.execute(
                    "CREATE TABLE docs (id int PRIMARY KEY, body text) WITH (tablet_splits = '{7000,14000}')",
                    "CREATE TABLE notes (id int PRIMARY KEY, body text, junk text DEFAULT 'junk')");
            Churn churn = new Churn(cluster, "docs");
            try (churn) {
                backUpThroughChangesAndFaults();
            }
            List<List<List<String>>> docs = new ArrayList<>(
                    chain.stream().map(taken -> churn.rowsAt(taken.timestamp())).toList());
            forceTabletsBackInTime();
            docs.add(cluster.query(ROWS.formatted("docs")));
            backUp(() -> {});

            for (int i = 0; i < chain.size(); i++) {
                Taken taken = chain.get(i);
                cluster.execute(
                        "DROP TABLE IF EXISTS docs, notes, renamed",
                        "CALL minitable.restore('" + taken.location() + "')");
                assertThat(cluster.query(ROWS.formatted("docs")))
                        .as("docs in backup %d", i)
                        .isEqualTo(docs.get(i));
                assertThat(cluster.query(ROWS.formatted(taken.notes())))
                        .as("notes in backup %d", i)
                        .isEqualTo(taken.rows());
            }
        }
    }

    private void backUpThroughChangesAndFaults() throws Exception {
        writeNotes();
        backUp(() -> {});
        List<Step> columns = shuffled(
                () -> alter("ADD COLUMN status int DEFAULT 200"),
                () -> alter("DROP COLUMN junk"),
                () -> alter("ADD COLUMN bucket int GENERATED ALWAYS AS (id / 100) STORED"));
        List<Step> identities = shuffled(
                () -> cluster.execute("TRUNCATE " + notes),
                () -> {
                    alter("RENAME TO renamed");
                    notes = "renamed";
                },
                () -> cluster.execute(
                        "DROP TABLE " + notes,
                        "CALL minitable.restore('%s', 'notes', new_name => '%s')"
                                .formatted(chain.getFirst().location(), notes)));
        List<Step> faults = shuffled(this::killTheGateway, this::killTheControllersLeader, this::reshape);
        for (int round = 0; round < faults.size(); round++) {
            identities.get(round).run();
            columns.get(round).run();
            writeNotes();
            reshape();
            backUp(faults.get(round));
        }
        // What follows this kill is lost in the force, though a backup has it.
        backUp(() -> {
            cluster.kill(cluster.node("tablet-1"));
            writeNotes();
        });
        backUp(() -> {});
    }

    private List<Step> shuffled(Step... steps) {
        List<Step> order = Arrays.asList(steps);
        Collections.shuffle(order, random);
        return order;
    }

    private void alter(String how) throws SQLException {
        cluster.execute("ALTER TABLE " + notes + " " + how);
    }

    private void writeNotes() throws SQLException {
        int first = random.nextInt(1000);
        cluster.execute(
                "INSERT INTO %s (id, body) SELECT n, md5((n + %d)::text) FROM generate_series(%d, %d) n ON CONFLICT (id) DO UPDATE SET body = excluded.body"
                        .formatted(notes, first, first, first + 700),
                "DELETE FROM %s WHERE id %% 11 = %d".formatted(notes, random.nextInt(11)));
    }

    private void reshape() throws SQLException {
        int key = random.nextInt(1, Churn.KEYS / 2);
        cluster.execute(
                "CALL minitable.split_tablet('docs', '" + key + "')",
                "CALL minitable.merge_tablet('docs', '" + random.nextInt(key, Churn.KEYS) + "')");
    }

    private void killTheGateway() throws IOException {
        cluster.kill(cluster.node("gateway-1"));
        cluster.restart();
    }

    private void killTheControllersLeader() throws Exception {
        cluster.kill(cluster.node(cluster.value("SELECT name FROM minitable.nodes WHERE leads_controllers")));
        cluster.restart();
    }

    /** The fault comes once the backup has its timestamp, which it has to keep. */
    private void backUp(Step fault) throws Exception {
        // So slow that the fault falls within the backup.
        cluster.execute("ALTER SYSTEM SET backup.bytes_per_second = '64kB'");
        Path location = folder.resolve("backup-" + chain.size());
        List<List<String>> rows = cluster.query(ROWS.formatted(notes));
        cluster.execute("CALL minitable.backup('%s', %s wait => false)"
                .formatted(
                        location,
                        chain.isEmpty()
                                ? ""
                                : "incremental_from => '" + chain.getLast().location() + "',"));
        String own = " WHERE kind = 'backup' AND location = '" + location + "'";
        String timestamp = firstRowOf("SELECT timestamp FROM minitable.backup_jobs" + own
                        + " AND timestamp > 0 UNION ALL SELECT timestamp FROM minitable.backup_history" + own)
                .getFirst();
        fault.run();
        cluster.execute("ALTER SYSTEM RESET backup.bytes_per_second");
        assertThat(firstRowOf("SELECT state, timestamp, coalesce(detail, '') FROM minitable.backup_history" + own))
                .containsExactly("done", timestamp, "");
        chain.add(new Taken(location, Long.parseLong(timestamp), notes, rows));
    }

    private List<String> firstRowOf(String query) {
        return await().atMost(TestCluster.PATIENCE)
                .ignoreExceptions()
                .until(() -> cluster.query(query), rows -> !rows.isEmpty())
                .getFirst();
    }

    /** The server that was killed is the only one to keep its disk. */
    private void forceTabletsBackInTime() throws Exception {
        cluster.wipe(cluster.node("tablet-2"));
        cluster.wipe(cluster.node("tablet-3"));
        for (LocalNode node : cluster.nodes(RoleName.TABLET)) {
            node.launch();
        }
        firstRowOf("SELECT 1 FROM minitable.nodes HAVING bool_and(state = 'up')");
        firstRowOf("""
                SELECT 1 FROM minitable.tablets
                HAVING bool_and(detail LIKE '%tablet-1:%' AND detail LIKE '%tablet-2 is down%' AND detail LIKE '%tablet-3 is down%')""");
        for (List<String> tablet : cluster.query("SELECT tablet_id FROM minitable.tablets")) {
            cluster.execute("CALL minitable.force_tablet(" + tablet.getFirst() + ", accept_data_loss => true)");
        }
        assertThat(cluster.query(ROWS.formatted(notes)))
                .isNotEqualTo(chain.getLast().rows());
    }
}
