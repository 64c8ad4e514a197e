package io.minitable.sample.replica;

import io.minitable.rpc.Environment;
import io.minitable.rpc.Role;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Everything in a sample server but its storage and its queries, so it also runs in the simulator. */
public final class SampleServer implements Role {
    private static final Duration HEALTH_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final Replicas replicas;
    private final Admission admission;
    private final DiskWatch disk;
    private volatile Replicas.Lag lag = Replicas.Lag.IN_SERVICE;
    private volatile boolean maySetMoreAside = true;
    private LongFunction<OptionalLong> watermarks = _ -> OptionalLong.empty();

    private SampleServer(Environment environment, Replicas replicas, DiskWatch disk) {
        this.disk = disk;
        this.environment = environment;
        this.replicas = replicas;
        this.admission = new Admission(environment, replicas);
    }

    /** Reads its settings now, and starts on the environment's loop. */
    public static SampleServer start(Environment environment, Cluster cluster, ShardStorage storage) {
        SampleMeters meters = SampleMeters.in(environment.meters());
        ControllerChannel controllers = new ControllerChannel(environment, cluster);
        HistoryCheck check = new HistoryCheck(environment, cluster, controllers, meters);
        Replicas replicas = new Replicas(environment, storage, meters, check);
        SampleServer server = new SampleServer(environment, replicas, new DiskWatch(environment, storage));
        Appetite appetite = new Appetite(environment.loop());
        Intake intake = new Intake(environment, cluster, replicas, meters, appetite);
        FrontierReporter reporter = new FrontierReporter(
                environment,
                cluster,
                controllers,
                replicas,
                appetite,
                () -> intake.isCatchingUp() || server.diskHangs());
        Worker auditor = environment.newBackgroundWorker("sample-audit", 1);
        Audits audits =
                new Audits(new ReplicaAudit.Tools(environment, controllers, server.admission, auditor), replicas);
        FoldScheduler folds = new FoldScheduler(environment, replicas, reporter);
        Exports exports = new Exports(environment, replicas);
        cluster.holdDrainWhile(() -> server.maySetMoreAside);
        cluster.countAsSilentFor(server.disk::hungFor);
        environment.loop().execute(() -> {
            server.disk.start();
            replicas.start();
            check.start(replicas);
            server.admission.start();
            reporter.start();
            server.watermarks = reporter::watermark;
            folds.start();
            intake.start();
            audits.start();
            exports.start();
            cluster.onCatalog(environment.loop(), replicas::follow);
            environment.loop().every(HEALTH_INTERVAL, () -> {
                server.lag = replicas.lag(reporter::watermark);
                server.maySetMoreAside = replicas.mayHoldLastCopies();
            });
        });
        return server;
    }

    /** The latest that the controllers have told it. Call it on the loop. */
    public OptionalLong watermark(long tableId) {
        return watermarks.apply(tableId);
    }

    public ReadGate gate() {
        return admission;
    }

    @Override
    public boolean isHealthy() {
        return lag == Replicas.Lag.NONE && !diskHangs();
    }

    @Override
    public boolean isHealthyButForArrivals() {
        return lag != Replicas.Lag.IN_SERVICE && !diskHangs();
    }

    @Override
    public String trouble() {
        return diskHangs() ? "has a disk that hangs" : Role.super.trouble();
    }

    /** Any thread may ask. */
    public boolean diskHangs() {
        return disk.hangs();
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        return environment.loop().submit(replicas::shutDown);
    }
}
