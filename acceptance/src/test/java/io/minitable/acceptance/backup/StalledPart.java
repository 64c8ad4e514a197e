package io.minitable.acceptance.backup;

import static io.minitable.acceptance.backup.BackupUnderLoadTest.inBackground;

import io.minitable.acceptance.Program;
import io.minitable.acceptance.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A pipe in the place of one of a backup's parts, at which the first server to read it waits. */
final class StalledPart {
    private final Path part;
    private final Path real;

    StalledPart(Path backup) throws Exception {
        part = anyIn(backup);
        real = Files.move(part, backup.resolve("real"));
        Program.start(backup.getParent(), Map.of(), "mkfifo", part.toString()).awaitExit(0);
    }

    static Path anyIn(Path backup) throws IOException {
        try (Stream<Path> files = Files.walk(backup)) {
            return files.filter(file -> file.toString().endsWith(".zst"))
                    .findAny()
                    .orElseThrow();
        }
    }

    /** That reader waits until the result is closed. Later ones find the real part. */
    OutputStream awaitReader() throws Exception {
        OutputStream pipe =
                inBackground(() -> Files.newOutputStream(part)).get(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        Files.move(real, part, StandardCopyOption.ATOMIC_MOVE);
        return pipe;
    }
}
