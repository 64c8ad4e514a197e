package io.minitable.workload.run;

import com.google.common.base.Stopwatch;
import io.minitable.core.SqlState;
import io.minitable.node.local.LocalCluster;
import io.minitable.workload.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code minitable workload}. */
@Command(
        name = "workload",
        showDefaultValues = true,
        sortOptions = false,
        description = "Churn a crawl table while analysts refresh dashboards, report on it, and record a history.")
public final class WorkloadCommand implements Callable<Integer> {
    enum Phase {
        CREATE,
        LOAD,
        RUN,
        VERIFY
    }

    @Option(names = "--dir", paramLabel = "DIR", description = "The folder of a local cluster.")
    private @Nullable Path clusterDir;

    @Option(names = "--join", split = ",", paramLabel = "HOST:PORT", description = "Or the controllers of any cluster,")
    private List<String> controllers = List.of();

    @Option(names = "--sql", split = ",", paramLabel = "HOST:PORT", description = "and its gateways,")
    private List<String> gateways = List.of();

    @Option(
            names = "--certs",
            paramLabel = "DIR",
            description = "and its certificates, with the password in PGPASSWORD.")
    private @Nullable Path certificates;

    @Option(names = "--history", required = true, paramLabel = "DIR", description = "Where to record.")
    private Path historyDir = Path.of("");

    @Option(
            names = "--phases",
            split = ",",
            paramLabel = "PHASE",
            description = "To run them apart, give each the same --seed and --rows.")
    private List<Phase> phases = List.of(Phase.values());

    @Option(
            names = "--start-at",
            paramLabel = "SECONDS",
            description = "When all parts start the run phase, in seconds since the Unix epoch.")
    private long startAtSeconds;

    @Option(names = "--warm-up-seconds", description = "Load before the measured run. It is checked too.")
    private int warmUpSeconds;

    @Option(names = "--seconds", description = "How long to run.")
    private int seconds = 300;

    @Mixin
    private Plan plan = new Plan();

    @ArgGroup(exclusive = false)
    private @Nullable CorpusOptions corpus;

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        Phases workload = corpus == null
                ? new Workload(target(), plan, historyDir)
                : new CorpusWorkload(target(), plan, corpus, historyDir, Duration.ofSeconds(warmUpSeconds + seconds));
        System.out.println("seed " + plan.seed);
        for (Phase phase : EnumSet.copyOf(phases)) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            switch (phase) {
                case CREATE -> workload.create();
                case LOAD -> workload.load();
                case RUN -> run(workload);
                case VERIFY -> workload.verify();
            }
            System.out.println(phase.name().toLowerCase(Locale.ROOT) + " took " + stopwatch);
        }
        return 0;
    }

    private void run(Phases workload) throws IOException, SQLException, InterruptedException {
        Run run = workload.startAt(Instant.ofEpochSecond(startAtSeconds));
        try (run) {
            if (warmUpSeconds > 0) {
                Thread.sleep(Duration.ofSeconds(warmUpSeconds));
                run.restartMeasurements();
            }
            Thread.sleep(Duration.ofSeconds(seconds));
        }
        System.out.print(Report.summary(run.measurements()));
    }

    private Target target() throws IOException {
        if (clusterDir != null) {
            return Target.of(LocalCluster.open(clusterDir));
        }
        if (controllers.isEmpty() || gateways.isEmpty()) {
            throw SqlState.CONFIGURATION_ERROR.error("name the cluster with --dir, or with --join and --sql");
        }
        return new Target(controllers, gateways, certificates, List.of());
    }
}
