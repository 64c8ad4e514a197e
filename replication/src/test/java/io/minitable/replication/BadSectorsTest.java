package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.replication.heap.HeapStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BadSectorsTest {
    private final TestGroups groups = new TestGroups(2, 3, Map.of("replication.segment_bytes", "16kb"));
    private final TestNode node = groups.nodes.getFirst();

    private List<String> segmentsAfterACrash() {
        groups.found(GROUP, 3);
        groups.write(GROUP, 600);
        groups.awaitSettled(GROUP);
        node.crash();
        return node.disk.list().stream().filter(name -> name.startsWith("log-")).toList();
    }

    @Test
    void aSectorOfTheLogThatCannotBeReadIsFilledFromTheOthers() {
        String middle = segmentsAfterACrash().get(2);
        node.disk.makeUnreadable(middle, (int) node.disk.size(middle) / 2);
        node.start();
        groups.write(GROUP, 1);
        groups.awaitSettled(GROUP);
        assertThat(node.disk.aside()).hasSize(1);
    }

    @Test
    void anEndThatCannotBeReadIsNotTakenForATornWrite() {
        String last = segmentsAfterACrash().getLast();
        long size = node.disk.size(last);
        node.disk.makeUnreadable(last, (int) size - 1);
        assertThatThrownBy(node::start).hasMessageContaining("Input/output error");
        assertThat(node.disk.size(last)).isEqualTo(size);
    }

    @Test
    void aSavedStateThatCannotBeReadIsLeftToBeFetched() {
        node.disk.replace("state-1", ByteBuffer.allocate(10_000));
        node.disk.makeUnreadable("state-1", 5000);
        HeapStore<Long> store = new HeapStore<>(node.process, node.disk, _ -> {
            throw new AssertionError("nothing is restored");
        });
        assertThat(store.load()).isEmpty();
        assertThat(node.disk.list()).contains("state-1");
    }
}
