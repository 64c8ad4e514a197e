package io.minitable.lab.writes;

import io.minitable.node.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The program behind {@code bench/write-costs}. It is no command of {@code minitable}, so that it can run on the libraries of an older
 * commit.
 */
@Command(
        name = "write-costs",
        subcommands = {ServerCost.class, ClientCost.class})
public final class WriteCosts {
    private WriteCosts() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WriteCosts()).execute(arguments));
    }

    /** What both benchmarks take. */
    static final class Options {
        @Option(names = "--dir", required = true, description = "An empty folder.")
        Path dir = Path.of("");

        @Option(names = "--base-port")
        int basePort = 7400;

        @Option(names = "--seed", description = "By default a new one.")
        long seed = new SplittableRandom().nextInt(1_000_000);

        @Option(names = "--cores", required = true, description = "Those of what is measured, as taskset lists them.")
        String cores = "";

        @Option(names = "--other-cores", required = true, description = "Those of all the rest.")
        String otherCores = "";

        @Option(names = "--warm-up-seconds")
        int warmUpSeconds = 45;

        @Option(names = "--windows", description = "How many times it measures.")
        int windows = 3;

        @Option(names = "--window-seconds")
        private int windowSeconds = 5;

        @Option(names = "--help", usageHelp = true)
        boolean wantsHelp;

        Duration window() {
            return Duration.ofSeconds(windowSeconds);
        }

        Path makeCertificates() throws IOException, GeneralSecurityException {
            Path folder = dir.resolve("certificates");
            CertificateAuthority.openOrCreate(folder, Instant.now())
                    .issueNodeCertificate(List.of("localhost", "127.0.0.1"));
            return folder;
        }
    }

    static void pin(ProcessHandle process, String cores) throws IOException, InterruptedException {
        // It fails if a thread ends meanwhile.
        for (int tries = 0; tries < 10; tries++) {
            if (succeeds("taskset --all-tasks --cpu-list --pid " + cores + " " + process.pid())) {
                return;
            }
        }
        throw new IOException("cannot hold a process to the cores " + cores);
    }

    static boolean succeeds(String command) throws IOException, InterruptedException {
        return new ProcessBuilder(command.split(" ", -1))
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start()
                        .waitFor()
                == 0;
    }

    static int verdict(boolean isRight) {
        IO.println(isRight ? "PASSED" : "WRONG");
        return isRight ? 0 : 1;
    }
}
