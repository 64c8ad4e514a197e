package io.minitable.control;

import static io.minitable.control.Requests.ATTEMPT_TIMEOUT;
import static io.minitable.control.Requests.TIMEOUT;

import io.minitable.control.state.BlockChanges;
import io.minitable.control.state.DefaultCalls;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AbortCommitRequest;
import io.minitable.protocol.AddColumn;
import io.minitable.protocol.AlterSettings;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.DropViews;
import io.minitable.protocol.EditRole;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FinishRestore;
import io.minitable.protocol.ForceRequest;
import io.minitable.protocol.Issuer;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.KeyCheck;
import io.minitable.protocol.ListKeptDataResponse;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.Maintenance;
import io.minitable.protocol.MeantTable;
import io.minitable.protocol.MergeKeys;
import io.minitable.protocol.MoveTablet;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.RecoverTable;
import io.minitable.protocol.Rename;
import io.minitable.protocol.SampleOfTable;
import io.minitable.protocol.SplitAtKey;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.RoutingMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Changes the catalog and runs operators' commands. Any thread may call.
 *
 * <p>Each future completes when the work is done, with a notice for the user or an empty string. After a change to the
 * catalog, this node's own catalog shows it. Cancelling a future ends the wait, and withdraws work that has not begun. An unknown outcome is
 * 40003; any other error means that nothing was changed.
 */
public final class ControlClient {
    private final Cluster cluster;
    private final ControllerChannel controllers;
    private final Requests requests;

    /** What each change to the catalog carries beside the change itself. */
    private final CatalogChange conditions;

    private final Consumer<OperationResponse> answers;

    public ControlClient(Environment environment, Cluster cluster) {
        this.cluster = cluster;
        this.controllers = new ControllerChannel(environment, cluster);
        this.requests = new Requests(environment, cluster, controllers);
        this.conditions = CatalogChange.getDefaultInstance();
        this.answers = _ -> {};
    }

    private ControlClient(ControlClient shared, CatalogChange.Builder conditions, Consumer<OperationResponse> answers) {
        this.cluster = shared.cluster;
        this.controllers = shared.controllers;
        this.requests = shared.requests;
        this.conditions = conditions.build();
        this.answers = answers;
    }

    /** This client, for changes to the catalog that are to be made only while that user has the right. */
    public ControlClient onBehalfOf(Issuer user) {
        return new ControlClient(this, conditions.toBuilder().setIssuer(user), answers);
    }

    /** This client, for changes that are to fail with 40001 once the table has been renamed, altered, truncated or dropped. */
    public ControlClient meaning(Catalog.Table table) {
        return new ControlClient(this, conditions.toBuilder().setMeantTable(meant(table)), answers);
    }

    public static MeantTable meant(Catalog.Table table) {
        return MeantTable.newBuilder()
                .setName(table.name())
                .setId(table.id())
                .setAlteredVersion(table.descriptor().getAlteredVersion())
                .build();
    }

    /**
     * This client, but before a creation or a truncation completes, it tells the new table's id, since the name may have passed on by
     * then.
     */
    public ControlClient tellingIds(LongConsumer listener) {
        return tellingAnswers(answer -> listener.accept(answer.getTableId()));
    }

    ControlClient tellingAnswers(Consumer<OperationResponse> listener) {
        return new ControlClient(this, conditions.toBuilder(), listener);
    }

    /** Completes, within seconds, once no command that was cancelled can still begin. One may yet be in the controllers' log. */
    public CompletableFuture<Void> cancellationsLapsed() {
        return requests.lapsed();
    }

    /** Completes once the outcomes of the commands that were given up are known, with a version of the catalog that shows them. */
    public CompletableFuture<Long> outcomes() {
        return requests.outcomes(_ -> true);
    }

    /** As {@link #outcomes}, of those that change what this table or view is. */
    public CompletableFuture<Long> outcomesFor(String relation) {
        return requests.outcomes(
                change -> BlockChanges.stepsOf(change).stream().anyMatch(step -> concerns(step, relation)));
    }

    private static boolean concerns(CatalogChange change, String relation) {
        return switch (change.getChangeCase()) {
            case DROP_TABLE -> change.getDropTable().equals(relation);
            case DROP_TABLE_AND_VIEWS -> change.getDropTableAndViews().equals(relation);
            case TRUNCATE_TABLE -> change.getTruncateTable().equals(relation);
            case ADD_COLUMN -> change.getAddColumn().getTable().equals(relation);
            case ALTER_TABLE -> change.getAlterTable().getTable().equals(relation);
            case RENAME ->
                change.getRename().getName().equals(relation)
                        || change.getRename().getNewName().equals(relation);
            case CREATE_VIEW -> change.getCreateView().getView().getName().equals(relation);
            case DROP_VIEWS -> change.getDropViews().getNamesList().contains(relation);
            default -> false;
        };
    }

