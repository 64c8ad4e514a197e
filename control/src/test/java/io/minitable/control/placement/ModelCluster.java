package io.minitable.control.placement;

import io.minitable.core.Locality;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Servers and tablets on which every decision takes effect at once. */
final class ModelCluster {
    final Map<Long, Server> servers = new LinkedHashMap<>();
    final Map<Long, Tablet> tablets = new LinkedHashMap<>();

    ModelCluster addServers(int count) {
        return addServers(count, id -> "host-" + id);
    }

    ModelCluster addServers(int count, LongFunction<String> hostOf) {
        return addServersAt(count, id -> new Locality("", hostOf.apply(id)));
    }

    ModelCluster addZone(String zone, int count) {
        return addServersAt(count, id -> new Locality(zone, "host-" + id));
    }

    private ModelCluster addServersAt(int count, LongFunction<Locality> localityOf) {
        for (int added = 0; added < count; added++) {
            long id = servers.size() + 1L;
            servers.put(id, Server.healthy(id, localityOf.apply(id)));
        }
        return this;
    }

    ModelCluster addDisks(long... capacities) {
        return addDisks(id -> "host-" + id, capacities);
    }

    ModelCluster addDisks(LongFunction<String> hostOf, long... capacities) {
        for (long capacity : capacities) {
            long id = servers.size() + 1L;
            servers.put(
                    id,
                    new Server(
                            id,
                            new Locality("", hostOf.apply(id)),
                            Server.Liveness.UP,
                            false,
                            false,
                            Server.Room.AMPLE,
                            new Server.Disk(0, capacity)));
        }
        return this;
    }

    ModelCluster resize(ToLongFunction<Tablet> bytes) {
        changeAll(old -> new Tablet(
                old.id(), old.replicas(), old.leader(), bytes.applyAsLong(old), old.writesPerSecond(), old.freedom()));
        return this;
    }

    DoubleSummaryStatistics fullness() {
        return layout().holders().stream()
                .mapToDouble(holder -> holder.fullness(0))
                .summaryStatistics();
    }

    ModelCluster createTablets(int count) {
        TablePlacer.place(layout(), count, 3, TablePlacer.USUAL_TEAM_SERVERS).forEach(replicas -> put(replicas, 0));
        return this;
    }

    /** Adds a tablet, led by its first replica. */
    void put(List<Long> replicas, double writesPerSecond) {
        long id = tablets.size() + 1L;
        tablets.put(id, new Tablet(id, replicas, replicas.getFirst(), 0, writesPerSecond, Tablet.Freedom.FREE));
    }

    void mark(long serverId, Server.Liveness liveness, boolean draining, boolean slow) {
        Server old = servers.get(serverId);
        servers.put(serverId, new Server(serverId, old.locality(), liveness, draining, slow, old.room(), old.disk()));
        tablets.replaceAll((id, tablet) -> with(tablet, tablet.replicas(), tablet.leader()));
    }

    void changeAll(UnaryOperator<Tablet> change) {
        tablets.replaceAll((id, tablet) -> change.apply(tablet));
    }

    Layout layout() {
        return new Layout(servers.values(), tablets.values());
    }

    /** Plans and applies until nothing is left to do, and returns the moves made. */
    List<Move> settle() {
        List<Move> all = new ArrayList<>();
        for (int pass = 0; pass < 2_000; pass++) {
            Layout layout = layout();
            List<Move> moves = new ArrayList<>(new ReplicaRepairer(layout, 3, 4).plan());
            moves.addAll(new ReplicaBalancer(layout, 2, new Imbalances(() -> Duration.ZERO).lasting(layout, 0)).plan());
            var balancer = new LeaderBalancer(layout);
            List<LeaderBalancer.Handover> handovers = new ArrayList<>(balancer.evacuate(Set.of()));
            handovers.addAll(balancer.balance());
            if (moves.isEmpty() && handovers.isEmpty()) {
                return all;
            }
            for (Move move : moves) {
                tablets.compute(move.tabletId(), (id, old) -> with(old, move.replicas(), old.leader()));
            }
            for (LeaderBalancer.Handover handover : handovers) {
                tablets.compute(handover.tabletId(), (id, old) -> with(old, old.replicas(), handover.toServer()));
            }
            all.addAll(moves);
        }
        throw new AssertionError("placement never settled");
    }

    private Tablet with(Tablet old, List<Long> replicas, long wantedLeader) {
        long leader =
                replicas.contains(wantedLeader) && servers.get(wantedLeader).up()
                        ? wantedLeader
                        : replicas.stream()
                                .filter(id -> servers.get(id).up())
                                .findFirst()
                                .orElseThrow();
        return new Tablet(old.id(), replicas, leader, old.bytes(), old.writesPerSecond(), old.freedom());
    }

    long replicasOn(long serverId) {
        return tablets.values().stream()
                .filter(t -> t.replicas().contains(serverId))
                .count();
    }

    long leadersOn(long serverId) {
        return tablets.values().stream().filter(t -> t.leader() == serverId).count();
    }

    IntSummaryStatistics replicaCounts() {
        return layout().holders().stream().mapToInt(h -> h.tabletIds.size()).summaryStatistics();
    }

    IntSummaryStatistics leaderCounts() {
        return servers.keySet().stream().mapToInt(id -> (int) leadersOn(id)).summaryStatistics();
    }

    IntSummaryStatistics peerCounts() {
        Layout layout = layout();
        return servers.keySet().stream().mapToInt(id -> layout.peers(id).size()).summaryStatistics();
    }

    long hostsOf(Tablet tablet) {
        return tablet.replicas().stream()
                .map(id -> servers.get(id).locality().host())
                .distinct()
                .count();
    }

    long zonesOf(Tablet tablet) {
        return tablet.replicas().stream()
                .map(id -> servers.get(id).locality().zone())
                .distinct()
                .count();
    }
}
