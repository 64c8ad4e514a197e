package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.node.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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
        Path password = Files.writeString(folder.resolve("password"), "\n");
        assertThat(run(1, start + " --set gateway.admin_password_file=" + password))
                .contains("is empty");
        Files.writeString(password, "sesame\n");
        run(0, start + " --set gateway.admin_password_file=" + password);

        assertThat(nodes()).allMatch(node -> node.get("healthy").asBoolean());
        String url = "jdbc:postgresql://127.0.0.1:" + ports.first() + "/minitable?sslmode=disable";
        assertThatThrownBy(() -> DriverManager.getConnection(url, "minitable", ""))
                .hasMessageContaining("only encrypted");
    }

    @Test
    void theDemoComparesAndLeavesNothingBehind() throws Exception {
        assertThat(run(0, "demo --seconds 1 --base-port " + ports.first()))
                .containsPattern("lang +exact +10% sample +1% sample +0.1% sample")
                .containsPattern("eng( +[\\d,]+){4}")
                .containsPattern("age +-( +\\d+ ms){3}")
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
        assertThat(folder.resolve("d")).doesNotExist();
    }

    @Test
    void aNodeRefusesAFolderThatIsNotItsOwn() throws Exception {
        Path data = Files.createDirectory(folder.resolve("d"));
        Files.writeString(data.resolve("thesis.tex"), "years of work");
        assertThat(node("--data-dir d")).contains("not a Minitable data folder");
        assertThat(data.toFile().list()).containsExactly("thesis.tex");

        Files.writeString(data.resolve("node.json"), "{\"format\": 2}");
        assertThat(node("--data-dir d")).contains("has format 2", "reads format 1");

        Files.writeString(
                data.resolve("node.json"), "{\"format\": 1, \"id\": 5, \"name\": \"other\", \"address\": \"a:1\"}");
        assertThat(node("--data-dir d")).contains("belongs to node other");
    }
}
