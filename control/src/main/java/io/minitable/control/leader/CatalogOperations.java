package io.minitable.control.leader;

import io.minitable.control.placement.Server;
import io.minitable.control.placement.ShardPlacer;
import io.minitable.control.state.BlockChanges;
import io.minitable.control.state.Restores;
import io.minitable.control.state.SplitKeys;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.PlannedTables;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Checks and commits changes to the catalog. */
final class CatalogOperations {
    private static final int SHARD_REPLICAS = 2;
    private static final int MAX_REPLICAS_A_SERVER = 10_000;

    /** How long a new leader waits for a young cluster's servers to register before it refuses a table. */
    private static final Duration START_UP_GRACE = Duration.ofSeconds(10);

    /** How long a new table waits for the end of one that is being dropped under its name. */
    private static final Duration SEAL_PATIENCE = Duration.ofSeconds(10);

    private final Term term;
    private final Timekeeper time;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final PlacementDriver placement;
    private final CatalogWaits waits;
    private final CatalogSpread spread;
    private final Fences fences;
    private final ColumnPlaces places;
    private final Set<Long> placing = new HashSet<>();
    private final ByRequest<Long> arrivalNanos = new ByRequest<>();

    /** The commands that are in the log but not applied yet, and may give a name to a table that has rows. */
    private int undecidedNamings;

    private boolean isAlteringSettings;

    CatalogOperations(
            Term term,
            Timekeeper time,
            NodeTracker nodes,
            TabletTracker tablets,
            PlacementDriver placement,
            TableLifecycle lifecycle,
            CatalogSpread spread,
            Fences fences) {
        this.term = term;
        this.time = time;
        this.nodes = nodes;
        this.tablets = tablets;
        this.placement = placement;
        this.waits = new CatalogWaits(term, nodes, tablets, lifecycle, spread);
        this.spread = spread;
        this.fences = fences;
        this.places = new ColumnPlaces(term, tablets);
    }

    CompletableFuture<Operation> begin(long requestId, CatalogChange change) {
        Optional<ControlResult> earlier = term.state().resultOf(requestId);
        if (earlier.isPresent()) {
            return Operation.of(waits.afterLog(requestId, change, earlier.get()));
        }
        ControlCommand.ChangeCatalog.Builder command = ControlCommand.ChangeCatalog.newBuilder()
                .setRequestId(requestId)
                .setSealFully(true)
                .setProposedMicros(time.nowMicros())
                .setChange(change);
        if (change.hasAlterSettings()) {
            return alterSettings(command);
        }
        if ((change.hasAddColumn() || change.hasAlterTable()) && !nodes.hasHeardEveryone()) {
            // A node may yet remind this leader of the table.
            throw term.tryAgain();
        }
        if (change.hasAddColumn()) {
            // Whatever cannot be decoded has to fail here, because in the state machine it would halt every controller.
            var _ = Messages.column(change.getAddColumn().getColumn());
            requireWitnesses(
                    requestId,
                    term.state().catalog().requireTable(change.getAddColumn().getTable()),
                    List.of(change.getAddColumn().getColumn()));
        }
        if (change.hasAlterTable()) {
            requireWitnesses(
                    requestId,
                    term.state().catalog().requireTable(change.getAlterTable().getTable()),
                    addedBy(change.getAlterTable()));
        }
        requireNoStaleUse(requestId, change);
        if (change.hasBlock()) {
            return behindFences(
                    requestId,
                    change,
                    fencedAt -> commit(command.setProposedMicros(
                            Math.max(change.getBlock().getDecision().getCommitTimestamp(), timeAfter(fencedAt)))));
        }
        if (Fences.areNeededBy(change)) {
            // The command names its table, and by its turn in the log the name must still mean the one that was fenced.
            if (undecidedNamings > 0) {
                throw term.tryAgain();
            }
            return fences.behindFences(
                    requestId, change, fencedAt -> commit(command.setProposedMicros(timeAfter(fencedAt))));
        }
        if (!change.hasCreateTable()) {
            return commit(command);
        }
        var _ = Messages.schema(change.getCreateTable().getSchema());
        if (isStartingUp()) {
            throw term.tryAgain();
        }
        if (placing.contains(requestId)) {
            return Operation.of(() -> Operation.waiting("the tablets are being placed"));
        }
        CompletableFuture<Operation> created =
                place(change.getCreateTable(), command).thenCompose(this::commit);
        placing.add(requestId);
        return created.whenComplete((_, _) -> placing.remove(requestId));
    }

