package io.minitable.tablet.server;

import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaCondition;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.protocol.TabletReport;
import io.minitable.protocol.TabletServerReport;
import io.minitable.replication.ReplicaStatus;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.RowWidth;
import io.minitable.tablet.state.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells the controllers what has changed on this node: about one small message a second, whatever it holds. */
public final class Reporter {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration AFTER_CHANGE = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LEADERLESS_AFTER = Duration.ofSeconds(5);

    /** After a change, this many reports look at every replica, and later one in so many. */
    private static final int FRESH_REPORTS = 3;

    private static final int IDLE_REPORTS = 30;

    private final Environment environment;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final ReplicationHost<List<WriteResult>> host;
    private final Loads loads;
    private final LinkDelay link;
    private final Supplier<TabletServerReport.Builder> vitals;
    private final Map<Long, Long> leaderlessSinceNanos = new TreeMap<>();

    /** What the controllers are known to have; null when they have to be told everything. */
    private @Nullable Picture acknowledged;

    private int freshReports;
    private long sequence;
    private long firstNewId;
    private boolean busy;
    private boolean changedMeanwhile;
    private boolean stopped;

    private record Picture(Map<Long, TabletReport> led, Map<Long, TabletReplicaReport> held) {}

    /** Takes the figures of the node as a whole from {@code vitals}. */
    public Reporter(
            Environment environment,
            Cluster cluster,
            Replicas replicas,
            ReplicationHost<List<WriteResult>> host,
            Loads loads,
            Supplier<TabletServerReport.Builder> vitals) {
        this.environment = environment;
        this.controllers = new ControllerChannel(environment, cluster);
        this.replicas = replicas;
        this.host = host;
        this.loads = loads;
        this.link = new LinkDelay(environment.loop());
        this.vitals = vitals;
    }

    public void start() {
        replicas.onChange(() -> {
            freshReports = FRESH_REPORTS;
            reportSoon();
        });
        environment.loop().every(INTERVAL, this::reportSoon);
        reportSoon();
    }

    /** Call it before the groups stop, or their replicas would be reported as deleted. */
    public void stop() {
        stopped = true;
    }

    private void reportSoon() {
        if (busy) {
            changedMeanwhile = true;
        } else {
            busy = true;
            environment.loop().schedule(AFTER_CHANGE, this::report);
        }
    }

    private void report() {
        if (stopped) {
            return;
        }
        changedMeanwhile = false;
        Picture now = acknowledged == null || mayHaveChanged() ? picture() : acknowledged;
        Picture before = Objects.requireNonNullElse(acknowledged, new Picture(Map.of(), Map.of()));
        TabletServerReport.Builder report = vitals.get()
                .setNode(environment.self())
                .setSequence(++sequence)
                .setLinkDelayMicros(link.micros())
                .setFirstNewId(firstNewId)
                .setFull(acknowledged == null);
        if (!now.equals(before)) {
            report.addAllLed(changes(before.led(), now.led()))
                    .addAllReplicas(changes(before.held(), now.held()))
                    .addAllDeletedTabletIds(before.held().keySet().stream()
                            .filter(id -> !now.held().containsKey(id))
                            .toList());
        }
        long sentNanos = environment.loop().nanoTime();
        controllers.call(TabletAdminMethods.REPORT, report.build(), TIMEOUT).whenComplete((response, failure) -> {
            link.noteTripSince(sentNanos);
            // A report without an answer may have arrived or not, so there is nothing to count changes from.
            acknowledged = failure == null && !response.getWantFull() ? now : null;
            if (failure == null && firstNewId == 0 && response.getFirstNewId() != 0) {
                firstNewId = response.getFirstNewId();
                host.expectNewGroupsFrom(firstNewId);
            }
            busy = false;
            if (changedMeanwhile || (failure == null && response.getWantFull() && !report.getFull())) {
                reportSoon();
            }
        });
    }

    /** Looking at thousands of idle replicas would be most of what their server does. */
    private boolean mayHaveChanged() {
        if (host.laggingGroupIds().findAny().isPresent()) {
            freshReports = FRESH_REPORTS;
        }
        freshReports = Math.max(freshReports - 1, -1);
        return loads.takeChange() || freshReports >= 0 || sequence % IDLE_REPORTS == 0;
    }

    private static <V> List<V> changes(Map<Long, V> before, Map<Long, V> now) {
        return now.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(before.get(entry.getKey())))
                .map(Map.Entry::getValue)
                .toList();
    }

    private Picture picture() {
        Picture picture = new Picture(new TreeMap<>(), new TreeMap<>());
        replicas.elected().forEach(replica -> picture.led().put(replica.id(), describeLed(replica)));
        host.groups().forEach(group -> picture.held().put(group.id(), describe(group)));
        leaderlessSinceNanos.keySet().retainAll(picture.held().keySet());
        return picture;
    }

    private TabletReport describeLed(Replica replica) {
        return loads.report(replica).toBuilder()
                .setRowWidth(RowWidth.of(replica.tablet().record()))
                .build();
    }

    private TabletReplicaReport describe(ReplicatedGroup<?> group) {
        TabletReplicaReport.Builder report = TabletReplicaReport.newBuilder().setTabletId(group.id());
        Replica replica = replicas.serving(group.id());
        if (replica == null) {
            return report.setCondition(ReplicaCondition.REPLICA_RESTORING)
                    .setDetail("waits for a snapshot")
                    .build();
        }
        report.setTableId(replica.tableId()).setVersion(replica.descriptor().getVersion());
        ReplicaStatus status = group.status();
        report.setBehind(!status.caughtUp() && group.leader().isPresent());
        List<NodeRef> waitingFor = status.waitingFor();
        if (!waitingFor.isEmpty()) {
            report.setCondition(ReplicaCondition.REPLICA_REJOINING)
                    .setDetail((status.damaged()
                                    ? "has lost entries of its log, and needs a sound copy from "
                                    : "restarted, and waits to hear from ")
                            + waitingFor.stream().map(NodeRef::getName).collect(Collectors.joining(", ")));
        } else if (isLongLeaderless(group)) {
            report.setCondition(ReplicaCondition.REPLICA_LEADERLESS).setDetail("knows no leader");
        }
        return report.build();
    }

    private boolean isLongLeaderless(ReplicatedGroup<?> group) {
        long now = environment.loop().nanoTime();
        if (group.leader().isPresent()) {
            leaderlessSinceNanos.remove(group.id());
            return false;
        }
        return now - leaderlessSinceNanos.computeIfAbsent(group.id(), _ -> now) > LEADERLESS_AFTER.toNanos();
    }
}
