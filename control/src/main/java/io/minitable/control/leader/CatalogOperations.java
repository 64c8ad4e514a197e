package io.minitable.control.leader;

import io.minitable.control.placement.Layout;
import io.minitable.control.placement.Server;
import io.minitable.control.placement.TablePlacer;
import io.minitable.control.placement.Tablet;
import io.minitable.control.state.SplitKeys;
import io.minitable.control.state.TableTablets;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks and commits changes to the catalog, and waits for the tablets that they start or seal. */
final class CatalogOperations {
    private static final int SHARD_REPLICAS = 2;

    /** How long a new leader waits for a young cluster's servers to register before it refuses a table. */
    private static final Duration START_UP_GRACE = Duration.ofSeconds(10);

    /** After this long the caller is told that tablets have not started or sealed. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** A truncated table's samples are empty, so they are ready again in a moment unless sample servers are down. */
    private static final Duration SAMPLE_PATIENCE = Duration.ofSeconds(5);

    private static final int MAX_WAITING_REQUESTS = 1_024;

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final PlacementDriver placement;
    private final TableLifecycle lifecycle;
    private final Set<Long> placing = new HashSet<>();
    private final SequencedMap<Long, Long> waitingSinceNanos = new LinkedHashMap<>();

    CatalogOperations(
            Term term, NodeTracker nodes, TabletTracker tablets, PlacementDriver placement, TableLifecycle lifecycle) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.placement = placement;
        this.lifecycle = lifecycle;
    }

    CompletableFuture<Operation> begin(long requestId, CatalogChange change) {
        Optional<ControlResult> earlier = term.state().resultOf(requestId);
        if (earlier.isPresent()) {
            if (earlier.get().hasFailure()) {
                throw Messages.error(earlier.get().getFailure());
            }
            return Operation.of(() -> progress(requestId, change, earlier.get().getId()));
        }
        ControlCommand.ChangeCatalog.Builder command = ControlCommand.ChangeCatalog.newBuilder()
                .setRequestId(requestId)
                .setChange(change);
        if (change.hasAddColumn()) {
            // Whatever cannot be decoded has to fail here, because in the state machine it would halt every controller.
            var _ = Messages.column(change.getAddColumn().getColumn());
            requireWitness(change.getAddColumn().getTable());
        }
        if (change.hasAlterTable()) {
            var _ = Messages.schema(change.getAlterTable().getAfter());
            requireWitness(change.getAlterTable().getTable());
        }
        if (freesName(change)) {
            requireGatewaysUp();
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

    private CompletableFuture<Operation> commit(ControlCommand.ChangeCatalog.Builder command) {
        return term.log()
                .propose(ControlCommand.newBuilder().setChangeCatalog(command))
                .thenApply(result -> () -> progress(command.getRequestId(), command.getChange(), result.getId()));
    }

    /** If the controllers have forgotten a column, the table's servers remind them before a new one takes its place. */
    private void requireWitness(String table) {
        if (!nodes.hasHeardEveryone()) {
            throw term.tryAgain();
        }
        long tableId = term.state().catalog().requireTable(table).id();
        boolean witnessed = term.directory().table(tableId).orElseThrow().tablets().stream()
                .flatMap(entry -> entry.getTablet().getVotersList().stream())
                .anyMatch(voter -> nodes.isUp(voter.getId()));
        if (!witnessed) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "all the tablet servers of \"" + table + "\" are down", "Start one, and alter the table then.");
        }
    }

    /** Whether a column or a relation loses a name, which another can then take. */
    private static boolean freesName(CatalogChange change) {
        List<ColumnDescriptor> before = change.getAlterTable().getBefore().getColumnsList();
        List<ColumnDescriptor> after = change.getAlterTable().getAfter().getColumnsList();
        return change.hasRename()
                || IntStream.range(0, Math.min(before.size(), after.size()))
                        .anyMatch(position -> !before.get(position)
                                .getName()
                                .equals(after.get(position).getName()));
    }

    /** A silent gateway may only be cut off from the controllers, and would go on writing to what the name used to mean. */
    private void requireGatewaysUp() {
        if (!nodes.hasHeardEveryone()) {
            throw term.tryAgain();
        }
        List<Long> silent = usableServers(NodeRole.GATEWAY).stream()
                .filter(gateway -> !gateway.up())
                .map(Server::id)
                .toList();
        if (!silent.isEmpty()) {
            String name = nodes.refs(silent).getFirst().getName();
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
        int shardCount = SplitKeys.ranges(table.getShardSplitKeysList()).size();
        for (List<Long> replicas : TablePlacer.place(shardLayout(), shardCount, SHARD_REPLICAS, Integer.MAX_VALUE)) {
            command.addShardsBuilder().addAllNodes(nodes.refs(replicas));
        }
        return placement.placeNew(tabletCount).thenApply(placed -> {
            placed.forEach(replicas -> command.addTabletsBuilder().addAllNodes(replicas));
            return command;
        });
    }

    private Layout shardLayout() {
        List<Tablet> shards = term.state().catalog().tables().stream()
                .flatMap(table -> table.descriptor().getShardsList().stream())
                .map(shard -> Tablet.empty(shard.getId(), NodeTracker.ids(shard.getReplicasList())))
                .toList();
        return new Layout(
                usableServers(NodeRole.SAMPLE).stream()
                        .filter(server -> !server.leaving())
                        .toList(),
                shards);
    }

    /** A gateway finds out by itself that a name is new, but not that one has gone or means something else. */
    private static boolean changesNames(CatalogChange change) {
        return change.hasAlterTable()
                || change.hasRename()
                || change.hasDropViews()
                || change.getCreateView().getReplace();
    }

    /** The caller reads the catalog itself, so a lone gateway is not waited for. */
    private OperationResponse awaitNodes(long requestId, CatalogChange change) {
        long version = term.state().catalog().state().getViewsVersion();
        for (Catalog.Table table : term.state().catalog().tables()) {
            version = Math.max(version, table.descriptor().getAlteredVersion());
        }
        // Tablet servers refuse a Java client's values for a dropped column.
        if (change.hasAlterTable()
                && unaware(NodeRole.TABLET, version).stream().anyMatch(node -> nodes.isUp(node.getId()))
                && isWithin(PATIENCE, requestId)) {
            return Operation.waiting("not every tablet server has confirmed the change");
        }
        if (change.hasAlterTable() && freesName(change)) {
            requireTabletsAware(change.getAlterTable().getTable(), version);
        }
        List<NodeRef> behind = unaware(NodeRole.GATEWAY, version);
        if (behind.isEmpty() || nodes.servers(NodeRole.GATEWAY).size() == 1) {
            return Operation.done();
        }
        String detail = "not every gateway has confirmed the change: "
                + behind.stream().map(NodeRef::getName).collect(Collectors.joining(", "));
        if (behind.stream().anyMatch(node -> nodes.isUp(node.getId())) && isWithin(PATIENCE, requestId)) {
            return Operation.waiting(detail);
        }
        List<Long> undrained =
                usableServers(NodeRole.GATEWAY).stream().map(Server::id).toList();
        if (freesName(change) && behind.stream().map(NodeRef::getId).anyMatch(undrained::contains)) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "the old name is gone, but " + detail,
                    "Do not use the name again until that gateway is back in touch, or stopped.");
        }
        return Operation.done(detail);
    }

    /** A majority that is cut off together with a Java client would go on taking its values for a dropped column. */
    private void requireTabletsAware(String tableName, long catalogVersion) {
        List<Long> behind = NodeTracker.ids(unaware(NodeRole.TABLET, catalogVersion));
        term
                .state()
                .catalog()
                .table(tableName)
                .flatMap(table -> term.directory().table(table.id()))
                .stream()
                .flatMap(table -> table.tablets().stream())
                .map(TabletEntry::getTablet)
                .filter(tablet -> NodeTracker.ids(tablet.getVotersList()).stream()
                                .filter(behind::contains)
                                .count()
                        > tablet.getVotersCount() / 2)
                .findFirst()
                .ifPresent(tablet -> {
                    throw SqlState.OUTCOME_UNKNOWN.error(
                            "the old name is gone, but most servers of tablet " + tablet.getTabletId()
                                    + " have not heard",
                            "Do not use the name again until they are back in touch, or stopped.");
                });
    }

    private List<NodeRef> unaware(NodeRole role, long catalogVersion) {
        return nodes.unawareOf(catalogVersion).stream()
                .map(NodeRecord::getDescription)
                .filter(node -> node.getRolesList().contains(role))
                .map(NodeDescription::getNode)
                .toList();
    }

    private OperationResponse progress(long requestId, CatalogChange change, long tableId) {
        if (changesNames(change)) {
            return awaitNodes(requestId, change);
        }
        Optional<TableTablets> table = term.directory().table(tableId);
        Optional<String> unsealed = table.flatMap(found -> found.isRetired()
                        ? Optional.of(found)
                        : term.directory().unsealedPredecessor(found))
                .map(old -> describe(old, entry -> !entry.getTablet().getSealed(), "sealed"));
        Optional<String> unstarted = table.filter(found -> !found.hasStarted())
                .map(found -> describe(found, entry -> !entry.getStarted(), "started"));
        Optional<String> obstacle = unsealed.or(() -> unstarted);
        if (obstacle.isEmpty()) {
            boolean refilling = term.state().catalog().table(tableId).stream()
                    .flatMap(found -> found.descriptor().getBandsList().stream())
                    .anyMatch(band -> !band.getReady());
            return refilling && isWithin(SAMPLE_PATIENCE, requestId)
                    ? Operation.waiting("the samples are starting")
                    : Operation.done();
        }
        if (isWithin(PATIENCE, requestId)) {
            table.ifPresent(lifecycle::hurry);
            table.flatMap(term.directory()::unsealedPredecessor).ifPresent(lifecycle::hurry);
            return Operation.waiting(obstacle.get());
        }
        if (unsealed.isEmpty() || change.hasCreateTable()) {
            return Operation.done(obstacle.get());
        }
        throw SqlState.OUTCOME_UNKNOWN.error(
                "the catalog was changed, but " + obstacle.get(),
                "The controllers keep trying. Bring the tablet's servers back, or call minitable.force_tablet.");
    }

    private boolean isWithin(Duration patience, long requestId) {
        long sinceNanos = waitingSinceNanos.computeIfAbsent(requestId, _ -> term.nowNanos());
        if (waitingSinceNanos.size() > MAX_WAITING_REQUESTS) {
            waitingSinceNanos.pollFirstEntry();
        }
        return term.nowNanos() - sinceNanos < patience.toNanos();
    }

    private String describe(TableTablets table, Predicate<TabletEntry> isPending, String goal) {
        return table.tablets().stream()
                .filter(isPending)
                .map(TabletEntry::getTablet)
                .map(tablet ->
                        "tablet " + tablet.getTabletId() + " has not been " + goal + " " + tablets.troubles(tablet))
                .findFirst()
                .orElse("a tablet that was just split has not been " + goal);
    }
}
