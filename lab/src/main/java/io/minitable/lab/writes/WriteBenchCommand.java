package io.minitable.lab.writes;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.minitable.core.SqlState;
import io.minitable.node.local.Layout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable bench-writes}. */
@Command(
        name = "bench-writes",
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Measure the CPU cost of writes and the time of a backfill, beside PostgreSQL and Cassandra. Needs Linux.")
public final class WriteBenchCommand implements Callable<Integer> {
    private static final int TABLETS = 100;
    private static final int SPARE_CONNECTIONS = 20;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "Where to make a scratch folder. It needs about 3.5 GB for each million rows.")
    private Path dir = Path.of("");

    @Option(
            names = "--postgres",
            paramLabel = "DIR",
            description = "The bin folder of PostgreSQL 18. Without it, PostgreSQL is left out.")
    private @Nullable Path postgres;

    @Option(
            names = "--postgres-tables",
            paramLabel = "DIR",
            description =
                    "Where PostgreSQL keeps all but its logs, such as /dev/shm. That halves the disk that it needs.")
    private @Nullable Path postgresTables;

    @Option(
            names = "--cassandra",
            paramLabel = "DIR",
            description =
                    "A folder with Cassandra 5's jars in lib, and a JDK 17 in jdk. Without it, Cassandra is left out.")
    private @Nullable Path cassandra;

    @Option(names = "--only-peers", description = "Leave Minitable out.")
    private boolean onlyPeers;

    @Option(names = "--rows", description = "Loaded before anything is measured.")
    int rows = 5_000_000;

    @Option(names = "--mutations", description = "Written in batches of 100 in each round.")
    int mutations = 1_000_000;

    @Option(names = "--singles", description = "Written one at a time in each round.")
    int singles = 200_000;

    @Option(names = "--rounds")
    int rounds = 3;

    @Option(
            names = "--sample-cycles",
            description = "How often Minitable's sample is then dropped and made, to find what it costs the writes.")
    private int sampleCycles = 10;

    @Option(
            names = "--by-site",
            description =
                    "Minitable keeps its sample of rows throughout, and the one that is dropped and made is by site.")
    private boolean bySite;

    @Option(names = "--sessions", description = "Clients that write again as soon as they have their answer.")
    int sessions = 32;

    @Option(names = "--clients", description = "Clients that write steadily.")
    int clients = 150;

    @Option(names = "--rate", description = "The mutations a second of those clients together.")
    int rate = 10_000;

    @Option(names = "--steady-seconds", description = "For how long they write in each round.")
    int steadySeconds = 15;

    @Option(names = "--warm-up-seconds", description = "For how long they write before the first round.")
    int warmUpSeconds = 60;

    @Option(
            names = "--seed",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Random unless given.")
    long seed = new SplittableRandom().nextLong();

    @Option(names = "--base-port")
    private int basePort = 8400;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for Minitable's nodes.")
    private Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--postgres-set",
            paramLabel = "NAME=VALUE",
            description = "A setting for PostgreSQL's primary and standbys.")
    private List<String> postgresSettings = List.of();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        if (IntStream.of(sessions, rounds, mutations, singles, rate, steadySeconds)
                        .anyMatch(count -> count < 1)
                || clients < sessions
                || rows / clients < 1000) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "every count must be positive, with no more sessions than clients, and at least 1,000 rows for each client");
        }
        if (sampleCycles < 0 || sampleCycles == 1) {
            throw SqlState.CONFIGURATION_ERROR.error("--sample-cycles must be 0, or at least 2");
        }
        System.out.println("seed " + seed);
        Path scratch = scratchIn(dir);
        Path tables = scratchIn(Objects.requireNonNullElse(postgresTables, dir));
        Map<String, WriteTrial.Result> results = new LinkedHashMap<>();
        if (!onlyPeers) {
            run(
                    "Minitable",
                    new MinitableContender(
                            scratch.resolve("minitable"), new Layout(basePort, 3, 2, settings), TABLETS, bySite),
                    List.of(scratch),
                    sampleCycles,
                    results);
        }
        if (postgres != null) {
            List<String> withRoom = Stream.concat(
                            Stream.of("max_connections = " + (clients + SPARE_CONNECTIONS)), postgresSettings.stream())
                    .toList();
            run(
                    "PostgreSQL",
                    new PostgresContender(postgres.toAbsolutePath(), tables, scratch, basePort, rows, withRoom),
                    List.of(scratch, tables),
                    0,
                    results);
        }
        if (cassandra != null) {
            run(
                    "Cassandra",
                    new CassandraContender(cassandra.toAbsolutePath(), scratch, basePort),
                    List.of(scratch),
                    0,
                    results);
        }
        System.out.printf("%n%-44s", "");
        results.keySet().forEach(name -> System.out.printf(" %11s", name));
        compare(
                "steady mutations a CPU-second",
                results,
                result -> result.steady().perCpuSecond());
        compare(
                "steady p99 in the worst round, milliseconds",
                results,
                result -> result.steady().worstP99Millis());
        compare(
                "mutations a second, one at a time",
                results,
                result -> result.single().perSecond());
        compare(
                "mutations a CPU-second, one at a time",
                results,
                result -> result.single().perCpuSecond());
        compare(
                "mutations a second, batches of 100",
                results,
                result -> result.batched().perSecond());
        compare(
                "mutations a CPU-second, batches of 100",
                results,
                result -> result.batched().perCpuSecond());
        compare("backfill of 1%, milliseconds", results, result -> 1000 * result.medianBackfillSeconds());
        System.out.println();
        return 0;
    }

    private static Path scratchIn(Path parent) {
        return parent.toAbsolutePath()
                .resolve("bench-writes-" + ProcessHandle.current().pid());
    }

    private static void compare(
            String figure, Map<String, WriteTrial.Result> results, ToDoubleFunction<WriteTrial.Result> value) {
        System.out.printf("%n%-44s", figure);
        results.values().stream()
                .mapToDouble(value)
                .forEach(number -> System.out.printf(" %11s", Double.isNaN(number) ? "" : "%,.0f".formatted(number)));
    }

    /** An interrupted benchmark must leave neither its servers nor their files, which may be in memory. */
    private static void cleanUpAtExit(Contender contender, List<Path> folders) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                contender.close();
                delete(folders);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }

    private static synchronized void delete(List<Path> folders) throws IOException {
        for (Path folder : folders) {
            if (Files.exists(folder)) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    private void run(
            String name, Contender contender, List<Path> folders, int cycles, Map<String, WriteTrial.Result> results)
            throws IOException, SQLException, InterruptedException {
        System.out.println(name);
        cleanUpAtExit(contender, folders);
        try (contender;
                WriteTrial trial = new WriteTrial(contender, this)) {
            results.put(name, trial.run(cycles));
        } finally {
            delete(folders);
        }
    }
}
