package io.minitable.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term as the leader. */
public final class Leader implements Role {
    private static final int HEARTBEAT_TICKS = 3;
    private static final int SILENCE_TICKS = 12;
    private static final int QUORUM_TICKS = Raft.ELECTION_TICKS + 6;
    private static final int TRANSFER_TICKS = 20;
    private static final int KEEPING_UP_TICKS = 2;
    private static final int SLICE_ENTRIES = 256;

    private final Contacts contacts;
    private final Ticker ticker;
    private final RaftLog log;
    private final long firstIndex;
    private long markedTerm;

    private Progress[] followers = {};
    private GroupMembers members = GroupMembers.getDefaultInstance();
    private int ownWeight;
    private int totalWeight;
    private long committedMembersIndex;
    private @Nullable Progress successor;
    private @Nullable Quorum quorum;
    private long transferTick;
    private boolean takeOverDue;

    /** The handover may still be given up, since it is only an offer and the successor has not been told. */
    private boolean isOffer;

    private boolean asking;
    private boolean askingAll;

    private final EarlierIndex committed = new EarlierIndex(KEEPING_UP_TICKS);
    private final EarlierIndex appended = new EarlierIndex(TRANSFER_TICKS / 4);

    Leader(Contacts contacts, RaftLog log) {
        this.contacts = contacts;
        this.ticker = contacts.ticker;
        this.log = log;
        this.firstIndex = log.lastIndex() + 1;
        this.markedTerm = log.markTerm();
        followMembers();
        append(GroupEntry.newBuilder());
    }

    /** The index of this term's first entry. Once that is applied, so is all that earlier leaders committed. */
    public long firstIndex() {
        return firstIndex;
    }

    /** Gives its later entries a higher mark, which tells them from those of a twin with the same memory. */
    public void raiseMark(long entropy) {
        markedTerm = Terms.raised(markedTerm, entropy);
    }

    /** Appends a command after the log's last index. */
    public void propose(ByteString command) {
        append(GroupEntry.newBuilder().setCommand(command));
    }

    /** Appends a change of one member, once an entry of this term and all earlier changes are committed. */
    public void changeMembers(GroupMembers members) {
        checkState(
                log.commitIndex() >= Math.max(firstIndex, log.effectiveMembers().getIndex())
                        && Members.isVoter(members, contacts.selfId)
                        && members.getVotersCount() <= Members.MAX_VOTERS + 1,
                "these cannot be the members now: %s",
                members);
        append(GroupEntry.newBuilder().setMembers(members.toBuilder().setIndex(log.lastIndex() + 1)));
        contacts.endGeneration();
        followMembers();
    }

    /** Asks the voters whether this replica still leads. It does as of now, once {@link #confirmedRound} reaches the result. */
    public long beginRound() {
        asking = true;
        return contacts.nextRound();
    }

    /** Asks every voter. A round at first asks only as many as it needs, and one of those may be gone. */
    public void repeatRound() {
        asking = true;
        askingAll = true;
    }

    /** 0 until an entry of this term is committed. */
    public long confirmedRound() {
        return log.commitIndex() < firstIndex ? 0 : majority(Long.MAX_VALUE, Progress::echo);
    }

    /** It closes time only once an entry of this term is committed. */
    public Quorum quorum() {
        if (quorum == null || quorum.isOver()) {
            List<Session> sessions = Arrays.stream(followers)
                    .filter(follower -> follower.voter)
                    .flatMap(follower -> Stream.ofNullable(follower.session))
                    .filter(session -> !session.ended)
                    .sorted(Comparator.comparingLong(session -> session.node().getId()))
                    .toList();
            quorum = new Quorum(contacts, contacts.generation(), sessions, members);
        }
        return quorum;
    }

    /** The node that leadership is being handed to. Meanwhile nothing may be appended. */
    public @Nullable NodeRef successor() {
        return successor != null && ticker.since(transferTick) < TRANSFER_TICKS ? successor.node : null;
    }

