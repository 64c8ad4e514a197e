package io.minitable.lab.writes;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.workload.crawl.Crawl;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a mutation costs one client that writes to many {@link StandIns}, and what becomes of it when packets are scarce. */
@Command(name = "client", showDefaultValues = true, sortOptions = false)
final class ClientCost implements Callable<Integer> {
    private static final int ROWS = 1_000_000;

    /** The limiter counts every packet as this large, and so limits packets and not bytes. */
    private static final long PACKET_BYTES = 16_000;

    @Option(names = "--teams", description = "Of seven servers each.")
    private int teams = 144;

    @Option(names = "--rate", description = "Mutations a second.")
    private int rate = 15_500;

    @Option(
            names = "--packets",
            description = "The limit on packets a second in the second half, or 0 for no such half.")
    private int packets = 15_000;

    @Mixin
    private WriteCosts.Options options = new WriteCosts.Options();

    static Crawl crawl(long seed) {
        return new Crawl(seed, ROWS, 1, true);
    }

    @Override
    public Integer call() throws Exception {
        Path certificates = options.makeCertificates();
        Process standIns = startStandIns(certificates);
        try {
            var _ = tally(standIns);
            WriteCosts.pin(standIns.toHandle(), options.otherCores);
            WriteCosts.pin(ProcessHandle.current(), options.cores);
            long checksum = write(certificates, standIns);
            return WriteCosts.verdict(tally(standIns).checksum() == checksum);
        } finally {
            standIns.destroyForcibly();
        }
    }

    private Process startStandIns(Path certificates) throws IOException {
        return new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xmx1g",
                        "-classpath",
                        System.getProperty("java.class.path"),
                        StandIns.class.getName(),
                        Integer.toString(options.basePort),
                        Integer.toString(teams * StandIns.TEAM_SERVERS),
                        Long.toString(options.seed),
                        certificates.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Gives the checksum of all that was written. */
    private long write(Path certificates, Process standIns) throws IOException, InterruptedException {
        LongAdder checksum = new LongAdder();
        var edits = new EditStream(crawl(options.seed), options.seed, 0, 1, ROWS);
        edits.skipFirstPages();
        try (var client = MinitableClient.connect(
                        List.of("127.0.0.1:" + options.basePort),
                        ClientOptions.DEFAULTS.withCertificates(certificates));
                var load = new OpenLoad(
                        List.of(new OpenLoad.Source(client.table("docs"), edits)),
                        rate,
                        options.seed,
                        write -> checksum.add(
                                StandIns.hash(write.kind(), write.key().toByteString(), write.value())))) {
            Thread.sleep(Duration.ofSeconds(options.warmUpSeconds));
            measure("free", load, standIns);
            if (packets > 0) {
                tc("replace dev lo root handle 1: tbf rate %d burst 800k limit 1m mpu %d"
                        .formatted(packets * PACKET_BYTES * Byte.SIZE, PACKET_BYTES));
                tc("replace dev lo parent 1:1 handle 2: pfifo limit 1000");
                measure("limit begins", 1, load, standIns);
                measure("limited", load, standIns);
                tc("delete dev lo root");
                measure("limit ends", 1, load, standIns);
            }
        }
        return checksum.sum();
    }

    private void measure(String phase, OpenLoad load, Process standIns) throws IOException, InterruptedException {
        measure(phase, options.windows, load, standIns);
    }

    private void measure(String phase, int windows, OpenLoad load, Process standIns)
            throws IOException, InterruptedException {
        for (int window = 0; window < windows; window++) {
            StandIns.Tally before = tally(standIns);
            String line = load.measure(options.window(), List.of(ProcessHandle.current()));
            IO.println(phase + ": " + line + "; " + tally(standIns).describeSince(before));
        }
    }

    private static void tc(String arguments) throws IOException, InterruptedException {
        if (!WriteCosts.succeeds("tc qdisc " + arguments)) {
            throw new IOException("cannot limit the packets on loopback");
        }
    }

    private static StandIns.Tally tally(Process standIns) throws IOException {
        standIns.outputWriter().append('\n').flush();
        return StandIns.Tally.parse(
                Objects.requireNonNull(standIns.inputReader().readLine(), "the stand-ins ended"));
    }
}
