package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.TableWrite;
import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.WriteRequest;
import io.minitable.simulation.VirtualNetwork;
import io.minitable.simulation.VirtualNetwork.Packet;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A simulated cluster for scripted commits. It has a sampled table and a plain one, each with the keys {@link #SPREAD} on three
 * different tablets, and each of those rows has the value 0.
 */
final class CommitScene {
    static final String SAMPLED = SampleScene.TABLE;
    static final String PLAIN = "plain";
    static final long[] SPREAD = {1, 30, 60};

    final SampleScene base = new SampleScene(3, Map.of("controller.repair_after", "5min"), "100%");
    final World world = base.world;
    final VirtualNetwork network = base.network;
    final SimulatedCluster cluster = base.cluster;

    /** It is never at fault. */
    final Program witness;

    CommitScene() {
        world.await(base.workload.beginTable(PLAIN, 3, 1));
        witness = start("witness");
        for (Table table : List.of(witness.sampled, witness.plain)) {
            for (long key : SPREAD) {
                world.await(table.put(List.of(key, 0L)));
            }
        }
    }

    /** A client in a process of its own, which knows the routes of both tables. */
    final class Program {
        final String name;
        final VirtualProcess process;
        final MinitableClient client;
        final Table sampled;
        final Table plain;

        private Program(String name, ClientOptions options) {
            this.name = name;
            process = world.start(name, new Settings(Map.of()));
            client = MinitableClient.on(process, SimulatedCluster.CONTROLLERS, options);
            sampled = world.await(client.tableAsync(SAMPLED));
            plain = world.await(client.tableAsync(PLAIN));
            for (long key : SPREAD) {
                world.await(sampled.write(Write.checkAbsent(Key.of(key))));
                world.await(plain.write(Write.checkAbsent(Key.of(key))));
            }
        }

        Table table(String table) {
            return table.equals(SAMPLED) ? sampled : plain;
        }

        CompletableFuture<Long> commit(String table, long value, long... keys) {
            return client.commit(puts(table(table), value, keys));
        }

        boolean sent(Packet packet, CommitStep.StepCase step) {
            return packet.from().equals(name)
                    && packet.message() instanceof CommitRequest request
                    && request.getStep().getStepCase() == step;
        }

        /** Whether the packet is its stage of the key. */
        boolean stages(Packet packet, long key) {
            return packet.from().equals(name)
                    && packet.message() instanceof WriteRequest request
                    && request.hasStage()
                    && request.getMutationsList().stream()
                            .anyMatch(mutation -> Key.from(mutation.getKey()).equals(Key.of(key)));
        }
    }

    Program start(String name) {
        return new Program(name, ClientOptions.DEFAULTS);
    }

    Program start(String name, Duration timeout) {
        return new Program(name, ClientOptions.DEFAULTS.withTimeout(timeout));
    }

    static Write put(Table table, long key, long value) {
        return Write.put(Key.of(key), table.schema().valueOf(List.of(key, value)));
    }

    static List<TableWrite> puts(Table table, long value, long... keys) {
        return Arrays.stream(keys)
                .mapToObj(key -> new TableWrite(table, put(table, key, value)))
                .toList();
    }

    static long valueOf(Row row) {
        return (Long) Objects.requireNonNull(row.get("value"));
    }

    Optional<Row> row(String table, long key) {
        return world.await(witness.table(table).get(Key.of(key)));
    }

    List<Long> values(String table, long... keys) {
        return Arrays.stream(keys)
                .mapToObj(key -> valueOf(row(table, key).orElseThrow()))
                .toList();
    }

    /** Keeps back the packets that match, and runs until there are so many. */
    void holdUntil(int count, Predicate<Packet> rule) {
        network.hold(rule);
        base.runUntil(() -> network.heldCount() >= count);
    }

    void runMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    /** Each row can be written again soon, and without being changed. */
    void assertUnlocked(String table, long... keys) {
        long startNanos = world.nowNanos();
        for (long key : keys) {
            world.await(witness.table(table).write(Write.checkAbsent(Key.of(key))));
        }
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(6));
    }

    void assertFails(CompletableFuture<?> future, SqlState state) {
        assertThatThrownBy(() -> world.await(future))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error ->
                                assertThat(error.state()).as(error.getMessage()).isEqualTo(state));
    }
}
