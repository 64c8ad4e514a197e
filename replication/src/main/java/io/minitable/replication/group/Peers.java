package io.minitable.replication.group;

import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Ticket;
import io.minitable.replication.arbiter.Arbiters;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.consensus.Ticker;
import io.minitable.replication.exchange.Outbox;
import io.minitable.replication.exchange.Rounds;
import io.minitable.replication.exchange.Surroundings;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in touch with the nodes that share a group with this one, and decides which of their messages may be acted on.
 *
 * <p>A peer that falls silent is <em>fenced</em>: the replicas store that, and nothing more is taken from it until the
 * node has spent its ticket. So a disk whose ticket is unspent holds all that was promised with the peers that it fences,
 * however old it is otherwise.
 */
final class Peers {
    private static final Logger LOGGER = LoggerFactory.getLogger(Peers.class);
    private static final int GREETING_TICKS = 3;
    private static final int FENCING_TICKS = 5;
    private static final int SUSPICION_TICKS = 14;
    private static final int SILENCE_TICKS = 20;
    private static final int SPENDING_TICKS = 100;

    private final Surroundings surroundings;
    private final Outbox outbox;
    private final Ticker ticker;
    private final Arbiters arbiters;
    private final Collection<? extends Replica<?>> replicas;
    private final Consumer<String> onRewound;
    private final Runnable onFence;

    /** When each peer was last heard from, or else first expected to be. */
    private final Map<Long, Long> heardTicks = new HashMap<>();

    private final Map<Long, RoundTicks> roundTicks = new HashMap<>();
    private final Map<Long, Distance> distances = new HashMap<>();
    private final Set<Long> fenced;
    private Map<Long, NodeRef> members = Map.of();
    private boolean membersAreStale = true;
    private long farthestNanos;
    private long wantedFloor;
    private long announcedFloor;
    private Ticket storedTicket;

    /** When the lifting of the fences began, or 0. */
    private long liftingTick;

    /** {@code onRewound} is given the name of a node that has seen this process at a later time. */
    Peers(
            Surroundings surroundings,
            Arbiters arbiters,
            Collection<? extends Replica<?>> replicas,
            Consumer<String> onRewound,
            Runnable onFence) {
        this.surroundings = surroundings;
        this.outbox = surroundings.outbox();
        this.fenced = outbox.fenced();
        this.ticker = surroundings.ticker();
        this.arbiters = arbiters;
        this.replicas = replicas;
        this.onRewound = onRewound;
        this.onFence = onFence;
        this.storedTicket = arbiters.ticket();
    }

    Arbiters arbiters() {
        return arbiters;
    }

    boolean isFenced(long nodeId) {
        return fenced.contains(nodeId);
    }

    boolean isSilent(long nodeId) {
        return ticker.since(heardTick(nodeId)) >= SILENCE_TICKS;
    }

    /** A batch may be late, and its sender long gone. Only a round trip shows when the peer was there. */
    private boolean isAnswering(long nodeId) {
        return !isSilent(nodeId) && ticker.since(roundTicks(nodeId).began()) < 2 * SILENCE_TICKS;
    }

    /** Says what a batch shows of its sender, or nothing if no part of it may be acted on. */
    Optional<Rounds.Finding> admit(GroupBatch batch) {
        long senderId = batch.getSender().getId();
        heardTicks.put(senderId, ticker.now());
        long round = outbox.rounds().with(senderId);
        Rounds.Finding finding = outbox.rounds().receive(batch);
        if (outbox.rounds().with(senderId) > round) {
            roundTicks.put(senderId, new RoundTicks(roundTicks(senderId).ended(), ticker.now()));
            long nowNanos = surroundings.environment().loop().nanoTime();
            distances.computeIfAbsent(senderId, _ -> new Distance(nowNanos)).endRound(batch.getBeat(), nowNanos);
        }
        if (finding == Rounds.Finding.REWOUND) {
            onRewound.accept(batch.getSender().getName());
        }
        if (finding != Rounds.Finding.IN_STEP
                && (batch.getMessagesCount() > 0 || !batch.getRaft().isEmpty())) {
            outbox.introduce(batch.getSender());
        }
        if (isFenced(senderId)) {
            beginLifting();
            return Optional.empty();
        }
        return finding == Rounds.Finding.IN_STEP || finding == Rounds.Finding.SENDER_BEHIND
                ? Optional.of(finding)
                : Optional.empty();
    }

    void notePulse(long senderId) {
        heardTicks.replace(senderId, ticker.now());
        if (!isFenced(senderId)) {
            surroundings.contacts().notePulse(senderId);
        }
    }

