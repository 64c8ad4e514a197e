package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.delete;
import static io.minitable.tablet.Requests.mutation;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.Requests.value;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.FreezeTabletRequest;
import io.minitable.protocol.GroupSnapshotRequest;
import io.minitable.protocol.Mutation;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.VirtualServers.Server;
import io.minitable.tablet.state.ReplayedTablets;
import io.minitable.tablet.state.Rows;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreOptions;
import io.minitable.tablet.storage.rocks.DamagedStores;
import io.minitable.tablet.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same rows are damaged in every store, so nothing can be mended, and the latest writes are only in the logs. */
class SalvagedLogsTest {
    private static final int ROWS = 20_000;

    @TempDir
    Path folder;

    private VirtualServers cluster;
    private List<Server> members;
    private Set<String> oldRows;

    @BeforeEach
    void fill() {
        cluster = new VirtualServers(Map.of(), i -> new RocksStore(folder.resolve("store" + i), StoreOptions.DEFAULT));
        members = cluster.servers.subList(0, 3);
        for (int key = 0; key < ROWS; key += 1_000) {
            cluster.write(puts(key, key + 1_000, "a"));
        }
        cluster.world.runFor(Duration.ofSeconds(3));
        members.forEach(server -> server.store.flush());
        oldRows = Set.copyOf(members.getFirst().rowsAround(0));
        cluster.world.network().hold(packet -> packet.message() instanceof GroupSnapshotRequest);
    }

    @AfterEach
    void close() {
        cluster.servers.forEach(server -> server.store.close());
    }

    @Test
    void eachStoreYieldsTheWritesThatItHadNotFlushedAlsoPastASplit() throws IOException {
        cluster.write(List.of(delete(1), mutation(Mutation.Kind.UPDATE, 2, value("b"))));
        cluster.split(ROWS - 10, TABLET + 1);
        cluster.write(List.of(delete(ROWS - 1), mutation(Mutation.Kind.INSERT, ROWS + 1, value("b"))));
        cluster.write(puts(ROWS / 4, 3 * ROWS / 4, "b"));
        cluster.world.runFor(Duration.ofSeconds(1));
        List<String> rows = new ArrayList<>(members.getFirst().rowsAround(0));
        rows.addAll(members.getFirst().rowsAround(ROWS));

        crashAndDamageAll();
        cluster.world.runFor(Duration.ofSeconds(30));

        for (int position = 0; position < members.size(); position++) {
            assertSalvages("store" + position, rows);
        }
    }

    @Test
    void aCommitThatWasStagedInTheStoreAndDecidedInTheLogIsSalvagedWhole() throws IOException {
        CommitRequests commit = cluster.commit(ROWS / 4);
        cluster.stage(commit.stage(puts(ROWS / 4, ROWS / 4 + 10, "b")));
        cluster.world.runFor(Duration.ofMillis(200));
        members.forEach(server -> server.store.flush());
        cluster.stage(commit.stage(puts(ROWS / 4 + 10, 3 * ROWS / 4, "b")));
        long timestamp = cluster.step(0, commit.hold()).getHeldAt() + 20 * Micros.PER_SECOND;
        cluster.step(ROWS / 4, commit.decide(timestamp));
        cluster.world.runFor(Duration.ofSeconds(1));

        crashAndDamageAll();
        cluster.world.runFor(Duration.ofSeconds(30));

        List<String> rows = salvage("store0");
        assertThat(rows.size()).isEqualTo(ROWS);
        assertThat(rows.stream().filter(row -> row.endsWith("@" + timestamp)).count())
                .isEqualTo(ROWS / 2);
    }

    @Test
    void theRowsOfAMergeInTheLogTakeThePlaceOfTheStoredOnes() throws IOException {
        Path flushed = Files.createDirectory(folder.resolve("flushed"));
        members.getFirst().process.crash();
        members.getFirst().store.close();
        try (Stream<Path> files = Files.list(folder.resolve("store0"))) {
            for (Path file : files.toList()) {
                Files.copy(file, flushed.resolve(file.getFileName()));
            }
        }
        members.getFirst().store = new RocksStore(folder.resolve("store0"), StoreOptions.DEFAULT);
        members.getFirst().restart();
        cluster.split(ROWS - 10, TABLET + 1);
        cluster.write(List.of(delete(ROWS - 1)));
        merge(ROWS - 10);
        cluster.write(List.of(mutation(Mutation.Kind.INSERT, ROWS - 1, value("again")), delete(ROWS - 2)));
        cluster.write(puts(ROWS / 4, 3 * ROWS / 4, "b"));
        cluster.world.runFor(Duration.ofSeconds(3));
        List<String> rows = cluster.leader(0).rowsAround(0);
        damage("flushed");
        Files.move(folder.resolve("flushed.corrupt"), folder.resolve("store0.corrupt-2"));

        crashAndDamageAll();
        abandon();

        Files.move(folder.resolve("store0.corrupt-2"), folder.resolve("flushed.corrupt"));
        assertSalvages("flushed", rows);
    }