    /** Begins to hand over, if the target is a voter that could serve, and lags by no more than so many entries. */
    public void transferTo(NodeRef target, long maxLag) {
        Progress follower = find(target.getId());
        if (successor() == null
                && follower != null
                && follower.voter
                && contacts.couldLead(target.getId())
                && Members.isVoter(log.committedMembers(), target.getId())
                && isAcknowledging(target)
                && appliedIndex(target) > 0
                && log.lastIndex() - appliedIndex(target) <= maxLag) {
            successor = follower;
            transferTick = ticker.now();
            takeOverDue = true;
            isOffer = false;
        }
    }

    /**
     * As {@link #transferTo}, for a leader that could go on. The group takes no entries until the successor has them all, so one is refused
     * that lacks what was appended a quarter of that time ago. The offer is given up if its disk turns out to be slow.
     */
    public void offerTo(NodeRef target, long maxLag) {
        if (successor() == null && keepsUp(target) && hasSynced(target, appended.earlier())) {
            transferTo(target, maxLag);
            isOffer = true;
        }
    }

    /** Whether a member has lately acknowledged entries, which one that may not vote yet never does. */
    public boolean isAcknowledging(NodeRef member) {
        Progress follower = find(member.getId());
        return follower == null ? member.getId() == contacts.selfId : isAcknowledging(follower);
    }

    /** Whether a member has synced what was committed a few ticks ago. The quickest follower always has, however far away it is. */
    public boolean keepsUp(NodeRef member) {
        return hasSynced(member, committed.earlier());
    }

    /** Whether a member has synced the log up to an index. */
    public boolean hasSynced(NodeRef member, long index) {
        Progress follower = find(member.getId());
        return (follower == null ? log.syncedIndex() : follower.matchedIndex) >= index;
    }

    /** Whether another member has synced the whole log, on a disk that is not slow. */
    public boolean hasSyncedAllQuickly(NodeRef member) {
        Progress follower = find(member.getId());
        return follower != null && follower.matchedIndex == log.lastIndex() && !contacts.isSlow(member.getId());
    }

    /** Whether no follower has said that its disk is full. */
    public boolean followersHaveRoom() {
        return Arrays.stream(followers).noneMatch(follower -> follower.session != null && follower.session.diskFull);
    }

    /** How far a member lately said that it has applied, or 0. */
    public long appliedIndex(NodeRef member) {
        Progress follower = find(member.getId());
        return follower != null && ticker.since(Math.max(follower.heardTick(), follower.reportedTick)) < SILENCE_TICKS
                ? follower.appliedIndex
                : 0;
    }

    /** Notes the progress of a member that catches up by itself. */
    public void heard(long nodeId, long appliedIndex) {
        Progress follower = find(nodeId);
        if (follower != null) {
            follower.reportedTick = ticker.now();
            follower.appliedIndex = appliedIndex;
        }
    }

    /** The index up to which every follower that keeps up has the log. */
    public long sharedIndex() {
        long index = Long.MAX_VALUE;
        for (Progress follower : followers) {
            if (isAcknowledging(follower) && follower.slicedAtIndex == 0) {
                index = Math.min(index, follower.matchedIndex);
            }
        }
        return index;
    }

    /** Tells the followers the commit index now. They usually learn it with the next entry or heartbeat. */
    public void announceCommit() {
        for (Progress follower : followers) {
            follower.due = true;
        }
    }

    void receive(Session from, Message.Ack ack) {
        Progress follower = find(from.node().getId());
        // Only a leader of another history with the same term can have sent what this one lacks.
        if (follower == null || ack.index() > log.lastIndex()) {
            return;
        }
        if (follower.session == null || (!from.ended && !from.equals(follower.session))) {
            quorum = null;
            follower.session = from;
        }
        follower.answeredTick = ticker.now();
        follower.appliedIndex = ack.appliedIndex();
        follower.leaderGeneration = ack.leaderGeneration();
        if (ack.matched()) {
            follower.matched(ack.index(), ticker.now());
            commit();
        } else {
            follower.refused(ack.index(), ack.hintIndex(), log.baseIndex());
        }
    }

