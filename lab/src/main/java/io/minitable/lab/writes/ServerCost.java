package io.minitable.lab.writes;

import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalNode;
import io.minitable.rpc.net.ProcessEnvironment;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.servers.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What a single mutation costs tablet servers that each take the customer's rate from many clients, and what their way of saving CPU
 * costs the age of answers and the clients that wait.
 */
@Command(name = "servers", showDefaultValues = true, sortOptions = false)
final class ServerCost implements Callable<Integer> {
    private static final int TABLETS_A_SERVER = 20;
    private static final int WAITING_CLIENTS = 32;
    private static final Duration STOP = Duration.ofSeconds(4);

    /** No divisor of a tick, so the probes fall on all parts of one. */
    private static final Duration BETWEEN_PROBES = Duration.ofMillis(17);

    @Option(names = "--servers")
    private int servers = 3;

    @Option(names = "--rate", description = "Mutations a second, of all clients together.")
    private int rate = 10_000;

    @Option(names = "--clients")
    private int clients = 126;

    @Option(names = "--rows")
    private int rows = 200_000;

    @Option(names = "--tablets", description = "By default, 20 for each server.")
    private int tablets;

    @Option(names = "--fault", description = "End by stopping a server for a while, and not with clients that wait.")
    private boolean endsWithFault;

    @Option(names = "--set", description = "A setting for all nodes.")
    private Map<String, String> settings = new HashMap<>();

    @Mixin
    private WriteCosts.Options options = new WriteCosts.Options();

    @Override
    public Integer call() throws Exception {
        WriteCosts.pin(ProcessHandle.current(), options.cores + "," + options.otherCores);
        Crawl crawl = new Crawl(options.seed, rows, 1, true);
        try (var cluster = new MinitableContender(
                        options.dir.resolve("cluster"),
                        layout(),
                        tablets > 0 ? tablets : servers * TABLETS_A_SERVER,
                        false);
                var writers = new Writers()) {
            cluster.start(crawl);
            cluster.createSample();
            writers.open(cluster, crawl, options.seed, rows, clients + 1, Math.min(clients, WAITING_CLIENTS));
            var _ = writers.load(rows, _ -> {});
            List<ProcessHandle> tabletServers =
                    Objects.requireNonNull(cluster.servers().get("tablet"));
            List<OpenLoad.Source> sources = IntStream.range(0, clients)
                    .mapToObj(i -> new OpenLoad.Source(
                            cluster.tables().get(i), writers.streams().get(i)))
                    .toList();
            try (var load = new OpenLoad(sources, rate, options.seed, _ -> {})) {
                // The compilers get all the cores for most of the warm-up.
                Duration third = Duration.ofSeconds(options.warmUpSeconds).dividedBy(3);
                Thread.sleep(third.multipliedBy(2));
                separate(tabletServers);
                Thread.sleep(third);
                for (int window = 0; window < options.windows; window++) {
                    IO.println("steady: " + load.measure(options.window(), tabletServers));
                }
                IO.println("one that waits beside them: "
                        + waitBeside(
                                cluster.tables().getLast(), writers.streams().getLast()));
                var _ = probeAges(cluster, options.window().dividedBy(2));
                IO.println("answer age: " + probeAges(cluster, options.window()));
                if (endsWithFault) {
                    measureFirstFault(cluster, load, tabletServers);
                }
            }
            if (!endsWithFault) {
                measureWaiting(writers, 1, tabletServers);
                measureWaiting(writers, WriteTrial.BATCH, tabletServers);
            }
            return WriteCosts.verdict(cluster.fingerprint().equals(writers.expected()) && cluster.sampleIsExact());
        }
    }

