package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.key;
import static io.minitable.tablet.Requests.put;
import static io.minitable.tablet.VirtualServers.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.SqlState;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.ScanRequest;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.rpc.methods.TabletMethods;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replies to reads count against the node's memory. */
class ReplyMemoryTest {
    private static final long SMALL = 1;
    private static final long LARGE = 2;

    private final VirtualServers cluster = new VirtualServers(Map.of());
    private final VirtualServers.Server leader = cluster.leader(0);
    private final MemoryAccount memory = leader.process.memory();

    @BeforeEach
    void write() {
        cluster.write(List.of(put(SMALL, "x".repeat(10_000)), put(LARGE, "x".repeat(500_000))));
    }

    private static GetRequest.Builder get(long key) {
        return GetRequest.newBuilder().setTableId(TABLE).setTabletId(TABLET).addKeys(key(key).toByteString());
    }

    private static ScanRequest.Builder scanFrom(long key) {
        return ScanRequest.newBuilder()
                .setTableId(TABLE)
                .setTabletId(TABLET)
                .setKeys(KeySpan.newBuilder().setStart(key(key).toByteString()));
    }

    private int rowsOf(GetRequest.Builder request) {
        return cluster.call(leader, TabletMethods.GET, request.build()).getRowsCount();
    }

    private int rowsOf(ScanRequest.Builder request) {
        return cluster.call(leader, TabletMethods.SCAN, request.build()).getRowsCount();
    }

    @Test
    void whileRepliesAreUnsentLargeReadsAreRefusedAndAllElseGoesOn() {
        try (Claim unsent = memory.claim(Use.REPLIES)) {
            unsent.resize(memory.limitBytes(Use.REPLIES));

            assertFails(() -> rowsOf(get(LARGE)), SqlState.OVERLOADED);
            assertFails(() -> rowsOf(scanFrom(LARGE)), SqlState.OVERLOADED);
            assertThat(rowsOf(get(SMALL))).isOne();
            assertThat(cluster.write(List.of(put(3, "y")))).hasSize(1);
        }
        assertThat(rowsOf(get(LARGE))).isOne();
        assertThat(memory.usedBytes(Use.REPLIES)).isZero();
    }

    @Test
    void aReplyIsNoLargerThanItsCallerHasRoomFor() {
        assertFails(() -> rowsOf(get(LARGE).setMaxBytes(100_000)), SqlState.LIMIT_EXCEEDED);
        assertFails(() -> rowsOf(scanFrom(LARGE).setMaxBytes(100_000)), SqlState.LIMIT_EXCEEDED);
        assertThat(rowsOf(scanFrom(SMALL).setMaxBytes(100_000))).isOne();
        assertThat(rowsOf(scanFrom(SMALL))).isEqualTo(2);
    }
}
