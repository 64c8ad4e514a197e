package io.minitable.control.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Places the shards of a new table on the lightest sample servers, in separate zones. Among those it prefers the ones that already
 * hear from the table's tablet servers, since a sample server pays for each of its feeders at every tick, however few tablets that has.
 */
public final class ShardPlacer {
    /** A shard's sample servers, and the tablet servers that are known to feed it. */
    public record Shard(long id, List<Long> replicas, Set<Long> feeders) {}

    private ShardPlacer() {}

    public static List<List<Long>> place(
            List<Server> servers, Collection<Shard> existing, Set<Long> feeders, int shardCount, int replicaCount) {
        Map<Long, Set<Long>> heard = new HashMap<>();
        List<Tablet> placed = new ArrayList<>();
        for (Shard shard : existing) {
            placed.add(Tablet.empty(shard.id, shard.replicas));
            List<Long> shared = shard.feeders.stream().filter(feeders::contains).toList();
            shard.replicas.forEach(
                    id -> heard.computeIfAbsent(id, _ -> new HashSet<>()).addAll(shared));
        }
        // The placer takes the first among equals.
        List<Server> nearestFirst = servers.stream()
                .sorted(Comparator.comparingInt(
                        server -> -heard.getOrDefault(server.id(), Set.of()).size()))
                .toList();
        return TablePlacer.place(new Layout(nearestFirst, placed), shardCount, replicaCount, Integer.MAX_VALUE);
    }
}