    /** Fails with 42P07 if the name is taken. The keys say where the first tablets and sample shards meet. */
    public CompletableFuture<String> createTable(
            String name, TableSchema schema, List<Key> tabletSplitKeys, List<Key> shardSplitKeys) {
        return createTable(creation(name, schema, tabletSplitKeys, shardSplitKeys));
    }

    public CompletableFuture<String> createTable(CreateTable table) {
        return change(CatalogChange.newBuilder().setCreateTable(table));
    }

    /** Makes an empty table with the other's columns, owner, boundaries and samples. */
    public CompletableFuture<String> createLike(String model, String name) {
        return change(CatalogChange.newBuilder()
                .setCreateLike(Rename.newBuilder().setName(model).setNewName(name)));
    }

    public static CreateTable creation(
            String name, TableSchema schema, List<Key> tabletSplitKeys, List<Key> shardSplitKeys) {
        CreateTable.Builder table = CreateTable.newBuilder().setName(name).setSchema(Messages.of(schema));
        tabletSplitKeys.forEach(key -> table.addTabletSplitKeys(key.toByteString()));
        shardSplitKeys.forEach(key -> table.addShardSplitKeys(key.toByteString()));
        return table.build();
    }

    /** Makes all the changes of a block that has no rows, or none. */
    public CompletableFuture<String> changeBlock(BlockChange block) {
        return change(CatalogChange.newBuilder().setBlock(block));
    }

    /** The home for the commit of a block's rows, which makes these changes with it. */
    public BlockCommand homeOf(BlockChange block) {
        return new BlockCommand(this, cluster, block);
    }

    CompletableFuture<String> prepareBlock(BlockChange block) {
        return operate(OperationRequest.newBuilder().setPrepareBlock(block));
    }

    /** Aborts a commit whose home is the controllers, unless it is decided. Gives the outcome that stands, or fails with 40003. */
    CompletableFuture<CommitOutcome> abortCommit(CommitId commit, long deadline) {
        AbortCommitRequest request = AbortCommitRequest.newBuilder()
                .setCommit(commit)
                .setDeadline(deadline)
                .setCatalogVersion(cluster.catalog().version())
                .build();
        return controllers
                .call(ControlMethods.ABORT_COMMIT, request, ATTEMPT_TIMEOUT, TIMEOUT)
                .exceptionally(_ -> {
                    throw SqlState.OUTCOME_UNKNOWN.error(
                            "the controllers cannot be reached, so all of the commit or none may take effect");
                });
    }

    /** Makes a table for a restore to fill, and has the cluster's clock reach the backup's timestamp. */
    public CompletableFuture<String> beginRestore(CreateTable table, long timestamp) {
        return operate(OperationRequest.newBuilder()
                .setChangeCatalog(CatalogChange.newBuilder().setCreateTable(table))
                .setReachedMicros(timestamp));
    }

    public CompletableFuture<String> finishRestore(FinishRestore restore) {
        FinishRestore.Builder finish = restore.toBuilder().setCountsOnce(true);
        // Above the staged table's 0, so controllers that go back to that one take the rates from a node's catalog.
        finish.getDefinitionsBuilder().getTablesBuilderList().forEach(table -> table.setSamplesVersion(1));
        return change(CatalogChange.newBuilder().setFinishRestore(finish));
    }

    /** Fails with 42P01 if there is no such table, as do all the calls that name one. */
    public CompletableFuture<String> dropTable(String name) {
        return change(CatalogChange.newBuilder().setDropTable(name));
    }

    /** Drops the views over it too, for which {@link #dropTable} fails with 2BP01. */
    public CompletableFuture<String> dropTableAndViews(String name) {
        return change(CatalogChange.newBuilder().setDropTableAndViews(name));
    }

    /** Fails with 55000 if the table is no longer as given. The views that read the cascading columns go with them. */
    public CompletableFuture<String> alterTable(
            Catalog.Table table, TableSchema after, List<Integer> cascadingColumns) {
        return alterTable(alteration(table, after).addAllCascadingColumns(cascadingColumns));
    }

    /** The same, and it also ends a key check. Fails with 55000 if that has ended already. */
    public CompletableFuture<String> alterTable(
            Catalog.Table table, TableSchema after, List<Integer> cascadingColumns, KeyCheck passed) {
        return alterTable(alteration(table, after)
                .addAllCascadingColumns(cascadingColumns)
                .setPassedKeyCheck(passed.getId()));
    }

    /** Completes once every tablet of the table has logged the check. */
    public CompletableFuture<String> beginKeyCheck(Catalog.Table table, KeyCheck check) {
        return alterTable(alteration(table, table.schema()).setNewKeyCheck(check));
    }