    private void merge(long key) {
        Server right = cluster.leader(key);
        cluster.call(
                right,
                TabletAdminMethods.FREEZE,
                FreezeTabletRequest.newBuilder()
                        .setTabletId(TABLET + 1)
                        .setKeys(Messages.of(cluster.led(key).range()))
                        .build());
        cluster.call(
                cluster.leader(0),
                TabletAdminMethods.ABSORB,
                AbsorbTabletRequest.newBuilder()
                        .setTabletId(TABLET)
                        .setFrozenTabletId(TABLET + 1)
                        .setSource(right.node())
                        .build());
    }

    @Test
    void aForceThatComesBeforeAnyMendingKeepsTheLogToo() throws IOException {
        cluster.write(List.of(delete(1), mutation(Mutation.Kind.INSERT, ROWS + 1, value("b"))));
        cluster.write(puts(ROWS / 4, 3 * ROWS / 4, "b"));
        cluster.world.runFor(Duration.ofSeconds(1));
        List<String> rows = members.getFirst().rowsAround(0);

        crashAndDamageAll();
        abandon();

        assertSalvages("store0", rows);
    }

    @Test
    void flushedRowsThatReplacedTheDamagedOnesAreRead() throws IOException {
        try (RocksStore store = new RocksStore(folder.resolve("alone"), StoreOptions.DEFAULT)) {
            store(store, 0, ROWS, 1);
            store(store, ROWS / 4, 3 * ROWS / 4, 2);
        }
        damage("alone");

        List<String> rows = salvage("alone");
        assertThat(rows.size()).isEqualTo(ROWS);
        assertThat(rows.stream().filter(row -> row.endsWith("@2")).count()).isEqualTo(ROWS / 2);
    }

    private static void store(RocksStore store, long from, long to, long timestamp) {
        store.write(batch -> LongStream.range(from, to)
                .mapToObj(Requests::key)
                .forEach(key ->
                        batch.put(Space.ROWS, Rows.locate(TABLE, key, key.hash()), Longs.toByteArray(timestamp))));
        store.flush();
    }

    @Test
    void aWriteThatDependedOnADamagedRowIsNotGuessed() throws IOException {
        cluster.write(LongStream.range(ROWS / 4, 3 * ROWS / 4)
                .mapToObj(key -> mutation(Mutation.Kind.INSERT, key, value("refused")))
                .toList());
        cluster.world.runFor(Duration.ofSeconds(1));

        crashAndDamageAll();
        cluster.world.runFor(Duration.ofSeconds(30));

        List<String> rows = salvage("store0");
        assertThat(oldRows.containsAll(rows)).isTrue();
        assertThat(rows.size()).isBetween(3 * ROWS / 4, ROWS - 1);
    }

    private void abandon() {
        cluster.call(
                members.getFirst(),
                TabletAdminMethods.ABANDON,
                AbandonReplicaRequest.newBuilder()
                        .setTabletId(TABLET)
                        .setOnlyIfEmpty(true)
                        .build());
        cluster.world.runFor(Duration.ofSeconds(5));
    }

    private void crashAndDamageAll() throws IOException {
        members.forEach(server -> server.process.crash());
        for (int position = 0; position < members.size(); position++) {
            Server server = members.get(position);
            server.store.close();
            damage("store" + position);
            server.store = new RocksStore(folder.resolve("store" + position), StoreOptions.DEFAULT);
            server.restart();
        }
    }

    /** Spoils the middle tenth of a closed store's largest file, and sets the store aside. */
    private void damage(String store) throws IOException {
        Path file = StoreDamage.largestFile(folder.resolve(store));
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, bytes.length * 9 / 20, bytes.length * 11 / 20, (byte) 0);
        Files.write(file, bytes);
        Files.move(folder.resolve(store), folder.resolve(store + ".corrupt"));
    }

    private void assertSalvages(String name, List<String> rows) {
        List<String> salvaged = salvage(name);
        assertThat(salvaged.size()).isEqualTo(rows.size());
        assertThat(new HashSet<>(salvaged).containsAll(rows)).isTrue();
    }

    private List<String> salvage(String name) {
        List<String> rows = new ArrayList<>();
        try (DamagedStore store = DamagedStores.open(folder.resolve(name + ".corrupt"))) {
            int holes =
                    ReplayedTablets.of(store, TABLE).scan(KeyRange.ALL, false, row -> rows.add(Requests.describe(row)));
            assertThat(holes).isPositive();
        }
        return rows;
    }
}
