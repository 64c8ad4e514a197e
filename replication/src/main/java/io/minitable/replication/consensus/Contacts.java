package io.minitable.replication.consensus;

import static java.util.Objects.requireNonNull;

import io.minitable.protocol.GroupBeat;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** What all the groups of a node share: its generation, its rounds, and a session with each peer. */
public final class Contacts {
    /** A node hears from each peer more often than this, unless something is wrong. */
    static final int DOUBT_TICKS = 7;

    /** A generation that is less than this behind the latest is of the same process, and its batch is late. */
    private static final long LATE_GENERATIONS = 1L << 32;

    /** About how long a busy process takes to compile its code. */
    private static final int COLD_TICKS = 1_200;

    private static final int NEWCOMER_TICKS = 400;

    final long selfId;
    final Ticker ticker;
    final RandomGenerator random;

    private final Map<Long, Session> sessions = new LinkedHashMap<>();
    private final Map<Long, Long> roundsToEcho = new LinkedHashMap<>();
    private final Set<Long> suspectIds = new LinkedHashSet<>();
    private final Set<Long> lateIds = new LinkedHashSet<>();

    /** Those of the {@link #lateIds} that are late at this moment. The others were within the last second. */
    private final Set<Long> lateNowIds = new LinkedHashSet<>();

    private final long startTick;
    private long generation;
    private long firstRound;
    private long round;
    private boolean roundSent;
    private boolean changed;

    public Contacts(long selfId, Ticker ticker, RandomGenerator random) {
        this.selfId = selfId;
        this.ticker = ticker;
        this.startTick = ticker.now();
        this.random = random;
        beginRun();
    }

    /** Takes numbers that no other run of the process has used. No group may be running. */
    public void beginRun() {
        generation = random.nextLong();
        firstRound = random.nextLong() >>> 2;
        round = firstRound;
        // An echo of the earlier run may be above the new rounds.
        sessions.values().forEach(session -> session.echo = 0);
    }

    /** The beat for a peer, as yet without the floors. */
    public GroupBeat.Builder beat(long peerId) {
        roundSent = true;
        return GroupBeat.newBuilder()
                .setGeneration(generation)
                .setRound(round)
                .addAllSuspectIds(suspectIds)
                .addAllLateIds(lateIds)
                .setEcho(roundsToEcho.getOrDefault(peerId, 0L));
    }

    /** Takes a beat, and gives the session of the messages that came with it. The caller has raised its floor. */
    public Session hear(NodeRef sender, GroupBeat beat) {
        Session session = sessions.get(sender.getId());
        if (session == null || session.generation != beat.getGeneration()) {
            if (session != null
                    && Long.compareUnsigned(session.generation - beat.getGeneration(), LATE_GENERATIONS) < 0) {
                return overhear(sender, beat);
            }
            if (session != null) {
                session.ended = true;
            }
            session = new Session(sender, beat.getGeneration());
            sessions.put(sender.getId(), session);
        }
        changed |= !isLive(session);
        roundsToEcho.put(sender.getId(), beat.getRound());
        session.heardTick = ticker.now();
        session.syncedFloor = Math.max(session.syncedFloor, beat.getSyncedFloor());
        session.diskFull = beat.getDiskFull();
        session.diskSlow = beat.getDiskSlow();
        session.noRoom = beat.getNoRoom();
        session.stuck = beat.getStuck();
        session.coldTicks = beat.getColdTicks();
        suspectIds.remove(sender.getId());
        changed |= !suspectIds.isEmpty()
                && !session.suspectIds.equals(beat.getSuspectIdsList())
                && !Collections.disjoint(suspectIds, beat.getSuspectIdsList());
        session.suspectIds = beat.getSuspectIdsList();
        changed |= !lateIds.isEmpty() && !session.lateIds.equals(beat.getLateIdsList());
        session.lateIds = beat.getLateIdsList();
        if (beat.getEcho() > firstRound && beat.getEcho() <= round) {
            session.echo = Math.max(session.echo, beat.getEcho());
        }
        return session;
    }

    /** Notes that a peer lives, and that its beats are on their way. */
    public void notePulse(long peerId) {
        suspectIds.remove(peerId);
        Session session = sessions.get(peerId);
        if (session != null) {
            changed |= !isLive(session);
            session.heardTick = ticker.now();
        }
    }

    /** Takes a peer for stalled until it is next heard, and has the beats say so. Says whether that is news. */
    public boolean suspect(long peerId) {
        boolean isNews = suspectIds.add(peerId);
        changed |= isNews && sessions.values().stream().anyMatch(session -> session.suspectIds.contains(peerId));
        return isNews;
    }

    boolean suspects(long peerId) {
        return suspectIds.contains(peerId);
    }

    /** Whether this node and enough other voters to elect another take a peer for stalled. One alone may just have a bad link. */
    boolean isSuspectedByMost(long peerId, GroupMembers members) {
        return suspects(peerId) && mostAgree(members, session -> session.suspectIds.contains(peerId));
    }