    public CompletableFuture<String> endKeyCheck(KeyCheck check) {
        return change(CatalogChange.newBuilder().setEndKeyCheck(check.getId()));
    }

    private CompletableFuture<String> alterTable(AlterTable.Builder alteration) {
        return change(CatalogChange.newBuilder().setAlterTable(alteration));
    }

    public static AlterTable.Builder alteration(Catalog.Table table, TableSchema after) {
        return AlterTable.newBuilder()
                .setTable(table.name())
                .setTableId(table.id())
                .setBefore(Messages.of(table.schema()))
                .setAfter(Messages.of(after));
    }

    /** Renames a table or a view. */
    public CompletableFuture<String> rename(String name, String newName) {
        return change(CatalogChange.newBuilder()
                .setRename(Rename.newBuilder().setName(name).setNewName(newName)));
    }

    /** Fails with 55000 if one of its sources has changed since it was bound. */
    public CompletableFuture<String> createView(ViewDescriptor view, boolean replace) {
        return change(CatalogChange.newBuilder()
                .setCreateView(CreateView.newBuilder().setView(view).setReplace(replace)));
    }

    /** Unless it replaces another, it fails with 40001 if any default that may call it is not in the catalog that was checked. */
    public CompletableFuture<String> createFunction(ViewDescriptor function, boolean replace, Catalog checked) {
        CreateView.Builder request = CreateView.newBuilder().setView(function).setReplace(replace);
        request.getCheckedDefaultsBuilder().addAllFingerprints(DefaultCalls.fingerprints(checked, function));
        return change(CatalogChange.newBuilder().setCreateView(request));
    }

    /** Does nothing if the view has been replaced or dropped. */
    public CompletableFuture<String> addSources(ViewDescriptor view, List<ViewDescriptor.Source> sources) {
        return change(CatalogChange.newBuilder()
                .setCreateView(
                        CreateView.newBuilder().setView(view).setReplace(true).addAllAddedSources(sources)));
    }

    public CompletableFuture<String> dropViews(List<String> names, boolean cascade) {
        return change(CatalogChange.newBuilder()
                .setDropViews(DropViews.newBuilder().addAllNames(names).setCascade(cascade)));
    }

    public CompletableFuture<String> truncateTable(String name) {
        return change(CatalogChange.newBuilder().setTruncateTable(name));
    }

    /** Fails with 42701 if the table has a column of that name. */
    public CompletableFuture<String> addColumn(String table, Column column) {
        return change(CatalogChange.newBuilder()
                .setAddColumn(AddColumn.newBuilder().setTable(table).setColumn(Messages.of(column))));
    }

    /** Does not wait for the backfill. */
    public CompletableFuture<String> createSample(String table, Rate rate, String... by) {
        return change(CatalogChange.newBuilder().setCreateSample(sample(table, rate, by)));
    }

    public CompletableFuture<String> dropSample(String table, Rate rate, String... by) {
        return change(CatalogChange.newBuilder().setDropSample(sample(table, rate, by)));
    }

    /** Fails with 40001 if a copy has been overtaken. */
    public CompletableFuture<String> changeHistory(ChangeHistory.Builder change) {
        return change(CatalogChange.newBuilder().setChangeHistory(change));
    }

    /** Fails with 42710 if the name is taken. */
    public CompletableFuture<String> createRole(SqlRole role) {
        return change(CatalogChange.newBuilder().setCreateRole(role));
    }

    /** Fails with 42704 if there is no such role, as does {@link #dropRole}. */
    public CompletableFuture<String> editRole(EditRole edit) {
        return change(CatalogChange.newBuilder().setEditRole(edit));
    }

    public CompletableFuture<String> dropRole(String name) {
        return change(CatalogChange.newBuilder().setDropRole(name));
    }

    /** Completes once every node that is up uses the new values. The notice names the others. */
    public CompletableFuture<String> alterSettings(AlterSettings settings) {
        return change(CatalogChange.newBuilder().setAlterSettings(settings));
    }

    public CompletableFuture<String> splitTablet(String table, Key key) {
        return operate(OperationRequest.newBuilder()
                .setSplitTablet(SplitAtKey.newBuilder().setTable(table).setKey(key.toByteString())));
    }

