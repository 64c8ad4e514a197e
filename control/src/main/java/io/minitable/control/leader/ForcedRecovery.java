package io.minitable.control.leader;

import io.minitable.control.agent.ServingLease;
import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.ForceRequest;
import io.minitable.protocol.JavaClient;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a tablet that cannot go on safely, at the price of what only its lost replicas had. The tablet is given up,
 * and one with a new id takes its keys. That is made from the survivor with the most complete log, and repair adds the
 * other replicas. With no survivor it is empty, if the operator accepts that.
 *
 * <p>The catalog says which tablets were given up. The force is done once every node and Java client in reach has it, and the
 * {@link ServingLease} of the other servers has run out.
 */
final class ForcedRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedRecovery.class);

    /** An election or a restart ends within this, so a tablet that is leaderless for longer is stuck. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** With room for clocks that run at different rates. */
    private static final long LEASE_NANOS = ServingLease.LENGTH.toNanos() * 101 / 100;

    private final Term term;
    private final NodeTracker nodes;
    private final JavaClients clients;
    private final Shunning shunning;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final PlacementDriver placement;
    private final CatalogOperations catalog;
    private final TableLifecycle lifecycle;
    private final ByRequest<Attempt> attempts = new ByRequest<>();

    /** Forces are planned one at a time, since each changes which tablets the next must spare. */
    private CompletableFuture<?> lastTurn = Futures.done();

    /** One request for one tablet. */
    private static final class Attempt {
        final long tabletId;

        /** The request whose result answers it: its own, or that of another which gave the tablet up meanwhile. */
        long requestId;

        final Deadline notBefore = new Deadline();

        /** Since when it has been due. */
        OptionalLong dueNanos = OptionalLong.empty();

        /** A version of the catalog that tells of the force, or 0. */
        long catalogVersion;

        /** Since when all in reach have had that version. */
        OptionalLong spreadNanos = OptionalLong.empty();

        /** The tablet, and the children that were found to go with it. */
        final Set<Long> shunnedIds = new LinkedHashSet<>();

        /** Whether its old replicas may run on. A new leader does not know. */
        boolean mayLeaveAMajority = true;

        /** A drained one may be forgotten before the force is done. */
        final Set<String> unreachedGateways = new LinkedHashSet<>();

        /** The operator has been told that nothing was changed, so a late copy of the request must change nothing. */
        @Nullable
        MinitableException refusal;

        Attempt(long requestId, long tabletId) {
            this.tabletId = tabletId;
            this.requestId = requestId;
            shunnedIds.add(tabletId);
        }
    }

    ForcedRecovery(
            Term term,
            NodeTracker nodes,
            JavaClients clients,
            Shunning shunning,
            TabletTracker tablets,
            TabletCommands commands,
            PlacementDriver placement,
            CatalogOperations catalog,
            TableLifecycle lifecycle) {
        this.term = term;
        this.nodes = nodes;
        this.clients = clients;
        this.shunning = shunning;
        this.tablets = tablets;
        this.commands = commands;
        this.placement = placement;
        this.catalog = catalog;
        this.lifecycle = lifecycle;
    }

    CompletableFuture<Operation> begin(long requestId, ForceRequest request) {
        Attempt attempt = attempts.of(requestId, () -> newAttempt(requestId, request.getTabletId()));
        if (isDecided(attempt)) {
            return Operation.of(progress(attempt));
        }
        var _ = term.directory().requireTablet(attempt.tabletId);
        if (attempt.refusal != null) {
            throw attempt.refusal;
        }
        if (!attempt.notBefore.hasPassed(term.nowNanos()) || awaitsFreshWord(attempt)) {
            return Operation.of(progress(attempt));
        }
        attempt.notBefore.set(term.nowNanos(), PATIENCE);
        attempt.dueNanos = OptionalLong.empty();
        CompletableFuture<Void> turn = lastTurn.thenCompose(_ -> take(attempt, request.getAcceptEmpty()));
        lastTurn = turn.exceptionallyCompose(_ -> Futures.done());
        return turn.thenApply(_ -> progress(attempt));
    }

    /** A gateway or client that was cut off a moment ago still counts as heard, so each has to be heard once more, or fall silent. */
    private boolean awaitsFreshWord(Attempt attempt) {
        long dueNanos = attempt.dueNanos.orElse(term.nowNanos());
        attempt.dueNanos = OptionalLong.of(dueNanos);
        boolean hasLeader = tablets.leader(
                        term.directory().requireTablet(attempt.tabletId).getTablet())
                .isPresent();
        Set<Long> shunnedIds = hasLeader ? Set.of() : attempt.shunnedIds;
        shunning.begin(shunnedIds);
        return !clients.shun(shunnedIds)
                || term.state().nodes().withRole(NodeRole.GATEWAY).stream()
                        .mapToLong(gateway -> NodeRegistry.refOf(gateway).getId())
                        .anyMatch(id -> nodes.isHeard(id)
                                && (!nodes.wasHeardSince(id, dueNanos) || shunning.awaitsPromiseOf(id, shunnedIds)));
    }

    private boolean isDecided(Attempt attempt) {
        return term.state().resultOf(attempt.requestId).isPresent();
    }

    private CompletableFuture<Void> take(Attempt attempt, boolean acceptEmpty) {
        if (isDecided(attempt)) {
            return Futures.done();
        }
        if (attempt.refusal != null) {
            throw attempt.refusal;
        }
        return Futures.done()
                .thenCompose(_ -> force(attempt, term.directory().requireTablet(attempt.tabletId), acceptEmpty))
                .whenComplete((_, failure) -> {
                    if (failure != null && MinitableException.from(failure).is(SqlState.NOT_IN_PREREQUISITE_STATE)) {
                        attempt.refusal = MinitableException.from(failure);
                        shunning.end(attempt.shunnedIds);
                    }
                })
                .thenRun(() -> attempts.all().stream()
                        .filter(other -> other.tabletId == attempt.tabletId && other.refusal == null)
                        .filter(other -> !isDecided(other))
                        .forEach(other -> other.requestId = attempt.requestId));
    }

    private CompletableFuture<ControlResult> force(Attempt attempt, TabletEntry entry, boolean acceptEmpty) {
        long requestId = attempt.requestId;
        long tabletId = entry.getTablet().getTabletId();
        TableTablets table =
                term.directory().table(entry.getTablet().getTableId()).orElseThrow();
        boolean hasLeader = tablets.leader(entry.getTablet()).isPresent();
        if (hasLeader && !(acceptEmpty && table.isFollowedByGap(entry.getTablet()))) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "tablet " + tabletId + " has a leader, so there is nothing to force",
                    "Lost replicas of a tablet that still has its majority are replaced by themselves.");
        }
        // Learners and former members count too, and so do the replicas that it was to be made from.
        // Outdated replicas of other tablets may have its rows.
        LongPredicate isOwn = id -> id == tabletId || id == entry.getPredecessorId();
        return commands.inspect(
                        nodes,
                        tablets,
                        replica -> isOwn.test(replica.getTabletId())
                                || (replica.getTableId() == table.id()
                                        && term.directory()
                                                .tablet(replica.getTabletId())
                                                .map(TabletEntry::getTablet)
                                                .filter(other -> !tablets.isBehind(other)
                                                        && replica.getVersion() >= other.getVersion())
                                                .isEmpty()
                                        && !table.hasAbandoned(replica.getTabletId())))
                .thenCompose(found -> hasLeader
                        ? fillGap(table, entry.getTablet(), found)
                        : plan(table, entry.getTablet(), isOwn, found, acceptEmpty))
                .thenCompose(command -> {
                    List<TabletEntry> givenUp = givenUpBy(entry, command);
                    attempt.mayLeaveAMajority = CatalogSpread.withMajorityAmong(givenUp, this::mayRunUnheard)
                            .isPresent();
                    if (attempt.mayLeaveAMajority) {
                        requireNoClientBeyondReach(entry);
                        requireShunned(attempt, givenUp);
                    }
                    LOG.warn("Forced by an operator: {}", command.getNotice());
                    return term.log()
                            .propose(ControlCommand.newBuilder()
                                    .setForceTablet(
                                            command.setRequestId(requestId).setTabletId(tabletId)));
                })
                // The survivor may know of a child, whose reports were passed over while its parent had the keys.
                .whenComplete((_, _) -> tablets.askForFullReports());
    }

    /** What is left of the tablets that it or its children have absorbed stands in for any keys that its own survivor lacks. */
    private CompletableFuture<ControlCommand.ForceTablet.Builder> plan(
            TableTablets table,
            TabletDescriptor tablet,
            LongPredicate isOwn,
            List<TabletCommands.Found> found,
            boolean acceptEmpty) {
        Survivors survivors = new Survivors(term, found);
        List<TabletCommands.Found> bestFirst = survivors.bestFirst();
        Set<Long> seenIds = new HashSet<>();
        List<TabletCommands.Found> absorbed = bestFirst.stream()
                .filter(each -> term.directory()
                                .tablet(each.tablet().getTabletId())
                                .isEmpty()
                        && TableTablets.hasAbsorbed(/* tablet= */ heir(table, each), /* other= */ each.tablet()))
                .filter(each -> !isOwn.test(each.tablet().getTabletId())
                        && seenIds.add(each.tablet().getTabletId()))
                .toList();
        return Stream.concat(
                        bestFirst.stream()
                                .filter(each -> isOwn.test(each.tablet().getTabletId())),
                        absorbed.stream()
                                .filter(each ->
                                        TableTablets.startOf(each.tablet()).equals(TableTablets.startOf(tablet))))
                .findFirst()
                .map(survivor -> CompletableFuture.completedFuture(
                        fromSurvivor(tablet, survivor, survivors.completeUntil(survivor))))
                .orElseGet(() -> fromNothing(table, tablet, found, acceptEmpty))
                .thenApply(command -> spare(
                        table,
                        tablet,
                        command.addAllAbsorbed(absorbed.stream()
                                .map(each -> survivor(each, survivors.completeUntil(each)))
                                .toList())));
    }

    /** A child that has a replica of its own has all that a survivor from before its split has of its keys, and more. */
    private ControlCommand.ForceTablet.Builder spare(
            TableTablets table, TabletDescriptor forced, ControlCommand.ForceTablet.Builder command) {
        if (!command.hasSurvivor()) {
            return command;
        }
        List<Long> sparedIds = Stream.concat(Stream.of(command.getSurvivor()), command.getAbsorbedList().stream())
                .map(ControlCommand.Survivor::getTablet)
                .flatMap(held -> table.overlapping(Messages.range(held.getKeys())).stream()
                        .filter(other -> !TableTablets.hasAbsorbed(held, other.getTablet())))
                .filter(other -> tablets.isHeld(other.getTablet().getTabletId())
                        || (other.getPredecessorId()
                                        != command.getSurvivor().getTablet().getTabletId()
                                && tablets.isHeld(other.getPredecessorId())))
                .map(other -> other.getTablet().getTabletId())
                .filter(id -> id != forced.getTabletId())
                .distinct()
                .toList();
        return sparedIds.isEmpty()
                ? command
                : command.addAllSparedTabletIds(sparedIds)
                        .setNotice(command.getNotice()
                                + "; these tablets have later replicas of their own, and keep their keys: "
                                + sparedIds);
    }

    /** The keys after a tablet may be in a child that the controllers never heard of. One that has a replica is listed by now, or soon. */
    private CompletableFuture<ControlCommand.ForceTablet.Builder> fillGap(
            TableTablets table, TabletDescriptor tablet, List<TabletCommands.Found> found) {
        Key start = Key.from(tablet.getKeys().getEnd());
        if (tablets.isBehind(tablet) || found.stream().anyMatch(each -> table.isInGap(each.tablet()))) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a server has a replica of the keys after tablet " + tablet.getTabletId(),
                    "Wait until minitable.tablets lists it.");
        }
        return emptyTablet("no replica of the keys from (" + start
                        + ") to the next tablet is left; their rows are lost, and an empty tablet takes them")
                .thenApply(command -> command.setFillsGap(true));
    }

    /**
     * Writes need no controllers, so a majority that is only cut off may go on serving a gateway or a Java client on its side, which cannot tell that
     * from a failure of the controllers. Only the operator can know that it has stopped, and says so by draining it.
     */
    private void requireNoClientBeyondReach(TabletEntry entry) {
        List<String> gateways = TabletChanges.names(nodes.unaccountedGateways());
        if (!gateways.isEmpty()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "%s may be cut off together with most replicas of tablet %d, and would then go on using them"
                            .formatted(
                                    String.join(", ", gateways),
                                    entry.getTablet().getTabletId()),
                    ("Bring each back. Or stop it, say so with CALL minitable.drain_node('%s'), and force again."
                                    + " That counts even if the node's replicas cannot move.")
                            .formatted(gateways.getFirst()));
        }
        if (!clients.silent().isEmpty()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "these Java clients may be cut off together with most replicas of tablet %d, and would then go on using them: %s"
                            .formatted(entry.getTablet().getTabletId(), JavaClients.names(clients.silent())),
                    "Bring them back. Or stop them, say so with CALL minitable.drain_node('" + JavaClients.NAME
                            + "'), and force again.");
        }
    }

    /** Only the plan shows which children go with the tablet, so it is made again once clients keep off those too. */
    private void requireShunned(Attempt attempt, List<TabletEntry> givenUp) {
        if (attempt.shunnedIds.addAll(
                givenUp.stream().map(each -> each.getTablet().getTabletId()).toList())) {
            attempt.notBefore.clear();
            throw term.tryAgain();
        }
    }

    private List<TabletEntry> givenUpBy(TabletEntry entry, ControlCommand.ForceTablet.Builder command) {
        TableTablets table =
                term.directory().table(entry.getTablet().getTableId()).orElseThrow();
        List<TabletEntry> givenUp = new ArrayList<>(List.of(entry));
        if (command.hasSurvivor()) {
            table.coveredBy(command.getSurvivor().getTablet()).stream()
                    .filter(child -> !command.getSparedTabletIdsList().contains(child.getTabletId()))
                    .forEach(child -> givenUp.add(term.directory().requireTablet(child.getTabletId())));
        }
        return givenUp;
    }

    private boolean mayRunUnheard(long nodeId) {
        return !nodes.isUp(nodeId)
                && term.state()
                        .nodes()
                        .node(nodeId)
                        .filter(term.state().nodes()::hasLostItsAddress)
                        .isEmpty();
    }

    /** The tablet that has the replica's first key now. */
    private static TabletDescriptor heir(TableTablets table, TabletCommands.Found found) {
        return table.tabletAt(TableTablets.startOf(found.tablet())).getTablet();
    }

    private static ControlCommand.Survivor survivor(TabletCommands.Found found, long completeUntil) {
        return ControlCommand.Survivor.newBuilder()
                .setNode(found.node())
                .setTablet(found.tablet())
                .setLastTimestamp(completeUntil)
                .build();
    }

    private Attempt newAttempt(long requestId, long tabletId) {
        Attempt attempt = new Attempt(requestId, tabletId);
        attempt.notBefore.set(term.nowNanos(), PATIENCE);
        return attempt;
    }

    private ControlCommand.ForceTablet.Builder fromSurvivor(
            TabletDescriptor tablet, TabletCommands.Found survivor, long completeUntil) {
        boolean lacksKeys = survivor.tablet().getGrownVersion() < tablet.getGrownVersion()
                && Messages.range(tablet.getKeys())
                        .endsAfter(Messages.range(survivor.tablet().getKeys()));
        return ControlCommand.ForceTablet.newBuilder()
                .setSurvivor(survivor(survivor, completeUntil))
                .setNotice(
                        "tablet %d continues from the replica on %s; its writes after %s may be lost%s; its keys are %s%s"
                                .formatted(
                                        tablet.getTabletId(),
                                        survivor.node().getName(),
                                        Micros.toInstant(completeUntil),
                                        completeUntil == 0 ? ", and so may restored rows" : "",
                                        survivor.keys().endsAfter(Messages.range(tablet.getKeys()))
                                                ? survivor.keys()
                                                : Messages.range(tablet.getKeys()),
                                        lacksKeys
                                                ? "; that replica predates a merge, so the keys from (%s) on continue from what is left of the tablets that had them, which may be older, or else are listed as unavailable"
                                                        .formatted(Key.from(survivor.tablet()
                                                                .getKeys()
                                                                .getEnd()))
                                                : ""));
    }

    private CompletableFuture<ControlCommand.ForceTablet.Builder> fromNothing(
            TableTablets table, TabletDescriptor tablet, List<TabletCommands.Found> found, boolean acceptEmpty) {
        for (TabletCommands.Found other : found) {
            TabletDescriptor heir = heir(table, other);
            if (heir.getTabletId() != tablet.getTabletId()
                    && tablets.mayNeedForce(heir)
                    && Messages.range(other.tablet().getKeys()).contains(TableTablets.startOf(tablet))) {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "%s has rows of tablet %d, which was part of tablet %d, in a replica from before their split"
                                .formatted(other.node().getName(), tablet.getTabletId(), heir.getTabletId()),
                        "Force that one first: " + Listings.forceCall(heir, false));
            }
        }
        if (!acceptEmpty) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "no server that is up has a replica of tablet %d, which was on %s"
                            .formatted(
                                    tablet.getTabletId(),
                                    String.join(", ", TabletChanges.names(tablet.getVotersList()))),
                    "Bring one of them back. To give its keys to an empty tablet instead, pass accept_empty => true.");
        }
        return emptyTablet("no replica of tablet " + tablet.getTabletId()
                + " is left; all its rows are lost, and an empty tablet takes its keys");
    }

    private CompletableFuture<ControlCommand.ForceTablet.Builder> emptyTablet(String notice) {
        catalog.requireEnoughServers();
        return placement
                .placeNew(1)
                .thenApply(placed -> ControlCommand.ForceTablet.newBuilder()
                        .setEmptyOn(ControlCommand.NodeSet.newBuilder().addAllNodes(placed.getFirst()))
                        .setNotice(notice));
    }

    private Operation progress(Attempt attempt) {
        return () -> term.state()
                .resultOf(attempt.requestId)
                .map(result -> progress(attempt, result))
                .orElseGet(() -> Operation.waiting("the tablet may yet find a leader"));
    }

    private OperationResponse progress(Attempt attempt, ControlResult result) {
        if (result.hasFailure()) {
            throw Messages.error(result.getFailure());
        }
        if (attempt.catalogVersion == 0) {
            attempt.catalogVersion = term.state().catalog().version();
        }
        Optional<TabletEntry> unled = term.directory().tablet(result.getId()).filter(entry -> !entry.getStarted());
        if (unled.isPresent()) {
            return awaitStart(unled.get());
        }
        Set<String> unreached = attempt.unreachedGateways;
        for (NodeRecord record : nodes.unawareOf(attempt.catalogVersion)) {
            NodeRef node = NodeRegistry.refOf(record);
            boolean isGateway = NodeRegistry.hasRole(record, NodeRole.GATEWAY);
            if (nodes.isUp(node.getId()) || (isGateway && nodes.isHeard(node.getId()))) {
                return Operation.waiting(node.getName() + " has not heard of the force");
            } else if (isGateway) {
                unreached.add(node.getName());
            }
        }
        if (clients.isAnyUnawareOf(attempt.catalogVersion)) {
            return Operation.waiting("a Java client has not heard of the force");
        }
        if (mayHoldALease(attempt)) {
            return Operation.waiting("the servers that are out of reach may not have stopped yet");
        }
        List<JavaClient> untold = clients.unawareOf(attempt.catalogVersion);
        if (!untold.isEmpty() && attempt.mayLeaveAMajority) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "the tablet was forced, but these Java clients have not heard, and may go on using its old replicas: %s; %s"
                            .formatted(JavaClients.names(untold), result.getNotice()),
                    "Stop them at once, or bring them back.");
        }
        return Operation.done("%s; the new tablet is %d, and the table's samples are being rebuilt%s"
                .formatted(
                        result.getNotice(),
                        result.getId(),
                        unreached.isEmpty()
                                ? ""
                                : "; these gateways are out of reach, and have not been told: "
                                        + String.join(", ", unreached)));
    }

    private boolean mayHoldALease(Attempt attempt) {
        if (attempt.spreadNanos.isEmpty()) {
            attempt.spreadNanos = OptionalLong.of(term.nowNanos());
        }
        return ServingLease.quorumOf(
                                term.state().nodes().withRole(NodeRole.TABLET).size())
                        > 0
                && isAnyServerUnheard()
                && term.nowNanos() - attempt.spreadNanos.getAsLong() < LEASE_NANOS;
    }

    private boolean isAnyServerUnheard() {
        return term.state().nodes().withRole(NodeRole.TABLET).stream()
                .anyMatch(server -> mayRunUnheard(NodeRegistry.refOf(server).getId()));
    }

    private OperationResponse awaitStart(TabletEntry entry) {
        TabletDescriptor successor = entry.getTablet();
        if (entry.getPredecessorId() != 0 && !nodes.isUp(successor.getVoters(0).getId())) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "the tablet was forced, but %s went down before it had started the new tablet %d"
                            .formatted(successor.getVoters(0).getName(), successor.getTabletId()),
                    "Bring that server back, or force the new tablet.");
        }
        lifecycle.startOrSeal(term.directory().table(successor.getTableId()).orElseThrow(), entry);
        return Operation.waiting("tablet " + successor.getTabletId() + " is starting");
    }
}
