package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.node.Restart;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(180)
class RestartTest {
    @Test
    void aProcessStartsAgainWithItsIdAndArgumentsAndWithoutItsFilesOrChildren(@TempDir Path folder) throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Twice.class.getName(),
                        folder.toRealPath().resolve("a mark").toString(),
                        "")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(process.inputReader(StandardCharsets.UTF_8).lines())
                .isEqualTo(Collections.nCopies(
                        2, process.pid() + " has 2 arguments, 0 children, and its file is open 1 time"));
        assertThat(process.waitFor()).isZero();
    }

    static final class Twice {
        private Twice() {}

        static void main(String[] arguments) throws IOException {
            Path mark = Path.of(arguments[0]);
            boolean isFirst = Files.notExists(mark);
            try (FileChannel _ = FileChannel.open(mark, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                System.out.printf(
                        "%d has %d arguments, %d children, and its file is open %d time%n",
                        ProcessHandle.current().pid(),
                        arguments.length,
                        ProcessHandle.current().children().count(),
                        timesOpen(mark));
                if (isFirst) {
                    var _ = new ProcessBuilder("cat").start();
                    Restart.inPlace();
                }
            }
        }

        private static int timesOpen(Path file) throws IOException {
            int times = 0;
            try (Stream<Path> listing = Files.list(Path.of("/proc/self/fd"))) {
                List<Path> descriptors = listing.toList();
                for (Path descriptor : descriptors) {
                    times += Files.exists(descriptor) && Files.isSameFile(descriptor, file) ? 1 : 0;
                }
            }
            return times;
        }
    }
}
