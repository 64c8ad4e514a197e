package io.minitable.control.shard;

import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.rpc.Messages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Works out the next state of one table's shards. */
public final class ShardPlanner {
    public static final int REPLICAS = 2;

    private final SampleServers servers;
    private final Handover handover;
    private final CellSet unsampled;

    ShardPlanner(SampleServers servers, Handover handover, CellSet unsampled) {
        this.unsampled = unsampled;
        this.servers = servers;
        this.handover = handover;
    }

    /** Ends the splits and merges that are ready, and takes every shard a step towards two healthy replicas. */
    List<ShardDescriptor> maintain(List<ShardDescriptor> shards) {
        List<ShardDescriptor> repaired = shards.stream().map(this::repair).toList();
        Counterparts counterparts = new Counterparts(repaired);
        Set<ShardDescriptor> ended = new HashSet<>();
        for (ShardDescriptor built : repaired) {
            List<ShardDescriptor> old = built.getBuilding() ? counterparts.of(built) : List.of();
            if (!old.isEmpty() && canAllTakeOver(counterparts.of(old.getFirst()), old)) {
                ended.add(built);
                ended.addAll(old);
            }
        }
        if (ended.isEmpty()) {
            return repaired;
        }
        return repaired.stream()
                .filter(shard -> shard.getBuilding() || !ended.contains(shard))
                .map(shard -> ended.contains(shard)
                        ? shard.toBuilder().setBuilding(false).build()
                        : shard)
                .toList();
    }

    /**
     * Has a shard built in place of each that leaves out other cells than the table now does. One that is itself being built begins again,
     * under a new id.
     */
    List<ShardDescriptor> followUnsampledColumns(List<ShardDescriptor> shards) {
        Counterparts counterparts = new Counterparts(shards);
        List<ShardDescriptor> next = new ArrayList<>();
        for (ShardDescriptor shard : shards) {
            boolean isOutdated = !Messages.unsampledCells(shard).equals(unsampled);
            if (!isOutdated || !shard.getBuilding()) {
                next.add(shard);
            }
            if (isOutdated && (shard.getBuilding() || counterparts.isAtRest(shard))) {
                // The same servers, which keeps the balance and the feeders of each.
                next.add(shard.toBuilder()
                        .clearId()
                        .setBuilding(true)
                        .setUnsampledCells(unsampled.bits())
                        .build());
            }
        }
        return next;
    }

    private boolean canAllTakeOver(List<ShardDescriptor> built, List<ShardDescriptor> old) {
        return built.stream().allMatch(child -> old.stream().allMatch(serving -> isReady(child, serving)));
    }

    public static ShardDescriptor servingAt(List<ShardDescriptor> shards, Key key) {
        return shards.stream()
                .filter(shard ->
                        !shard.getBuilding() && Messages.range(shard.getKeys()).contains(key))
                .findFirst()
                .orElseThrow();
    }

    /** Adds two children to be built, for a shard that is at rest and holds the key after its start. */
    List<ShardDescriptor> split(List<ShardDescriptor> shards, ShardDescriptor parent, Key key, boolean pinned) {
        List<KeyRange> halves = Messages.range(parent.getKeys()).splitAt(key);
        List<ShardDescriptor> next = new ArrayList<>(shards);
        next.addAll(
                shards.indexOf(parent) + 1,
                List.of(toBuild(halves.getFirst(), parent.getPinned()), toBuild(halves.getLast(), pinned)));
        return next;
    }

    /** Adds one shard to be built, in place of a run of neighbours that are at rest. */
    List<ShardDescriptor> merge(List<ShardDescriptor> shards, List<ShardDescriptor> run) {
        KeyRange keys = new KeyRange(
                Key.from(run.getFirst().getKeys().getStart()),
                Key.from(run.getLast().getKeys().getEnd()));
        List<ShardDescriptor> next = new ArrayList<>(shards);
        next.add(shards.indexOf(run.getLast()) + 1, toBuild(keys, run.getFirst().getPinned()));
        return next;
    }