    /** No watermark has passed the clock, so the names' watermarks do not go back. */
    private long timeAfter(long fencedAt) {
        return Math.max(fencedAt, time.nowMicros()) + 1;
    }

    /** Takes the slow steps of {@link #begin} for a block, before its parts are held. */
    CompletableFuture<Operation> prepare(long requestId, BlockChange block) {
        CatalogChange change = CatalogChange.newBuilder().setBlock(block).build();
        requireNoStaleUse(requestId, change);
        return behindFences(requestId, change, _ -> Operation.of(Operation::done));
    }

    /** A block that is bound to fail stops no reads or writes. */
    private CompletableFuture<Operation> behindFences(
            long requestId, CatalogChange block, LongFunction<CompletableFuture<Operation>> then) {
        BlockChanges.requireOpen(block.getBlock(), term.state().catalog());
        for (CatalogChange step : block.getBlock().getStepsList()) {
            if (step.hasAlterTable()) {
                List<ColumnDescriptor> added = addedBy(step.getAlterTable());
                term.state()
                        .catalog()
                        .table(step.getAlterTable().getTableId())
                        .ifPresent(stored -> requireWitnesses(Fences.waiterOf(requestId, block), stored, added));
            }
        }
        return fences.behindFences(requestId, block, then);
    }

    /** Fails, or has the caller wait, while a gateway or a tablet could go on with what a name meant before the change. */
    private void requireNoStaleUse(long requestId, CatalogChange change) {
        long waiterId = Fences.waiterOf(requestId, change);
        boolean renamesNothing =
                change.hasRename() && !isInUse(change.getRename().getName());
        if (CatalogWaits.freesName(change) && !renamesNothing) {
            requireGatewaysUp();
        }
        if (redefines(change) && !renamesNothing) {
            requireInTouch(waiterId);
        }
        BlockChanges.stepsOf(change).forEach(step -> takenNames(step).forEach(name -> requireOutOfUse(waiterId, name)));
    }

    /** Meets the obstacles that {@link #begin} would, before the caller has erased the tables that these are to replace. */
    CompletableFuture<Operation> checkRoom(long requestId, PlannedTables planned) {
        if (planned.getReplacedIdsCount() > 0) {
            requireInTouch(requestId);
        }
        if (planned.getCreatedCount() > 0) {
            if (isStartingUp()) {
                throw term.tryAgain();
            }
            planned.getCreatedList().forEach(table -> requireOutOfUse(requestId, table.getName()));
            requireEnoughServers();
            requireRoomForTablets(planned.getCreatedList().stream()
                    .mapToInt(table ->
                            SplitKeys.ranges(table.getTabletSplitKeysList()).size())
                    .sum());
            List<NodeRef> replicas = nodes.refs(placeShards(1, List.of()).getFirst());
            term.state().requireRoomFor(planned, replicas);
        }
        return Operation.of(Operation::done);
    }

    /** One at a time, since two changes that each fit the present settings may not fit each other. */
    private CompletableFuture<Operation> alterSettings(ControlCommand.ChangeCatalog.Builder command) {
        if (isAlteringSettings) {
            throw term.tryAgain();
        }
        command.getChangeBuilder()
                .setAlterSettings(SettingChecks.checked(
                        command.getChange().getAlterSettings(),
                        term.state().catalog().state(),
                        term.environment().settings()));
        CompletableFuture<Operation> committed = commit(command);
        isAlteringSettings = true;
        return committed.whenComplete((_, _) -> isAlteringSettings = false);
    }

    private CompletableFuture<Operation> commit(ControlCommand.ChangeCatalog.Builder command) {
        if (!CatalogWaits.namesFilledTable(command.getChange())) {
            return propose(command);
        }
        undecidedNamings++;
        return propose(command).whenComplete((_, _) -> undecidedNamings--);
    }

