package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.puts;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.KeyRange;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.state.ReplayedTablets;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.rocks.DamagedStores;
import io.minitable.tablet.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every store's manifest is cut, no log reaches back to what is left, and the latest writes are only in the logs. */
class CutManifestLogsTest {
    private static final Map<String, String> SHORT_LOG =
            Map.of("replication.segment_bytes", "64KB", "replication.retained_log_bytes", "64KB");

    @TempDir
    Path folder;

    private VirtualServers cluster;
    private List<Server> members;
    private List<String> rows;

    @BeforeEach
    void fill() throws IOException {
        cluster = new VirtualServers(SHORT_LOG, this::open);
        members = cluster.servers.subList(0, 3);
        cluster.write(puts(0, 10, "a"));
        cluster.world.runFor(Duration.ofSeconds(3));
        members.forEach(server -> server.store.flush());
        for (int position = 0; position < members.size(); position++) {
            copyStore(position);
        }
        members.forEach(server -> cluster.awaitSameRows(0, server));
        cluster.write(puts(10, 20, "b".repeat(8_000)));
        cluster.write(puts(20, 30, "b".repeat(8_000)));
        cluster.world.runFor(Duration.ofSeconds(10));
        cluster.write(puts(50, 60, "latest"));
        cluster.write(List.of(delete(1)));
        rows = cluster.leader(0).rowsAround(0);
        members.forEach(server -> cluster.awaitSameRows(0, server));
    }

    @AfterEach
    void close() {
        cluster.servers.forEach(server -> server.store.close());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLogsAreKeptWhileTheTabletWaits(boolean emptied) throws IOException {
        crashAndCutAll(emptied);
        cluster.world.runFor(Duration.ofSeconds(30));

        for (int position = 0; position < members.size(); position++) {
            assertSalvagesAll(position);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatIsGivenUpAtOnceKeepsItsLog(boolean emptied) throws IOException {
        crashAndCutAll(emptied);
        abandon(AbandonReplicaRequest.newBuilder().setOnlyIfEmpty(emptied));

        assertSalvagesAll(0);
    }

    @Test
    void soDoesTheSurvivorOfAForce() throws IOException {
        crashAndCutAll(false);
        abandon(AbandonReplicaRequest.newBuilder()
                .setSuccessor(TabletDescriptor.newBuilder()
                        .setTabletId(TABLET + 1)
                        .setTableId(TABLE)
                        .setVersion(1L << 50)
                        .addVoters(members.getFirst().node())));

        assertThat(cluster.leader(0).rowsAround(0).size()).isEqualTo(10);
        assertSalvagesAll(0);
    }

    private RocksStore open(int position) {
        return new RocksStore(folder.resolve("store" + position), StoreOptions.DEFAULT);
    }

    private void copyStore(int position) throws IOException {
        Server server = members.get(position);
        server.process.crash();
        server.store.close();
        Path copy = Files.createDirectory(folder.resolve("early" + position));
        try (Stream<Path> files = Files.list(folder.resolve("store" + position))) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        server.store = open(position);
        server.restart();
    }

    private Path manifest(int position) throws IOException {
        Path store = folder.resolve("store" + position);
        return store.resolve(Files.readString(store.resolve("CURRENT")).strip());
    }

    private void crashAndCutAll(boolean emptied) throws IOException {
        members.forEach(server -> server.process.crash());
        for (int position = 0; position < members.size(); position++) {
            Server server = members.get(position);
            server.store.close();
            if (emptied) {
                Files.write(manifest(position), new byte[0]);
            } else {
                // As after a cut that no compaction has followed: all files lie aside, and the earlier state opens.
                Files.move(folder.resolve("store" + position), folder.resolve("store" + position + ".corrupt"));
                Files.move(folder.resolve("early" + position), folder.resolve("store" + position));
            }
            server.store = open(position);
            server.restart();
        }
    }

    private void abandon(AbandonReplicaRequest.Builder request) {
        cluster.call(
                members.getFirst(),
                TabletAdminMethods.ABANDON,
                request.setTabletId(TABLET).build());
        cluster.world.runFor(Duration.ofSeconds(5));
    }

    private void assertSalvagesAll(int position) {
        List<String> salvaged = new ArrayList<>();
        try (DamagedStore store = DamagedStores.open(folder.resolve("store" + position + ".corrupt"))) {
            var _ = ReplayedTablets.of(store, TABLE)
                    .scan(KeyRange.ALL, false, row -> salvaged.add(Requests.describe(row)));
        }
        assertThat(salvaged.size()).isEqualTo(rows.size());
        assertThat(salvaged.containsAll(rows)).isTrue();
    }
}
