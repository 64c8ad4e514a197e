package io.minitable.sample.replica;

import io.minitable.protocol.BandReport;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.protocol.ReplicaReport;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.LagMeter;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Tells the keeper as soon as a lowest frontier has moved, and learns the watermarks from its answers. */
final class FrontierReporter {
    /** Repeats the report when nothing moves, for a new leader and to show that this server is alive. */
    private static final Duration HEARTBEAT = Duration.ofMillis(250);

    private static final Duration ATTEMPT = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Short attempts find a new leader soon, but none of them would get through a slow link. */
    private static final int SLOW_LINK_FACTOR = 3;
    /** A move is reported at once if it is at least the frontier's age divided by this. */
    private static final int LEAST_GAIN_DIVISOR = 4;

    /** How long a shard that has moved waits for the others, which the watermark needs too, so that they share a report. */
    private static final Duration GRACE = Duration.ofMillis(5);

    private static final int MAX_MISSING_RANGES = 1_000;

    private final Environment environment;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final Appetite appetite;

    /** Whether gateways had better ask the other replicas, whatever the frontiers are. */
    private final BooleanSupplier isSlowToRead;

    private final ClusterClock clock;
    private final LagMeter lag;
    private final ServedBounds served = new ServedBounds();
    private List<Coverage.Window> reported = List.of();
    private Map<Long, Long> watermarks = Map.of();
    private boolean scheduled;
    private long slowReports;
    private int inFlight;
    private long reports;
    private Loop.@Nullable Timer grace;
    private boolean reportedSinceHeartbeat;

    FrontierReporter(
            Environment environment,
            Cluster cluster,
            ControllerChannel controllers,
            Replicas replicas,
            Appetite appetite,
            BooleanSupplier isSlowToRead) {
        this.environment = environment;
        this.controllers = controllers;
        this.replicas = replicas;
        this.appetite = appetite;
        this.isSlowToRead = isSlowToRead;
        this.clock = cluster.clock();
        this.lag = new LagMeter(environment.meters(), "applied");
    }

    void start() {
        replicas.onChange(this::reportIfMoved);
        environment.loop().every(HEARTBEAT, () -> {
            if (!reportedSinceHeartbeat && inFlight == 0) {
                report();
            }
            reportedSinceHeartbeat = false;
        });
    }

    /** The table's watermark when the keeper last answered. It has not gone back since. */
    OptionalLong watermark(long tableId) {
        Long watermark = watermarks.get(tableId);
        return watermark == null ? OptionalLong.empty() : OptionalLong.of(watermark);
    }

    /** Waits for the end of the turn, so that the deliveries which arrived together make one report. */
    private void reportIfMoved() {
        if (!scheduled) {
            scheduled = true;
            environment.loop().execute(() -> {
                scheduled = false;
                // A round trip can take as long as a quick tick.
                if (inFlight == 0 || (inFlight == 1 && served.coversAll())) {
                    reportNowOrSoon(windows());
                }
            });
        }
    }

    private void reportNowOrSoon(List<Coverage.Window> windows) {
        boolean anyMoved = false;
        boolean anyStood = false;
        for (int i = 0; i < Math.min(windows.size(), reported.size()); i++) {
            boolean moved = hasMoved(reported.get(i), windows.get(i));
            anyMoved |= moved;
            anyStood |= !moved && windows.get(i).missing().isEmpty();
        }
        if (windows.size() != reported.size() || (anyMoved && !anyStood)) {
            report();
        } else if (anyMoved && grace == null) {
            grace = environment.loop().schedule(GRACE, this::report);
        }
    }

    private boolean hasMoved(Coverage.Window before, Coverage.Window now) {
        return now.missing().isEmpty() != before.missing().isEmpty()
                || (now.missing().isEmpty() && isWorthTelling(before.frontier(), now.frontier()));
    }

    /**
     * As the deliveries of one tick arrive, the lowest frontier first creeps through the timestamps of the tick before.
     * Reporting those steps would only make the real one wait behind them. The heartbeat carries what is left out.
     */
    private boolean isWorthTelling(long before, long now) {
        return now != before
                && Math.abs(now - before) >= clock.maxAgeMicros(now).orElse(0) / LEAST_GAIN_DIVISOR;
    }

    private List<Coverage.Window> windows() {
        List<Coverage.Window> windows = new ArrayList<>();
        for (ShardReplica replica : replicas.all()) {
            OpenReplica open = replica.open();
            if (open != null) {
                open.bands().forEach(band -> windows.add(band.coverage().window()));
            }
        }
        return windows;
    }

    private void report() {
        if (grace != null) {
            grace.cancel();
            grace = null;
        }
        inFlight++;
        long number = ++reports;
        reportedSinceHeartbeat = true;
        List<Coverage.Window> windows = windows();
        measureLag(windows);
        reported = windows;
        FrontierReport.Builder report = FrontierReport.newBuilder()
                .setNodeId(environment.self().getId())
                .setCatchingUp(isSlowToRead.getAsBoolean());
        replicas.all().forEach(replica -> describe(replica, report));
        served.stamp(report, clock.lowerBoundMicros());
        FrontierReport sent = report.build();
        long sentNanos = environment.loop().nanoTime();
        int factor = slowReports > 1 ? SLOW_LINK_FACTOR : 1;
        controllers
                .call(KeeperMethods.REPORT_FRONTIERS, sent, ATTEMPT.multipliedBy(factor), TIMEOUT.multipliedBy(factor))
                .whenComplete((reply, failure) -> {
                    slowReports = environment.loop().nanoTime() - sentNanos < ATTEMPT.toNanos() ? 0 : slowReports + 1;
                    inFlight--;
                    appetite.follow(failure == null ? reply : FrontierReportReply.getDefaultInstance());
                    if (failure == null) {
                        clock.observe(reply.getReached());
                        watermarks = reply.getWatermarksMap();
                    }
                    if (failure == null && number == reports) {
                        served.answered(sent, reply);
                    }
                    reportIfMoved();
                });
    }

    private void measureLag(List<Coverage.Window> windows) {
        for (int i = 0; i < Math.min(windows.size(), reported.size()); i++) {
            Coverage.Window window = windows.get(i);
            if (window.missing().isEmpty()
                    && window.frontier() != reported.get(i).frontier()) {
                clock.maxAgeMicros(window.frontier()).ifPresent(lag::record);
            }
        }
    }

    private void describe(ShardReplica replica, FrontierReport.Builder report) {
        OpenReplica open = replica.open();
        ShardReplica.Assignment assignment = replica.assignment();
        if (open == null || assignment == null) {
            return;
        }
        ReplicaReport.Builder message = report.addReplicasBuilder()
                .setTableId(assignment.table().id())
                .setShardId(replica.shardId())
                .setAuditedRows(replica.auditedRows())
                .setAuditMismatches(replica.auditMismatches());
        for (OpenReplica.Band band : open.bands()) {
            Coverage.Window window = band.coverage().window();
            BandReport.Builder bandReport = message.addBandsBuilder()
                    .setBandId(band.id())
                    .setRows(open.store().rowCount(List.of(band.id())))
                    .setFloor(window.floor())
                    .setFrontier(window.frontier())
                    .setSlowest(Messages.of(window.slowest()));
            message.setRows(message.getRows() + bandReport.getRows());
            band.coverage().era().ifPresent(bandReport::setEra);
            window.missing().stream()
                    .limit(MAX_MISSING_RANGES)
                    .map(Messages::of)
                    .forEach(bandReport::addMissing);
        }
    }
}
