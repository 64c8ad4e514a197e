package io.minitable.replication.group;

import io.minitable.protocol.GroupLives;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Ticket;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.exchange.Surroundings;
import io.minitable.replication.log.GroupLog;
import io.minitable.replication.log.LogEnd;
import io.minitable.replication.rejoin.Rejoin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A replica from one start to the next. It gives {@link Rejoin} its facts, and stores those that the next one needs. */
final class Incarnation {
    private final Surroundings surroundings;
    private final Peers peers;
    private final GroupLog log;
    private final Ticket pastTicket;
    private final long pastMembersIndex;
    private final long recoveredIndex;
    private Rejoin rejoin;

    /** Whether the group is known to be younger than this process. That may be learned late. */
    private BooleanSupplier first = () -> false;

    /** No earlier incarnation can have applied an entry after this index. Unknown until this one has joined. */
    private long newAfterIndex = Long.MAX_VALUE;

    Incarnation(Surroundings surroundings, Peers peers, GroupLog log) {
        this.surroundings = surroundings;
        this.peers = peers;
        this.log = log;
        if (!log.isBlank()
                && surroundings.sharedLog().holdsAllOf(log.incarnations().getOpenedRun())) {
            close();
        }
        GroupLives stored = log.incarnations();
        boolean whole = stored.getClosed() == stored.getOpened();
        this.pastTicket = stored.getTicket();
        this.pastMembersIndex =
                whole ? stored.getClosedMembersIndex() : log.committedMembers().getIndex();
        this.recoveredIndex = log.lastIndex();
        this.rejoin = Rejoin.begin(
                surroundings.environment().random().nextLong(),
                new Rejoin.Past(
                        stored.getOpened(),
                        whole,
                        Set.copyOf(stored.getFencedIdsList()),
                        pastTicket.getArbitersCount() == 0 ? Rejoin.Ticket.NONE : Rejoin.Ticket.NOT_WON));
    }

    long nonce() {
        return rejoin.nonce();
    }

    long number() {
        return rejoin.incarnation();
    }

    /** Reports name it from the start, since it may be counting on a member that has forgotten it. */
    GroupLives.Known asKnown() {
        return KnownIncarnations.of(surroundings.selfId(), number(), nonce());
    }

    boolean isFirst() {
        return first.getAsBoolean();
    }

    /** Takes the number that only a first incarnation may have, so that no member stores a higher one in vain. */
    void numberAsFirst() {
        rejoin = new Rejoin(nonce(), Rejoin.FIRST, rejoin.past(), Map.of());
    }

    /** Adds a way to learn that the node has never had a replica of the group before. */
    void countAsFirstIf(BooleanSupplier evidence) {
        BooleanSupplier earlier = first;
        first = () -> earlier.getAsBoolean() || evidence.getAsBoolean();
    }

    /** Whether no earlier incarnation can have applied this entry. */
    boolean isFirstToApply(long index) {
        return index > newAfterIndex;
    }

    /** Takes a report that answers this incarnation. Says whether that has given it a new number. */
    boolean hear(long memberId, GroupMessage.Report report) {
        KnownIncarnations.takeOver(log, report, memberId, surroundings.selfId());
        GroupLives.Known stored = KnownIncarnations.find(report.getIncarnationsList(), surroundings.selfId());
        long before = rejoin.incarnation();
        rejoin = rejoin.hear(
                memberId,
                new Rejoin.Report(
                        new LogEnd(report.getLastTerm(), report.getLastIndex()),
                        report.getDamaged(),
                        stored.getIncarnation(),
                        stored.getNonce()));
        return rejoin.incarnation() != before;
    }

    List<NodeRef> waitingFor() {
        List<Long> ids = current().waitingFor(view());
        return others().values().stream()
                .filter(member -> ids.contains(member.getId()))
                .toList();
    }

