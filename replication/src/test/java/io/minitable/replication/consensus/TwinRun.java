package io.minitable.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Five cores on a network that loses, repeats and reorders, each beside a {@link NaiveRaft} that must agree at every step. */
public final class TwinRun {
    private static final int NODES = 5;
    private static final int STEPS = 6_000;

    private final SplittableRandom random;
    private final List<CoreNode> cores = new ArrayList<>();
    private final List<NaiveRaft> twins = new ArrayList<>();
    private final List<CoreNode.Batch> network = new ArrayList<>();
    private List<GroupEntry> committed = List.of();
    private long cutOffId;

    private TwinRun(long seed) {
        random = new SplittableRandom(seed);
        for (int id = 1; id <= NODES; id++) {
            cores.add(new CoreNode(id, CoreNode.voters(1, 2, 3), random));
            twins.add(new NaiveRaft(id, cores.getLast().log));
        }
    }

    /** Gives all that the seeds have committed. Throws at the first disagreement. */
    public static List<GroupEntry> run(int seeds) {
        List<GroupEntry> all = new ArrayList<>();
        for (int seed = 0; seed < seeds; seed++) {
            TwinRun run = new TwinRun(seed);
            for (int step = 0; step < STEPS; step++) {
                run.step();
            }
            all.addAll(run.committed);
        }
        return all;
    }

    private void step() {
        if (random.nextInt(300) == 0) {
            cutOffId = random.nextInt(NODES + 1);
        }
        if (!network.isEmpty() && random.nextInt(network.size() + 3) >= 3) {
            int slot = random.nextInt(4) == 0 ? random.nextInt(network.size()) : 0;
            CoreNode.Batch batch = random.nextInt(20) == 0 ? network.get(slot) : network.remove(slot);
            if (batch.from() != cutOffId && batch.to() != cutOffId && random.nextInt(20) != 0) {
                deliver(batch);
            }
        } else {
            act(cores.get(random.nextInt(NODES)));
        }
    }

    private void deliver(CoreNode.Batch batch) {
        CoreNode core = cores.get((int) batch.to() - 1);
        Session session = core.hear(batch);
        twin(core).hear(batch);
        for (Message message : batch.messages()) {
            boolean mayBeLoyal =
                    message instanceof Message.Ballot ballot && ballot.sticky() && core.raft.leaderId() != 0;
            core.raft.receive(session, message);
            if (!mayBeLoyal || core.log.term() != twin(core).term || core.log.votedFor() != twin(core).votedFor) {
                twin(core).receive(batch.from(), message);
            }
            compare(core);
        }
        endTurn(core);
    }

    private void act(CoreNode core) {
        Leader leader = core.raft.leader();
        int choice = random.nextInt(100);
        if (choice == 0) {
            core.crash();
            twins.set((int) core.id - 1, new NaiveRaft(core.id, core.log));
        } else if (choice < 3) {
            core.suspectItsLeader();
        } else if (choice < 10) {
            core.floor += random.nextInt(100);
        } else if (choice < 25) {
            network.add(core.batch(1 + (core.id + random.nextInt(NODES - 1)) % NODES, List.of()));
        } else if (choice < 50 && leader != null && leader.successor() == null) {
            command(core, leader, CoreNode.ref(random.nextInt(1, NODES + 1)));
        } else {
            core.ticker.advance();
            core.ticker.advance();
            core.raft.tick();
        }
        compare(core);
        endTurn(core);
    }

    private void command(CoreNode core, Leader leader, NodeRef other) {
        int choice = random.nextInt(10);
        GroupMembers members = core.log.effectiveMembers();
        if (choice == 0) {
            leader.transferTo(other, 100);
        } else if (choice < 3) {
            var _ = leader.beginRound();
        } else if (choice < 5 && core.mayChangeMembers() && other.getId() != core.id) {
            GroupMembers.Builder next = Members.towardsRemoving(members, other).toBuilder();
            if (!Members.isMember(members, other.getId())) {
                next.addLearners(other);
            } else if (members.getVotersCount() <= (Members.isVoter(members, other.getId()) ? 2 : Members.MAX_VOTERS)) {
                NodeRef leaver = members.getVoters(random.nextInt(members.getVotersCount()));
                next = Members.promoting(members, other, voter -> !voter.equals(leaver)).toBuilder();
            }
            leader.changeMembers(next.build());
            twin(core).append(core.log.entries.getLast());
        } else {
            core.propose();
            twin(core).append(core.log.entries.getLast());
        }
    }

    private void endTurn(CoreNode core) {
        if (random.nextInt(3) != 0) {
            core.sync();
            twin(core).syncedIndex = core.log.lastIndex();
            twin(core).commit();
            compare(core);
        }
        for (CoreNode.Batch batch : core.emit()) {
            batch.messages().forEach(message -> requireDurable(core, message));
            network.add(batch);
        }
    }

    private static void requireDurable(CoreNode core, Message message) {
        checkState(core.log.isStateSynced(), "%s is sent before the term and vote are synced", message);
        checkState(
                !(message instanceof Message.Ack ack && ack.matched()) || ack.index() <= core.log.syncedIndex(),
                "%s is sent before its entries are synced",
                message);
    }

    private void compare(CoreNode core) {
        NaiveRaft twin = twin(core);
        Leader leader = core.raft.leader();
        if (core.log.term() > twin.term && core.log.votedFor() == core.id) {
            twin.stand();
        }
        if (leader != null && !twin.leads) {
            checkState(twin.isElected(), "a leader lacks the votes");
            twin.lead();
        }
        twin.leads = leader != null;
        twin.syncedIndex = core.log.syncedIndex();
        checkState(core.log.term() == twin.term && core.log.votedFor() == twin.votedFor, "the votes differ");
        checkState(core.log.entries.equals(twin.entries), "the logs differ");
        long commitIndex = core.log.commitIndex();
        checkState(
                commitIndex == twin.commitIndex || (twin.wasRefused && commitIndex < twin.commitIndex),
                "the commits differ");
        twin.commitIndex = commitIndex;
        int shared = (int) Math.min(commitIndex, committed.size());
        checkState(twin.entries.subList(0, shared).equals(committed.subList(0, shared)), "the histories differ");
        committed = commitIndex > shared ? core.log.between(0, commitIndex) : committed;
        if (leader != null) {
            checkState(
                    core.closedTime()
                            <= twin.saidInTime(
                                    core.syncedFloor, batch -> batch.beat().getSyncedFloor()),
                    "a time is closed too early");
            checkState(
                    leader.confirmedRound()
                            <= twin.saidInTime(
                                    Long.MAX_VALUE, batch -> batch.beat().getEcho()),
                    "a round is confirmed too early");
        }
    }

    private NaiveRaft twin(CoreNode core) {
        return twins.get((int) core.id - 1);
    }
}
