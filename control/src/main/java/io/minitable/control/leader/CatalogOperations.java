package io.minitable.control.leader;

import io.minitable.control.placement.Layout;
import io.minitable.control.placement.Server;
import io.minitable.control.placement.TablePlacer;
import io.minitable.control.placement.Tablet;
import io.minitable.control.state.SplitKeys;
import io.minitable.control.state.TableTablets;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.CreateTable;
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
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Checks and commits changes to the catalog, and waits for the tablets that they start or seal. */
final class CatalogOperations {
    private static final int SHARD_REPLICAS = 2;
    private static final int MAX_REPLICAS_A_SERVER = 10_000;

    /** How long a new leader waits for a young cluster's servers to register before it refuses a table. */
    private static final Duration START_UP_GRACE = Duration.ofSeconds(10);

    /** After this long the caller is told that tablets have not started or sealed. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** A truncated table's samples are empty, so they are ready again in a moment unless sample servers are down. */
    private static final Duration SAMPLE_PATIENCE = Duration.ofSeconds(5);

    /** How long a new table waits for the end of one that is being dropped under its name. */
    private static final Duration SEAL_PATIENCE = Duration.ofSeconds(10);

    private static final String UNSEALED_HINT =
            "The controllers keep trying. Bring the tablet's servers back, or call minitable.force_tablet.";

    private static final int MAX_WAITING_REQUESTS = 1_024;

    private final Term term;
    private final Timekeeper time;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final PlacementDriver placement;
    private final TableLifecycle lifecycle;
    private final CatalogSpread spread;
    private final Set<Long> placing = new HashSet<>();
    private final ByRequest<Long> arrivalNanos = new ByRequest<>();
    private final ByRequest<Wait> waits = new ByRequest<>();

    CatalogOperations(
            Term term,
            Timekeeper time,
            NodeTracker nodes,
            TabletTracker tablets,
            PlacementDriver placement,
            TableLifecycle lifecycle,
            CatalogSpread spread) {
        this.term = term;
        this.time = time;
        this.nodes = nodes;
        this.tablets = tablets;
        this.placement = placement;
        this.lifecycle = lifecycle;
        this.spread = spread;
    }

    /** Since when a request that was applied has been waiting, and for which version to spread. */
    private record Wait(long sinceNanos, long catalogVersion) {}

    /** A value for each of the latest requests. */
    private static final class ByRequest<V> {
        private final SequencedMap<Long, V> values = new LinkedHashMap<>();

        V of(long requestId, Supplier<V> first) {
            V value = values.computeIfAbsent(requestId, _ -> first.get());
            if (values.size() > MAX_WAITING_REQUESTS) {
                values.pollFirstEntry();
            }
            return value;
        }
    }

    CompletableFuture<Operation> begin(long requestId, CatalogChange change) {
        Optional<ControlResult> earlier = term.state().resultOf(requestId);
        if (earlier.isPresent()) {
            return Operation.of(afterLog(requestId, change, earlier.get()));
        }
        ControlCommand.ChangeCatalog.Builder command = ControlCommand.ChangeCatalog.newBuilder()
                .setRequestId(requestId)
                .setSealFully(true)
                .setProposedMicros(time.nowMicros())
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
        if (redefines(change)) {
            requireInTouch(requestId);
        }
        takenName(change).ifPresent(name -> requireOutOfUse(requestId, name));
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
                .exceptionally(failure -> term.state()
                        .resultOf(command.getRequestId())
                        .orElseThrow(() -> MinitableException.from(failure)))
                .thenApply(result -> afterLog(command.getRequestId(), command.getChange(), result));
    }

    /** A drop that finds nothing may repeat one that ended with 40003, so it says so only once that one has taken full effect. */
    private Operation afterLog(long requestId, CatalogChange change, ControlResult result) {
        if (!result.hasFailure()) {
            return () -> progress(requestId, change, result.getId());
        }
        MinitableException failure = Messages.error(result.getFailure());
        String table = change.hasDropTable() ? change.getDropTable() : change.getDropTableAndViews();
        boolean foundNothing = change.hasDropRole()
                ? failure.is(SqlState.UNDEFINED_OBJECT)
                : !table.isEmpty() && failure.is(SqlState.UNDEFINED_TABLE);
        if (!foundNothing) {
            throw failure;
        }
        long retiredId = term.directory().retiredAs(table).map(TableTablets::id).orElse(0L);
        return () -> {
            OperationResponse response = progress(requestId, change, retiredId);
            if (response.getDone()) {
                throw failure;
            }
            return response;
        };
    }

    /** Such a change is better not made than made for some gateways. One that takes a table or a right away is made regardless. */
    private static boolean redefines(CatalogChange change) {
        return change.hasAlterTable()
                || change.hasRename()
                || change.hasDropViews()
                || change.getCreateView().getReplace();
    }

    /** The name that the change gives to a table or a view, if it may have meant something else before. */
    private static Optional<String> takenName(CatalogChange change) {
        return switch (change.getChangeCase()) {
            case CREATE_TABLE -> Optional.of(change.getCreateTable().getName());
            case CREATE_VIEW -> Optional.of(change.getCreateView().getView().getName());
            case RENAME -> Optional.of(change.getRename().getNewName());
            default -> Optional.empty();
        };
    }

