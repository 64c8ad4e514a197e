package io.minitable.control.leader;

import io.minitable.control.state.BlockChanges;
import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletReport;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Waits for a committed change to take full effect: for the tablets that it starts or seals, and for the nodes that must know. */
final class CatalogWaits {
    static final String UNSEALED_HINT =
            "The controllers keep trying. Bring the tablet's servers back, or call minitable.force_tablet.";

    /** After this long the caller is told that tablets have not started or sealed. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** A truncated table's samples are empty, so they are ready again in a moment unless sample servers are down. */
    private static final Duration SAMPLE_PATIENCE = Duration.ofSeconds(5);

    /** A server with a full disk never saves its catalog. */
    private static final Duration SAVE_PATIENCE = Duration.ofSeconds(2);

    /** Since when a request that was applied has been waiting, and for which version to spread. */
    private record Wait(long sinceNanos, long catalogVersion) {}

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TableLifecycle lifecycle;
    private final CatalogSpread spread;
    private final ByRequest<Wait> waits = new ByRequest<>();
    private final ByRequest<Long> alteredVersions = new ByRequest<>();

    CatalogWaits(Term term, NodeTracker nodes, TabletTracker tablets, TableLifecycle lifecycle, CatalogSpread spread) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.lifecycle = lifecycle;
        this.spread = spread;
    }

    /** A drop that finds nothing may repeat one that ended with 40003, so it says so only once that one has taken full effect. */
    Operation afterLog(long requestId, CatalogChange change, ControlResult result) {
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

    /** Whether a column or a relation loses a name, which another can then take. */
    static boolean freesName(CatalogChange change) {
        if (change.hasBlock()) {
            // No other gateway can spell the name of a hidden table.
            return BlockChanges.stepsOf(change).stream()
                    .anyMatch(step -> step.hasRename()
                            ? !TemporaryName.is(step.getRename().getName())
                            : step.getAlterTable().getTableId() != 0 && freesName(step));
        }
        List<ColumnDescriptor> before = change.getAlterTable().getBefore().getColumnsList();
        List<ColumnDescriptor> after = change.getAlterTable().getAfter().getColumnsList();
        return change.hasRename()
                || IntStream.range(0, Math.min(before.size(), after.size()))
                        .anyMatch(position -> !before.get(position)
                                .getName()
                                .equals(after.get(position).getName()));
    }

    /** Whether it may give a name to a table that has rows. */
    static boolean namesFilledTable(CatalogChange change) {
        return change.hasRename() || change.hasFinishRestore() || change.hasBlock() || change.getSuccessorId() != 0;
    }

    static boolean addsColumn(CatalogChange change) {
        AlterTable alteration = change.getAlterTable();
        return change.hasAddColumn()
                || alteration.getAfter().getColumnsCount()
                        > alteration.getBefore().getColumnsCount();
    }

    private OperationResponse progress(long requestId, CatalogChange change, long tableId) {
        if (change.hasCreateSample() || change.hasDropSample() || change.hasChangeHistory()) {
            return Operation.done();
        }
        if (change.hasAlterSettings()) {
            return awaitSettings(requestId);
        }
        if (change.hasEndKeyCheck()) {
            return awaitLiveTabletServers(requestId);
        }
        OperationResponse ofTablets = change.hasAlterTable()
                ? awaitTabletServers(requestId, change)
                : change.hasBlock() ? awaitBlock(requestId, change) : awaitTablets(requestId, change, tableId);
        // Both are looked at each time, so that the two waits overlap.
        OperationResponse ofGateways = awaitGateways(requestId, freesName(change));
        if (!ofTablets.getDone()
                || (ofGateways.getDone() && !ofTablets.getDetail().isEmpty())) {
            return ofTablets;
        }
        if ((addsColumn(change) || namesFilledTable(change))
                && isWithin(SAVE_PATIENCE, requestId)
                && !term.witnesses()
                        .haveSaved(
                                nodes.servers(NodeRole.TABLET),
                                waitOf(requestId).catalogVersion())) {
            return Operation.waiting("not every tablet server has saved the change");
        }
        return ofGateways;
    }

    /** Nothing rests on a live setting, so a node that is away holds no change up. */
    private OperationResponse awaitSettings(long requestId) {
        long version = alteredVersions.of(requestId, term.state().catalog().state()::getSettingsVersion);
        List<NodeRef> behind =
                nodes.unawareOf(version).stream().map(NodeRegistry::refOf).toList();
        if (behind.isEmpty()) {
            return Operation.done();
        }
        String detail = "these nodes will take the change when they are back in touch: "
                + String.join(", ", TabletChanges.names(behind));
        return behind.stream().anyMatch(node -> nodes.isUp(node.getId())) && isWithin(PATIENCE, requestId)
                ? Operation.waiting(detail)
                : Operation.done(detail);
    }

    OperationResponse awaitGateways(long requestId, boolean freesName) {
        long version = waitOf(requestId).catalogVersion();
        List<NodeRef> behind = spread.gatewaysBehind(version);
        String detail = "not every gateway has confirmed the change: " + String.join(", ", TabletChanges.names(behind));
        List<Long> undrained = NodeTracker.ids(behind).stream()
                .filter(id -> !spread.isDrained(id) && !nodes.isReplaced(id))
                .toList();
        boolean needsTheirWord = freesName && !undrained.isEmpty();
        if (spread.hasSpread(version) && !needsTheirWord) {
            return Operation.done(freesName && !behind.isEmpty() ? detail : "");
        }
        if (isWithin(PATIENCE, requestId)
                && (!needsTheirWord || undrained.stream().anyMatch(nodes::isHeard))) {
            return Operation.waiting(detail);
        }
        throw SqlState.OUTCOME_UNKNOWN.error(
                (freesName ? "the old name is gone, but " : "the catalog was changed, but ") + detail,
                "Bring that gateway back in touch, or stop it.");
    }

    private OperationResponse awaitLiveTabletServers(long requestId) {
        return !spread.present(NodeRole.TABLET, isBehind(requestId).and(nodes::isUp))
                                .isEmpty()
                        && isWithin(PATIENCE, requestId)
                ? Operation.waiting("not every tablet server has confirmed the change")
                : Operation.done();
    }

    private LongPredicate isBehind(long requestId) {
        long version = waitOf(requestId).catalogVersion();
        return nodeId -> nodes.catalogVersion(nodeId) < version;
    }

    /** Its name may have passed to another since. */
    private Optional<Catalog.Table> tableOf(AlterTable change) {
        Catalog catalog = term.state().catalog();
        return change.getTableId() == 0 ? catalog.table(change.getTable()) : catalog.table(change.getTableId());
    }

    /** Tablet servers refuse a Java client's values for a dropped column, unless a majority is cut off together with it. */
    private OperationResponse awaitTabletServers(long requestId, CatalogChange change) {
        OperationResponse ofLive = awaitLiveTabletServers(requestId);
        if (!ofLive.getDone()) {
            return ofLive;
        }
        tableOf(change.getAlterTable())
                .filter(_ -> freesName(change))
                .flatMap(table -> term.directory().table(table.id()))
                .flatMap(table -> CatalogSpread.withMajorityAmong(table.tablets(), isBehind(requestId)))
                .ifPresent(tablet -> {
                    throw SqlState.OUTCOME_UNKNOWN.error(
                            "the old name is gone, but most servers of tablet " + tablet.getTabletId()
                                    + " have not heard",
                            "Do not use the name again until they are back in touch, or stopped.");
                });
        return awaitLoggedColumns(requestId, change.getAlterTable());
    }

    /** A server has no catalog after a restart, so each tablet has to have the columns in its own log. */
    private OperationResponse awaitLoggedColumns(long requestId, AlterTable change) {
        Optional<Catalog.Table> table = tableOf(change);
        if (table.isEmpty()) {
            return Operation.done();
        }
        long version =
                alteredVersions.of(requestId + table.get().id(), table.get().descriptor()::getAlteredVersion);
        boolean bindsWrites = bindsOlderWriters(change) || mayEndExpiry(change);
        TableTablets listed = term.directory().table(table.get().id()).orElseThrow();
        Optional<String> obstacle = listed.tablets().stream()
                .map(TabletEntry::getTablet)
                .filter(tablet -> !tablet.getFrozen() && !hasLogged(tablet, listed, version))
                .filter(tablet -> bindsWrites || tablets.leader(tablet).isPresent())
                .map(tablet ->
                        "tablet " + tablet.getTabletId() + " has not recorded the change " + tablets.troubles(tablet))
                .findFirst();
        if (obstacle.isPresent() && isWithin(PATIENCE, requestId)) {
            return Operation.waiting(obstacle.get());
        }
        if (obstacle.isPresent() && bindsWrites) {
            throw SqlState.OUTCOME_UNKNOWN.error(
                    "the columns were changed, but " + obstacle.get(),
                    "Until it has, it may go by the old ttl, and by the old columns and defaults for Java clients that opened the table before.");
        }
        return Operation.done(obstacle.orElse(""));
    }

    /** A tablet that has split does not speak for a child that is not listed yet. */
    private boolean hasLogged(TabletDescriptor tablet, TableTablets listed, long alteredVersion) {
        TabletReport report = tablets.status(tablet.getTabletId()).report();
        return report.getAlteredVersion() >= alteredVersion
                && Messages.range(report.getTablet().getKeys()).encloses(Messages.range(listed.rangeOf(tablet)));
    }

    /**
     * Whether tablets must now refuse or fill in other cells of rows that were made for earlier columns. A change that finds nothing to
     * do may repeat one that ended with 40003.
     */
    private static boolean bindsOlderWriters(AlterTable change) {
        List<ColumnDescriptor> before = change.getBefore().getColumnsList();
        List<ColumnDescriptor> after = change.getAfter().getColumnsList();
        boolean isRepeat = before.equals(after);
        return IntStream.range(0, after.size()).anyMatch(position -> {
            ColumnDescriptor was = isRepeat || position >= before.size()
                    ? ColumnDescriptor.getDefaultInstance()
                    : before.get(position);
            ColumnDescriptor is = after.get(position);
            return is.getDropped() != was.getDropped() || !is.getDefaultSql().equals(was.getDefaultSql());
        });
    }

    /** Whether tablets must stop deleting rows by the rule that the table had. */
    private static boolean mayEndExpiry(AlterTable change) {
        SchemaDescriptor before = change.getBefore();
        return before.equals(change.getAfter())
                || (before.hasExpiry()
                        && !before.getExpiry().equals(change.getAfter().getExpiry()));
    }

    /** The old tables are sealed side by side. */
    private OperationResponse awaitBlock(long requestId, CatalogChange change) {
        Catalog catalog = term.state().catalog();
        List<OperationResponse> ofTables = Stream.concat(
                        change.getBlock().getErasedIdsList().stream(),
                        change.getBlock().getStepsList().stream()
                                .map(step -> step.hasRename() ? step.getRename().getNewName() : step.getTruncateTable())
                                .flatMap(name -> catalog.table(name).stream())
                                .map(Catalog.Table::id))
                .map(tableId -> awaitTablets(requestId, change, tableId))
                .toList();
        Stream<OperationResponse> ofAltered = change.getBlock().getStepsList().stream()
                .filter(CatalogChange::hasAlterTable)
                .map(step -> awaitTabletServers(requestId, step));
        return Stream.concat(ofTables.stream(), ofAltered)
                .min(Comparator.comparing(OperationResponse::getDone)
                        .thenComparing(response -> response.getDetail().isEmpty()))
                .orElseGet(Operation::done);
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

    String describeUnsealed(TableTablets table) {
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
