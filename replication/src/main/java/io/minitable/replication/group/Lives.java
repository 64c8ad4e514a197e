package io.minitable.replication.group;

import io.minitable.protocol.GroupLives;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Surroundings;
import io.minitable.replication.log.GroupLog;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The one case in which a replica can show that its disk is not an old copy, and so need not wait for a voter whose disk
 * was emptied.
 *
 * <p>A life is <em>closed</em> if the disk holds all that it promised: it stopped cleanly, or it was killed and the machine
 * still knows where its log ended. A later life would have asked the other members for a report, and each stores that
 * before it answers. So if they know of no later life there was none, unless they have forgotten too.
 *
 * <p>That needs every life to have a higher number than those before it. So a life joins under a number that its witnesses
 * have stored, or else as the first; and a replica that joins takes over what the others have stored, since it may be a new
 * member or have forgotten.
 */
final class Lives {
    private static final int MAX_WITNESSED = 8;

    /** A first life joins with no witness, so no other may take its number, even on a disk that knows of none. */
    private static final long FIRST_LIFE = 1;

    private final GroupLog log;
    private final Surroundings surroundings;
    private final long nonce;
    /** The nodes that have stored this life under its present number. */
    private final Set<Long> witnesses = new LinkedHashSet<>();

    private long life;

    Lives(GroupLog log, Surroundings surroundings, long nonce, boolean firstLife) {
        this.log = log;
        this.surroundings = surroundings;
        this.nonce = nonce;
        if (!log.isBlank() && surroundings.sharedLog().holdsAllOf(log.lives().getOpenRun())) {
            close();
        }
        this.life = firstLife ? FIRST_LIFE : Math.max(FIRST_LIFE, log.lives().getOpenLife()) + 1;
    }

    /** Stores the life that an inquiry announces. */
    static void witness(GroupLog log, long nodeId, GroupMessage.Inquiry inquiry) {
        store(
                log,
                GroupLives.Witnessed.newBuilder()
                        .setNodeId(nodeId)
                        .setNonce(inquiry.getNonce())
                        .setLife(inquiry.getLife())
                        .build());
    }

    /** Does nothing unless the life is above the last of its node: the news may be late. */
    private static void store(GroupLog log, GroupLives.Witnessed life) {
        GroupLives.Witnessed last = find(log.lives().getOthersList(), life.getNodeId());
        if (life.getLife() <= last.getLife()) {
            return;
        }
        List<GroupLives.Witnessed> others = new ArrayList<>(log.lives().getOthersList());
        others.remove(last);
        if (others.size() >= MAX_WITNESSED) {
            others.stream()
                    .filter(other -> !Members.isMember(log.effectiveMembers(), other.getNodeId()))
                    .findFirst()
                    .ifPresent(others::remove);
        }
        others.add(life);
        log.setLives(log.lives().toBuilder().clearOthers().addAllOthers(others).build());
    }

    private static GroupLives.Witnessed find(List<GroupLives.Witnessed> lives, long nodeId) {
        return lives.stream()
                .filter(life -> life.getNodeId() == nodeId)
                .findAny()
                .orElse(GroupLives.Witnessed.getDefaultInstance());
    }

    /** The number of this life, as far as is known. */
    long life() {
        return life;
    }

    /** This life, as others store it. Reports name it from the start, since it may be counting on a witness that has forgotten it. */
    GroupLives.Witnessed own() {
        return GroupLives.Witnessed.newBuilder()
                .setNodeId(surroundings.selfId())
                .setNonce(nonce)
                .setLife(life)
                .build();
    }

    /** Takes the number of a life that joins without witnesses, whatever it has announced. */
    void becomeFirst() {
        life = FIRST_LIFE;
    }

    /** Takes what another node has stored. Says whether it knew another life of this replica, so that this one has a new number. */
    boolean learn(GroupMessage.Report report, long witnessId) {
        long selfId = surroundings.selfId();
        report.getLivesList().stream()
                .filter(other -> other.getNodeId() != selfId)
                .filter(other ->
                        other.getNodeId() == witnessId || Members.isMember(report.getMembers(), other.getNodeId()))
                .forEach(other -> store(log, other));
        GroupLives.Witnessed witnessed = find(report.getLivesList(), selfId);
        if (witnessed.getLife() < life) {
            return false;
        } else if (witnessed.getNonce() == nonce) {
            witnesses.add(witnessId);
            return false;
        }
        life = witnessed.getLife() + 1;
        witnesses.clear();
        return true;
    }

    boolean isWitnessedBy(long nodeId) {
        return witnesses.contains(nodeId);
    }

    /**
     * Whether the last life is closed, and a voter that any later one must have asked knows of none. A learner may leave
     * out one voter when it joins, so it needs two.
     */
    boolean isVouchedFor() {
        List<GroupMembers> history = membersSinceClosed();
        long selfId = surroundings.selfId();
        long vouchers = witnesses.stream()
                .filter(id -> history.stream()
                        .allMatch(members -> Members.isVoter(members, id) && Members.isMember(members, selfId)))
                .count();
        return life == log.lives().getClosedLife() + 1
                && !history.isEmpty()
                && vouchers >= (Members.isVoter(history.getLast(), selfId) ? 1 : 2);
    }

    /** Marks the life as having joined, before it promises anything. */
    void open() {
        log.setLives(log.lives().toBuilder()
                .setOpenLife(life)
                .setOpenRun(surroundings.sharedLog().run())
                .build());
    }

    /** Marks that the log holds all that the last life to join has promised. */
    void close() {
        log.setLives(log.lives().toBuilder()
                .setClosedLife(log.lives().getOpenLife())
                .setClosedMembersIndex(log.committedMembers().getIndex())
                .build());
    }

    /** Every set of members back to that of the last closed life, or none if the log does not reach it. */
    private List<GroupMembers> membersSinceClosed() {
        long closedIndex = log.lives().getClosedMembersIndex();
        List<GroupMembers> history = new ArrayList<>(List.of(log.effectiveMembers()));
        while (history.getLast().getIndex() > Math.max(closedIndex, log.baseIndex())) {
            history.add(log.membersAt(history.getLast().getIndex() - 1));
        }
        return !log.isBlank() && history.getLast().getIndex() == closedIndex ? history : List.of();
    }
}