    private Layout layout() throws IOException, GeneralSecurityException {
        Path password = Files.writeString(
                options.dir.resolve("password"), Objects.requireNonNull(System.getenv("PGPASSWORD"), "PGPASSWORD"));
        Map<String, String> all = new HashMap<>(Map.of(
                ProcessEnvironment.CERTIFICATES_SETTING,
                options.makeCertificates().toString(),
                "gateway.admin_password_file",
                password.toString(),
                // The tablets stand for large ones, which would neither merge nor split.
                "controller.merge_patience",
                "1h",
                "controller.split_writes_per_second",
                "1000000"));
        all.putAll(settings);
        return new Layout(options.basePort, servers, 1, all);
    }

    private void separate(List<ProcessHandle> tabletServers) throws IOException, InterruptedException {
        WriteCosts.pin(ProcessHandle.current(), options.otherCores);
        for (ProcessHandle node : ProcessHandle.current().children().toList()) {
            WriteCosts.pin(node, tabletServers.contains(node) ? options.cores : options.otherCores);
        }
    }

    private String waitBeside(Table table, EditStream edits) {
        Histogram micros = new Histogram(2);
        long endNanos = System.nanoTime() + options.window().toNanos() / 2;
        while (System.nanoTime() < endNanos) {
            Write write = MinitableContender.encode(table, edits.next(1).getFirst());
            long startNanos = System.nanoTime();
            var _ = table.write(write).join();
            micros.recordValue((System.nanoTime() - startNanos) / 1_000);
        }
        return OpenLoad.describe(micros);
    }

    private static String probeAges(MinitableContender cluster, Duration time)
            throws SQLException, InterruptedException {
        Histogram micros = new Histogram(2);
        try (Connection connection = cluster.connect();
                Statement sql = connection.createStatement()) {
            Sql.execute(connection, "SET minitable.on_stale = 'mark'");
            long endNanos = System.nanoTime() + time.toNanos();
            while (System.nanoTime() < endNanos) {
                try (ResultSet answer =
                        sql.executeQuery("SELECT minitable_age_ms(), count(*) FROM docs TABLESAMPLE BERNOULLI (1)")) {
                    answer.next();
                    micros.recordValue(answer.getLong(1) * 1_000);
                }
                Thread.sleep(BETWEEN_PROBES);
            }
        }
        return OpenLoad.describe(micros);
    }

    /** The first fault takes branches that no compiled code has seen. */
    private void measureFirstFault(MinitableContender cluster, OpenLoad load, List<ProcessHandle> tabletServers)
            throws IOException, InterruptedException, ExecutionException {
        var ages = new FutureTask<>(() -> probeAges(cluster, STOP.plus(options.window())));
        Thread.ofPlatform().daemon().start(ages);
        LocalNode victim = cluster.firstTabletServer();
        victim.signal("STOP");
        try {
            IO.println("one is stopped: " + load.measure(STOP, tabletServers));
        } finally {
            victim.signal("CONT");
        }
        IO.println("it goes on: " + load.measure(options.window(), tabletServers));
        IO.println("answer age meanwhile: " + ages.get());
    }

    private void measureWaiting(Writers writers, int batch, List<ProcessHandle> tabletServers)
            throws IOException, InterruptedException {
        Recorder micros = new Recorder(2);
        writeFor(options.window().dividedBy(2), writers, batch, micros);
        micros.reset();
        ThreadCpu before = ThreadCpu.of(tabletServers);
        writeFor(options.window(), writers, batch, micros);
        Histogram waits = micros.getIntervalHistogram();
        long mutations = waits.getTotalCount() * batch;
        IO.println("waiting for batches of %d: %d a second; %s; %s"
                .formatted(
                        batch,
                        mutations / options.window().toSeconds(),
                        OpenLoad.describe(waits),
                        ThreadCpu.of(tabletServers).describeSince(before, mutations)));
    }

    private static void writeFor(Duration time, Writers writers, int batch, Recorder micros)
            throws InterruptedException {
        long endNanos = System.nanoTime() + time.toNanos();
        writers.writeWhile(_ -> System.nanoTime() < endNanos, batch, nanos -> micros.recordValue(nanos / 1_000));
    }
}
