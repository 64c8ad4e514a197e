package io.minitable.replication.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Settings;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.GroupPosition;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.LogRecovery;
import io.minitable.replication.log.SharedLog;
import io.minitable.rpc.Method;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConsensusTest {
    private final VirtualProcess process = new World(1).start("node", new Settings(Map.of()));
    private final NodeRef peer = NodeRef.newBuilder().setId(7).build();

    @Test
    void anErrorInsideAHandlerOfMicroRaftHaltsTheNode() {
        IllegalStateException broken = new IllegalStateException("broken");
        Consensus consensus = start(new Consensus.Owner() {
            @Override
            public void onProgress() {}

            @Override
            public long appliedIndex() {
                throw broken;
            }
        });
        GroupMessage ballot = GroupMessage.newBuilder()
                .setGroupId(1)
                .setTerm(2)
                .setBallot(GroupMessage.Ballot.newBuilder().setLastTerm(1).setLastIndex(1))
                .build();

        assertThatThrownBy(() -> consensus.receive(peer, ballot)).hasCause(broken);
    }

    private Consensus start(Consensus.Owner owner) {
        SharedLog shared = LogRecovery.run(process, "test", new MemoryDisk()).shared();
        GroupLog log = new GroupLog(shared, 1);
        log.reset(GroupPosition.newBuilder()
                .setIndex(1)
                .setTerm(1)
                .setMembers(GroupMembers.newBuilder()
                        .setIndex(1)
                        .addVoters(process.self())
                        .addVoters(peer))
                .build());
        Ticker ticker = new Ticker();
        Outbox outbox = new Outbox(process, Method.live("batch", GroupBatch.parser(), Empty.parser()));
        Consensus consensus =
                new Consensus(new Surroundings(process, shared, ticker, outbox, new Retention(ticker), 8), log, owner);
        consensus.start(false);
        return consensus;
    }
}
