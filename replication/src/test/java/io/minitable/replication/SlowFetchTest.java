package io.minitable.replication;

import static io.minitable.replication.TestGroups.GROUP;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupBatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowFetchTest {
    @Test
    void aRestartedReplicaFetchesAnEntryThatTakesLongerThanACall() {
        TestGroups groups = new TestGroups(1, 3).withArbiters();
        TestNode leader = groups.found(GROUP, 3);
        groups.awaitSettled(GROUP);
        TestNode behind = groups.followers(GROUP).getFirst();
        behind.crash();
        groups.world.await(leader.group(GROUP).propose(ByteString.copyFrom(new byte[1 << 20])));
        groups.world.runFor(Duration.ofSeconds(1));

        groups.world.network().setBytesPerSecond(150_000);
        // No leader can send it the entry.
        groups.world
                .network()
                .hold(packet -> packet.message() instanceof GroupBatch batch && batch.getSerializedSize() > 1 << 20);
        behind.start();

        groups.await("it to join", () -> behind.count("rejoined") == 1);
        groups.awaitSettled(GROUP);
    }
}