    private CompletableFuture<Operation> propose(ControlCommand.ChangeCatalog.Builder command) {
        return term.log()
                .propose(ControlCommand.newBuilder().setChangeCatalog(command))
                .exceptionally(failure -> term.state()
                        .resultOf(command.getRequestId())
                        .orElseThrow(() -> MinitableException.from(failure)))
                .thenApply(result -> waits.afterLog(command.getRequestId(), command.getChange(), result));
    }

    /** Such a change is better not made than made for some gateways. One that takes a table or a right away is made regardless. */
    private boolean redefines(CatalogChange change) {
        if (change.hasBlock()) {
            return CatalogWaits.freesName(change)
                    || BlockChanges.stepsOf(change).stream()
                            .anyMatch(step -> step.hasTruncateTable()
                                    || (!step.hasRename() && redefines(step))
                                    || takenNames(step).stream().anyMatch(this::isInUse));
        }
        return change.hasAlterTable()
                || change.hasRename()
                || change.hasDropViews()
                || change.getCreateView().getReplace();
    }

    /** The names that the change gives to tables or views, which may have meant something else before. */
    private static List<String> takenNames(CatalogChange change) {
        return switch (change.getChangeCase()) {
            case CREATE_TABLE -> List.of(change.getCreateTable().getName());
            case CREATE_VIEW -> List.of(change.getCreateView().getView().getName());
            case RENAME -> List.of(change.getRename().getNewName());
            case FINISH_RESTORE ->
                Restores.relationNames(change.getFinishRestore().getDefinitions());
            default -> List.of();
        };
    }

    private boolean isInUse(String name) {
        Catalog catalog = term.state().catalog();
        return catalog.table(name).isPresent() || catalog.views().named(name).isPresent();
    }

    /** Nobody may still be able to write to what the name used to mean. */
    private void requireOutOfUse(long requestId, String name) {
        if (isInUse(name)) {
            return;
        }
        requireSealed(requestId, name);
        refuseFor(spread.strandedBefore(spread.lastChangeOfMeaning()));
    }

