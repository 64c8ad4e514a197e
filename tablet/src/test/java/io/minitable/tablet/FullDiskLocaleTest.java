package io.minitable.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.minitable.core.MinitableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FullDiskLocaleTest {
    private static final Path FULL_DEVICE = Path.of("/dev/full");

    @Test
    void aFullDiskIsKnownInAnyLanguage() throws IOException, InterruptedException {
        assumeTrue(Files.isWritable(FULL_DEVICE), "the system has a device that is always full");
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FullDiskWriter.class.getName())
                .redirectErrorStream(true);
        builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));
        Process writer = builder.start();
        String output = new String(writer.getInputStream().readAllBytes(), UTF_8);
        assertThat(writer.waitFor()).as(output).isZero();
        assumeTrue(output.contains("Speicherplatz"), "the system has its messages in German");

        assertThat(output).contains("SQLSTATE 53100");
    }

    /** Runs in a process of its own, since a process keeps the language that it began with. */
    static final class FullDiskWriter {
        private FullDiskWriter() {}

        @SuppressWarnings("SystemOut") // The test reads it.
        static void main() {
            try {
                Files.write(FULL_DEVICE, new byte[1]);
            } catch (IOException e) {
                MinitableException error = MinitableException.ofDisk("writing", e);
                System.out.println("SQLSTATE " + error.state().code() + ": " + error.getMessage());
            }
        }
    }
}