    /** Has the beats say that a peer is late, or no longer. */
    public void setLate(long peerId, boolean isLate) {
        changed |= isLate ? lateIds.add(peerId) : lateIds.remove(peerId);
        setLateNow(peerId, isLate && isLateNow(peerId));
    }

    /** Only a peer that {@link #isLate} may be. */
    public void setLateNow(long peerId, boolean isLateNow) {
        changed |= isLateNow ? lateNowIds.add(peerId) : lateNowIds.remove(peerId);
    }

    boolean isLateNow(long peerId) {
        return !lateNowIds.isEmpty() && lateNowIds.contains(peerId);
    }

    public boolean isLate(long peerId) {
        return !lateIds.isEmpty() && lateIds.contains(peerId);
    }

    /** As {@link #isSuspectedByMost}, for a peer that is late. A voter that is late itself just now has no say. It would be no better a leader, and the two would depose each other without end. */
    boolean isLateByMost(long peerId, GroupMembers members) {
        return isLate(peerId)
                && mostAgree(
                        members,
                        session -> session.lateIds.contains(peerId)
                                && !isLateNow(session.node().getId()));
    }

    /** Whether at least two peers take a node for late, which may be this one. */
    public boolean isLateByTwo(long nodeId) {
        return sessions.values().stream()
                        .filter(session -> isLive(session) && session.lateIds.contains(nodeId))
                        .count()
                >= 2;
    }

    /** Whether a peer takes this node for late, as it can only while it is on time itself. */
    public boolean isFoundLateBy(long peerId) {
        Session session = sessions.get(peerId);
        return session != null && isLive(session) && session.lateIds.contains(selfId);
    }

    private boolean mostAgree(GroupMembers members, Predicate<Session> agrees) {
        return Members.isMajority(members, voterId -> {
            Session session = sessions.get(voterId);
            return voterId == selfId || (session != null && !suspects(voterId) && agrees.test(session));
        });
    }

    /** The session of a beat that is out of order, and from which nothing is learned. */
    public Session overhear(NodeRef sender, GroupBeat beat) {
        Session session = sessions.get(sender.getId());
        if (session == null || session.generation != beat.getGeneration()) {
            session = new Session(sender, beat.getGeneration());
            session.ended = true;
        }
        return session;
    }

    /** To be called at each tick. */
    public void tick() {
        for (Session session : sessions.values()) {
            changed |= ticker.since(session.heardTick) == DOUBT_TICKS;
        }
    }

    /** Whether a generation has ended, or a peer has come or gone, since the last call. Quiet groups then need a tick. */
    public boolean takeChange() {
        boolean was = changed;
        changed = false;
        return was;
    }

    public boolean hasChanged() {
        return changed;
    }

    long generation() {
        return generation;
    }

    /** Withdraws what the beats say of every group, as it is no longer true of one. */
    void endGeneration() {
        generation++;
        changed = true;
    }

    /** A round that no peer has seen yet. */
    long nextRound() {
        if (roundSent || round == firstRound) {
            round++;
            roundSent = false;
        }
        return round;
    }

    boolean isLive(Session session) {
        return !session.ended && ticker.since(session.heardTick) < DOUBT_TICKS;
    }

    /** Whether the peer is heard from, and says that its answers wait for its disk. */
    boolean isSlow(long peerId) {
        Session session = sessions.get(peerId);
        return session != null && isLive(session) && session.diskSlow;
    }

    /** Whether the peer is heard from, in whatever generation. */
    public boolean isHeard(long peerId) {
        Session session = sessions.get(peerId);
        return session != null && isLive(session);
    }

    /** For how many more ticks this node counts as just started. */
    public int coldTicks() {
        return (int) Math.max(0, COLD_TICKS - ticker.since(startTick));
    }

    /** Whether the peer has only just started, and this node has not. */
    public boolean isNewcomer(long peerId) {
        Session session = sessions.get(peerId);
        return session != null
                && COLD_TICKS - session.coldTicks < NEWCOMER_TICKS
                && ticker.since(startTick) > 2 * NEWCOMER_TICKS;
    }

    /** The other voters that are heard from, with those last that are late or have just started. Among equals they keep their order. */
    public List<NodeRef> warmestFirst(List<NodeRef> voters) {
        return voters.stream()
                .filter(voter -> isHeard(voter.getId()))
                .sorted(Comparator.<NodeRef, Boolean>comparing(voter -> isLate(voter.getId()))
                        .thenComparingInt(voter -> requireNonNull(sessions.get(voter.getId())).coldTicks))
                .toList();
    }

    /** Whether the peer last said that its log has no room. */
    public boolean hasNoRoom(long peerId) {
        Session session = sessions.get(peerId);
        return session != null && session.noRoom;
    }

    /** Whether the peer last said nothing that would keep it from serving as a leader. */
    boolean couldLead(long peerId) {
        Session session = sessions.get(peerId);
        return session == null || !(session.noRoom || session.stuck || suspects(peerId));
    }
}
