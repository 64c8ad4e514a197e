package io.minitable.replication.consensus;

import io.minitable.protocol.NodeRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One replica's part in elections and agreement. While it runs, nothing else may change its log's entries or term. */
public final class Raft {
    /** How long a follower waits for its leader, at least. */
    public static final int ELECTION_TICKS = 14;

    /** A follower gives no vote if its leader was heard this recently. Others may have heard it a little earlier. */
    private static final int LOYAL_TICKS = ELECTION_TICKS - 3;

    private static final int SPREAD_TICKS = 2;
    private static final int MIN_RETRY_TICKS = 3;
    private static final int MAX_RETRY_TICKS = 8;
    private static final int MAX_SYNC_TICKS = 40;

    /** For so long a follower takes nothing from a late leader. If nobody has been elected by then, it follows again for the second time. */
    private static final int OUSTING_TICKS = 3;

    private static final int BETWEEN_OUSTINGS_TICKS = 40;

    private final Contacts contacts;
    private final Ticker ticker;
    private final RaftLog log;
    private final List<Outgoing> outgoing = new ArrayList<>(0);
    private Role role;
    private int divergedTerm;
    private boolean hasLeftASharedTerm;

    /** Its election in the present term, while nobody is known to have won. Slow disks give their votes after it has asked again. */
    private @Nullable Candidate election;

    /** It has encouraged another candidate, and does not stand against it before this tick. */
    private long yieldUntilTick;

    /** When the oldest of the outgoing messages was made. */
    private long outgoingSinceTick;

    /** The last leader that it has tried to replace for being late, in which term, and when it began. */
    private long oustedId;

    private int oustedTerm;
    private long oustingTick;

    private record Outgoing(NodeRef target, Message message) {}

    /** An eager replica stands for election at once, and any other only after a leader's usual time of silence. */
    public Raft(Contacts contacts, RaftLog log, boolean eager) {
        this.contacts = contacts;
        this.ticker = contacts.ticker;
        this.log = log;
        this.role = newFollower();
        if (eager || log.effectiveMembers().getVotersCount() == 1) {
            stand(true, true);
        }
    }

    /** The present term as the leader, if this replica leads. */
    public @Nullable Leader leader() {
        return role instanceof Leader leader ? leader : null;
    }

    /** The leader's id, or 0. */
    public long leaderId() {
        return switch (role) {
            case Leader _ -> contacts.selfId;
            case Follower follower -> follower.leaderId();
            case Candidate _ -> 0;
        };
    }

    /**
     * Whether this term's leader lacks what was committed here, as it can after most voters have gone back in time. The
     * replica may have the last copy, so it takes nothing from that leader.
     */
    public boolean hasDiverged() {
        return divergedTerm == log.term();
    }

    /** Leaves its role. That is all there is to stopping it. */
    public void resign() {
        become(newFollower());
    }

    public void receive(Session from, Message message) {
        if ((message instanceof Message.Append || message instanceof Message.TakeOver)
                && message.term() == log.term()
                && isOusting(from.node().getId())) {
            return;
        }
        switch (message) {
            case Message.Append append -> receive(from, append);
            case Message.Ack ack -> {
                if (role instanceof Leader leader && ack.term() == log.term()) {
                    receive(leader, from, ack);
                }
            }
            case Message.Ballot ballot -> receive(from.node(), ballot);
            case Message.Vote vote -> receive(from.node(), vote);
            case Message.TakeOver(int term, long lastIndex) -> {
                if (term == log.term() && lastIndex == log.lastIndex() && role instanceof Follower) {
                    stand(false, false);
                }
            }
        }
    }

    /** To be called when more of the log has become durable. */
    public void onSynced() {
        if (role instanceof Leader leader) {
            leader.commit();
        }
    }

    /** To be called at each tick, unless the replica {@link #isQuiet} and the {@link Contacts} have not changed. */
    public void tick() {
        switch (role) {
            case Leader leader when leader.hasLostItsVoters() -> resign();
            case Leader leader -> leader.tick();
            case Follower _ when hasStalledLeader() || isOusting(leaderId()) -> standIfAfter(ticker.now());
            case Follower follower -> standIfAfter(follower.deadlineTick());
            case Candidate candidate -> standIfAfter(candidate.retryTick());
        }
    }

    public boolean isQuiet() {
        return outgoing.isEmpty()
                && switch (role) {
                    case Leader leader -> leader.isQuiet();
                    case Follower follower -> follower.isQuiet(contacts) && !wantsToOust();
                    case Candidate _ -> false;
                };
    }

