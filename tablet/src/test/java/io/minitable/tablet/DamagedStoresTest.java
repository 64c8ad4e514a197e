package io.minitable.tablet;

import static io.minitable.tablet.Requests.puts;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.DamagedRowsRequest;
import io.minitable.protocol.GroupSnapshotRequest;
import io.minitable.protocol.Mutation;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.state.ReplayedTablets;
import io.minitable.tablet.state.StagedRows;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A checksum fails in the store of every replica, each time in other rows. */
class DamagedStoresTest {
    private static final int ROWS = 20_000;
    private static final int SECOND_TABLET_KEY = ROWS - 1;

    @TempDir
    Path folder;

    private VirtualServers cluster;
    private List<Server> members;

    @BeforeEach
    void fill() {
        cluster = new VirtualServers(Map.of(), i -> new RocksStore(folder.resolve("store" + i), StoreOptions.DEFAULT));
        members = cluster.servers.subList(0, 3);
        for (int key = 0; key < ROWS; key += 1_000) {
            cluster.write(puts(key, key + 1_000, "a"));
        }
        cluster.split(SECOND_TABLET_KEY, Requests.TABLET + 1);
        cluster.world.runFor(Duration.ofSeconds(3));
    }

    @AfterEach
    void close() {
        cluster.servers.forEach(server -> server.store.close());
    }

    @Test
    void theCopiesFillEachOthersHolesAndATabletThatWasNotHitComesBackToo() throws IOException {
        List<String> rows = members.getFirst().rowsAround(0);
        for (int position = 0; position < members.size(); position++) {
            damage(position);
        }
        cluster.world.runFor(Duration.ofSeconds(30));

        assertThat(members).allSatisfy(server -> {
            assertThat(server.rowsAround(0)).hasSize(ROWS - 1).isEqualTo(rows);
            assertThat(server.rowsAround(SECOND_TABLET_KEY)).hasSize(1);
        });
        assertThat(cluster.write(puts(0, 1, "b"))).hasSize(1);
    }

    @Test
    void copiesThatEndAtDifferentWritesAreMended() throws IOException {
        Server leader = cluster.leader(0);
        List<Server> order = Stream.concat(members.stream().filter(server -> !server.equals(leader)), Stream.of(leader))
                .toList();
        cluster.world.network().hold(packet -> packet.message() instanceof GroupSnapshotRequest);
        List<String> rows = List.of();
        for (Server server : order) {
            // Some of these lie in each of the holes.
            for (int key = order.indexOf(server); key < ROWS - 1; key += 97) {
                cluster.write(puts(key, key + 1, server.node().getName()));
            }
            cluster.world.runFor(Duration.ofSeconds(2));
            rows = server.rowsAround(0);
            damage(members.indexOf(server));
        }
        cluster.world.runFor(Duration.ofSeconds(60));
        assertThat(members).as("a replica came back").anyMatch(server -> server.holding(0) != null);
        cluster.world.network().hold(_ -> false);
        cluster.world.runFor(Duration.ofSeconds(30));

        for (Server server : members) {
            assertThat(server.rowsAround(0)).hasSize(ROWS - 1).isEqualTo(rows);
        }
    }

    @Test
    void aHeldPartIsMendedWithItsTablet() throws IOException {
        CommitRequests commit = cluster.commit(0);
        cluster.stage(commit.stage(puts(0, 50, "b")));
        long heldAt = cluster.step(0, commit.hold()).getHeldAt();
        cluster.world.runFor(Duration.ofSeconds(1));
        for (int position = 0; position < members.size(); position++) {
            damage(position);
        }
        cluster.world.runFor(Duration.ofSeconds(30));

        cluster.step(0, commit.tell(CommitRequests.committedAt(heldAt)));

        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(members)
                .allSatisfy(server -> assertThat(server.rowsAround(0))
                        .hasSize(ROWS - 1)
                        .filteredOn(row -> row.endsWith("@" + heldAt))
                        .hasSize(50));
    }

    @Test
    void theCopiesFillEachOthersHolesInStagedRows() throws IOException {
        CommitRequests commit = cluster.commit(0);
        int staged = ROWS - 1_000;
        for (int key = 0; key < staged; key += 1_000) {
            // Most of each store is then staged rows.
            cluster.stage(commit.stage(IntStream.range(key, key + 1_000)
                    .mapToObj(each ->
                            Requests.put(each, Hashing.sha512().hashInt(each).toString()))
                    .toArray(Mutation[]::new)));
        }
        long heldAt = cluster.step(0, commit.hold()).getHeldAt();
        cluster.world.runFor(Duration.ofSeconds(1));
        for (int position = 0; position < members.size(); position++) {
            damage(position);
        }
        List<DamagedRowsRequest> asked = new ArrayList<>();
        cluster.world.network().observe(packet -> {
            if (packet.message() instanceof DamagedRowsRequest request) {
                asked.add(request);
            }
        });
        cluster.world.runFor(Duration.ofSeconds(30));

        cluster.step(0, commit.tell(CommitRequests.committedAt(heldAt)));

        cluster.world.runFor(Duration.ofSeconds(3));
        assertThat(asked)
                .anyMatch(request -> StagedRows.isStaged(request.getStart().toByteArray()));
        assertThat(members)
                .allSatisfy(server -> assertThat(server.rowsAround(0))
                        .filteredOn(row -> row.endsWith("@" + heldAt))
                        .hasSize(staged));
    }

    @Test
    void allButOneBlockOfADamagedStoreCanBeSalvaged() throws IOException {
        damage(0);
        cluster.until(() -> Files.exists(folder.resolve("store0.corrupt")));

        List<Key> keys = new ArrayList<>();
        try (DamagedStore store = DamagedStores.open(folder.resolve("store0.corrupt"))) {
            assertThat(ReplayedTablets.of(store, Requests.TABLE).scan(KeyRange.ALL, false, row -> keys.add(row.key())))
                    .isPositive();
        }
        assertThat(keys).doesNotHaveDuplicates().hasSizeBetween(ROWS - 600, ROWS - 1);
    }

    private void damage(int position) throws IOException {
        Server server = members.get(position);
        server.store.flush();
        StoreDamage.flip(
                server.store, StoreDamage.largestFile(folder.resolve("store" + position)), (position + 1) / 5.0);
    }
}
