package io.minitable.lab.failures;

import io.minitable.node.local.LocalCluster;
import io.minitable.workload.check.Checker;
import io.minitable.workload.check.Verdict;
import io.minitable.workload.run.Plan;
import io.minitable.workload.run.Run;
import io.minitable.workload.run.Target;
import io.minitable.workload.run.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code minitable bench-failures}. */
@Command(
        name = "bench-failures",
        showDefaultValues = true,
        sortOptions = false,
        description = "Measure write latency and answer age through stalls, crashes, restarts and overload.")
public final class FailureBenchCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The folder of a local cluster.")
    private Path clusterDir = Path.of("");

    @Option(names = "--history", required = true, paramLabel = "DIR", description = "Where to record.")
    private Path historyDir = Path.of("");

    @Option(names = "--faults", split = ",", paramLabel = "FAULT", description = "What to measure, in order.")
    private List<Strikes.Fault> faults = List.of(Strikes.Fault.values());

    @Option(names = "--warm-up-seconds", description = "Load before the first phase.")
    private int warmUpSeconds = 30;

    @Mixin
    private Strikes.Options options = new Strikes.Options();

    @Mixin
    private Plan plan = new Plan();

    @Override
    public Integer call() throws IOException, SQLException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(clusterDir);
        Target target = Target.of(cluster);
        Workload workload = new Workload(target, plan, historyDir);
        workload.create();
        workload.load();
        try (Run run = workload.start();
                AgeProbe probe = new AgeProbe(target, plan.table(), run.measurements())) {
            Thread.sleep(Duration.ofSeconds(warmUpSeconds));
            Strikes strikes = new Strikes(cluster, plan.table(), options, new PhaseTable(run), probe);
            for (Strikes.Fault fault : faults) {
                strikes.measure(fault);
            }
        }
        workload.verify();
        Verdict verdict = Checker.check(historyDir);
        System.out.println(verdict.passed() ? "PASSED" : verdict);
        return verdict.passed() ? 0 : 1;
    }
}
