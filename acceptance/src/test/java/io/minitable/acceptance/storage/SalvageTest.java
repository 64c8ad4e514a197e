package io.minitable.acceptance.storage;

import static io.minitable.acceptance.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.control.agent.NodeMemory;
import io.minitable.control.state.ControlState;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.rpc.Messages;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that was set aside may have the last copy of its rows, whatever has become of their table. */
class SalvageTest {
    @TempDir
    Path folder;

    @Test
    void aStoreIsReadAfterItsTableWasReplacedAndItWasMoved() throws Exception {
        try (TestCluster cluster = TestCluster.start(1, 1, Map.of())) {
            cluster.execute(
                    "CREATE TABLE notes (id integer PRIMARY KEY, body text)", "INSERT INTO notes VALUES (1, 'old')");
            LocalNode server = cluster.nodes(RoleName.TABLET).getFirst();
            cluster.stop(server);
            Path store = server.dataDir().resolve("tablet/store.corrupt");
            TestCluster.copyTree(server.dataDir().resolve("tablet/store"), store);
            cluster.restart();
            await().atMost(PATIENCE)
                    .until(() -> cluster.value("SELECT count(*) FROM minitable.kept_data")
                            .equals("1"));
            cluster.execute(
                    "DROP TABLE notes",
                    "CREATE TABLE notes (name text PRIMARY KEY)",
                    "CREATE TABLE later (id integer PRIMARY KEY)",
                    "INSERT INTO later VALUES (1)");
            cluster.stop(server);

            assertThat(salvage(store, "notes", 0)).contains("\"1\",\"old\"");
            assertThat(salvage(store, "later", 1)).contains("has nothing of a table \"later\"");
            Path moved = folder.resolve("moved");
            TestCluster.copyTree(store, moved);
            assertThat(salvage(moved, "notes", 0)).contains("\"1\",\"old\"");
        }
    }

    @Test
    void theLogOfAStoreThatWasDeletedIsListedAfterAForce() throws Exception {
        try (TestCluster cluster = TestCluster.start(1, 1, Map.of("controller.tablet_replicas", "1"))) {
            cluster.execute(
                    "CREATE TABLE notes (id integer PRIMARY KEY, title text DEFAULT 'none', body text)",
                    "INSERT INTO notes VALUES (1, 'a', 'old')",
                    "UPDATE notes SET body = NULL WHERE id = 1",
                    "DELETE FROM notes WHERE id = 1");
            String tablet = cluster.value("SELECT tablet_id FROM minitable.tablets");
            LocalNode server = cluster.nodes(RoleName.TABLET).getFirst();
            cluster.stop(server);
            Files.move(server.dataDir().resolve("tablet/store"), folder.resolve("gone"));
            server.launch();

            await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .untilAsserted(() -> cluster.execute(
                            "CALL minitable.force_tablet(%s, accept_data_loss => true, accept_empty => true)"
                                    .formatted(tablet)));
            await().atMost(PATIENCE)
                    .until(() -> cluster.value("SELECT count(*) FROM minitable.kept_data")
                            .equals("1"));

            assertThat(salvage(Path.of(cluster.value("SELECT name FROM minitable.kept_data")), "notes", 0)
                            .lines()
                            .map(line -> line.substring(line.indexOf(',') + 1).replace("\"", "")))
                    .containsExactly(
                            "_write,_if_commit_ts,_sets,id,title,body",
                            "insert,,,1,a,old",
                            "update,,body,1,,",
                            "delete,,,1,,");
        }
    }

    @Test
    void aWriteThatTheLastReleaseFiledUnderTableZeroIsPrinted() throws Exception {
        TableSchema schema =
                TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT), Column.of("body", ColumnType.TEXT)), "id");
        CatalogState.Builder catalog = CatalogState.newBuilder().setVersion(1);
        catalog.addTablesBuilder().setId(7).setName("notes").setSchema(Messages.of(schema));
        NodeMemory.in(folder).saveCatalog(catalog.build());
        TabletCommand.Builder entry = TabletCommand.newBuilder();
        entry.addWritesBuilder()
                .addMutationsBuilder()
                .setKind(Mutation.Kind.DELETE)
                .setKey(Key.of(1L).toByteString());
        entry.addWritesBuilder()
                .setTableId(7)
                .addMutationsBuilder()
                .setKind(Mutation.Kind.PUT)
                .setKey(Key.of(2L).toByteString())
                .setValue(schema.encode(List.of(2L, "hidden")));
        Path file = Files.createDirectories(folder.resolve("tablet/aside")).resolve("dropped-1-of-table-0-1.writes");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            AbandonedRowsHeader.newBuilder()
                    .setFormatVersion(1)
                    .setHoldsCommands(true)
                    .build()
                    .writeDelimitedTo(out);
            entry.build().writeDelimitedTo(out);
        }

        assertThat(salvage(file, "notes", 0)).contains("\"put\",,,\"2\",\"hidden\"");
    }

    @Test
    void theEntriesOfAControllerArePrintedAsChanges() throws Exception {
        ControlCommand.Builder command = ControlCommand.newBuilder().setFormatVersion(ControlState.FORMAT_VERSION);
        command.getChangeCatalogBuilder()
                .getChangeBuilder()
                .getCreateRoleBuilder()
                .setName("ada");
        Path file = folder.resolve("entries-1-from-9-1");
        try (OutputStream out = Files.newOutputStream(file)) {
            GroupEntry.newBuilder()
                    .setIndex(9)
                    .setCommand(new ControlState()
                            .decide(command.build())
                            .getFirst()
                            .toByteString())
                    .build()
                    .writeDelimitedTo(out);
        }

        assertThat(salvage(file, "notes", 0).replace("\"", ""))
                .contains("9,catalog.roles,the first 0, [{ name: ada }], the last 0");
    }

    @Test
    void aFileOfAnotherKindIsRefusedPlainly() throws Exception {
        Path log = Files.writeString(folder.resolve("segment"), "no rows");

        assertThat(salvage(log, "notes", 1)).contains("does not hold rows in a format");
    }

    private String salvage(Path kept, String table, int status) throws IOException, InterruptedException {
        try (Program salvage = Program.minitable(folder, "salvage", kept.toString(), "--table", table)) {
            return salvage.awaitExit(status);
        }
    }
}
