package io.minitable.control.leader;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.minitable.control.placement.Move;
import io.minitable.control.placement.Server.Liveness;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ExpectReplicaRequest;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SetReplicasRequest;
import io.minitable.protocol.SplitTabletRequest;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TransferLeaderRequest;
import io.minitable.replication.consensus.Members;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out moves, splits and handovers, whether placement or an operator decided on them. */
final class TabletChanges {
    private static final Logger LOG = LoggerFactory.getLogger(TabletChanges.class);
    private static final Duration REST_AFTER_MOVE = Duration.ofSeconds(10);
    private static final Duration REST_AFTER_OPERATOR = Duration.ofMinutes(10);
    private static final Duration REST_AFTER_LOAD = Duration.ofMinutes(10);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
    private static final Duration UNREADY_FOR = Duration.ofSeconds(5);

    private final Map<Long, Long> unreadyAtNanos = new HashMap<>();
    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final Set<Long> moving = new LinkedHashSet<>();

    TabletChanges(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
    }

    /** Replaces any move that is under way. */
    void move(TabletDescriptor tablet, Move move) {
        TabletStatus status = tablets.status(tablet.getTabletId());
        status.move = move;
        status.nextCommand.clear();
        moving.add(tablet.getTabletId());
        LOG.info(
                "Moving tablet {} from {} to {}: {}",
                tablet.getTabletId(),
                names(tablet.getVotersList()),
                names(nodes.refs(move.replicas())),
                move.reason());
        count("move_" + move.reason().name().toLowerCase(Locale.ROOT));
        pursue(tablet.getTabletId());
    }

    void pursueMoves() {
        List.copyOf(moving).forEach(this::pursue);
    }

    private void pursue(long tabletId) {
        TabletStatus status = tablets.status(tabletId);
        Move move = status.move;
        TabletDescriptor tablet =
                term.directory().tablet(tabletId).map(TabletEntry::getTablet).orElse(null);
        if (move == null || tablet == null || isRetired(tablet)) {
            end(tabletId);
        } else if (isHopeless(tablet, move)) {
            // Its leader would otherwise add the target, if that came back at once.
            tablets.leader(tablet)
                    .filter(_ -> !isHalfMoved(tablet, term.settings()))
                    .ifPresent(leader -> sendReplicas(leader, tabletId, tablet.getVotersList()));
            end(tabletId);
        } else if (hasArrived(tablet, move)) {
            status.pinnedUntil.set(
                    term.nowNanos(), move.reason() == Move.Reason.OPERATOR ? REST_AFTER_OPERATOR : REST_AFTER_MOVE);
            end(tabletId);
        } else {
            tablets.leader(tablet)
                    .filter(_ -> status.nextCommand.tryRenew(term.nowNanos(), TabletCommands.REPEAT_INTERVAL))
                    .ifPresent(leader -> {
                        announce(tablet, leader, move);
                        sendReplicas(leader, tabletId, nodes.refs(move.replicas()));
                    });
        }
    }

    /** A target may have seen the tablet leave or end in a history that is lost, and would then take no invitation. */
    private void announce(TabletDescriptor tablet, NodeRef leader, Move move) {
        ExpectReplicaRequest request = ExpectReplicaRequest.newBuilder()
                .setTabletId(tablet.getTabletId())
                .setLeader(leader)
                .build();
        nodes.refs(move.replicas()).stream()
                .filter(node ->
                        tablets.replica(node.getId(), tablet.getTabletId()).isEmpty())
                .forEach(node -> {
                    var _ = commands.ask(node, TabletAdminMethods.EXPECT, request);
                });
    }

    /** Its move would only delay the seal that a drop or truncation waits for. */
    private boolean isRetired(TabletDescriptor tablet) {
        return term.directory().table(tablet.getTableId()).orElseThrow().isRetired();
    }

    private void sendReplicas(NodeRef leader, long tabletId, List<NodeRef> voters) {
        commands.send(
                leader,
                TabletAdminMethods.SET_REPLICAS,
                SetReplicasRequest.newBuilder()
                        .setTabletId(tabletId)
                        .addAllVoters(voters)
                        .build());
    }

    private static boolean hasArrived(TabletDescriptor tablet, Move move) {
        return tablet.getLearnersCount() == 0
                && tablet.getVotersCount() == move.replicas().size()
                && NodeTracker.ids(tablet.getVotersList()).containsAll(move.replicas());
    }

    /** A target that is down is given up at once, and a voter that should stay once it is gone. */
    private boolean isHopeless(TabletDescriptor tablet, Move move) {
        List<Long> voters = NodeTracker.ids(tablet.getVotersList());
        return move.replicas().stream()
                .anyMatch(id -> voters.contains(id) ? nodes.liveness(id) == Liveness.GONE : !nodes.isUp(id));
    }

    private void end(long tabletId) {
        tablets.status(tabletId).move = null;
        moving.remove(tabletId);
    }

    /** Whether the members are those of a step in the middle of a move. */
    static boolean isHalfMoved(TabletDescriptor tablet, ControlSettings settings) {
        return tablet.getLearnersCount() > 0 || hasSpareVoter(tablet, settings);
    }

