package io.minitable.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ShardPlacerTest {
    @Test
    void sampleServersHearFromFewerTabletServersAndAreAsEvenlyLoaded() {
        ModelCluster source = new ModelCluster()
                .addZone("a", 100)
                .addZone("b", 100)
                .addZone("c", 100)
                .createTablets(9_000);
        List<Set<Long>> tables = new ArrayList<>();
        for (int table = 0; table < 45; table++) {
            int before = source.tablets.size();
            tables.add(source.createTablets(180).tablets.values().stream()
                    .skip(before)
                    .flatMap(tablet -> tablet.replicas().stream())
                    .collect(Collectors.toSet()));
        }

        assertThat(links(tables, true)).isLessThan(links(tables, false) * 8 / 10);
    }

    /** How many pairs of a tablet server and a sample server talk to each other. */
    private static long links(List<Set<Long>> tables, boolean knowsFeeders) {
        List<Server> servers = List.copyOf(new ModelCluster()
                .addZone("a", 6)
                .addZone("b", 6)
                .addZone("c", 6)
                .servers
                .values());
        List<ShardPlacer.Shard> shards = new ArrayList<>();
        for (Set<Long> feeders : tables) {
            List<Long> replicas = ShardPlacer.place(servers, shards, knowsFeeders ? feeders : Set.of(), 1, 2)
                    .getFirst();
            shards.add(new ShardPlacer.Shard(shards.size() + 1, replicas, feeders));
        }
        long links = 0;
        for (Server server : servers) {
            List<ShardPlacer.Shard> held = shards.stream()
                    .filter(shard -> shard.replicas().contains(server.id()))
                    .toList();
            assertThat(held).hasSizeBetween(4, 6);
            links += held.stream()
                    .flatMap(shard -> shard.feeders().stream())
                    .distinct()
                    .count();
        }
        return links;
    }
}