    /** Stores that it has joined, before it promises anything. Says what stood in for a member's log, if anything did. */
    Optional<Event> open() {
        Rejoin.View view = view();
        Optional<Event> reason = Optional.of(
                        switch (view.origin()) {
                            case NEW_GROUP -> Event.JOINED_AS_NEW;
                            case NEW_LEARNER -> Event.JOINED_AS_LEARNER;
                            case UNKNOWN -> Event.JOINED_AS_VOUCHED_FOR;
                        })
                .filter(_ -> rejoin.leavesOut(view));
        if (reason.equals(Optional.of(Event.JOINED_AS_NEW))) {
            newAfterIndex = 0;
        } else {
            boolean hasAllOfItsPast = reason.equals(Optional.of(Event.JOINED_AS_VOUCHED_FOR))
                    && rejoin.past().whole();
            newAfterIndex = hasAllOfItsPast ? recoveredIndex : log.lastIndex();
        }
        log.damage().clear();
        log.setIncarnations(withFences(log.incarnations().toBuilder()
                .setOpened(number())
                .setOpenedRun(surroundings.sharedLog().run())));
        return reason;
    }

    /** Stores the node's present ticket and fences, if they have changed. */
    void storeFences() {
        GroupLives changed = withFences(log.incarnations().toBuilder());
        if (!changed.equals(log.incarnations())) {
            log.setIncarnations(changed);
        }
    }

    /** Stores that the log holds all that the last incarnation to join has promised. */
    void close() {
        log.setIncarnations(log.incarnations().toBuilder()
                .setClosed(log.incarnations().getOpened())
                .setClosedMembersIndex(log.committedMembers().getIndex())
                .build());
    }

    /** Stores that the disk vouches for no promise, since those of the history that went on were made with another. */
    void disown() {
        log.setIncarnations(log.incarnations().toBuilder()
                .setClosed(-1)
                .clearOpenedRun()
                .clearFencedIds()
                .build());
    }

    private GroupLives withFences(GroupLives.Builder stored) {
        return stored.setTicket(peers.arbiters().ticket())
                .clearFencedIds()
                .addAllFencedIds(
                        others().keySet().stream().filter(peers::isFenced).toList())
                .build();
    }

    private Rejoin current() {
        peers.arbiters().outcomeOf(pastTicket).ifPresent(won -> rejoin = rejoin.winTicket(won.seenFurther()));
        return rejoin;
    }

    private Rejoin.View view() {
        long selfId = surroundings.selfId();
        List<GroupMembers> history = membersSincePast();
        boolean stayed = !history.isEmpty() && history.stream().allMatch(members -> Members.isMember(members, selfId));
        List<Rejoin.Member> members = others().values().stream()
                .map(node -> new Rejoin.Member(
                        node.getId(),
                        Members.isVoter(log.committedMembers(), node.getId()),
                        stayed && history.stream().allMatch(set -> Members.isVoter(set, node.getId())),
                        peers.isSilent(node.getId()),
                        surroundings.outbox().isReplaced(node)))
                .toList();
        return new Rejoin.View(
                log.end(), loss(), origin(), stayed && Members.isVoter(history.getLast(), selfId), members);
    }

    private Rejoin.Loss loss() {
        if (log.damage().includesCommitted()) {
            return Rejoin.Loss.COMMITTED_ENTRIES;
        }
        return log.damage().exists() ? Rejoin.Loss.ENTRIES : Rejoin.Loss.NONE;
    }

    private Rejoin.Origin origin() {
        long selfId = surroundings.selfId();
        GroupMembers committed = log.committedMembers();
        if (!Members.isMember(log.effectiveMembers(), selfId)) {
            return Rejoin.Origin.UNKNOWN;
        } else if (isFirst() && Members.isVoter(committed, selfId)) {
            return Rejoin.Origin.NEW_GROUP;
        }
        boolean admitted = Members.contains(committed.getLearnersList(), selfId)
                && committed.getLearnerRun() == surroundings.outbox().rounds().run();
        return admitted ? Rejoin.Origin.NEW_LEARNER : Rejoin.Origin.UNKNOWN;
    }

    /** While a change of members is open, either set may have gone on; and a learner may have been promoted. */
    private Map<Long, NodeRef> others() {
        return Members.others(List.of(log.committedMembers(), log.effectiveMembers()), surroundings.selfId());
    }

    /** Every set of members back to that of the past incarnation, or none if the log does not reach it. */
    private List<GroupMembers> membersSincePast() {
        if (log.isBlank()) {
            return List.of();
        }
        List<GroupMembers> history = new ArrayList<>(List.of(log.effectiveMembers()));
        while (history.getLast().getIndex() > Math.max(pastMembersIndex, log.baseIndex())) {
            history.add(log.membersAt(history.getLast().getIndex() - 1));
        }
        return history.getLast().getIndex() == pastMembersIndex ? history : List.of();
    }
}
