package io.minitable.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.lab.LabMain;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Another process that a test runs, with all that it prints kept in a file. Closing it kills it. */
public record Program(Process process, Path outputFile) implements AutoCloseable {
    public static Program start(Path folder, Map<String, String> environment, String... command) throws IOException {
        Path outputFile = Files.createTempFile(folder, "output-", ".txt");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().putAll(environment);
        return new Program(builder.start(), outputFile);
    }

    /** Starts the {@code minitable} command from the classes under test, with its temporary files in the folder. */
    public static Program minitable(Path folder, String... arguments) throws IOException {
        return minitable(folder, List.of(), arguments);
    }

    /** The same with more options for the JVM. */
    public static Program minitable(Path folder, List<String> javaOptions, String... arguments) throws IOException {
        return launch(folder, List.of(), javaOptions, arguments);
    }

    /** The same with its standard output sent to a file, so that only its errors are kept. */
    public static Program minitableInto(Path output, Path folder, String... arguments) throws IOException {
        return launch(folder, List.of("sh", "-c", "exec \"$@\" >\"$0\"", output.toString()), List.of(), arguments);
    }

    private static Program launch(Path folder, List<String> launcher, List<String> javaOptions, String... arguments)
            throws IOException {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.io.tmpdir=" + folder,
                "-Xmx1g"));
        if (arguments.length > 0 && arguments[0].matches("node|bench-panels")) {
            command.add("--add-modules=jdk.incubator.vector");
        }
        command.addAll(LocalNode.javaOptionsOfEnvironment());
        command.addAll(javaOptions);
        command.add(LabMain.class.getName());
        command.addAll(List.of(arguments));
        return start(
                folder, Map.of("CLASSPATH", System.getProperty("java.class.path")), command.toArray(String[]::new));
    }

    public String output() throws IOException {
        return Files.readString(outputFile);
    }

    /** Sends it {@code SIGTERM}. */
    public Program terminate() {
        process.destroy();
        return this;
    }

    /** Waits for it to end with this status, and gives what it printed. */
    public String awaitExit(int status) throws IOException, InterruptedException {
        try (Program _ = this) {
            assertThat(process.waitFor(TestCluster.PATIENCE))
                    .as("it ends, after printing %s", output())
                    .isTrue();
            assertThat(process.exitValue()).as(output()).isEqualTo(status);
            return output();
        }
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly().onExit().join();
    }
}