    static boolean hasSpareVoter(TabletDescriptor tablet, ControlSettings settings) {
        return tablet.getVotersCount() > Members.MAX_VOTERS || tablet.getVotersCount() == settings.tabletReplicas() + 1;
    }

    /** Finishes or undoes a move that was given up, or begun under another leader of the controllers. */
    void settle(TabletDescriptor tablet) {
        List<Long> wanted = Stream.concat(
                        NodeTracker.ids(tablet.getVotersList()).stream()
                                .filter(id -> nodes.liveness(id) != Liveness.GONE),
                        NodeTracker.ids(tablet.getLearnersList()).stream().filter(nodes::isUp))
                .sorted(Comparator.comparing(id -> !nodes.isUp(id)))
                .limit(term.settings().tabletReplicas())
                .toList();
        if (wanted.size() == term.settings().tabletReplicas()) {
            move(tablet, new Move(tablet.getTabletId(), wanted, Move.Reason.REPAIR));
        }
    }

    /** Why a tablet splits. */
    enum Cause {
        SIZE,
        LOAD,
        OPERATOR,
        /** So that its first keys fit in one entry of its left neighbour's log. */
        MERGE
    }

    /** Whether nothing is under way with it. */
    boolean isIdle(TabletDescriptor tablet) {
        TabletStatus status = tablets.status(tablet.getTabletId());
        return status.move == null
                && status.busyUntil.hasPassed(term.nowNanos())
                && !tablets.isChanging(tablet.getTabletId());
    }

    void markBusy(long tabletId) {
        tablets.status(tabletId).busyUntil.set(term.nowNanos(), SETTLING_TIME);
    }

    /** Keeps the tablet from merging into its left neighbour by itself. */
    void pinStart(TabletDescriptor tablet) {
        Deadline pinning = tablets.status(tablet.getTabletId()).pinningUntil;
        pinning.set(term.nowNanos(), SETTLING_TIME);
        term.log()
                .propose(ControlCommand.newBuilder()
                        .setPlanSplit(ControlCommand.PlanSplit.newBuilder()
                                .setTabletId(tablet.getTabletId())
                                .setKey(tablet.getKeys().getStart())
                                .setPinned(true)))
                .thenRun(pinning::clear);
    }

    void split(TabletDescriptor tablet, NodeRef leader, ByteString key, Cause cause) {
        String reason = cause.name().toLowerCase(Locale.ROOT);
        if (cause == Cause.LOAD) {
            tablets.status(tablet.getTabletId()).apartUntil.set(term.nowNanos(), REST_AFTER_LOAD);
        }
        long tabletId = tablet.getTabletId();
        markBusy(tabletId);
        LOG.info("Splitting tablet {}: {}", tabletId, reason);
        count("split_" + reason);
        term.log()
                .propose(ControlCommand.newBuilder()
                        .setPlanSplit(ControlCommand.PlanSplit.newBuilder()
                                .setTabletId(tabletId)
                                .setKey(key)
                                .setPinned(cause == Cause.OPERATOR)
                                .setFirstNewId(nodes.firstNewId(tablet.getVotersList()))))
                .thenCompose(planned -> commands.send(
                        leader,
                        TabletAdminMethods.SPLIT,
                        SplitTabletRequest.newBuilder()
                                .setTabletId(tabletId)
                                .setChildId(planned.getId())
                                .setVersion(tablet.getVersion())
                                .setKey(key)
                                .build()))
                .thenAccept(parent -> parent.ifPresent(tablets::learn));
    }

    /** Asks the successor first. One that has just died or just come back counts as up, and seems short of leaders. */
    void handOver(TabletDescriptor tablet, NodeRef leader, NodeRef successor) {
        long tabletId = tablet.getTabletId();
        markBusy(tabletId);
        commands.ask(
                        successor,
                        TabletAdminMethods.INSPECT,
                        InspectReplicaRequest.newBuilder().setTabletId(tabletId).build())
                .thenAccept(answer -> {
                    if (answer.filter(replica -> replica.getHasData() && !replica.getWarmingUp())
                            .isPresent()) {
                        count("handover");
                        tablets.status(tabletId).successorId = successor.getId();
                        commands.send(
                                leader,
                                TabletAdminMethods.TRANSFER_LEADER,
                                TransferLeaderRequest.newBuilder()
                                        .setTabletId(tabletId)
                                        .setTo(successor)
                                        .build());
                    } else {
                        unreadyAtNanos.put(successor.getId(), term.nowNanos());
                    }
                });
    }

    /** The servers that have just turned down a handover. */
    Set<Long> unreadyIds() {
        unreadyAtNanos.values().removeIf(nanos -> term.nowNanos() - nanos > UNREADY_FOR.toNanos());
        return Set.copyOf(unreadyAtNanos.keySet());
    }

    void count(String kind) {
        Counter.builder("minitable.control.decisions")
                .description("Splits, merges, moves and handovers of leadership begun, by reason")
                .tag("kind", kind)
                .register(term.environment().meters())
                .increment();
    }

    static List<String> names(List<NodeRef> nodes) {
        return nodes.stream().map(NodeRef::getName).toList();
    }
}
