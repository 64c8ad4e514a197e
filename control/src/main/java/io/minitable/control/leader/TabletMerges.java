package io.minitable.control.leader;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.minitable.control.placement.MergePolicy;
import io.minitable.control.placement.Server;
import io.minitable.control.state.Goals;
import io.minitable.control.state.Restores;
import io.minitable.control.state.TableTablets;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.AbsorbTabletRequest;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.FreezeTabletRequest;
import io.minitable.protocol.FreezeTabletResponse;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.MergeKeys;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Futures;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges tablets into their left neighbours. The right one is frozen, and from then on the merge can only go forward: whichever
 * tablet ends where it starts is told to absorb it, by any leader of the controllers, until one has.
 */
final class TabletMerges {
    private static final Logger LOG = LoggerFactory.getLogger(TabletMerges.class);
    private static final int MAX_AT_ONCE = 64;

    /** A merge's rows go in one fetch and one entry while its keys wait, so no more begin on servers that have this much to move. */
    private static final long CROWDING_BYTES = 2 << 20;

    /** A merge of up to this size waits for no other. */
    private static final long SLIGHT_BYTES = 64 << 10;

    /** A merge that has not frozen its tablet by then is given up. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final TabletChanges changes;
    /** By the right tablet's id. */
    private final Map<Long, Deadline> underWay = new LinkedHashMap<>();

    /** The requests whose orders are being opened or dropped. */
    private final Set<Long> proposing = new HashSet<>();

