package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRole;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ManyShardsTest {
    /** It compares the thread with itself. Comparing every shard with every other would make the ratio several hundred. */
    @Test
    void theLeadersWorkGrowsNoFasterThanTheNumberOfShards() {
        long few = workAtRest(1_000);

        assertThat(workAtRest(20_000)).isLessThan(40 * few);
    }

    @Test
    void aTableOfMoreTabletsThanTheServersCanCarryIsRefused() {
        VirtualCluster cluster = new VirtualCluster(1, 3);
        List<Key> keys = LongStream.rangeClosed(1, 10_000).mapToObj(Key::of).toList();

        cluster.assertRefused(
                cluster.client.createTable("docs", VirtualCluster.SCHEMA, keys, List.of()), SqlState.LIMIT_EXCEEDED);
    }

    private static long workAtRest(int shards) {
        VirtualCluster cluster = new VirtualCluster(1, 3);
        List.of("s1", "s2").forEach(name -> cluster.start(name, NodeRole.SAMPLE));
        cluster.runSeconds(3);
        List<Key> keys = LongStream.range(1, shards).mapToObj(Key::of).toList();
        cluster.await(cluster.client.createTable("docs", VirtualCluster.SCHEMA, List.of(), keys));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        cluster.runSeconds(2);
        return threads.getCurrentThreadCpuTime() - before;
    }
}
