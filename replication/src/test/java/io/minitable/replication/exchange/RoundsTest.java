package io.minitable.replication.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.exchange.Rounds.Finding;
import org.junit.jupiter.api.Test;

class RoundsTest {
    private final Rounds peer = new Rounds(20);
    private final Rounds process = new Rounds(10);

    @Test
    void aProcessThatWentBackIsToldHoweverMuchItSendsMeanwhile() {
        Rounds snapshot = new Rounds(10);
        exchange(snapshot, new Rounds(20), 3);
        exchange(process, peer, 5);
        for (int lost = 0; lost < 100; lost++) {
            var _ = batch(snapshot);
        }

        assertThat(peer.receive(batch(snapshot))).isEqualTo(Finding.SENDER_BEHIND);
        assertThat(snapshot.receive(batch(peer))).isEqualTo(Finding.REWOUND);
    }

    @Test
    void lateBatchesOfThisRunOrAnEarlierOneRewindNobody() {
        GroupBatch ofEarlierRun = batch(new Rounds(9));
        exchange(process, peer, 1);
        GroupBatch late = batch(process);
        exchange(process, peer, 3);

        assertThat(peer.receive(late)).isEqualTo(Finding.SENDER_BEHIND);
        assertThat(process.receive(batch(peer))).isEqualTo(Finding.IN_STEP);
        var _ = peer.receive(ofEarlierRun);
        assertThat(process.receive(batch(peer))).isEqualTo(Finding.FOR_ANOTHER_RUN);
        exchange(process, peer, 3);
    }

    private static void exchange(Rounds first, Rounds second, int roundTrips) {
        for (int trip = 0; trip < roundTrips; trip++) {
            assertThat(second.receive(batch(first))).isEqualTo(Finding.IN_STEP);
            assertThat(first.receive(batch(second))).isEqualTo(Finding.IN_STEP);
        }
    }

    /** Each side has one peer, so both may call it node 0. */
    private static GroupBatch batch(Rounds sender) {
        GroupBatch.Builder batch = GroupBatch.newBuilder().setSender(NodeRef.getDefaultInstance());
        sender.stamp(batch);
        return batch.build();
    }
}
