package io.minitable.sample.replica;

import io.minitable.core.MinitableException;
import io.minitable.protocol.SavedBounds;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Role;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything in a sample server but its storage and its queries, so it also runs in the simulator. */
public final class SampleServer implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(SampleServer.class);
    private static final Duration HEALTH_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final Replicas replicas;
    private final Admission admission;
    private final FrontierReporter reporter;
    private final ShardFiles files;
    private final Worker disk;
    private volatile boolean healthy;

    private SampleServer(Environment environment, ShardFiles files, Replicas replicas, FrontierReporter reporter) {
        this.files = files;
        this.reporter = reporter;
        this.disk = environment.newWorker("sample-bounds", 1);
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
        Intake intake = new Intake(environment, replicas, meters);
        FrontierReporter reporter = new FrontierReporter(environment, cluster.clock(), controllers, replicas, intake);
        SampleServer server = new SampleServer(environment, storage.files(), replicas, reporter);
        Worker auditor = environment.newBackgroundWorker("sample-audit", 1);
        Audits audits =
                new Audits(new ReplicaAudit.Tools(environment, controllers, server.admission, auditor), replicas);
        FoldScheduler folds = new FoldScheduler(environment, replicas, reporter);
        Exports exports = new Exports(environment, replicas);
        environment.loop().execute(() -> {
            replicas.start();
            check.start(replicas);
            server.admission.start();
            server.takeBounds().thenAccept(reporter::start);
            folds.start();
            intake.start();
            audits.start();
            exports.start();
            cluster.onCatalog(environment.loop(), replicas::follow);
            environment.loop().every(HEALTH_INTERVAL, () -> server.healthy = replicas.areCurrent(reporter::watermark));
        });
        return server;
    }

    /** Without bounds, it only cannot vouch for a stuck table's watermark to controllers that have restarted. */
    private CompletableFuture<SavedBounds> takeBounds() {
        return disk.call(() -> SavedBounds.parseFrom(files.takeBounds())).exceptionally(failure -> {
            LOG.warn(
                    "The bounds of the last run cannot be used: {}",
                    MinitableException.from(failure).getMessage());
            return SavedBounds.getDefaultInstance();
        });
    }

    private CompletableFuture<Void> saveBounds() {
        SavedBounds bounds = reporter.stop();
        return disk.run(() -> files.saveBounds(bounds.toByteString())).exceptionallyCompose(failure -> {
            LOG.warn(
                    "The bounds of this run cannot be saved: {}",
                    MinitableException.from(failure).getMessage());
            return Futures.done();
        });
    }

    public ReadGate gate() {
        return admission;
    }

    @Override
    public boolean isHealthy() {
        return healthy;
    }

    @Override
    public CompletableFuture<Void> shutDown() {
        return environment.loop().submit(() -> CompletableFuture.allOf(saveBounds(), replicas.shutDown()));
    }
}
