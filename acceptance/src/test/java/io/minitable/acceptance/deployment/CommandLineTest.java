package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommandLineTest {
    @TempDir
    Path folder;

    private PortBlock ports;

    @BeforeEach
    void reservePorts() throws IOException {
        ports = PortBlock.reserve();
    }

    @AfterEach
    void cleanUp() throws IOException {
        LocalCluster.find(folder.resolve("c")).ifPresent(LocalCluster::kill);
        ports.close();
    }

    private String run(int status, String arguments) throws Exception {
        return Program.minitable(folder, arguments.split(" ")).awaitExit(status);
    }

    private List<JsonNode> nodes() throws Exception {
        return new ObjectMapper()
                .readTree(run(0, "cluster status --dir c --json"))
                .get("nodes")
                .valueStream()
                .toList();
    }

    private static void kill(LocalNode node) {
        node.process().ifPresent(ProcessHandle::destroyForcibly);
        await().atMost(TestCluster.PATIENCE).until(() -> node.process().isEmpty());
    }

    private String node(String more) throws Exception {
        return run(
                1,
                "node --roles tablet --join 127.0.0.1:%d --port %d %s"
                        .formatted(ports.first(), ports.first() + 2, more));
    }

    @Test
    void aClusterIsStartedUsedRestartedAndStopped() throws Exception {
        assertThat(run(0, "cluster start --dir c --base-port " + ports.first()))
                .contains("psql -h 127.0.0.1 -p " + ports.first());
        List<JsonNode> nodes = nodes();
        assertThat(nodes).hasSize(10).allMatch(node -> node.get("up").asBoolean());
        assertThat(nodes).allSatisfy(node -> {
            assertThat(node.get("sql_port").isNull())
                    .isEqualTo(!node.at("/roles/0").asText().equals("gateway"));
            assertThat(Path.of(node.get("data_dir").asText())).isDirectory();
            assertThat(node.get("http_port").asInt()).isBetween(ports.first(), ports.first() + 999);
        });

        assertThat(run(1, "cluster start --dir other --base-port " + ports.first()))
                .contains("cannot listen on 127.0.0.1:", "--base-port");
        assertThat(run(1, "demo --seconds 1 --base-port " + ports.first())).contains("cannot listen on 127.0.0.1:");

        String workload = "workload --dir c --history h --seed 7 --rows 5000 --tablets 3 ";
        assertThat(run(
                        0,
                        workload + "--phases create,load,run --seconds 3 --rate 500 --analysts 3 --refresh-seconds 1"))
                .contains("answer age, 1%", "dashboard time", "writes a CPU-second");
        assertThat(run(0, "cluster status --dir c"))
                .containsPattern("tablet-1 +serving")
                .containsPattern("docs +\\d+ .* 0.1% ready, 1% ready, 10% ready");
        LocalCluster.open(folder.resolve("c")).kill();
        assertThat(run(0, "cluster status --dir c")).containsPattern("tablet-1 +down");
        assertThat(run(1, "cluster start --dir c --set tablet.tik=1s")).contains("there is no setting tablet.tik");
        LocalCluster.open(folder.resolve("c")).nodes(RoleName.TABLET).forEach(CommandLineTest::kill);
        assertThat(run(1, "cluster start --dir c --tablet-servers 2")).contains("not fewer");
        run(0, "cluster start --dir c");
        run(0, workload + "--phases verify");
        assertThat(run(0, "check h")).contains("PASSED");
        assertThat(run(0, "report h --timeline")).startsWith("second,writes,");
        assertThat(run(0, "report h --compare")).startsWith("run,writes/s,").containsPattern("\nh,[1-9]\\d*,");

        run(0, "cluster stop --dir c");
        assertThat(nodes()).noneMatch(node -> node.get("up").asBoolean());
    }

    @Test
    void aLocalClusterWithCertificatesTakesNoPlainConnection() throws Exception {
        run(0, "certs --dir certs");
        String start = "cluster start --dir c --tablet-servers 1 --sample-servers 1 --certs certs --base-port "
                + ports.first();
        assertThat(run(1, start)).contains("its admin has none", "gateway.admin_password_file");
        LocalCluster.open(folder.resolve("c")).nodes(RoleName.GATEWAY).forEach(CommandLineTest::kill);
        Path password = Files.writeString(folder.resolve("password"), "\n");
        assertThat(run(1, start + " --set gateway.admin_password_file=" + password))
                .contains("is empty");
        LocalCluster.open(folder.resolve("c")).nodes(RoleName.GATEWAY).forEach(CommandLineTest::kill);
        Files.writeString(password, "sesame\n");
        run(0, start + " --set gateway.admin_password_file=password");

        assertThat(nodes()).allMatch(node -> node.get("healthy").asBoolean());
        String url = "jdbc:postgresql://127.0.0.1:" + ports.first() + "/minitable?sslmode=disable";
        assertThatThrownBy(() -> DriverManager.getConnection(url, "minitable", ""))
                .hasMessageContaining("only encrypted");

        String status = "cluster status --join 127.0.0.1:" + (ports.first() + 2);
        assertThat(run(0, status + " --certs certs"))
                .containsPattern("tablet-1 +up +tablet +127.0.0.1:")
                .containsPattern("controller-\\d +up \\(leader\\)")
                .contains("There are no tables.");
        assertThat(run(1, status)).contains("cannot be reached", "certificates");
        run(0, "certs --dir other");
        assertThat(run(1, "cluster start --dir c --certs other")).contains("cannot change its --certs");
    }

    @Test
    void aStartThatLosesANodeNamesItAndLeavesTheOthersServing() throws Exception {
        LocalCluster cluster = LocalCluster.define(folder.resolve("c"), new Layout(ports.first(), 1, 1, Map.of()));
        cluster.start();
        // Paused, this node keeps the next start waiting.
        LocalNode sample = cluster.nodes(RoleName.SAMPLE).getFirst();
        sample.signal("STOP");
        List<LocalNode> gateways = cluster.nodes(RoleName.GATEWAY);
        gateways.forEach(CommandLineTest::kill);

        try (Program start = Program.minitable(folder, "cluster", "start", "--dir", "c")) {
            await().atMost(TestCluster.PATIENCE).until(() -> gateways.stream().allMatch(LocalNode::isHealthy));
            kill(gateways.getLast());
            assertThat(start.awaitExit(1)).contains("gateway-2 was ended by signal 9", "left running");
        }
        assertThat(gateways.getFirst().isHealthy()).isTrue();
    }

    @Test
    void aClusterThatGrowsToThreeTabletServersKeepsThreeReplicas() throws Exception {
        run(0, "cluster start --dir c --tablet-servers 1 --sample-servers 1 --base-port " + ports.first());
        String url = "jdbc:postgresql://127.0.0.1:" + ports.first() + "/minitable";
        try (Connection sql = DriverManager.getConnection(url, "minitable", "")) {
            Sql.execute(sql, "CREATE TABLE earlier (id integer PRIMARY KEY)");
            run(0, "cluster start --dir c --tablet-servers 3");
            Sql.execute(sql, "CREATE TABLE later (id integer PRIMARY KEY)");

            String replicas = "SELECT cardinality(replicas) FROM minitable.tablets";
            assertThat(TestCluster.query(sql, replicas + " WHERE table_name = 'later'"))
                    .containsExactly(List.of("3"));
            await().atMost(TestCluster.PATIENCE)
                    .until(() -> TestCluster.query(sql, replicas).equals(List.of(List.of("3"), List.of("3"))));
        }
    }

    @Test
    void aMistypedSettingThatNoNodeWasStartedWithIsForgottenOnceItIsRefused() throws Exception {
        run(0, "cluster start --dir c --tablet-servers 1 --sample-servers 1 --base-port " + ports.first());
        run(0, "cluster start --dir c --set tablet.tik=1s --set tablet.tick=40ms");
        LocalCluster.open(folder.resolve("c")).nodes(RoleName.TABLET).forEach(CommandLineTest::kill);

        assertThat(run(1, "cluster start --dir c")).contains("there is no setting tablet.tik");
        run(0, "cluster start --dir c");
        assertThat(LocalCluster.open(folder.resolve("c")).layout().settings()).containsOnlyKeys("tablet.tick");
    }

    @Test
    void aCommandWhoseOutputCannotBeWrittenFails() throws Exception {
        assumeTrue(Files.exists(Path.of("/dev/full")), "this system has no device that is always full");

        assertThat(Program.minitableInto(Path.of("/dev/full"), folder, "certs", "--dir", "certs")
                        .awaitExit(1))
                .contains("output could not be written");
    }

    @Test
    void aClusterWhosePortIsTakenLeavesItsFolderFreeForOtherPorts() throws Exception {
        try (var _ = new ServerSocket(ports.first(), 1, InetAddress.getLoopbackAddress())) {
            assertThat(run(1, "cluster start --dir c --base-port " + ports.first()))
                    .contains("cannot listen on 127.0.0.1:" + ports.first(), "--base-port");
        }
        assertThat(folder.resolve("c")).doesNotExist();
    }

    @Test
    void aRenewedCertificateKeepsItsHosts() throws Exception {
        String first = run(0, "certs --dir certs --hosts sql.example,127.0.0.9");
        assertThat(first).contains("sql.example, 127.0.0.9");
        assertThat(run(0, "certs --dir certs")).isEqualTo(first);

        Files.delete(folder.resolve("certs/ca.key"));
        assertThat(run(1, "certs --dir certs")).contains("has no ca.key");
    }

    @Test
    void aNodeThatCannotStartOnAFullDiskSaysSo() throws Exception {
        Path device = Path.of("/dev/full");
        assumeTrue(Files.exists(device), "this system has no device that is always full");
        Files.createSymbolicLink(Files.createDirectory(folder.resolve("d")).resolve("node.json.draft"), device);

        // The first line is the JVM's own, and no option turns it off.
        assertThat(node("--data-dir d")).startsWith("""
                        WARNING: Using incubator modules: jdk.incubator.vector
                        error: the disk of the folder d is full
                        hint: Free some space""");
    }

    @Test
    void aNodeWithoutControllersSaysSoAndLeavesNoLibraryBehindWhenKilled() throws Exception {
        String arguments = "node --roles tablet --data-dir d --join 127.0.0.1:%d --port %d"
                .formatted(ports.first(), ports.first() + 2);
        URI health = URI.create("http://127.0.0.1:" + (ports.first() + 3) + "/health");
        try (Program node = Program.minitable(folder, arguments.split(" "));
                HttpClient http = HttpClient.newHttpClient()) {
            await().atMost(TestCluster.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                assertThat(node.output()).contains("Connection refused");
                assertThat(http.send(HttpRequest.newBuilder(health).build(), BodyHandlers.ofString())
                                .body())
                        .isEqualTo("not serving: its link to the controllers is not ready\n");
            });
        }
        assertThat(folder.toFile().list()).noneMatch(name -> name.contains("rocksdb"));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve("d"))))
                .isEqualTo("rwx------");
    }

    /** The demo sizes its load to all the cores, so {@code bin/test} runs it before the machine is full. */
    @Test
    @Tag("demo")
    void theDemoComparesAndLeavesNothingBehind() throws Exception {
        assertThat(run(0, "demo --seconds 1 --base-port " + ports.first()))
                .containsPattern("lang +exact +10% sample +1% sample +0.1% sample +auto: \\S+")
                .containsPattern("eng( +[\\d,]+){5}")
                .containsPattern("age +-( +\\d+ ms){4}")
                .contains("psql -h");
        try (Stream<Path> left = Files.list(folder)) {
            assertThat(left).noneMatch(path -> path.toString().contains("minitable-demo"));
        }
    }

    @Test
    void aNodeRefusesToListenBeyondLoopbackWithoutCredentials() throws Exception {
        assertThat(node("--data-dir d --listen 0.0.0.0")).contains("without credentials", "minitable certs");
    }

    @Test
    void aNodeWhosePortIsTakenLeavesItsFolderFreeForAnotherAddress() throws Exception {
        try (var _ = new ServerSocket(ports.first() + 3, 1, InetAddress.getLoopbackAddress())) {
            assertThat(node("--data-dir d"))
                    .contains("cannot listen on 127.0.0.1:" + (ports.first() + 3), "--http-port");
        }
        assertThat(node("--data-dir d --http-port " + (ports.first() + 2))).contains("--port and --http-port are both");
        assertThat(folder.resolve("d")).doesNotExist();
    }

    @Test
    void aNodeRefusesAFolderThatIsNotItsOwn() throws Exception {
        Path data = Files.createDirectory(folder.resolve("d"));
        Files.writeString(data.resolve("thesis.tex"), "years of work");
        assertThat(node("--data-dir d")).contains("not a Minitable data folder");
        assertThat(data.toFile().list()).containsExactly("thesis.tex");

        assertThat(node("--data-dir d/thesis.tex")).contains("thesis.tex: a file of that name is in the way");

        Files.writeString(data.resolve("node.json"), "{\"format\": 1, ");
        assertThat(node("--data-dir d")).contains("has a damaged node.json");

        Files.writeString(data.resolve("node.json"), "{\"format\": 3}");
        assertThat(node("--data-dir d")).contains("has format 3", "reads format 2");

        Files.writeString(
                data.resolve("node.json"), "{\"format\": 1, \"id\": 5, \"name\": \"other\", \"address\": \"a:1\"}");
        assertThat(node("--data-dir d")).contains("belongs to node other");
    }
}