    TabletMerges(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands, TabletChanges changes) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
        this.changes = changes;
    }

    /** Call it for each tablet of a round, in key order. */
    void visit(TableTablets table, TabletDescriptor right) {
        MergePolicy policy = term.settings().merges();
        long nowNanos = term.nowNanos();
        TabletStatus status = tablets.status(right.getTabletId());
        if (right.getFrozen()) {
            underWay.putIfAbsent(right.getTabletId(), new Deadline());
        } else if (status.staysSlight(policy, nowNanos)
                && policy.isWorthCopying(status.report().getBytes())
                && underWay.size() < MAX_AT_ONCE
                && !table.isPinned(TableTablets.startOf(right))
                && term.state()
                        .catalog()
                        .table(table.id())
                        .filter(Restores::isUnfinished)
                        .isEmpty()) {
            table.leftOf(right)
                    .filter(left -> isSlightWith(tablets.status(left.getTabletId()), status))
                    .filter(left -> changes.isIdle(left)
                            && changes.isIdle(right)
                            && obstacle(left, right).isEmpty()
                            && !isCrowded(left, right))
                    .ifPresent(_ -> begin(right, "size"));
        }
    }

    private boolean isSlightWith(TabletStatus left, TabletStatus right) {
        MergePolicy policy = term.settings().merges();
        long nowNanos = term.nowNanos();
        return left.staysSlight(policy, nowNanos)
                && left.apartUntil.hasPassed(nowNanos)
                && policy.isSlight(
                        left.report().getBytes() + right.report().getBytes(),
                        left.writesPerSecond(nowNanos) + right.writesPerSecond(nowNanos));
    }

    /** An operator's merge. A large tablet goes a part at a time, and once its order is open, also if the caller has left. */
    OperationResponse merge(OperationRequest order) {
        MergeKeys request = order.getMergeTablets();
        if (request.getKeys().getStart().isEmpty()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "the key is in the table's first tablet, so there is none before it to merge into",
                    "Pass a key of the next tablet. minitable.tablets shows where each starts.");
        }
        TableTablets table = term.directory()
                .table(request.getTableId())
                .filter(found -> !found.isRetired())
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("the table has been dropped or truncated"));
        boolean hasBegun = term.state().orders().isOpen(order.getRequestId())
                || term.state().resultOf(order.getRequestId()).isPresent();
        List<TabletDescriptor> rest = Goals.tabletsToMerge(table, request, hasBegun);
        if (rest.isEmpty()) {
            return Operation.done();
        }
        TabletDescriptor right = rest.getFirst();
        Optional<TabletDescriptor> left = table.leftOf(right).filter(_ -> !isUnderWay(right));
        if (left.isPresent()) {
            requireRoom(left.get(), rest);
            Optional<String> obstacle = obstacle(left.get(), right);
            if (obstacle.isPresent()) {
                return Operation.waiting(obstacle.get());
            }
            if (isCrowded(left.get(), right)) {
                return Operation.waiting("other merges are under way on the servers of tablet " + right.getTabletId());
            }
            if (hasBegun) {
                begin(right, "operator");
            }
        }
        if (!hasBegun && (left.isPresent() || isUnderWay(right))) {
            propose(order, ControlCommand.newBuilder().setOpenOrder(order));
        }
        return Operation.waiting("tablet " + right.getTabletId() + " is merging");
    }

    private void continueMerge(OperationRequest order) {
        try {
            var _ = merge(order);
        } catch (MinitableException refusal) {
            LOG.info("A merge ends unfinished: {}", refusal.getMessage());
            propose(order, ControlCommand.newBuilder().setDropOrderRequestId(order.getRequestId()));
        }
    }

    private void propose(OperationRequest order, ControlCommand.Builder command) {
        if (proposing.add(order.getRequestId())) {
            term.log()
                    .propose(command)
                    .whenComplete((_, _) -> proposing.remove(order.getRequestId()))
                    .thenRun(this::pursueAll);
        }
    }

    private void requireRoom(TabletDescriptor left, List<TabletDescriptor> rest) {
        long bytes = Stream.concat(Stream.of(left), rest.stream())
                .mapToLong(this::bytesOf)
                .sum();
        if (bytes > term.settings().splits().maxBytes()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "the merged tablet would have " + bytes + " bytes, and split again",
                    "Raise controller.split_bytes first.");
        }
    }

    boolean isUnderWay(TabletDescriptor right) {
        return right.getFrozen() || underWay.containsKey(right.getTabletId());
    }

    /** The right tablet's keys will wait for the left one, so both have to be sound. */
    private Optional<String> obstacle(TabletDescriptor left, TabletDescriptor right) {
        if (isUnderWay(left) || left.getEndVersion() > right.getVersion()) {
            return Optional.of("tablet " + left.getTabletId() + " cannot absorb its neighbour yet");
        }
        if (!tablets.status(right.getTabletId()).pinningUntil.hasPassed(term.nowNanos())) {
            return Optional.of("a split is pinning the start of tablet " + right.getTabletId());
        }
        return Stream.of(left, right)
                .filter(tablet -> tablets.leader(tablet).isEmpty()
                        || !tablets.troubles(tablet).isEmpty()
                        || tablets.isBehind(tablet)
                        || tablets.isChanging(tablet.getTabletId())
                        || tablets.status(tablet.getTabletId()).move != null
                        || tablet.getVotersList().stream()
                                .anyMatch(voter -> nodes.room(voter.getId()) == Server.Room.NONE))
                .findFirst()
                .map(tablet -> "tablet " + tablet.getTabletId() + " is not ready " + tablets.troubles(tablet));
    }

    private boolean isCrowded(TabletDescriptor left, TabletDescriptor right) {
        if (bytesToMove(right) <= SLIGHT_BYTES) {
            return false;
        }
        Set<Long> serverIds = serverIds(left, right);
        return underWay.keySet().stream()
                        .flatMap(id -> term.directory().tablet(id).stream())
                        .map(TabletEntry::getTablet)
                        .filter(other -> !Collections.disjoint(serverIds, busyServerIds(other)))
                        .mapToLong(this::bytesToMove)
                        .sum()
                >= CROWDING_BYTES;
    }

    /** The servers that the merge of this tablet keeps busy. One that waits for a lost tablet moves nothing. */
    private Set<Long> busyServerIds(TabletDescriptor right) {
        return term.directory()
                .table(right.getTableId())
                .flatMap(table -> table.leftOf(right))
                .filter(left -> 2 * votersUp(left) > left.getVotersCount() && votersUp(right) > 0)
                .map(left -> serverIds(left, right))
                .orElse(Set.of());
    }

    private long votersUp(TabletDescriptor tablet) {
        return tablet.getVotersList().stream()
                .filter(voter -> nodes.isUp(voter.getId()))
                .count();
    }

    /** A new leader reports no size at first, and busy links make new leaders. */
    private long bytesToMove(TabletDescriptor right) {
        return tablets.status(right.getTabletId()).report().getMeasured() ? bytesOf(right) : CROWDING_BYTES;
    }

    private static Set<Long> serverIds(TabletDescriptor left, TabletDescriptor right) {
        return Stream.concat(left.getVotersList().stream(), right.getVotersList().stream())
                .map(NodeRef::getId)
                .collect(toSet());
    }

    private long bytesOf(TabletDescriptor tablet) {
        return tablets.status(tablet.getTabletId()).report().getBytes();
    }

    private void begin(TabletDescriptor right, String reason) {
        LOG.info("Merging tablet {} into the one before it: {}", right.getTabletId(), reason);
        changes.count("merge_" + reason);
        underWay.computeIfAbsent(right.getTabletId(), _ -> new Deadline()).set(term.nowNanos(), PATIENCE);
        pursue(right.getTabletId());
    }

    /** Takes each merge a step further. The keys of a frozen tablet are waiting, so call it whenever the directory changes. */
    void pursueAll() {
        term.state().orders().all().stream()
                .filter(order -> order.hasMergeTablets() && !proposing.contains(order.getRequestId()))
                .toList()
                .forEach(this::continueMerge);
        if (!underWay.isEmpty()) {
            List.copyOf(underWay.keySet()).forEach(this::pursue);
        }
    }

    private void pursue(long rightId) {
        TabletDescriptor right =
                term.directory().tablet(rightId).map(TabletEntry::getTablet).orElse(null);
        TableTablets table = right == null
                ? null
                : term.directory().table(right.getTableId()).orElseThrow();
        if (right == null
                || table == null
                || table.isRetired()
                || (!right.getFrozen() && requireNonNull(underWay.get(rightId)).hasPassed(term.nowNanos()))) {
            underWay.remove(rightId);
            return;
        }
        table.leftOf(right)
                .filter(left -> right.getFrozen()
                        ? !left.getFrozen() && tablets.leader(left).isPresent()
                        : obstacle(left, right).isEmpty())
                .filter(_ -> right.getFrozen()
                        ? tablets.status(rightId).nextAbsorb.tryRenew(term.nowNanos(), TabletCommands.REPEAT_INTERVAL)
                        : tablets.status(rightId).nextFreeze.tryRenew(term.nowNanos(), TabletCommands.REPEAT_INTERVAL))
                .ifPresent(left -> {
                    changes.markBusy(left.getTabletId());
                    changes.markBusy(rightId);
                    if (right.getFrozen()) {
                        absorb(left, right);
                    } else {
                        freeze(left, right, tablets.leader(right).orElseThrow());
                    }
                });
    }

    /**
     * Each voter first makes its state durable. The merge destroys that state, and one from before a split would take its
     * share of the child with it.
     */
    private void freeze(TabletDescriptor left, TabletDescriptor right, NodeRef leader) {
        InspectReplicaRequest inspection = InspectReplicaRequest.newBuilder()
                .setTabletId(right.getTabletId())
                .setDurable(true)
                .build();
        FreezeTabletRequest request = FreezeTabletRequest.newBuilder()
                .setTabletId(right.getTabletId())
                .setKeys(right.getKeys())
                .setLeft(left)
                .build();
        Futures.all(right.getVotersList().stream()
                        .map(voter -> commands.ask(voter, TabletAdminMethods.INSPECT, inspection))
                        .toList())
                .thenCompose(answers -> answers.stream()
                                .allMatch(answer -> answer.filter(
                                                held -> held.getTablet().getVersion() >= right.getVersion())
                                        .isPresent())
                        ? commands.ask(leader, TabletAdminMethods.FREEZE, request)
                        : CompletableFuture.completedFuture(Optional.<FreezeTabletResponse>empty()))
                .thenAccept(answer -> answer.ifPresent(response -> {
                    if (response.getCutKey().isEmpty()) {
                        tablets.learn(response.getTablet());
                    } else {
                        changes.split(right, leader, response.getCutKey(), TabletChanges.Cause.MERGE);
                    }
                }));
    }

    /** Any replica that has frozen has all of it, so the right tablet needs no leader any more. */
    private void absorb(TabletDescriptor left, TabletDescriptor right) {
        List<NodeRef> holders = right.getVotersList().stream()
                .filter(voter -> nodes.isUp(voter.getId()))
                .toList();
        if (holders.isEmpty()) {
            return;
        }
        NodeRef source = tablets.leader(right)
                .orElseGet(() -> holders.get(term.environment().random().nextInt(holders.size())));
        AbsorbTabletRequest request = AbsorbTabletRequest.newBuilder()
                .setTabletId(left.getTabletId())
                .setFrozenTabletId(right.getTabletId())
                .setSource(source)
                .build();
        commands.send(tablets.leader(left).orElseThrow(), TabletAdminMethods.ABSORB, request)
                .thenAccept(merged -> merged.ifPresent(tablets::learn));
    }
}
