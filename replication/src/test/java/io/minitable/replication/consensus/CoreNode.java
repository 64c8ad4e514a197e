package io.minitable.replication.consensus;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupBeat;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A node with one group, and with the least that a host does around {@link Raft}. */
final class CoreNode {
    final long id;
    final Ticker ticker = new Ticker();
    final ListLog log;
    private final RandomGenerator random;
    private Contacts contacts;
    Raft raft;
    long floor;
    long syncedFloor;

    /** The sender's term is for the checks. No node sees it. */
    record Batch(long from, long to, GroupBeat beat, List<Message> messages, int senderTerm) {}

    CoreNode(long id, GroupMembers founders, RandomGenerator random) {
        this.id = id;
        this.log = new ListLog(founders, (int) id << 8);
        this.random = random;
        crash();
    }

    static NodeRef ref(long id) {
        return NodeRef.newBuilder().setId(id).build();
    }

    static GroupMembers voters(long... ids) {
        GroupMembers.Builder members = GroupMembers.newBuilder().setIndex(1);
        for (long id : ids) {
            members.addVoters(ref(id));
        }
        return members.build();
    }

    void suspectItsLeader() {
        var _ = contacts.suspect(raft.leaderId() == id || raft.leaderId() == 0 ? -1 : raft.leaderId());
    }

    void propose() {
        raft.leader().propose(ByteString.copyFromUtf8("from " + id));
    }

    long closedTime() {
        Leader leader = raft.leader();
        return leader == null || log.commitIndex() < leader.firstIndex()
                ? 0
                : leader.quorum().closedTime(syncedFloor);
    }

    boolean mayChangeMembers() {
        return raft.leader() != null
                && log.commitIndex()
                        >= Math.max(
                                raft.leader().firstIndex(),
                                log.effectiveMembers().getIndex());
    }

    void crash() {
        log.crash();
        floor = syncedFloor;
        contacts = new Contacts(id, ticker, random);
        raft = new Raft(contacts, log, false);
    }

    void sync() {
        log.sync();
        syncedFloor = floor;
        raft.onSynced();
    }

    Session hear(Batch batch) {
        floor = Math.max(floor, batch.beat().getFloor());
        return contacts.hear(ref(batch.from()), batch.beat());
    }

    Batch batch(long to, List<Message> messages) {
        GroupBeat beat =
                contacts.beat(to).setFloor(floor).setSyncedFloor(syncedFloor).build();
        return new Batch(id, to, beat, messages, log.term());
    }

    List<Batch> emit() {
        Map<Long, List<Message>> messages = new TreeMap<>();
        raft.emit(
                new Output() {
                    @Override
                    public void send(NodeRef target, Message message) {
                        messages.computeIfAbsent(target.getId(), _ -> new ArrayList<>())
                                .add(message);
                    }

                    @Override
                    public void send(NodeRef target, Message.Append empty, long throughIndex) {
                        send(target, empty.with(log.between(empty.previousIndex(), throughIndex)));
                    }

                    @Override
                    public void ask(NodeRef target) {}
                },
                log.commitIndex());
        return messages.entrySet().stream()
                .map(to -> batch(to.getKey(), to.getValue()))
                .toList();
    }
}