    /**
     * Gives what there is to send now. The generation must not change before the batches have their beats.
     *
     * @param appliedIndex the state machine's, or 0 if there is none
     */
    public void emit(Output output, long appliedIndex) {
        if (!outgoing.isEmpty() && log.isStateSynced() && log.syncedIndex() == log.lastIndex()) {
            outgoing.forEach(next -> output.send(next.target(), next.message()));
            outgoing.clear();
            int waitedTicks = (int) Math.min(ticker.since(outgoingSinceTick), MAX_SYNC_TICKS);
            if (waitedTicks > 1) {
                // The others' disks may be as slow, so this term's election gets a few times as long to end.
                yieldUntilTick = Math.max(
                        yieldUntilTick, ticker.now() + contacts.random.nextInt(2 * waitedTicks, 4 * waitedTicks));
            }
        }
        switch (role) {
            case Leader leader -> leader.emit(output);
            case Follower follower -> follower.emit(output, appliedIndex);
            case Candidate _ -> {}
        }
    }

    /**
     * A member that has applied more than the leader has is of a lost history, whose entries may have this very term
     * and mark, if the leader was restored with its memory. It would
     * acknowledge what it does not store, and win the next election. In a new term the logs differ, and this one is the later.
     */
    private void receive(Leader leader, Session from, Message.Ack ack) {
        if (ack.appliedIndex() <= log.lastIndex()) {
            leader.receive(from, ack);
        } else if (!hasLeftASharedTerm) {
            hasLeftASharedTerm = true;
            stand(false, false);
        }
    }

    private void receive(Session from, Message.Append append) {
        if (append.term() < log.term()) {
            send(from.node(), new Message.Vote(log.term(), false, false));
            return;
        }
        enter(append.term());
        if (!hasDiverged() && contradictsCommitted(append)) {
            divergedTerm = log.term();
            resign();
        }
        if (hasDiverged()) {
            return;
        }
        // Two histories can each have a leader of one term, and what matched the one's log need not match the other's.
        if (role instanceof Candidate
                || (role instanceof Follower
                        && leaderId() != 0
                        && leaderId() != from.node().getId())) {
            resign();
        }
        if (role instanceof Follower follower) {
            follower.receive(from, append, ticker.now());
        }
    }

    private boolean contradictsCommitted(Message.Append append) {
        boolean differs = append.previousIndex() <= log.commitIndex()
                && !log.matches(append.previousIndex(), append.previousTerm());
        for (int i = 0; i < append.entries().size() && append.previousIndex() + i < log.commitIndex(); i++) {
            differs |= !log.matches(
                    append.previousIndex() + i + 1, append.entries().get(i).getTerm());
        }
        return differs;
    }

    private void receive(NodeRef sender, Message.Ballot ballot) {
        if (hasLateLeader() && !isOusting(leaderId())) {
            // Two followers that tried at different moments would each refuse the other, time after time.
            beginOusting();
        }
        boolean granted;
        if (ballot.sticky() && hasLeader()) {
            granted = false;
            if (role instanceof Leader leader) {
                leader.remind(sender.getId());
            }
        } else if (ballot.preVote()) {
            granted = ballot.term() > log.term() && isAsComplete(ballot);
            if (granted) {
                yieldTo(sender);
            }
        } else {
            enter(ballot.term());
            granted = ballot.term() == log.term()
                    && (log.votedFor() == sender.getId() || (log.votedFor() == 0 && isAsComplete(ballot)));
            if (granted && log.votedFor() == 0) {
                log.vote(log.term(), sender.getId());
                yieldUntilTick = ticker.now() + MAX_RETRY_TICKS;
            } else if (ballot.term() == log.term() && log.votedFor() == 0 && role instanceof Follower follower) {
                // The old leader's last append came between the pre-vote and the vote. Its term is over, and this log
                // is the longer.
                yieldUntilTick = 0;
                follower.losePatience();
            }
        }
        send(sender, new Message.Vote(granted ? ballot.term() : log.term(), ballot.preVote(), granted));
    }

    /** Of two that ask each other at once, only the one with the lower id goes on, so they do not split the vote. */
    private void yieldTo(NodeRef rival) {
        yieldUntilTick = ticker.now() + MIN_RETRY_TICKS;
        if (role instanceof Candidate candidate && candidate.preVote() && rival.getId() < contacts.selfId) {
            role = candidate.abandoned();
        }
    }

    private void receive(NodeRef sender, Message.Vote vote) {
        if (!vote.granted()) {
            enter(vote.term());
        } else if (role instanceof Candidate latest) {
            Candidate candidate = election != null && election.term() == vote.term() ? election : latest;
            if (candidate.term() == vote.term() && candidate.preVote() == vote.preVote()) {
                candidate.granted().add(sender.getId());
                count(candidate);
            }
        }
    }

