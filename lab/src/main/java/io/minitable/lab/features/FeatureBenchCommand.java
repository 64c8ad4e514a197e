package io.minitable.lab.features;

import io.minitable.core.SqlState;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.workload.servers.ReplicatedPostgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code minitable bench-features}. */
@Command(
        name = "bench-features",
        showDefaultValues = true,
        sortOptions = false,
        description = "Time reads, writes, loads and start-up through SQL and the Java client, beside PostgreSQL.")
public final class FeatureBenchCommand implements Callable<Integer> {
    private static final int SMALL_ROWS = 100;
    private static final int MIN_CALLS = 50;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "An empty folder, with room for 4 GB and 5 kB a row.")
    private Path dir = Path.of("");

    @Option(names = "--postgres", required = true, paramLabel = "DIR", description = "The bin folder of PostgreSQL 18.")
    private Path postgresPrograms = Path.of("");

    @Option(names = "--launcher", required = true, paramLabel = "FILE", description = "The script bin/minitable.")
    private Path launcher = Path.of("");

    @Option(names = "--rows", description = "In the table, and in a large file.")
    private int rows = 200_000;

    @Option(names = "--calls", description = "Single writes in a trial. The other small operations are in proportion.")
    private int calls = 1_000;

    @Option(names = "--warm-up-rounds", description = "Checked, but not timed, unless one operation takes seconds.")
    private int warmUpRounds = 2;

    @Option(names = "--rounds")
    private int rounds = 3;

    @Option(names = "--only", paramLabel = "REGEX", description = "The features whose names hold this.")
    private Pattern only = Pattern.compile("");

    @Option(names = "--seed", showDefaultValue = Visibility.NEVER, description = "Random unless given.")
    private long seed = new SplittableRandom().nextLong();

    @Option(names = "--base-port")
    private int basePort = 8400;

    @Override
    public Integer call() throws Exception {
        if (rows < SMALL_ROWS || calls < MIN_CALLS || rounds < 1 || warmUpRounds < 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "it takes at least %d rows, %d calls and one round".formatted(SMALL_ROWS, MIN_CALLS));
        }
        LocalCluster cluster = LocalCluster.define(dir.resolve("minitable"), new Layout(basePort, 3, 2, Map.of()));
        List<String> parallel = List.of("max_parallel_workers_per_gather = 8");
        Path servers = dir.resolve("servers");
        var postgres = new ReplicatedPostgres(postgresPrograms, servers, servers, basePort + 90, rows, parallel);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster, postgres)));
        cluster.start();
        postgres.start();
        System.out.println("seed " + seed);
        measure(new Stage(cluster, postgres, launcher, new Orders(seed)));
        System.out.println("All answers and rows agree with PostgreSQL's.");
        return 0;
    }

    private void measure(Stage stage) throws Exception {
        OrderFiles large = OrderFiles.write(dir.resolve("large"), stage.orders(), rows);
        OrderFiles small = OrderFiles.write(dir.resolve("small"), stage.orders(), SMALL_ROWS);
        Side.inParallel(EnumSet.allOf(Side.class), side -> {
            stage.create(side, Features.ORDERS);
            try (Shop shop = stage.open(side, Features.ORDERS)) {
                shop.load(large);
            }
        });
        stage.execute(Side.POSTGRES, "VACUUM ANALYZE");
        System.out.println(Contest.HEADER);
        List<Feature> features = new Features(stage, large, small, calls)
                .all().stream()
                        .filter(feature -> only.matcher(feature.name()).find())
                        .toList();
        for (int i = 0; i < features.size(); i++) {
            Contest contest = new Contest(stage, features.get(i));
            System.out.println(contest.run(warmUpRounds, rounds));
            // The next feature builds on the orders, so one check will do for both.
            String changed = features.get(i).changedTable();
            boolean goesOn = changed.equals(Features.ORDERS)
                    && i + 1 < features.size()
                    && features.get(i + 1).changedTable().equals(changed);
            if (!changed.isEmpty() && !goesOn) {
                contest.checkRows();
            }
        }
    }

    private static void stop(LocalCluster cluster, ReplicatedPostgres postgres) {
        cluster.kill();
        try {
            postgres.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