    /** Commits what most voters have synced. Entries of earlier terms follow one of this term. */
    void commit() {
        long index = majority(log.syncedIndex(), follower -> follower.matchedIndex);
        if (index >= firstIndex) {
            committed.note(index, ticker.now());
            appended.note(log.lastIndex(), ticker.now());
            log.commit(index);
        }
    }

    /** Sends a member that asks for votes a heartbeat. */
    void remind(long nodeId) {
        Progress follower = find(nodeId);
        if (follower != null) {
            follower.due = true;
        }
    }

    void tick() {
        for (Progress follower : followers) {
            boolean unaware = follower.session != null
                    && !follower.unanswered
                    && (follower.session.ended || follower.leaderGeneration != contacts.generation());
            follower.due |= unaware || (!isSettled(follower) && ticker.since(follower.sentTick) >= HEARTBEAT_TICKS);
        }
        if (successor != null && contacts.suspects(successor.node.getId())) {
            successor = null;
        }
        takeOverDue |= successor != null;
    }

    boolean hasLostItsVoters() {
        return voterSilenceTicks() > QUORUM_TICKS;
    }

    /** Whether beats say all that there is to say. A member that has long been gone is tried again when it is heard. */
    boolean isQuiet() {
        for (Progress follower : followers) {
            boolean gone =
                    ticker.since(follower.heardTick()) > QUORUM_TICKS && !contacts.isHeard(follower.node.getId());
            if (!gone && !isSettled(follower)) {
                return false;
            }
        }
        return log.commitIndex() == log.lastIndex()
                && successor() == null
                && voterSilenceTicks() < Contacts.DOUBT_TICKS;
    }

    void emit(Output output) {
        if (!log.isStateSynced()) {
            return;
        }
        if (committedMembersIndex != log.committedMembers().getIndex()) {
            followMembers();
        }
        for (Progress follower : followers) {
            if (asking && follower.voter && (askingAll || isAmongPromptest(follower))) {
                follower.due |= !follower.unanswered && (follower.session == null || follower.session.ended);
                output.ask(follower.node);
            }
            if (follower.committedMember) {
                emit(output, follower);
            }
        }
        asking = false;
        askingAll = false;
        if (isOffer && successor != null && contacts.isSlow(successor.node.getId())) {
            successor = null;
        }
        if (takeOverDue && successor != null && successor() != null && successor.matchedIndex == log.lastIndex()) {
            output.send(successor.node, new Message.TakeOver(log.term(), log.lastIndex()));
            takeOverDue = false;
            isOffer = false;
        }
    }

    /** Whether it is among the fewest voters that make a majority with the leader, taking those that echoed last. */
    private boolean isAmongPromptest(Progress follower) {
        int ahead = ownWeight;
        for (Progress other : followers) {
            boolean isAhead = other.echo() != follower.echo()
                    ? other.echo() > follower.echo()
                    : other.node.getId() < follower.node.getId();
            ahead += isAhead && other.voter && other.session != null && contacts.isLive(other.session)
                    ? other.weight
                    : 0;
        }
        return ahead <= totalWeight / 2;
    }

    /** A follower that does not answer gets no more entries, so a dead one costs no reads. */
    private void emit(Output output, Progress follower) {
        if (follower.sentIndex < log.baseIndex()) {
            follower.probeAt(log.baseIndex());
        }
        long previousIndex = follower.sentIndex;
        boolean oldest = previousIndex == log.baseIndex();
        boolean mayNeedSnapshot = oldest && follower.probing;
        boolean withEntries = previousIndex < log.lastIndex() && follower.takesEntries() && !mayNeedSnapshot;
        long throughIndex = withEntries ? allowance(output, follower, previousIndex) : previousIndex;
        if (throughIndex > previousIndex || follower.due) {
            follower.sent(throughIndex, ticker.now());
            output.send(
                    follower.node,
                    new Message.Append(
                            log.term(),
                            committedMembersIndex,
                            previousIndex,
                            log.termAt(previousIndex),
                            log.commitIndex(),
                            oldest,
                            List.of()),
                    throughIndex);
        }
    }

