package io.minitable.control.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.plugin.PluginState;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ClockState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.ControlSnapshot;
import io.minitable.protocol.JavaClient;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Outcome;
import io.minitable.protocol.OutcomePiece;
import io.minitable.protocol.PlannedTables;
import io.minitable.protocol.PluginBytes;
import io.minitable.protocol.StateChange;
import io.minitable.protocol.TablePlacement;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.KnownFields;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * All that the controllers replicate. Each has two: the committed state, which others may read on the loop and only {@link #apply}
 * changes, and a draft on which the leader {@linkplain #decide decides} commands.
 */
public final class ControlState {
    /** Of entries. Those of earlier formats are commands, which run by the rules of their {@link Release}. */
    public static final int FORMAT_VERSION = 3;

    /** The reason of a kept table that had ended. Catalogs store it, so it never changes. */
    public static final String FORGOTTEN_END = "the controllers forgot that it was dropped or truncated";

    /** That of one which ended in the controllers' own history. */
    public static final String DROPPED_UNAWARES =
            "it was dropped or truncated while the controllers had forgotten its restore, rename or alteration";

    /** The reason of one that goes back in service by itself, if its tablets turn out to know of the drop. */
    public static final String FORGOTTEN_DROP =
            "the controllers forgot that a column was dropped, and its tablets may have forgotten too, so it is kept";

    /** Stands for the Java clients of 0.4, which do not attend, and for those that the list has no room for. They are never heard, so only an operator's word ends them. */
    public static final JavaClient UNKNOWN_CLIENTS =
            JavaClient.newBuilder().setName("any of release 0.4 or older").build();

    private static final int SNAPSHOT_FORMAT = 1;
    private static final ClusterVersion FIRST_TO_LIST_CLIENTS = new ClusterVersion(5);

    /** A caller repeats a request for seconds, and commands that carry an id come at human pace. */
    private static final int REMEMBERED_REQUESTS = 4_096;

    /** More clock epochs than a forced controller can have missed. */
    private static final long LOST_HISTORY_MARGIN = 1_000_000;

    /** Ids and versions are meant to stay below the cluster's time in nanoseconds, so that a skip to it passes all that were lost. */
    private static final long IDS_PER_MICRO = 1_000;

    /** The year 2116. A wrong date must not use up the ids. */
    private static final long LAST_MICROS = Long.MAX_VALUE / 2 / IDS_PER_MICRO;

    private static final long MIN_GAP_RANGE = 1L << 20;
    private static final long MAX_GAP_RANGE = 1L << 34;

    private final OutcomeChain chain = new OutcomeChain();
    private final ChangeRecorder recorder = new ChangeRecorder();
    private final CatalogStore catalog = new CatalogStore(recorder);
    private final TabletDirectory directory = new TabletDirectory(recorder);
    private final NodeRegistry nodes = new NodeRegistry();
    private final CatalogChanges changes = new CatalogChanges(catalog, directory);
    private final DecidedCommits commits = new DecidedCommits(catalog, () -> clock().getCeilingMicros());
    private final BlockChanges blocks = new BlockChanges(catalog, directory, commits);
    private final Forces forces = new Forces(catalog, directory);
    private final ForgottenHistory forgotten = new ForgottenHistory(catalog, directory, forces);
    private final Orders orders = new Orders(catalog, directory);
    private final SequencedMap<Long, ControlResult> requests = new LinkedHashMap<>();
    private final List<ControlPlugin> plugins = new ArrayList<>();
    private final Map<String, PluginState> pluginStates = new LinkedHashMap<>();
    private final SecondReading secondReading = new SecondReading(this);
    private ClockState clock = ClockState.getDefaultInstance();
    private long clusterId;
    private long spreadVersion;
    private long measuredDateMicros;
    private long forcedVersion;
    private List<JavaClient> javaClients = List.of();

    /** Plug-ins are added before the first command or snapshot, in the same order on every controller. */
    public void add(ControlPlugin plugin) {
        plugins.add(plugin);
        pluginStates.put(plugin.name(), plugin.state());
    }

    /** An empty state of the same kind, which shares nothing with this one. */
    public ControlState newDraft() {
        ControlState draft = new ControlState();
        plugins.forEach(plugin -> draft.pluginStates.put(plugin.name(), plugin.newDraft()));
        return draft;
    }

    public Collection<ControlPlugin> plugins() {
        return Collections.unmodifiableCollection(plugins);
    }

    public long clusterId() {
        return clusterId;
    }

    public ClockState clock() {
        return clock;
    }

    public Catalog catalog() {
        return catalog.catalog();
    }

    /** Fails with 54000 unless the catalog can take the tables. */
    public void requireRoomFor(PlannedTables planned, List<NodeRef> shardReplicas) {
        changes.requireRoomFor(planned, shardReplicas);
    }

    /** As {@link Catalog#accountsFor}, but it also knows the gaps that the catalog no longer lists. */
    public boolean accountsFor(long version) {
        return catalog.accountsFor(version);
    }

    /** Whether a table of this id is out of service, and nothing shows that it was meant to go. */
    public boolean isForgottenTable(long id) {
        return catalog.isForgottenTable(id);
    }

    /** Whether this history has dropped, truncated or discarded the table. One from before the annals has no record. */
    public boolean hasEnded(long tableId) {
        return catalog.annals().hasEnded(tableId)
                || (!catalog.annals().covers(tableId)
                        && catalog().gaveOut(tableId)
                        && catalog().table(tableId).isEmpty()
                        && catalog().keptTable(tableId).isEmpty());
    }

    /** No gateway can begin a statement under a catalog that is older than this. */
    public long spreadVersion() {
        return spreadVersion;
    }

    /** The first version of the catalog after the last force of the controllers, or 0. */
    public long forcedVersion() {
        return forcedVersion;
    }

    /** As of the last ceiling, or 0 if none has been measured yet. */
    public long measuredDateMicros() {
        return measuredDateMicros;
    }

    /** Those that may still run. */
    public List<JavaClient> javaClients() {
        return javaClients;
    }

    public TabletDirectory directory() {
        return directory;
    }

    public Orders orders() {
        return orders;
    }

    public NodeRegistry nodes() {
        return nodes;
    }

    /** Every id below this has been given out, and none from it on. */
    public long nextId() {
        return catalog.peekNextId();
    }

    /** Where ids and catalog versions go on, if a history that is forgotten may have lasted until this time. */
    public long skipTarget(long passedMicros, RandomGenerator random) {
        return Math.max(idAt(passedMicros), highestCounter()) + random.nextLong(1, idAt(Micros.PER_SECOND));
    }

    /** A command may take a quarter of the room that is left below the cluster's time. */
    private long largestGap() {
        return Math.clamp((idAt(clock.getCeilingMicros()) - highestCounter()) / 4, MIN_GAP_RANGE, MAX_GAP_RANGE);
    }

    private static long idAt(long micros) {
        return Math.min(micros, LAST_MICROS) * IDS_PER_MICRO;
    }

    private long highestCounter() {
        return Math.max(nextId(), catalog().version());
    }

    public Optional<ControlResult> resultOf(long requestId) {
        return Optional.ofNullable(requests.get(requestId));
    }

    /** The request that was decided last, or 0. */
    public long lastRequestId() {
        return requests.isEmpty() ? 0 : requests.lastEntry().getKey();
    }

    /** Two states with the same one are equal, unless it is 0. */
    public long lastPieceId() {
        return chain.lastId();
    }

    /** Takes an entry of the log: a piece of an outcome, or an earlier release's command. */
    public ControlResult apply(ControlCommand entry) throws InvalidProtocolBufferException {
        Release writer = Release.of(entry);
        secondReading.before(entry, writer);
        return entry.hasOutcome() ? take(entry.getOutcome()) : apply(entry, writer);
    }

    /** Runs a command, and returns the entries that do the same to a state that is as this one was. */
    public List<ControlCommand> decide(ControlCommand command) throws InvalidProtocolBufferException {
        Outcome.Builder outcome = Outcome.newBuilder();
        ControlSnapshot before = saveHead().build();
        recorder.begin(outcome);
        outcome.setResult(apply(command));
        recorder.end();
        ControlSnapshot after = saveHead().build();
        if (!after.equals(before)) {
            outcome.setHead(Patches.between(before, after));
        }
        return chain.cut(outcome.build(), command.getEntropy()).stream()
                .map(piece -> ControlCommand.newBuilder()
                        .setFormatVersion(FORMAT_VERSION)
                        .setOutcome(piece)
                        .build())
                .toList();
    }

    private ControlResult take(OutcomePiece piece) throws InvalidProtocolBufferException {
        if (piece.getFollowsId() != chain.lastId()) {
            return ControlResult.newBuilder().setOutOfTurn(true).build();
        }
        return store(chain.add(piece).orElse(Outcome.getDefaultInstance()));
    }

    private ControlResult store(Outcome outcome) throws InvalidProtocolBufferException {
        if (outcome.hasHead()) {
            restoreHead(Patches.apply(outcome.getHead(), saveHead()).build());
        }
        for (StateChange change : outcome.getChangesList()) {
            switch (change.getChangeCase()) {
                case PUT_TABLE, REMOVE_TABLE_ID, PUT_TABLET, REMOVE_TABLET, PIN, UNPIN, PUT_ABANDONED ->
                    directory.store(change);
                case BEGIN_ANNALS_AT,
                        PUT_ENDED_TABLE_ID,
                        REMOVE_ENDED_TABLE_ID,
                        PUT_VERSION_GAP,
                        REMOVE_VERSION_GAP_FROM -> catalog.annals().store(change);
                case PUT_REQUEST ->
                    requests.put(
                            change.getPutRequest().getRequestId(),
                            change.getPutRequest().getResult());
                case REMOVE_REQUEST_ID -> requests.remove(change.getRemoveRequestId());
                case PLUGIN ->
                    plugin(change.getPlugin()).store(change.getPlugin().getBytes());
                case CHANGE_NOT_SET -> throw new InvalidProtocolBufferException("an empty change");
            }
        }
        return outcome.getResult();
    }

    ControlResult apply(ControlCommand command, Release rules) throws InvalidProtocolBufferException {
        long requestId = switch (command.getCommandCase()) {
            case FORCE_TABLET -> command.getForceTablet().getRequestId();
            case RESTORE_TABLE -> command.getRestoreTable().getRequestId();
            case DISCARD_TABLE -> command.getDiscardTable().getRequestId();
            case SET_DRAINING -> command.getSetDraining().getRequestId();
            case SET_ABSENCE -> command.getSetAbsence().getRequestId();
            case WITHDRAW_REQUEST_ID -> command.getWithdrawRequestId();
            default -> command.getChangeCatalog().getRequestId();
        };
        ControlResult earlier = requests.get(requestId);
        if (earlier != null) {
            return earlier;
        }
        Catalog before = catalog();
        long catalogVersion = before.version();
        catalog.beginCommand(
                rules, command.getEntropy() == 0 ? 0 : 1 + Math.floorMod(command.getEntropy(), largestGap()));
        ControlResult.Builder result = ControlResult.newBuilder();
        try {
            // A forgotten catalog may be of a later cluster version, which its recall restores.
            if (!command.hasRecallCatalog()) {
                KnownFields.requireAllowed(command, before.clusterVersion());
            }
            carryOut(command, rules, result);
            if (before.state().hasChanges() && (command.hasChangeCatalog() || command.hasDiscardTable())) {
                catalog.listChange(Subjects.changedBy(command, before, catalog()));
            }
        } catch (MinitableException refusal) {
            result.setFailure(Messages.of(refusal));
        }
        forgotten.holdBack(name -> drops(command.getChangeCatalog().getChange(), name)
                || catalog().table(name).isPresent()
                || catalog().views().named(name).isPresent());
        if (catalog().version() != catalogVersion) {
            pluginStates.values().forEach(plugin -> plugin.catalogChanged(catalog()));
        }
        if (requestId != 0) {
            remember(requestId, result.build());
        }
        if (!command.hasPlugin() || catalog().version() != catalogVersion) {
            orders.closeThoseMet().stream()
                    .filter(id -> !requests.containsKey(id))
                    .forEach(id -> remember(id, ControlResult.getDefaultInstance()));
        }
        pluginStates.forEach((name, plugin) -> {
            ByteString changed = plugin.takeChanges();
            if (!changed.isEmpty()) {
                recorder.note(
                        change -> change.getPluginBuilder().setPlugin(name).setBytes(changed));
            }
        });
        return result.build();
    }

    /** Whether the change drops the table if it exists. */
    private static boolean drops(CatalogChange change, String name) {
        return BlockChanges.stepsOf(change).stream()
                .anyMatch(step -> name.equals(step.getDropTableAndViews()) || name.equals(step.getDropTable()));
    }

    private void carryOut(ControlCommand command, Release rules, ControlResult.Builder result)
            throws InvalidProtocolBufferException {
        switch (command.getCommandCase()) {
            case TAKE_OVER -> takeOver(command.getTakeOver());
            case RAISE_CEILING_MICROS -> {
                raiseCeiling(command.getRaiseCeilingMicros());
                measuredDateMicros = command.getMeasuredDateMicros();
            }
            case LIST_CLIENT -> list(command.getListClient());
            case FORGET_CLIENTS ->
                javaClients = javaClients.stream()
                        .filter(client ->
                                !command.getForgetClients().getIdsList().contains(client.getId()))
                        .toList();
            case REGISTER_NODE -> register(command.getRegisterNode());
            case DISMISS_NODE_ID ->
                nodes.node(command.getDismissNodeId())
                        .ifPresent(node ->
                                catalog.dismiss(command.getDismissNodeId(), node.getDraining() && !node.getReplaced()));
            case SET_DRAINING -> setDraining(command.getSetDraining());
            case RAISE_CLUSTER_VERSION -> raiseClusterVersion(command.getRaiseClusterVersion());
            case SET_ABSENCE -> nodes.setAbsence(command.getSetAbsence());
            case LIST_SET_ASIDE ->
                nodes.listSetAside(
                        command.getListSetAside().getNodeId(),
                        command.getListSetAside().getFilesList());
            case RAISE_SPREAD_VERSION -> spreadVersion = Math.max(spreadVersion, command.getRaiseSpreadVersion());
            case MARK_STOPPED_NODE_ID -> nodes.markStopped(command.getMarkStoppedNodeId());
            case FORGET_NODE_ID -> {
                nodes.forget(command.getForgetNodeId());
                catalog.dismissWholly(command.getForgetNodeId());
            }
            case CHANGE_CATALOG -> {
                ControlCommand.ChangeCatalog dated = new NameStarts(catalog).dated(command.getChangeCatalog());
                if (dated.getChange().hasBlock()) {
                    result.setCommitTimestamp(blocks.apply(dated));
                } else {
                    requireNoSwap(dated.getChange());
                    result.setId(changes.apply(dated));
                }
            }
            case ABORT_COMMIT ->
                commits.abortIfOpen(
                        command.getAbortCommit().getCommit(),
                        command.getAbortCommit().getDeadline());
            case FORGET_COMMITS -> commits.forget(command.getForgetCommits().getIdsList());
            case RECORD_TABLETS -> record(command.getRecordTablets().getTabletsList(), rules);
            case PLAN_SPLIT -> result.setId(directory.planSplit(command.getPlanSplit(), rules, catalog::nextId));
            case FORCE_TABLET ->
                result.setId(forces.apply(command.getForceTablet()))
                        .setNotice(command.getForceTablet().getNotice());
            case PLUGIN ->
                result.setPluginResult(
                        plugin(command.getPlugin()).apply(command.getPlugin().getBytes(), catalog));
            case SKIP_LOST_HISTORY -> skipLostHistory();
            case FORCE_CONTROLLERS -> forceControllers(command.getForceControllers());
            case RECALL -> forgotten.recall(new Reminder(new Catalog(command.getRecall()), Optional.empty(), false));
            case RECALL_CATALOG -> forgotten.recall(command.getRecallCatalog());
            case RESTORE_TABLE -> result.setId(forgotten.restore(command.getRestoreTable()));
            case DISCARD_TABLE -> forgotten.discard(command.getDiscardTable().getTableId());
            case OPEN_ORDER -> {
                if (!requests.containsKey(command.getOpenOrder().getRequestId())) {
                    orders.open(command.getOpenOrder());
                }
            }
            case DROP_ORDER_REQUEST_ID -> orders.drop(command.getDropOrderRequestId());
            case WITHDRAW_REQUEST_ID -> {
                orders.withdraw(command.getWithdrawRequestId());
                throw SqlState.QUERY_CANCELED.error("the command was withdrawn");
            }
            case OUTCOME, COMMAND_NOT_SET -> throw new IllegalStateException("there is no command to run");
        }
    }

    /** No client was listed under an earlier version. */
    private void raiseClusterVersion(VersionState raised) {
        boolean listedClients = catalog().clusterVersion().isAtLeast(FIRST_TO_LIST_CLIENTS);
        catalog.raiseClusterVersion(raised);
        if (!listedClients && catalog().clusterVersion().isAtLeast(FIRST_TO_LIST_CLIENTS)) {
            list(UNKNOWN_CLIENTS);
        }
    }

    private void list(JavaClient client) {
        javaClients = Stream.concat(javaClients.stream(), Stream.of(client))
                .distinct()
                .toList();
    }

    private void register(NodeDescription node) {
        nodes.rivalsOf(node.getNode())
                .forEach(
                        rival -> catalog.dismissWholly(NodeRegistry.refOf(rival).getId()));
        nodes.register(node);
        catalog.readmit(node.getNode().getId());
    }

    private void setDraining(ControlCommand.SetDraining command) {
        nodes.setDraining(command.getNodeId(), command.getDraining());
        if (!command.getDraining()) {
            catalog.readmit(command.getNodeId());
        }
    }

    /** The watermark goes on while a successor fills, so only a block, which names the time of its rows, may put one in place. */
    private static void requireNoSwap(CatalogChange change) {
        if (change.getSuccessorId() != 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("a table can be replaced only by a transaction block");
        }
    }

    private void takeOver(ControlCommand.TakeOver command) {
        if (command.getClock().getEpoch() <= clock.getEpoch()) {
            throw SqlState.UNAVAILABLE.error("another leader has taken over the clock since");
        }
        long ceilingMicros = clock.getCeilingMicros();
        clock = command.getClock();
        raiseCeiling(ceilingMicros);
        clusterId = clusterId == 0 ? command.getClusterId() : clusterId;
        catalog.raiseClusterVersion(VersionState.newBuilder()
                .setActive(command.getFoundingVersion())
                .build());
        if (command.getKeepsAnnals()) {
            catalog.annals().beginAt(nextId());
        }
        if (command.getListsChanges()) {
            catalog.beginListingChanges();
        }
        if (command.getSkipTo() != 0) {
            catalog.skipTo(command.getSkipTo());
        }
    }

    private void raiseCeiling(long ceilingMicros) {
        clock = clock.toBuilder()
                .setCeilingMicros(Math.max(clock.getCeilingMicros(), ceilingMicros))
                .build();
    }

    private void skipLostHistory() {
        catalog.skip(LOST_HISTORY_MARGIN);
        skipEpochs();
    }

    /** Names a new history of the controllers. Nobody has followed its epoch, so the clock has a break. */
    private void forceControllers(long dateMicros) {
        long name = Math.max(dateMicros, clock.getCeilingMicros());
        catalog.skipTo(name);
        catalog.edit(next -> next.setForcedAt(Math.max(name, next.getForcedAt() + 1)));
        forcedVersion = catalog.replaysOldCommand() ? 0 : catalog().version();
        skipEpochs();
    }

    private void skipEpochs() {
        clock = clock.toBuilder()
                .setEpoch(clock.getEpoch() + LOST_HISTORY_MARGIN)
                .build();
    }

    /** Whether the report is of a tablet that a forgotten split made, and whose keys a force has given to another. */
    public boolean isStray(TabletDescriptor reported) {
        return catalog().isForgotten(reported.getTabletId()) && directory.isSuperseded(reported);
    }

    private void record(List<TabletDescriptor> reports, Release rules) {
        for (TabletDescriptor reported : reports) {
            if (isStray(reported)) {
                forces.abandon(reported.getTableId(), List.of(reported.getTabletId()));
            }
        }
        directory.record(reports, rules);
    }

    private void remember(long requestId, ControlResult result) {
        requests.put(requestId, result);
        recorder.note(
                change -> change.getPutRequestBuilder().setRequestId(requestId).setResult(result));
        if (requests.size() > REMEMBERED_REQUESTS) {
            long oldestId = requests.pollFirstEntry().getKey();
            recorder.note(change -> change.setRemoveRequestId(oldestId));
        }
    }

    private PluginState plugin(PluginBytes addressed) {
        return Objects.requireNonNull(pluginStates.get(addressed.getPlugin()), addressed.getPlugin());
    }

    public ControlSnapshot save() {
        return capture().get();
    }

    /** The state as it is now. This copies only references, and any thread may have the supplier do the rest, once. */
    public Supplier<ControlSnapshot> capture() {
        Supplier<ControlSnapshot.Builder> own = captureOwn();
        Optional<ControlSnapshot> second = secondReading.save();
        return () -> {
            ControlSnapshot.Builder snapshot = own.get();
            second.ifPresent(snapshot::setSecondReading);
            return snapshot.build();
        };
    }

    ControlSnapshot saveOwn() {
        return captureOwn().get().build();
    }

    /** The parts that are small, or are one immutable message. An outcome finds their changes by comparison, so they record none. */
    private ControlSnapshot.Builder saveHead() {
        return ControlSnapshot.newBuilder()
                .setFormatVersion(SNAPSHOT_FORMAT)
                .setClusterId(clusterId)
                .setNextId(nextId())
                .setClock(clock)
                .setSpreadVersion(spreadVersion)
                .setMeasuredDateMicros(measuredDateMicros)
                .setForcedVersion(forcedVersion)
                .addAllJavaClients(javaClients)
                .setCatalog(catalog().state())
                .addAllNodes(nodes.all())
                .addAllOrders(orders.all());
    }

    private void restoreHead(ControlSnapshot snapshot) {
        requireFormat(snapshot.getFormatVersion(), SNAPSHOT_FORMAT);
        clusterId = snapshot.getClusterId();
        clock = snapshot.getClock();
        spreadVersion = snapshot.getSpreadVersion();
        measuredDateMicros = snapshot.getMeasuredDateMicros();
        forcedVersion = snapshot.getForcedVersion();
        javaClients = snapshot.getJavaClientsList();
        catalog.restore(snapshot.getCatalog(), snapshot.getNextId());
        nodes.restore(snapshot.getNodesList());
        orders.restore(snapshot.getOrdersList());
    }

    private Supplier<ControlSnapshot.Builder> captureOwn() {
        ControlSnapshot.Builder snapshot = saveHead();
        chain.save(snapshot);
        List<Supplier<TablePlacement>> tables = directory.capture();
        catalog.annals().save().ifPresent(snapshot::setAnnals);
        requests.forEach(
                (id, result) -> snapshot.addRequestsBuilder().setRequestId(id).setResult(result));
        Map<String, Supplier<ByteString>> saved = new LinkedHashMap<>();
        pluginStates.forEach((name, plugin) -> saved.put(name, plugin.snapshot()));
        return () -> {
            tables.forEach(table -> snapshot.addTables(table.get()));
            saved.forEach((name, bytes) ->
                    snapshot.addPluginsBuilder().setPlugin(name).setBytes(bytes.get()));
            return snapshot;
        };
    }

    public void restore(ControlSnapshot snapshot) throws InvalidProtocolBufferException {
        restoreOwn(snapshot);
        secondReading.restore(snapshot.hasSecondReading() ? snapshot.getSecondReading() : null);
    }

    void restoreOwn(ControlSnapshot snapshot) throws InvalidProtocolBufferException {
        restoreHead(snapshot);
        chain.restore(snapshot);
        catalog.annals().restore(snapshot.getAnnals());
        directory.restore(snapshot.getTablesList());
        requests.clear();
        snapshot.getRequestsList().forEach(request -> requests.put(request.getRequestId(), request.getResult()));
        for (PluginBytes saved : snapshot.getPluginsList()) {
            plugin(saved).restore(saved.getBytes());
        }
    }

    static void requireFormat(int version, int known) {
        if (version != known) {
            throw new IllegalStateException(
                    "the controllers' state has format " + version + ", which this version of Minitable cannot read");
        }
    }
}
