package io.minitable.control.keeper;

import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.BandReport;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What each sample server last told this leader. A report counts only while its server keeps reporting. */
public final class Reports {
    private static final long LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

    /** About what a report costs the leader's loop, and each replica in it. */
    private static final long REPORT_MICROS = 40;

    private static final long REPLICA_MICROS = 5;

    private final Loop loop;
    private final Map<Long, Heard> byNode = new HashMap<>();

    private record Heard(long atNanos, boolean catchingUp, Map<Long, ReplicaReport> byShard) {}

    Reports(Loop loop) {
        this.loop = loop;
    }

    void put(FrontierReport report) {
        Map<Long, ReplicaReport> byShard = new HashMap<>();
        for (ReplicaReport replica : report.getReplicasList()) {
            byShard.put(replica.getShardId(), replica);
        }
        byNode.values().removeIf(this::isOld);
        byNode.put(report.getNodeId(), new Heard(loop.nanoTime(), report.getCatchingUp(), byShard));
    }

    /** About how long the loop takes over one report from every server. */
    long roundMicros() {
        long micros = 0;
        for (Heard heard : byNode.values()) {
            micros += REPORT_MICROS + REPLICA_MICROS * heard.byShard.size();
        }
        return micros;
    }

    boolean isCatchingUp(NodeRef node) {
        Heard heard = byNode.get(node.getId());
        return heard != null && heard.catchingUp;
    }

    void clear() {
        byNode.clear();
    }

    public Optional<ReplicaReport> of(ShardDescriptor shard, NodeRef node) {
        Heard heard = byNode.get(node.getId());
        return heard == null || isOld(heard) ? Optional.empty() : Optional.ofNullable(heard.byShard.get(shard.getId()));
    }

    /** The reports of the shard's replicas, leaving out the silent ones. */
    public List<ReplicaReport> of(ShardDescriptor shard) {
        List<ReplicaReport> heard = new ArrayList<>(shard.getReplicasCount());
        for (NodeRef node : shard.getReplicasList()) {
            of(shard, node).ifPresent(heard::add);
        }
        return heard;
    }

    /** Whether some band of some replica has a frontier above the timestamp. */
    boolean hasPassed(ShardDescriptor shard, long timestamp) {
        for (ReplicaReport replica : of(shard)) {
            for (BandReport band : replica.getBandsList()) {
                if (band.getFrontier() > timestamp) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Where the replica can be read in all these bands; empty if it is silent or incomplete. */
    public Optional<Span> span(ShardDescriptor shard, NodeRef node, List<BandDescriptor> bands) {
        return of(shard, node).flatMap(replica -> Span.of(replica, bands));
    }

    public List<Span> spans(ShardDescriptor shard, List<BandDescriptor> bands) {
        return of(shard).stream()
                .flatMap(replica -> Span.of(replica, bands).stream())
                .toList();
    }

    /** About how many rows the shard has. */
    public long rows(ShardDescriptor shard) {
        return of(shard).stream().mapToLong(ReplicaReport::getRows).max().orElse(0);
    }

    /** About how many rows it has in some bands. */
    long rows(ShardDescriptor shard, List<BandDescriptor> bands) {
        long most = 0;
        for (ReplicaReport replica : of(shard)) {
            long rows = 0;
            for (BandDescriptor band : bands) {
                rows += Span.band(replica, band.getId())
                        .map(BandReport::getRows)
                        .orElse(0L);
            }
            most = Math.max(most, rows);
        }
        return most;
    }

    private boolean isOld(Heard heard) {
        return loop.nanoTime() - heard.atNanos > LIFETIME_NANOS;
    }
}