    private void standIfAfter(long tick) {
        if (ticker.now() >= Math.max(tick, yieldUntilTick) && (outgoing.isEmpty() || log.isStateSynced())) {
            stand(true, true);
        }
    }

    private void stand(boolean preVote, boolean sticky) {
        if (!Members.isVoter(log.effectiveMembers(), contacts.selfId)) {
            resign();
            return;
        }
        int term = log.term() + 1;
        long retryTick = ticker.now() + contacts.random.nextInt(MIN_RETRY_TICKS, MAX_RETRY_TICKS + 1);
        Candidate candidate = new Candidate(term, preVote, retryTick, new HashSet<>(Set.of(contacts.selfId)));
        become(candidate);
        if (!preVote) {
            log.vote(term, contacts.selfId);
            election = candidate;
        }
        Message ballot = new Message.Ballot(
                term, log.committedMembers().getIndex(), preVote, sticky, lastTerm(), log.lastIndex());
        for (NodeRef voter : log.effectiveMembers().getVotersList()) {
            if (voter.getId() != contacts.selfId) {
                send(voter, ballot);
            }
        }
        count(candidate);
    }

    private void count(Candidate candidate) {
        if (candidate.hasWon(log.effectiveMembers())) {
            if (candidate.preVote()) {
                stand(false, true);
            } else {
                become(new Leader(contacts, log));
            }
        }
    }

    /** Moves to a term if it is higher. */
    private void enter(int term) {
        if (term > log.term()) {
            log.vote(term, 0);
            election = null;
            // A candidate keeps its pace, so a term that it had missed delays no election.
            if (role instanceof Candidate candidate) {
                role = candidate.abandoned();
            } else {
                resign();
            }
        }
    }

    private void become(Role next) {
        if (leaderId() != 0) {
            contacts.endGeneration();
        }
        role = next;
        election = next instanceof Candidate ? election : null;
    }

    private Follower newFollower() {
        return new Follower(log, ticker.now(), ELECTION_TICKS + contacts.random.nextInt(SPREAD_TICKS + 1));
    }

    private boolean hasStalledLeader() {
        return contacts.isSuspectedByMost(leaderId(), log.effectiveMembers());
    }

    private boolean hasLateLeader() {
        return contacts.isLate(leaderId()) && contacts.isLateByMost(leaderId(), log.effectiveMembers());
    }

    /** One follower has to find the leader late at this moment. For the other it is enough that it has just been. */
    private boolean wantsToOust() {
        return contacts.isLateNow(leaderId()) && hasLateLeader();
    }

    /**
     * Whether an attempt to replace this late leader is under way, which it begins if one is due. Unlike a stalled leader, a late one goes
     * on appending. Each append would end a candidacy, or make a voter's log longer than the candidate's. So they are dropped meanwhile,
     * as the network might.
     */
    private boolean isOusting(long nodeId) {
        if (nodeId == leaderId()
                && wantsToOust()
                && (oustedTerm != log.term() || ticker.since(oustingTick) >= BETWEEN_OUSTINGS_TICKS)) {
            beginOusting();
        }
        return nodeId == oustedId && oustedTerm == log.term() && ticker.since(oustingTick) < OUSTING_TICKS;
    }

    private void beginOusting() {
        oustedId = leaderId();
        oustedTerm = log.term();
        oustingTick = ticker.now();
    }

    private boolean hasLeader() {
        return leaderId() != 0
                && !isOusting(leaderId())
                && !contacts.suspects(leaderId())
                && !(role instanceof Follower follower && ticker.since(follower.heardTick()) >= LOYAL_TICKS);
    }

    private boolean isAsComplete(Message.Ballot ballot) {
        return ballot.lastTerm() != lastTerm() ? ballot.lastTerm() > lastTerm() : ballot.lastIndex() >= log.lastIndex();
    }

    private long lastTerm() {
        return log.termAt(log.lastIndex());
    }

    /** A message replaces one of its kind that still waits for the disk, so that a hung disk gathers none. */
    private void send(NodeRef target, Message message) {
        outgoingSinceTick = outgoing.isEmpty() ? ticker.now() : outgoingSinceTick;
        outgoing.removeIf(waiting -> waiting.target().getId() == target.getId()
                && waiting.message().getClass() == message.getClass()
                && isPreVote(waiting.message()) == isPreVote(message));
        outgoing.add(new Outgoing(target, message));
    }

    private static boolean isPreVote(Message message) {
        return (message instanceof Message.Ballot ballot && ballot.preVote())
                || (message instanceof Message.Vote vote && vote.preVote());
    }
}