    private ShardDescriptor toBuild(KeyRange keys, boolean pinned) {
        return repair(ShardDescriptor.newBuilder()
                .setKeys(Messages.of(keys))
                .setBuilding(true)
                .setPinned(pinned)
                .setUnsampledCells(unsampled.bits())
                .build());
    }

    /** Starts a move that evens the load or parts two replicas in one zone or on one host, by adding the new replica. */
    Optional<ShardDescriptor> balance(ShardDescriptor shard) {
        List<NodeRef> replicas = shard.getReplicasList();
        if (replicas.size() != REPLICAS
                || !replicas.stream().allMatch(node -> servers.server(node).takesReplicas())) {
            return Optional.empty();
        }
        NodeRef from = mostCrowded(replicas, replicas);
        List<NodeRef> staying =
                replicas.stream().filter(node -> !node.equals(from)).toList();
        return servers.bestBeside(staying)
                .filter(to -> {
                    int parted = servers.overlap(from, staying) - servers.overlap(to, staying);
                    return parted > 0 || (parted == 0 && servers.load(from) - servers.load(to) >= 2);
                })
                .map(to -> shard.toBuilder().addReplicas(to).build());
    }

    private ShardDescriptor repair(ShardDescriptor shard) {
        if (shard.getReplicasCount() == REPLICAS && servers.allStay(shard.getReplicasList())) {
            return shard;
        }
        List<NodeRef> replicas = new ArrayList<>();
        shard.getReplicasList().forEach(node -> servers.current(node).ifPresent(replicas::add));
        List<NodeRef> staying = new ArrayList<>(replicas.stream()
                .filter(node -> !servers.server(node).leaving())
                .toList());
        while (staying.size() < REPLICAS) {
            NodeRef added = servers.bestBeside(staying).orElse(null);
            if (added == null) {
                break;
            }
            servers.addLoad(added);
            staying.add(added);
            replicas.add(added);
        }
        if (isReady(shard, staying, shard)) {
            replicas.removeIf(node -> !staying.contains(node) && isReplaced(node, staying));
            if (staying.size() > REPLICAS) {
                // The newcomer is last. If it is down it may have no copy, and the move is given up.
                replicas.remove(
                        servers.server(staying.getLast()).up()
                                ? mostCrowded(staying.subList(0, REPLICAS), staying)
                                : staying.getLast());
            }
        }
        return shard.toBuilder().clearReplicas().addAllReplicas(replicas).build();
    }

    /** A server that is gone may yet come back with its files, so it keeps its place until another has taken it. One that is down has not. */
    private boolean isReplaced(NodeRef leaving, List<NodeRef> staying) {
        int current = up(staying).size();
        return current >= REPLICAS
                || (current == staying.size() && servers.server(leaving).draining());
    }

    /** The first to give up among the candidates: one that is down, else overlaps most, else has the most load. */
    private NodeRef mostCrowded(List<NodeRef> candidates, List<NodeRef> all) {
        return Collections.max(
                candidates,
                Comparator.comparing((NodeRef node) -> !servers.server(node).up())
                        .thenComparingLong(node -> servers.overlap(node, all))
                        .thenComparingInt(servers::load));
    }

    /** The new shard must not rest on fewer servers than the old one does. */
    private boolean isReady(ShardDescriptor child, ShardDescriptor parent) {
        int needed = Math.min(
                Math.min(REPLICAS, child.getReplicasCount()),
                up(parent.getReplicasList()).size());
        return (handover.readyBands().isEmpty() && child.getReplicasCount() == 0)
                || (up(child.getReplicasList()).size() >= needed && isReady(child, child.getReplicasList(), parent));
    }

    /** Whether there is a replica that is up, and all those that are up can take over. */
    private boolean isReady(ShardDescriptor shard, List<NodeRef> replicas, ShardDescriptor old) {
        List<NodeRef> up = up(replicas);
        return !up.isEmpty() && up.stream().allMatch(node -> handover.canTakeOver(shard, node, old));
    }

    private List<NodeRef> up(List<NodeRef> replicas) {
        return replicas.stream().filter(node -> servers.server(node).up()).toList();
    }
}