    /**
     * The last index to send now. Old entries go in slices, unless commits wait for them. A follower always gets twice as many as
     * have been appended since its last slice, so it catches up under any load, in about the time that it was away at worst.
     */
    private long allowance(Output output, Progress follower, long previousIndex) {
        long limit = log.appendLimit(previousIndex);
        if (!output.mustReadAfter(previousIndex) || !commitsWithout(follower)) {
            follower.slicedAtIndex = 0;
            return limit;
        }
        if (follower.slicedAtIndex == 0) {
            follower.slicedAtIndex = log.lastIndex();
        }
        long owed = 2 * (log.lastIndex() - follower.slicedAtIndex);
        if (previousIndex + owed < limit && !output.takeTurn(follower.node, previousIndex)) {
            return previousIndex;
        }
        long throughIndex = Math.min(limit, previousIndex + Math.max(owed, SLICE_ENTRIES));
        follower.slicedAtIndex = throughIndex == log.lastIndex() ? 0 : log.lastIndex();
        return throughIndex;
    }

    private boolean commitsWithout(Progress absent) {
        return log.commitIndex() >= firstIndex
                && isReachedByMost(
                        1,
                        1,
                        other -> !other.equals(absent)
                                        && isAcknowledging(other)
                                        && other.matchedIndex >= committed.earlier()
                                        && !contacts.suspects(other.node.getId())
                                ? 1
                                : 0);
    }

    private void append(GroupEntry.Builder entry) {
        for (Progress follower : followers) {
            follower.matchedTick = follower.matchedTick(log.lastIndex());
        }
        log.append(entry.setIndex(log.lastIndex() + 1).setTerm(markedTerm).build());
    }

    private void followMembers() {
        members = log.effectiveMembers();
        followers = Members.others(List.of(members), contacts.selfId).values().stream()
                .map(node -> {
                    Progress known = find(node.getId());
                    Progress follower = known == null ? new Progress(node, log.lastIndex(), ticker.now()) : known;
                    follower.voter = Members.isVoter(members, node.getId());
                    follower.weight = Members.weight(members, node.getId());
                    follower.committedMember = Members.isMember(log.committedMembers(), node.getId());
                    return follower;
                })
                .toArray(Progress[]::new);
        ownWeight = Members.weight(members, contacts.selfId);
        totalWeight = Members.totalWeight(members);
        committedMembersIndex = log.committedMembers().getIndex();
    }

    /** The highest value that most voters have reached. */
    private long majority(long own, ToLongFunction<Progress> value) {
        long best = isReachedByMost(own, own, value) ? own : 0;
        for (Progress follower : followers) {
            long candidate = value.applyAsLong(follower);
            if (candidate > best && isReachedByMost(candidate, own, value)) {
                best = candidate;
            }
        }
        return best;
    }

    private boolean isReachedByMost(long candidate, long own, ToLongFunction<Progress> value) {
        int count = own >= candidate ? ownWeight : 0;
        for (Progress follower : followers) {
            count += follower.voter && value.applyAsLong(follower) >= candidate ? follower.weight : 0;
        }
        return 2 * count > totalWeight;
    }

    private long voterSilenceTicks() {
        return ticker.since(majority(
                ticker.now(),
                follower -> contacts.isSlow(follower.node.getId()) ? ticker.now() : follower.heardTick()));
    }

    private boolean isAcknowledging(Progress follower) {
        return ticker.since(follower.matchedTick(log.lastIndex())) < SILENCE_TICKS;
    }

    private boolean isSettled(Progress follower) {
        return follower.matchedIndex == log.lastIndex()
                && follower.appliedIndex >= log.commitIndex()
                && follower.leaderGeneration == contacts.generation()
                && follower.session != null
                && contacts.isLive(follower.session);
    }

    private @Nullable Progress find(long nodeId) {
        for (Progress follower : followers) {
            if (follower.node.getId() == nodeId) {
                return follower;
            }
        }
        return null;
    }
}
