package io.minitable.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.minitable.acceptance.TestCluster;
import io.minitable.protocol.Empty;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.net.ProcessEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A share that some servers have not mounted, and a bucket that never answers. */
@EnabledOnOs(OS.LINUX)
class FaultyStoresTest {
    /** Each server finds a link of its own there, which stands for its mount. */
    private static final String SHARE = "/proc/self/cwd/share";

    private static final int SERVERS = 3;
    private static final int HUNG_JOBS = 4;

    @TempDir
    private static Path folder;

    @AutoClose
    private static ServerSocket bucket;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        bucket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        bucket.setSoTimeout(Math.toIntExact(TestCluster.PATIENCE.toMillis()));
        Path keys = Files.writeString(
                folder.resolve("keys"), "[default]\naws_access_key_id = id\naws_secret_access_key = key\n");
        cluster = TestCluster.start(
                SERVERS,
                1,
                Map.of(
                        "backup.locations",
                        String.join(",", SHARE, folder.toString(), "s3://bucket"),
                        "backup.s3.endpoint",
                        "http://127.0.0.1:" + bucket.getLocalPort(),
                        "backup.s3.region",
                        "test-1",
                        "backup.s3.credentials_file",
                        keys.toString()));
    }

    private static void mount(int server, Path share) throws IOException {
        Path link = cluster.local().dir().resolve("run/tablet-" + server + "/share");
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, Files.createDirectories(share));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneServersWordNeitherFinishesNorDamnsNorDropsABackup(int unmounted) throws Exception {
        Path share = folder.resolve("share-" + unmounted);
        for (int server = 1; server <= SERVERS; server++) {
            mount(server, share);
        }
        cluster.execute("CALL minitable.backup('" + SHARE + "/old')");
        mount(unmounted, folder.resolve("own-disk-" + unmounted));

        cluster.execute(
                "CALL minitable.verify_backup('" + SHARE + "/old')", "CALL minitable.drop_backup('" + SHARE + "/old')");
        assertThat(share.resolve("old")).doesNotExist();

        try {
            cluster.execute("CALL minitable.backup('" + SHARE + "/new')");
            assertThat(share.resolve("new/manifest")).exists();
        } catch (SQLException refusal) {
            assertThat(refusal.getSQLState()).isEqualTo("58P01");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void twoServersOnOneDiskFinishNoBackup(int mounted) throws Exception {
        Path ownDisk = folder.resolve("one-machine-" + mounted);
        Path share = folder.resolve("lone-share-" + mounted);
        for (int server = 1; server <= SERVERS; server++) {
            mount(server, server == mounted ? share : ownDisk);
        }

        assertThatThrownBy(() -> cluster.execute("CALL minitable.backup('" + SHARE + "/new')"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        refusal -> assertThat(refusal.getSQLState()).isEqualTo("58P01"));

        try (Stream<Path> own = Files.walk(ownDisk);
                Stream<Path> shared = Files.walk(share)) {
            assertThat(Stream.concat(own, shared)).noneMatch(Files::isRegularFile);
        }
    }

    @Test
    void serversWithoutTheShareDecideNothingWhileTheOneWithItIsSilent() throws Exception {
        Path share = folder.resolve("share-of-the-silent");
        for (int server = 1; server <= SERVERS; server++) {
            mount(server, share);
        }
        awaitDescribed(share, SERVERS);
        cluster.kill(cluster.node("tablet-3"));
        try {
            cluster.execute("CALL minitable.backup('" + SHARE + "/old')");
            Path otherDisk = folder.resolve("disk-of-the-others");
            mount(1, otherDisk);
            mount(2, otherDisk);
            // One that merely seemed silent would otherwise be named in the place of the third.
            awaitDescribed(otherDisk, 2);

            for (String call : List.of("backup('%s/new')", "verify_backup('%s/old')", "drop_backup('%s/old')")) {
                assertThatThrownBy(() -> cluster.execute("CALL minitable." + call.formatted(SHARE)), "%s", call)
                        .hasMessageContaining("tablet-3 is silent");
            }
            assertThat(cluster.value("SELECT state FROM minitable.backup_history WHERE kind = 'backup' AND location = '"
                            + SHARE + "/old' ORDER BY ended_at DESC LIMIT 1"))
                    .isEqualTo("done");
        } finally {
            cluster.restart();
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> cluster.query("SELECT 1 FROM minitable.nodes WHERE state IN ('down', 'gone')")
                            .isEmpty());
        }
    }

    private static void awaitDescribed(Path share, int servers) throws IOException {
        String inode = "inode " + Files.getAttribute(share, "unix:ino");
        try (ProcessEnvironment client = ProcessEnvironment.startClient(Optional.empty())) {
            var controllers = new ControllerChannel(
                    client.loop(), client.rpc(), cluster.local().layout().controllerAddresses());
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> controllers
                                    .call(ControlMethods.LIST_NODES, Empty.getDefaultInstance(), TestCluster.PATIENCE)
                                    .join()
                                    .getNodesList()
                                    .stream()
                                    .filter(node -> node.getNode()
                                            .getBackupDisksOrDefault(SHARE, "")
                                            .endsWith(inode))
                                    .count()
                            == servers);
        }
    }

    @Test
    void aRenamedBaseGoesAfterItsIncrement() throws Exception {
        Path base = folder.resolve("monday");
        Path increment = folder.resolve("tuesday");
        cluster.execute(
                "CALL minitable.backup('" + base + "')",
                "CALL minitable.backup('" + increment + "', incremental_from => '" + base + "')");
        Path renamed = Files.move(base, folder.resolve("renamed"));

        cluster.execute(
                "CALL minitable.drop_backup('" + increment + "')", "CALL minitable.drop_backup('" + renamed + "')");

        assertThat(renamed).doesNotExist();
    }

    @Test
    void anIncrementWhoseFolderWasRenamedLetsGoOnceItIsDroppedUnderBothNames() throws Exception {
        String dropBase = "CALL minitable.drop_backup('" + folder + "/full')";
        cluster.execute(
                "CALL minitable.backup('" + folder + "/full')",
                "CALL minitable.backup('" + folder + "/daily/1', incremental_from => '" + folder + "/full')");
        Files.move(folder.resolve("daily"), folder.resolve("former"));
        cluster.execute("CALL minitable.drop_backup('" + folder + "/former/1')");
        assertThatThrownBy(() -> cluster.execute(dropBase)).hasMessageContainingAll("daily/1", "call drop_backup");

        cluster.execute("CALL minitable.drop_backup('" + folder + "/daily/1')", dropBase);

        assertThat(folder.resolve("full")).doesNotExist();
    }

    @Test
    void jobsOnAHungBucketHoldUpNoFolder() throws Exception {
        List<Socket> requests = new ArrayList<>();
        for (int job = 0; job < HUNG_JOBS; job++) {
            cluster.execute("CALL minitable.backup('s3://bucket/" + job + "', wait => false)");
            requests.add(bucket.accept());
        }

        cluster.execute("CALL minitable.backup('" + folder.resolve("beside") + "')");

        assertThat(cluster.local().nodes())
                .allSatisfy(node -> assertThat(node.logFile()).content().doesNotContain("job to backup s3://"));
        for (Socket request : requests) {
            request.close();
        }
    }
}
