package io.minitable.cli.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import io.minitable.workload.run.Plan;
import io.minitable.workload.run.Target;
import io.minitable.workload.run.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable demo}. */
@Command(
        name = "demo",
        showDefaultValues = true,
        description = "Show estimates beside exact answers, on a throwaway cluster under churn.")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration BETWEEN_COMPARISONS = Duration.ofSeconds(10);
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int ROWS = Math.min(1_000_000, 60_000 * CORES);
    private static final int MUTATIONS_A_SECOND = Math.min(5_000, 250 * CORES);

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Stop after churning for this long (default: at Ctrl-C).")
    private @Nullable Integer seconds;

    @Option(names = "--base-port", paramLabel = "P", description = "SQL is on P and P+1, and the rest below P+1000.")
    private int basePort = Layout.DEFAULT_BASE_PORT;

    private volatile boolean ending;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Layout layout = new Layout(basePort, 3, 2, Map.of());
        layout.requireFreePorts();
        LocalCluster cluster = LocalCluster.define(Files.createTempDirectory("minitable-demo-"), layout);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(cluster)));
        try {
            show(cluster);
        } catch (SQLException | RuntimeException failed) {
            // After Ctrl-C, whatever was under way fails as the nodes go.
            if (!ending) {
                throw failed;
            }
        }
        return 0;
    }

    private void show(LocalCluster cluster) throws IOException, SQLException, InterruptedException {
        System.out.println("Starting 3 controllers, 3 tablet servers, 2 sample servers and 2 gateways...");
        cluster.start();

        Target target = Target.of(cluster);
        Plan plan = Plan.of(
                "--rows=" + ROWS, "--rate=" + MUTATIONS_A_SECOND, "--tablets=6", "--analysts=0", "--probe-millis=0");
        Workload workload = new Workload(target, plan, cluster.dir().resolve("history"));
        System.out.printf(
                "Loading %,d crawled pages into the table docs, with samples of 10%%, 1%% and 0.1%%...%n", ROWS);
        workload.create();
        workload.load();
        System.out.printf("Churning at %,d inserts, updates and deletes a second.%n", MUTATIONS_A_SECOND);
        try (var _ = workload.start();
                Connection connection = target.connect(Duration.ofMinutes(1))) {
            compareUntilTheEnd(connection, cluster);
        }
    }

    private void compareUntilTheEnd(Connection connection, LocalCluster cluster)
            throws SQLException, InterruptedException {
        Instant end = seconds == null ? Instant.MAX : Instant.now().plusSeconds(seconds);
        do {
            System.out.print(Comparison.of(connection));
            System.out.printf(
                    """

                    Watch it at %s, or try it yourself%s:
                      %s
                      SET minitable.sample = 'auto';  -- or a rate such as '1%%', or connect to the database minitable@auto
                      SELECT lang, count(*) FROM docs GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
                    """,
                    cluster.consoleUrl(), seconds == null ? " (Ctrl-C here ends the demo)" : "", cluster.psqlCommand());
            Instant next = Collections.min(List.of(end, Instant.now().plus(BETWEEN_COMPARISONS)));
            Thread.sleep(Duration.between(Instant.now(), next));
        } while (Instant.now().isBefore(end));
    }

    private void remove(LocalCluster cluster) {
        ending = true;
        cluster.kill();
        try {
            MoreFiles.deleteRecursively(cluster.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException leftOver) {
            System.err.println("Could not delete " + cluster.dir() + ": " + leftOver);
        }
    }
}