    void membersChanged() {
        membersAreStale = true;
    }

    boolean isMember(long nodeId) {
        return members.containsKey(nodeId);
    }

    /** The nodes that share a group with this one. */
    Collection<NodeRef> members() {
        return members.values();
    }

    /** The longest {@link Distance} of a member, as of the last tick. */
    long farthestNanos() {
        return farthestNanos;
    }

    /** Tells all members that the floor has reached this time, once that is synced. Call it again after each sync. */
    void announceFloor(long time) {
        wantedFloor = Math.max(wantedFloor, time);
        long reached = Math.min(wantedFloor, surroundings.sharedLog().syncedFloor());
        if (reached > announcedFloor) {
            announcedFloor = reached;
            members.values().forEach(member -> outbox.tellFloor(member, reached));
        }
    }

    /** Takes up a peer's floor. Within the reserve only that peer is told, so a node with a quick tick busies no more than its own peers. */
    void followFloor(NodeRef peer, long time) {
        surroundings.sharedLog().raiseFloor(time);
        if (time <= surroundings.sharedLog().syncedFloor()) {
            outbox.tellFloor(peer, time);
        } else {
            announceFloor(time);
        }
    }

    void tick(boolean anyRecovering) {
        arbiters.tick(anyRecovering);
        followTicket();
        if (membersAreStale) {
            membersAreStale = false;
            members = Members.others(
                    replicas.stream()
                            .map(replica -> replica.log().effectiveMembers())
                            .toList(),
                    surroundings.selfId());
        }
        distances.keySet().removeIf(id -> !isMember(id) || isSilent(id));
        farthestNanos =
                distances.values().stream().mapToLong(Distance::nanos).max().orElse(0);
        if (ticker.now() % GREETING_TICKS == 0) {
            outbox.greetNeglected(members.values());
        }
        if (ticker.now() % FENCING_TICKS != 0) {
            return;
        }
        if (liftingTick != 0) {
            if (ticker.since(liftingTick) > SPENDING_TICKS
                    && members.keySet().stream().allMatch(this::isAnswering)) {
                liftWithoutArbiters();
            }
        } else if (fenced.isEmpty() && arbiters.wantsOthers()) {
            arbiters.takeOthers();
        } else if (!members.keySet().containsAll(fenced) && (arbiters.haveAnsweredAfter(0) || arbiters.wantsOthers())) {
            beginLifting();
        } else {
            fenceTheSilent();
        }
    }

    /** A node that is cut off from its arbiters too fences nobody, since it could not take them back. */
    private void fenceTheSilent() {
        int before = fenced.size();
        if (members.keySet().stream().anyMatch(id -> !isFenced(id) && ticker.since(heardTick(id)) > SUSPICION_TICKS)) {
            arbiters.check();
        }
        for (NodeRef member : members.values()) {
            long id = member.getId();
            if (isSilent(id) && arbiters.haveAnsweredAfter(ticker.now() - 2 * FENCING_TICKS) && fenced.add(id)) {
                LOGGER.info("{} is silent, and is fenced until it is heard again", member.getName());
                onFence.run();
            }
        }
        if (fenced.size() > before) {
            store();
        }
    }

    private void beginLifting() {
        if (liftingTick == 0) {
            liftingTick = ticker.now();
            arbiters.spend(this::followTicket);
        }
    }

    private void followTicket() {
        if (liftingTick != 0 && !arbiters.isSpending()) {
            liftingTick = 0;
            fenced.removeIf(id -> !isSilent(id) || !members.containsKey(id));
        }
        if (!arbiters.ticket().equals(storedTicket)) {
            store();
        }
    }

    /** An incarnation that every member has stored makes all earlier disks old, fences and all. */
    private void liftWithoutArbiters() {
        LOGGER.warn("The arbiters do not answer, so the replicas rejoin in order to take back the fenced nodes");
        fenced.clear();
        liftingTick = 0;
        arbiters.takeOthers();
        List.copyOf(replicas).stream().filter(Replica::hasJoined).forEach(Replica::beginAgain);
    }

    private void store() {
        storedTicket = arbiters.ticket();
        replicas.stream()
                .filter(Replica::hasJoined)
                .forEach(replica -> replica.incarnation().storeFences());
    }

    private long heardTick(long nodeId) {
        return heardTicks.computeIfAbsent(nodeId, _ -> ticker.now());
    }

    private RoundTicks roundTicks(long nodeId) {
        return roundTicks.getOrDefault(nodeId, new RoundTicks(0, 0));
    }

    /** The last round trip that a peer has completed. */
    private record RoundTicks(long began, long ended) {}
}
