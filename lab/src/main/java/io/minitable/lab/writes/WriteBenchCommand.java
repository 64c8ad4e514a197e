package io.minitable.lab.writes;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable bench-writes}. */
@Command(
        name = "bench-writes",
        showDefaultValues = true,
        sortOptions = false,
        description = "Measure the CPU cost of writes and the time of a backfill, beside PostgreSQL. Needs Linux.")
public final class WriteBenchCommand implements Callable<Integer> {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "Where to make a scratch folder. It needs about 3.5 GB for each million rows.")
    private Path dir = Path.of("");

    @Option(
            names = "--postgres",
            paramLabel = "DIR",
            description = "The bin folder of PostgreSQL 18. Without it, only Minitable runs.")
    private @Nullable Path postgres;

    @Option(
            names = "--postgres-tables",
            paramLabel = "DIR",
            description =
                    "Where PostgreSQL keeps all but its logs, such as /dev/shm. That halves the disk that it needs.")
    private @Nullable Path postgresTables;

    @Option(names = "--only-postgres", description = "Leave Minitable out.")
    private boolean onlyPostgres;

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

    @Option(names = "--sessions", description = "Clients, each of which waits for its answer.")
    int sessions = 32;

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
        if (sessions < 1 || rounds < 1 || mutations < 2 || singles < 2 || rows / sessions < 1000) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "every count must be positive, with at least 1,000 rows for each session");
        }
        if (sampleCycles < 0 || sampleCycles == 1) {
            throw SqlState.CONFIGURATION_ERROR.error("--sample-cycles must be 0, or at least 2");
        }
        System.out.println("seed " + seed);
        Path scratch = scratchIn(dir);
        Path tables = scratchIn(Objects.requireNonNullElse(postgresTables, dir));
        WriteTrial.Result ours = onlyPostgres
                ? null
                : run(
                        "Minitable",
                        new MinitableContender(scratch.resolve("minitable"), basePort, settings),
                        List.of(scratch),
                        sampleCycles);
        WriteTrial.Result theirs = postgres == null
                ? null
                : run(
                        "PostgreSQL",
                        new PostgresContender(
                                postgres.toAbsolutePath(), tables, scratch, basePort, rows, postgresSettings),
                        List.of(scratch, tables),
                        0);
        if (ours != null && theirs != null) {
            System.out.printf("%n%-40s %10s %10s %7s%n", "", "Minitable", "PostgreSQL", "ratio");
            compare(
                    "mutations a CPU-second, batches of 100",
                    ours,
                    theirs,
                    result -> result.batched().perCpuSecond());
            compare(
                    "mutations a CPU-second, one at a time",
                    ours,
                    theirs,
                    result -> result.single().perCpuSecond());
            compare(
                    "mutations a second, batches of 100",
                    ours,
                    theirs,
                    result -> result.batched().perSecond());
            compare(
                    "mutations a second, one at a time",
                    ours,
                    theirs,
                    result -> result.single().perSecond());
            compare("backfill of 1%, milliseconds", ours, theirs, result -> 1000 * result.medianBackfillSeconds());
        }
        return 0;
    }

    private static Path scratchIn(Path parent) {
        return parent.toAbsolutePath()
                .resolve("bench-writes-" + ProcessHandle.current().pid());
    }

    private static void compare(
            String figure,
            WriteTrial.Result ours,
            WriteTrial.Result theirs,
            ToDoubleFunction<WriteTrial.Result> value) {
        double minitable = value.applyAsDouble(ours);
        double peer = value.applyAsDouble(theirs);
        System.out.printf("%-40s %,10.0f %,10.0f %7.2f%n", figure, minitable, peer, minitable / peer);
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

    private WriteTrial.Result run(String name, Contender contender, List<Path> folders, int cycles)
            throws IOException, SQLException, InterruptedException {
        System.out.println(name);
        cleanUpAtExit(contender, folders);
        try (contender;
                WriteTrial trial = new WriteTrial(contender, this)) {
            WriteTrial.Result result = trial.run(cycles);
            System.out.printf(
                    "  in all: %,.0f a CPU-second in batches, %,.0f singly; backfill %.2f s%n",
                    result.batched().perCpuSecond(), result.single().perCpuSecond(), result.medianBackfillSeconds());
            return result;
        } finally {
            delete(folders);
        }
    }
}