    /** Merges the tablet that holds the key into the one before it. Fails with 22023 if it is the first. */
    public CompletableFuture<String> mergeTablet(long tableId, Key key) {
        LocateRequest locate = LocateRequest.newBuilder()
                .setTableId(tableId)
                .setStartKey(key.toByteString())
                .setMaxRoutes(1)
                .build();
        CompletableFuture<String> result = new CompletableFuture<>();
        controllers
                .call(RoutingMethods.LOCATE, locate, ATTEMPT_TIMEOUT, TIMEOUT)
                .whenComplete((found, failure) -> {
                    if (failure == null) {
                        MergeKeys.Builder keys = MergeKeys.newBuilder()
                                .setTableId(tableId)
                                .setKeys(found.getRoutes(0).getKeys());
                        requests.send(OperationRequest.newBuilder().setMergeTablets(keys), result, answers);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
        return result;
    }

    public CompletableFuture<String> moveTablet(long tabletId, String fromNode, String toNode) {
        return operate(OperationRequest.newBuilder()
                .setMoveTablet(MoveTablet.newBuilder()
                        .setTabletId(tabletId)
                        .setFromNode(fromNode)
                        .setToNode(toNode)));
    }

    public CompletableFuture<String> drainNode(String name) {
        return drainNode(name, false);
    }

    /** With {@code giveUpZone} its replicas may end up in fewer zones. */
    public CompletableFuture<String> drainNode(String name, boolean giveUpZone) {
        return operate(OperationRequest.newBuilder().setDrainNode(name).setGiveUpZone(giveUpZone));
    }

    /** Has repairs wait for this long for a node, or for all the nodes of a zone. With zero they wait no longer. */
    public CompletableFuture<String> setMaintenance(String zoneOrNode, Duration length) {
        return operate(OperationRequest.newBuilder()
                .setMaintenance(Maintenance.newBuilder()
                        .setZoneOrNode(zoneOrNode)
                        .setMicros(TimeUnit.MICROSECONDS.convert(length))));
    }

    /** Raises the cluster version. It is refused with 55000 unless every node runs that release, or has been drained and stopped. */
    public CompletableFuture<String> finishUpgrade(ClusterVersion version) {
        return operate(OperationRequest.newBuilder().setFinishUpgrade(version.number()));
    }

    /** Has expiry go by the date on which the controllers agree. The notice gives it. */
    public CompletableFuture<String> acceptDate() {
        return operate(OperationRequest.newBuilder().setAcceptDate(Empty.getDefaultInstance()));
    }

    /** Lets a drained node hold replicas again. */
    public CompletableFuture<String> undrainNode(String name) {
        return operate(OperationRequest.newBuilder().setUndrainNode(name));
    }

    /**
     * Call it only once the user has accepted the loss of data. The notice says what may have been lost.
     *
     * @param acceptEmpty whether an empty tablet may take the keys if no replica is found
     */
    public CompletableFuture<String> forceTablet(long tabletId, boolean acceptEmpty) {
        return operate(OperationRequest.newBuilder()
                .setForceTablet(ForceRequest.newBuilder().setTabletId(tabletId).setAcceptEmpty(acceptEmpty)));
    }

    /** Puts a table that the controllers had forgotten back in service, under this name. */
    public CompletableFuture<String> recoverTable(long tableId, String name) {
        return operate(OperationRequest.newBuilder()
                .setRecoverTable(RecoverTable.newBuilder().setTableId(tableId).setName(name)));
    }

    /** Deletes the replicas of a table that the controllers had forgotten. */
    public CompletableFuture<String> discardTable(long tableId) {
        return operate(OperationRequest.newBuilder().setDiscardTable(tableId));
    }

    public CompletableFuture<List<KeptData>> listKeptData() {
        return controllers
                .call(ControlMethods.LIST_KEPT_DATA, Empty.getDefaultInstance(), ATTEMPT_TIMEOUT, TIMEOUT)
                .thenApply(ListKeptDataResponse::getKeptList);
    }

    public CompletableFuture<List<TabletListing>> listTablets() {
        return TabletPages.readAll(
                page -> controllers.call(ControlMethods.LIST_TABLETS, page, ATTEMPT_TIMEOUT, TIMEOUT));
    }

    public CompletableFuture<List<NodeListing>> listNodes() {
        return describeNodes().thenApply(ListNodesResponse::getNodesList);
    }

    /** The nodes, with the cut links and the warnings. */
    public CompletableFuture<ListNodesResponse> describeNodes() {
        return controllers.call(ControlMethods.LIST_NODES, Empty.getDefaultInstance(), ATTEMPT_TIMEOUT, TIMEOUT);
    }

    private static SampleOfTable.Builder sample(String table, Rate rate, String[] by) {
        return SampleOfTable.newBuilder()
                .setTable(table)
                .setRate(rate.toString())
                .addAllBy(List.of(by));
    }

    /** Makes a change that the caller has put together. */
    public CompletableFuture<String> change(CatalogChange.Builder change) {
        return operate(OperationRequest.newBuilder().setChangeCatalog(change.mergeFrom(conditions)));
    }

    CompletableFuture<String> operate(OperationRequest.Builder request) {
        CompletableFuture<String> result = new CompletableFuture<>();
        requests.send(request, result, answers);
        return result;
    }
}