    /** Nobody may still be able to write to what the name used to mean. */
    private void requireOutOfUse(long requestId, String name) {
        Catalog catalog = term.state().catalog();
        if (catalog.table(name).isPresent() || catalog.views().named(name).isPresent()) {
            return;
        }
        term.directory()
                .retiredAs(name)
                .flatMap(term.directory()::oldestUnsealed)
                .ifPresent(old -> {
                    if (term.nowNanos() - arrivalNanos.of(requestId, term::nowNanos) < SEAL_PATIENCE.toNanos()) {
                        throw term.tryAgain();
                    }
                    throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                            "\"" + name + "\" is still being dropped: " + describeUnsealed(old), UNSEALED_HINT);
                });
        refuseFor(spread.strandedBefore(spread.lastChangeOfMeaning()));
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
        if (table.getRestoringAs().isEmpty()) {
            requireRoomForTablets(tabletCount);
        }
        int shardCount = SplitKeys.ranges(table.getShardSplitKeysList()).size();
        for (List<Long> replicas : TablePlacer.place(shardLayout(), shardCount, SHARD_REPLICAS, Integer.MAX_VALUE)) {
            command.addShardsBuilder().addAllNodes(nodes.refs(replicas));
        }
        return placement.placeNew(tabletCount).thenApply(placed -> {
            placed.forEach(replicas -> command.addTabletsBuilder().addAllNodes(replicas));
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

    private OperationResponse progress(long requestId, CatalogChange change, long tableId) {
        if (change.hasCreateSample() || change.hasDropSample()) {
            return Operation.done();
        }
        OperationResponse ofTablets = change.hasAlterTable()
                ? awaitTabletServers(requestId, change)
                : awaitTablets(requestId, change, tableId);
        // Both are looked at each time, so that the two waits overlap.
        OperationResponse ofGateways = awaitGateways(requestId, freesName(change));
        if (!ofTablets.getDone()
                || (ofGateways.getDone() && !ofTablets.getDetail().isEmpty())) {
            return ofTablets;
        }
        return ofGateways;
    }

    OperationResponse awaitGateways(long requestId) {
        return awaitGateways(requestId, false);
    }

    private OperationResponse awaitGateways(long requestId, boolean freesName) {
        long version = waitOf(requestId).catalogVersion();
        List<NodeRef> behind = spread.gatewaysBehind(version);
        String detail = "not every gateway has confirmed the change: " + String.join(", ", TabletChanges.names(behind));
        List<Long> undrained = NodeTracker.ids(behind).stream()
                .filter(id -> !spread.isDrained(id))
                .toList();
        boolean needsTheirWord = freesName && !undrained.isEmpty();
        if (spread.hasSpread(version) && !needsTheirWord) {
            return Operation.done(freesName && !behind.isEmpty() ? detail : "");
        }
        if (isWithin(PATIENCE, requestId)
                && (!needsTheirWord || undrained.stream().anyMatch(nodes::isUp))) {
            return Operation.waiting(detail);
        }
        throw SqlState.OUTCOME_UNKNOWN.error(
                (freesName ? "the old name is gone, but " : "the catalog was changed, but ") + detail,
                "Bring that gateway back in touch, or stop it.");
    }

    /** Tablet servers refuse a Java client's values for a dropped column, unless a majority is cut off together with it. */
    private OperationResponse awaitTabletServers(long requestId, CatalogChange change) {
        long version = waitOf(requestId).catalogVersion();
        LongPredicate isBehind = id -> nodes.catalogVersion(id) < version;
        if (!spread.present(NodeRole.TABLET, isBehind.and(nodes::isUp)).isEmpty() && isWithin(PATIENCE, requestId)) {
            return Operation.waiting("not every tablet server has confirmed the change");
        }
        term.state()
                .catalog()
                .table(change.getAlterTable().getTable())
                .filter(_ -> freesName(change))
                .flatMap(table -> term.directory().table(table.id()))
                .flatMap(table -> CatalogSpread.withMajorityAmong(table.tablets(), isBehind))
                .ifPresent(tablet -> {
                    throw SqlState.OUTCOME_UNKNOWN.error(
                            "the old name is gone, but most servers of tablet " + tablet.getTabletId()
                                    + " have not heard",
                            "Do not use the name again until they are back in touch, or stopped.");
                });
        return Operation.done();
    }

    private OperationResponse awaitTablets(long requestId, CatalogChange change, long tableId) {
        Optional<TableTablets> table = term.directory().table(tableId);
        Optional<TableTablets> old = table.flatMap(term.directory()::oldestUnsealed);
        Optional<String> obstacle = old.map(this::describeUnsealed)
                .or(() -> table.filter(found -> !found.hasStarted())
                        .map(found -> describe(found, entry -> !entry.getStarted(), "started")));
        if (obstacle.isEmpty()) {
            boolean refilling = term.state().catalog().table(tableId).stream()
                    .flatMap(found -> found.descriptor().getBandsList().stream())
                    .anyMatch(band -> !band.getReady());
            return refilling && isWithin(SAMPLE_PATIENCE, requestId)
                    ? Operation.waiting("the samples are starting")
                    : Operation.done();
        }
        if (isWithin(PATIENCE, requestId)) {
            old.or(() -> table).ifPresent(lifecycle::hurry);
            return Operation.waiting(obstacle.get());
        }
        if (old.isEmpty() || change.hasCreateTable()) {
            return Operation.done(obstacle.get());
        }
        throw SqlState.OUTCOME_UNKNOWN.error("the catalog was changed, but " + obstacle.get(), UNSEALED_HINT);
    }

    private Wait waitOf(long requestId) {
        return waits.of(requestId, () -> new Wait(term.nowNanos(), spread.lastChangeOfMeaning()));
    }

    private boolean isWithin(Duration patience, long requestId) {
        return term.nowNanos() - waitOf(requestId).sinceNanos() < patience.toNanos();
    }

    private String describeUnsealed(TableTablets table) {
        return describe(table, entry -> !entry.getTablet().getSealed(), "sealed");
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
