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

    private static final String TRANSFERS = """
            import io.minitable.client.*;
            import io.minitable.core.*;

            void main(String[] controllers) {
                try (var client = MinitableClient.connect(List.of(controllers))) {
                    Table accounts = client.table("example_accounts");
                    Table freezes = client.table("example_freezes");
                    transfer(client, accounts, freezes);
                    freezes.put(List.of("ann")).join();
                    try {
                        transfer(client, accounts, freezes);
                    } catch (CompletionException failure) {
                        IO.println(MinitableException.from(failure).state().code());
                    }
                    accounts.scan(KeyRange.ALL).forEach(row -> IO.println(row.values()));
                }
            }
            """;

    @Test
    void theExampleInTheDocsRunsAsItIsPrinted(@TempDir Path folder) throws Exception {
        TestCluster cluster = TestCluster.shared();
        String example = Files.readString(TestCluster.ROOT.resolve("docs/java-client.md"))
                .replaceFirst("(?s).*?```java(.*?)```.*", "$1")
                .replace("pages", "example_pages");
        cluster.execute(example.replaceFirst("(?s).*?// (CREATE TABLE[^\n]*).*", "$1"));

        assertThat(run(
                        folder,
                        example.replace("main()", "main(String[] addresses)")
                                .replaceFirst("List.of\\(\"127[^)]*", "List.of(addresses")))
                .isEqualTo("[com.example/, Example, 648]\n");
    }

    @Test
    void theCommitInTheDocsRunsAsItIsPrinted(@TempDir Path folder) throws Exception {
        TestCluster cluster = TestCluster.shared();
        String example = Files.readString(TestCluster.ROOT.resolve("docs/java-client.md"))
                .replaceFirst("(?s).*?## Commits.*?```java(.*?)```.*", "$1");
        for (String line : example.lines().filter(each -> each.startsWith("//")).toList()) {
            cluster.execute(line.replace("// CREATE TABLE ", "CREATE TABLE example_"));
        }
        cluster.execute("INSERT INTO example_accounts VALUES ('ann', 30), ('bob', 0)");

        assertThat(run(folder, TRANSFERS + example)).isEqualTo("40001\n[ann, 20]\n[bob, 10]\n");
    }

    @Test
    void theClientsJarsAloneAreEnoughAndPrintNothing(@TempDir Path folder) throws Exception {
        TestCluster cluster = TestCluster.shared();
        cluster.execute("CREATE TABLE plain_program (id integer PRIMARY KEY, name text)");

        assertThat(run(folder, SOURCE)).isEqualTo("[1, one]\n");
    }

    private static String run(Path folder, String source) throws Exception {
        Files.writeString(folder.resolve("Plain.java"), source);
        Path built = TestCluster.ROOT.resolve("client/target");
        return Program.start(
                        folder,
                        Map.of("CLASSPATH", built + "/*:" + built + "/lib/*"),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "Plain.java",
                        TestCluster.shared()
                                .local()
                                .layout()
                                .controllerAddresses()
                                .getFirst())
                .awaitExit(0);
    }
}
