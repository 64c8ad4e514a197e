package io.minitable.replication.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.core.Settings;
import io.minitable.protocol.GroupEntry;
import io.minitable.replication.DroppedEntries;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.replication.SnapshotSink;
import io.minitable.replication.StateMachine;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class HeapStoreTest {
    private static final long GROUP = 1;
    private static final ByteString COMMAND = ByteString.copyFromUtf8("kept");

    private final World world = new World(1);
    private final Settings settings = new Settings(Map.of());
    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void aStateThatNoMemberCouldReadIsTakenWhenItReadsAgain() {
        VirtualProcess first = world.start("node", settings);
        HeapStore<Boolean> store = new HeapStore<>(first, disk, _ -> new LastCommand());
        ReplicationHost<Boolean> host = ReplicationHost.start(first, "test", disk, store);
        world.await(host.create(GROUP, store.create(GROUP, List.of(first.self()))));
        world.runFor(Duration.ofSeconds(5));
        world.await(host.group(GROUP).orElseThrow().propose(COMMAND));
        world.await(host.flush());
        first.crash();
        disk.makeUnreadable("state-1", 0);

        VirtualProcess second = world.start(first.self(), settings);
        LastCommand state = new LastCommand();
        ReplicatedGroup<Boolean> group = ReplicationHost.start(
                        second, "test", disk, new HeapStore<>(second, disk, _ -> state))
                .group(GROUP)
                .orElseThrow();
        world.runFor(Duration.ofSeconds(10));
        assertThat(state.save().get()).isEmpty();
        disk.makeReadable("state-1");
        world.runFor(Duration.ofSeconds(30));

        assertThat(state.save().get()).isEqualTo(COMMAND);
        assertThat(world.await(group.propose(COMMAND))).isTrue();
    }

    @Test
    void theAppliedTermGoesWithASnapshotAndSurvivesARestart() {
        VirtualProcess node = world.start("node", settings);
        HeapStore<Boolean> store = new HeapStore<>(node, disk, _ -> new LastCommand());
        StateMachine<Boolean> machine = store.create(GROUP, List.of(node.self()));
        machine.enterTerm(7);
        machine.skip(2);
        SnapshotSink<Boolean> sink = store.receive(
                        GROUP + 1, world.await(machine.snapshot().header()))
                .orElseThrow();
        world.await(sink.finish(2));
        world.await(store.flush());

        assertThat(new HeapStore<>(node, disk, _ -> new LastCommand()).load().values())
                .extracting(StateMachine::appliedTerm)
                .containsExactly(7L, 7L);
    }

    @Test
    void theLatestEntriesThatElectionsDroppedAreKeptBesideAllSuspectOnes() {
        HeapStore<Boolean> store = new HeapStore<>(world.start("node", settings), disk, _ -> new LastCommand());

        for (int index = 1; index <= 100; index++) {
            GroupEntry entry =
                    GroupEntry.newBuilder().setIndex(index).setCommand(COMMAND).build();
            world.await(store.setAside(List.of(new DroppedEntries(GROUP, List.of(entry), index == 1))));
            world.runFor(Duration.ofSeconds(1));
        }

        assertThat(disk.aside().keySet())
                .hasSize(65)
                .contains("entries-1-from-1-0")
                .anyMatch(name -> name.endsWith("from-37-0.unlisted"))
                .anyMatch(name -> name.endsWith("from-100-0.unlisted"));
    }

    private static final class LastCommand implements HeapState<Boolean> {
        private ByteString last = ByteString.EMPTY;

        @Override
        public Boolean apply(long index, ByteString command) {
            last = command;
            return true;
        }

        @Override
        public Supplier<ByteString> save() {
            ByteString saved = last;
            return () -> saved;
        }

        @Override
        public void restore(ByteString saved) {
            last = saved;
        }

        @Override
        public void onChange(ReplicatedGroup<Boolean> group) {}
    }
}
