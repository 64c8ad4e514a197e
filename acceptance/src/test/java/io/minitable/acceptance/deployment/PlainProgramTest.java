package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlainProgramTest {
    private static final String SOURCE = """
            void main(String[] controllers) {
                try (var client = io.minitable.client.MinitableClient.connect(List.of(controllers))) {
                    var table = client.table("plain_program");
                    table.put(List.of(1, "one")).join();
                    IO.println(table.get(table.key(1)).join().orElseThrow().values());
                }
            }
            """;

    @Test
    void theClientsJarsAloneAreEnoughAndPrintNothing(@TempDir Path folder) throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE plain_program (id integer PRIMARY KEY, name text)");
        Files.writeString(folder.resolve("Plain.java"), SOURCE);
        Path built = TestCluster.ROOT.resolve("client/target");

        Program program = Program.start(
                folder,
                Map.of("CLASSPATH", built + "/*:" + built + "/lib/*"),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "Plain.java",
                cluster.local().layout().controllerAddresses().getFirst());

        assertThat(program.awaitExit(0)).isEqualTo("[1, one]\n");
    }
}