    /** No tablet of a table that was dropped under the name may still take writes. */
    void requireSealed(long requestId, String name) {
        term.directory()
                .retiredAs(name)
                .filter(_ -> !isInUse(name))
                .flatMap(term.directory()::oldestUnsealed)
                .ifPresent(old -> {
                    if (term.nowNanos() - arrivalNanos.of(requestId, term::nowNanos) < SEAL_PATIENCE.toNanos()) {
                        throw term.tryAgain();
                    }
                    throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                            "\"" + name + "\" is still being dropped: " + waits.describeUnsealed(old),
                            CatalogWaits.UNSEALED_HINT);
                });
    }

    /** A gateway that was cut off a moment ago still counts as up, so those that matter have to be heard once more. */
    private void requireInTouch(long requestId) {
        refuseFor(spread.misledGateways(id -> !nodes.isUp(id)));
        long sinceNanos = arrivalNanos.of(requestId, term::nowNanos);
        if (!spread.misledGateways(id -> !nodes.wasHeardSince(id, sinceNanos)).isEmpty()) {
            throw term.tryAgain();
        }
    }

    private static void refuseFor(List<NodeRef> gateways) {
        if (!gateways.isEmpty()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "gateway \"" + gateways.getFirst().getName()
                            + "\" is down or cut off, as are tablet servers with which it could go on using old definitions",
                    "Bring them back, or make sure that the gateway is stopped and pass it to minitable.drain_node.");
        }
    }

    /** Fails if the new columns cannot be decoded. */
    private static List<ColumnDescriptor> addedBy(AlterTable alter) {
        var _ = Messages.schema(alter.getAfter());
        return alter.getAfter().getColumnsList().stream()
                .skip(alter.getBefore().getColumnsCount())
                .toList();
    }

    private void requireWitnesses(long requestId, Catalog.Table table, List<ColumnDescriptor> added) {
        if (!nodes.hasHeardEveryone()) {
            throw term.tryAgain();
        }
        if (!term.witnesses()
                .allowAltering(term.directory().table(table.id()).orElseThrow(), !added.isEmpty(), nodes::isUp)) {
            throw term.tryAgain();
        }
        if (!added.isEmpty()) {
            places.requireUnused(requestId, table, added);
        }
    }

    /** A silent gateway may only be cut off from the controllers, and would go on writing to what the name used to mean. */
    private void requireGatewaysUp() {
        if (!nodes.hasHeardEveryone()) {
            throw term.tryAgain();
        }
        List<NodeRef> silent = nodes.unaccountedGateways().stream()
                .filter(gateway -> !nodes.isReplaced(gateway.getId()))
                .toList();
        if (!silent.isEmpty()) {
            String name = silent.getFirst().getName();
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "gateway \"" + name + "\" is down or cut off, and could go on using the old name",
                    "Bring it back, or make sure that it is stopped and pass it to minitable.drain_node.");
        }
    }

    private boolean isStartingUp() {
        List<Server> usable = usableServers(NodeRole.TABLET);
        boolean incomplete = usable.size() < term.settings().tabletReplicas()
                || usable.stream().anyMatch(server -> server.up() && !tablets.hasReported(server.id()));
        return !nodes.hasHeardEveryone() || (incomplete && nodes.listeningFor().compareTo(START_UP_GRACE) < 0);
    }

    private List<Server> usableServers(NodeRole role) {
        return nodes.servers(role).stream().filter(server -> !server.draining()).toList();
    }

    void requireEnoughServers() {
        List<Server> usable = usableServers(NodeRole.TABLET);
        long up = usable.stream().filter(Server::up).count();
        int replicas = term.settings().tabletReplicas();
        if (usable.size() < replicas || up <= replicas / 2) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "a tablet needs %d tablet servers, most of them up; there are %d, and %d up"
                            .formatted(replicas, usable.size(), up),
                    "Start more tablet servers.");
        }
    }

    private CompletableFuture<ControlCommand.ChangeCatalog.Builder> place(
            CreateTable table, ControlCommand.ChangeCatalog.Builder command) {
        requireEnoughServers();
        int tabletCount = SplitKeys.ranges(table.getTabletSplitKeysList()).size();
        if (table.getRestoringAs().isEmpty()) {
            requireRoomForTablets(tabletCount);
        }
        int shardCount = SplitKeys.ranges(table.getShardSplitKeysList()).size();

        return placement.placeNew(tabletCount).thenApply(placed -> {
            placed.forEach(replicas -> command.addTabletsBuilder().addAllNodes(replicas));
            placeShards(shardCount, placed)
                    .forEach(replicas -> command.addShardsBuilder().addAllNodes(nodes.refs(replicas)));
            return command;
        });
    }

    /** With several times as many, the servers fall behind on all their tables. */
    private void requireRoomForTablets(int added) {
        long replicas = (long) (term.directory().tablets().size() + added)
                * term.settings().tabletReplicas();
        if (replicas
                > (long) MAX_REPLICAS_A_SERVER * usableServers(NodeRole.TABLET).size()) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "with " + added + " more tablets, a tablet server would have over " + MAX_REPLICAS_A_SERVER
                            + " replicas",
                    "Give fewer tablet_splits, or add tablet servers. Tablets also split by themselves as they grow.");
        }
    }

    /** Only the feeders of a table with one shard are known without a walk over its tablets. */
    private List<List<Long>> placeShards(int count, List<List<NodeRef>> newTablets) {
        List<ShardPlacer.Shard> existing = new ArrayList<>();
        for (TableDescriptor table : term.state().catalog().state().getTablesList()) {
            Set<Long> feeders = table.getShardsCount() == 1 ? tablets.holdersOf(table.getId()) : Set.of();
            table.getShardsList()
                    .forEach(shard -> existing.add(
                            new ShardPlacer.Shard(shard.getId(), NodeTracker.ids(shard.getReplicasList()), feeders)));
        }
        Set<Long> feeders = new HashSet<>();
        if (count == 1) {
            newTablets.forEach(replicas -> replicas.forEach(node -> feeders.add(node.getId())));
        }
        List<Server> servers = usableServers(NodeRole.SAMPLE).stream()
                .filter(server -> !server.leaving())
                .toList();
        return ShardPlacer.place(servers, existing, feeders, count, SHARD_REPLICAS);
    }

    OperationResponse awaitGateways(long requestId, String notice) {
        OperationResponse response = waits.awaitGateways(requestId, false);
        return response.getDone() ? Operation.done(notice) : response;
    }
}
