package io.minitable.control.leader;

import io.minitable.control.state.ControlState;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ForgottenChange;
import io.minitable.protocol.KeptData;
import io.minitable.protocol.KeptTable;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.RecoverTable;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the data that is out of service but must not be deleted, and recovers or discards forgotten tables. */
final class KeptDataKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(KeptDataKeeper.class);

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final Deadline nextInspection = new Deadline();
    private Set<String> logged = Set.of();
    private volatile int count;

    KeptDataKeeper(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands) {
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
    }

    /** As of the last review. Any thread may ask. */
    int count() {
        return count;
    }

    void review() {
        List<KeptData> all = list();
        Set<String> present = new HashSet<>();
        for (KeptData kept : all) {
            String title = kept.getTableId() != 0
                    ? "table " + kept.getTableId()
                    : kept.getName() + (kept.getNodesCount() == 0 ? "" : " on " + kept.getNodes(0));
            if (present.add(title) && !logged.contains(title)) {
                LOG.warn("Kept for an operator: {}: {}", title, kept.getDetail());
            }
        }
        logged = present;
        count = all.size();
        if (nextInspection.tryRenew(term.nowNanos(), TabletCommands.REPEAT_INTERVAL)) {
            term.state().catalog().state().getKeptTablesList().stream()
                    .filter(this::awaitsTablets)
                    .forEach(kept -> {
                        // Whatever fails is tried again at a later review.
                        var _ = Futures.done().thenCompose(_ -> recoverIfDropIsKnown(kept));
                    });
        }
    }

    private boolean awaitsTablets(KeptTable kept) {
        return kept.hasAfterDrops()
                && kept.getReason().equals(ControlState.FORGOTTEN_DROP)
                && term.state().catalog().table(kept.getTable().getName()).isEmpty()
                && term.state()
                        .catalog()
                        .views()
                        .named(kept.getTable().getName())
                        .isEmpty();
    }

    /** What most voters have applied is in the tablet's history. One alone may be all that is left of a lost one. */
    private CompletableFuture<?> recoverIfDropIsKnown(KeptTable kept) {
        TableDescriptor table = kept.getTable();
        return inspect(table.getId()).thenCompose(found -> {
            Collection<TabletDescriptor> tiling = tiling(table, found);
            long logged = new LoggedColumns(tiling, found).onMostVoters();
            return logged < kept.getDropsVersion()
                    ? Futures.done()
                    : commit(ControlCommand.newBuilder()
                                    .setRestoreTable(ControlCommand.RestoreTable.newBuilder()
                                            .setTable(RecoverTable.newBuilder()
                                                    .setTableId(table.getId())
                                                    .setName(table.getName()))
                                            .addAllTablets(tiling)
                                            .setAlteredVersion(logged)
                                            .setUnasked(true)))
                            .thenRun(() -> LOG.info(
                                    "Table {} is back in service: its tablets know of the dropped column",
                                    table.getId()));
        });
    }

    private CompletableFuture<List<TabletCommands.Found>> inspect(long tableId) {
        return commands.inspect(nodes, tablets, replica -> replica.getTableId() == tableId);
    }

    List<KeptData> list() {
        Catalog catalog = term.state().catalog();
        Map<Long, Set<String>> holders = new TreeMap<>();
        catalog.state()
                .getKeptTablesList()
                .forEach(kept -> holders.put(kept.getTable().getId(), new TreeSet<>()));
        for (long tableId : tablets.heldTableIds()) {
            if (holders.containsKey(tableId)
                    || (catalog.table(tableId).isEmpty() && term.state().isForgottenTable(tableId))) {
                holders.put(
                        tableId,
                        tablets.inventories().stream()
                                .map(TabletTracker.Inventory::node)
                                .filter(node -> tablets.holds(node.getId(), tableId))
                                .map(NodeRef::getName)
                                .collect(Collectors.toCollection(TreeSet::new)));
            }
        }
        List<KeptData> all = new ArrayList<>();
        holders.forEach((tableId, names) -> all.add(describe(tableId, catalog.keptTable(tableId), names)));
        catalog.state().getForgottenChangesList().forEach(change -> all.add(describe(change)));
        all.addAll(nodes.setAside());
        return all;
    }

    private static KeptData describe(ForgottenChange change) {
        return KeptData.newBuilder()
                .setKind("forgotten change")
                .setName(change.getName())
                .setDetail("%s; once all is as it should be, CALL minitable.discard_table(%d, accept_data_loss => true)"
                        .formatted(change.getDetail(), change.getId()))
                .build();
    }

    private static KeptData describe(long tableId, Optional<KeptTable> kept, Set<String> holders) {
        String discard = "CALL minitable.discard_table(" + tableId + ", accept_data_loss => true)";
        String advice = kept.isEmpty() || holders.isEmpty()
                ? "if no server that is down has more of it, " + discard
                : "CALL minitable.recover_table(" + tableId + ", 'NAME'), or " + discard;
        return KeptData.newBuilder()
                .setKind("forgotten table")
                .setName(kept.map(table -> table.getTable().getName()).orElse(""))
                .setTableId(tableId)
                .addAllNodes(holders)
                .setDetail(kept.map(KeptTable::getReason).orElse("no node remembers its name or its columns")
                        + (kept.filter(KeptDataKeeper::hadEnded).isPresent()
                                ? ", so what is left may lack its last writes"
                                : "")
                        + (kept.filter(table -> table.hasAfterDrops()
                                                && table.getReason().equals(ControlState.FORGOTTEN_DROP))
                                        .isPresent()
                                ? "; it returns by itself if they all show the drop, so start their servers first"
                                : "")
                        + (holders.isEmpty() ? "; no server has reported a replica; " : "; ")
                        + advice)
                .build();
    }

    CompletableFuture<Operation> discard(long requestId, long tableId) {
        if (term.state().resultOf(requestId).isEmpty()) {
            requireListed(tableId);
        }
        return commit(ControlCommand.newBuilder()
                .setDiscardTable(ControlCommand.DiscardTable.newBuilder()
                        .setRequestId(requestId)
                        .setTableId(tableId)));
    }

    /** Any id that was skipped may be a forgotten table's, so only the servers' reports tell a mistyped one. */
    private void requireListed(long id) {
        Catalog catalog = term.state().catalog();
        if (list().stream().anyMatch(kept -> kept.getTableId() == id)
                || catalog.state().getForgottenChangesList().stream().anyMatch(change -> change.getId() == id)) {
            return;
        }
        if (nodes.servers(NodeRole.TABLET).stream()
                .anyMatch(server -> server.up() && !tablets.hasReported(server.id()))) {
            throw term.tryAgain();
        }
        var _ = catalog.requireKeptTable(id);
    }

    /** Gives the notice for the operator. */
    CompletableFuture<String> recover(long requestId, RecoverTable request, long nowMicros) {
        ControlCommand.RestoreTable.Builder command =
                ControlCommand.RestoreTable.newBuilder().setRequestId(requestId).setTable(request);
        if (term.state().resultOf(requestId).isPresent()) {
            return restore(command);
        }
        KeptTable kept = term.state().catalog().requireKeptTable(request.getTableId());
        if (!nodes.hasHeardEveryone()) {
            throw term.tryAgain();
        }
        return inspect(request.getTableId())
                .thenCompose(found -> {
                    command.addAllTablets(tiling(kept.getTable(), found));
                    command.setAlteredVersion(
                            new LoggedColumns(command.getTabletsList(), found).decide(kept, this::mayReturn));
                    return hadEnded(kept) ? listLoss(request.getTableId(), nowMicros) : Futures.done();
                })
                .thenCompose(_ -> restore(command));
    }

    private boolean mayReturn(NodeRef voter) {
        return !nodes.isUp(voter.getId())
                && term.state()
                        .nodes()
                        .node(voter.getId())
                        .filter(record -> !record.getReplaced())
                        .isPresent();
    }

    private static boolean hadEnded(KeptTable kept) {
        return List.of(ControlState.FORGOTTEN_END, ControlState.DROPPED_UNAWARES)
                .contains(kept.getReason());
    }

    /**
     * The end of a table seals its tablets, so unsealed ones are old copies unless the seal never reached them. Their witnesses went
     * back with the controllers, and they may have been written since, so nothing says where the loss begins.
     */
    private CompletableFuture<Void> listLoss(long tableId, long nowMicros) {
        LostWrites loss = LostWrites.newBuilder()
                .setTableId(tableId)
                .setKeys(Messages.of(KeyRange.ALL))
                .setTo(nowMicros)
                .addNotes("it was recovered from replicas that know nothing of its drop or truncation; if they are old"
                        + " copies, they lack what was written between the copy and that")
                .build();
        return CompletableFuture.allOf(term.state().plugins().stream()
                .map(plugin -> plugin.listLoss(loss))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<String> restore(ControlCommand.RestoreTable.Builder command) {
        long tableId = command.getTable().getTableId();
        return commit(ControlCommand.newBuilder().setRestoreTable(command))
                .thenApply(_ -> term.state().plugins().stream()
                                .allMatch(plugin -> plugin.listedLosses(tableId, KeyRange.ALL)
                                        .isEmpty())
                        ? ""
                        : "the table may lack acknowledged writes; see minitable.lost_writes");
    }

    /** The newest descriptor for each start key. Together they have to hold every key. */
    private static Collection<TabletDescriptor> tiling(TableDescriptor table, List<TabletCommands.Found> found) {
        Map<Key, TabletDescriptor> byStart = new TreeMap<>();
        found.stream()
                .map(each -> each.replica().getTablet())
                .filter(tablet -> !table.getAbandonedTabletIdsList().contains(tablet.getTabletId()))
                .sorted(Comparator.comparingLong(TabletDescriptor::getVersion))
                .forEach(tablet -> byStart.put(Key.from(tablet.getKeys().getStart()), tablet));
        List<TabletDescriptor> grown = byStart.values().stream()
                .filter(tablet -> tablet.getGrownVersion() != 0)
                .toList();
        byStart.values().removeIf(old -> grown.stream().anyMatch(tablet -> TableTablets.hasAbsorbed(tablet, old)));
        KeyRangeMap<TabletDescriptor> held = new KeyRangeMap<>();
        byStart.values().stream()
                .filter(tablet -> !tablet.getSealed())
                .forEach(tablet -> held.put(Messages.range(tablet.getKeys()), tablet));
        List<KeyRange> missing = held.gaps(KeyRange.ALL);
        if (!missing.isEmpty()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "no server that is up has the keys " + missing.getFirst() + " of table " + table.getId(),
                    "Start every server that may have a replica.");
        }
        return byStart.values();
    }

    private CompletableFuture<Operation> commit(ControlCommand.Builder command) {
        return term.log().propose(command).thenRun(tablets::askForFullReports).thenApply(_ -> Operation::done);
    }
}
