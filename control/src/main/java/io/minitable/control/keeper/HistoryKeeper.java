package io.minitable.control.keeper;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Gauge;
import io.minitable.control.placement.Tablet;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.HistoryKeeperState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Witnesses the history of every table, sampled or not, and keeps the list of the acknowledged writes that were lost. */
public final class HistoryKeeper implements ControlPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryKeeper.class);
    private static final int MIN_PAUSE_MILLIS = 1_000;

    /** Each report is a command, so the tablet servers together send at most about 130 a second. */
    private static final int PAUSE_MILLIS_PER_SERVER = 10;

    private static final Duration GATHERING = Duration.ofMillis(250);

    /** Reports that share a sync are applied in one task, which the watermarks wait for. A tablet takes a few microseconds. */
    private static final int TABLETS_A_GATHERING = 256;

    private static final long RECENT_MICROS = Duration.ofDays(1).toSeconds() * Micros.PER_SECOND;

    private final ControlContext context;
    private final SortedMap<Long, TableWitness> witnessByTable = new TreeMap<>();
    private final Losses losses = new Losses();
    private volatile long recentLosses;
    private CompletableFuture<Void> nextTurn = Futures.done();
    private int gatheredTablets;
    private boolean leading;

    public HistoryKeeper(ControlContext context) {
        this.context = context;
        context.serve(KeeperMethods.REPORT_HISTORY, this::take);
        context.serve(
                KeeperMethods.LIST_LOST_WRITES,
                _ -> context.confirmLeadership()
                        .thenApply(_ -> LostWritesList.newBuilder()
                                .addAllLosses(losses.all())
                                .build()));
        context.environment().loop().every(Duration.ofSeconds(1), this::countRecentLosses);
        Gauge.builder("minitable.recent.losses", () -> recentLosses)
                .description(
                        "Losses of acknowledged writes noticed in the last day; only the controllers' leader counts")
                .register(context.environment().meters());
    }

    private CompletableFuture<HistoryReportReply> take(HistoryReport report) {
        if (!context.accountsFor(report.getCatalogVersion())) {
            throw SqlState.UNAVAILABLE.error("the controllers have yet to be reminded of this node's catalog");
        }
        int pauseMillis = pauseMillis();
        HistoryReport command =
                report.toBuilder().setReceivedAt(context.clock().getNowMicros()).build();
        List<Integer> uncompared = uncompared(report.getRecollectionsList());
        return turnOf(report)
                .thenCompose(_ -> context.propose(this, command.toByteString()))
                .thenApply(reply -> {
                    try {
                        return HistoryReportReply.newBuilder()
                                .mergeFrom(reply)
                                .setPauseMillis(pauseMillis)
                                .addAllUncompared(uncompared)
                                .addAllUndecided(undecided(report.getRecollectionsList()))
                                .build();
                    } catch (InvalidProtocolBufferException e) {
                        throw new IllegalStateException(e);
                    }
                });
    }

    /** Long pauses vary, or servers that started together would report together for good. */
    private int pauseMillis() {
        int longest = PAUSE_MILLIS_PER_SERVER * context.countNodes(NodeRole.TABLET);
        return longest <= MIN_PAUSE_MILLIS
                ? MIN_PAUSE_MILLIS
                : context.environment().random().nextInt(longest / 2, longest);
    }

    /** Ask before the report is applied, which makes a later lineage the witness's own. */
    private List<Integer> uncompared(List<Recollection> memories) {
        return IntStream.range(0, memories.size())
                .filter(position -> {
                    TableWitness witness =
                            witnessByTable.get(memories.get(position).getTableId());
                    return witness != null && !witness.canCompare(memories.get(position));
                })
                .boxed()
                .toList();
    }

    /** A replica from before a split has the last copy of a child's rows if that child's replicas are lost. */
    private List<Integer> undecided(List<Recollection> memories) {
        return IntStream.range(0, memories.size())
                .filter(position -> hasKeysOfLeaderlessTablet(memories.get(position)))
                .boxed()
                .toList();
    }

    private boolean hasKeysOfLeaderlessTablet(Recollection memory) {
        return memory.getTabletId() != 0
                && memory.getWitnessedList().stream()
                        .flatMap(witnessed ->
                                context.tablets(memory.getTableId(), Messages.range(witnessed.getKeys())).stream())
                        .anyMatch(other ->
                                other.getTabletId() != memory.getTabletId() && other.getLeaderId() == Tablet.NO_LEADER);
    }

    /** Routine reports wait a moment for each other, and then share their messages and their sync. */
    private CompletableFuture<Void> turnOf(HistoryReport report) {
        if (report.getRecollectionsCount() > 0 || report.getLossesCount() > 0) {
            return Futures.done();
        }
        if (nextTurn.isDone()) {
            nextTurn = context.environment().loop().after(GATHERING);
            gatheredTablets = 0;
        }
        gatheredTablets += report.getTabletsCount();
        if (gatheredTablets >= TABLETS_A_GATHERING) {
            Futures.complete(nextTurn);
        }
        return nextTurn;
    }

    @Override
    public String name() {
        return "history";
    }

    @Override
    public ByteString apply(ByteString command, CatalogEditor editor) throws InvalidProtocolBufferException {
        HistoryReport report = HistoryReport.parseFrom(command);
        Catalog catalog = editor.catalog();
        List<LostWrites> found = new ArrayList<>();
        for (HistoryReport.Tablet tablet : report.getTabletsList()) {
            judge(catalog, tablet.getTableId(), tablet.getTabletId(), (witness, gone) -> witness.hear(tablet, gone))
                    .forEach(loss -> found.add(loss.addNotes("the controllers had seen a later history")
                            .build()));
        }
        HistoryReportReply.Builder reply = HistoryReportReply.newBuilder();
        for (int position = 0; position < report.getRecollectionsCount(); position++) {
            Recollection memory = report.getRecollections(position);
            List<LostWrites.Builder> lost = judge(
                    catalog,
                    memory.getTableId(),
                    memory.getTabletId(),
                    (witness, gone) -> witness.recall(memory, gone));
            lost.forEach(loss -> found.add(loss.addNotes(memory.getNote()).build()));
            if (!lost.isEmpty()) {
                reply.addForked(position);
            }
        }
        found.addAll(report.getLossesList());
        found.forEach(loss -> record(loss.toBuilder(), report.getReceivedAt(), catalog));
        return reply.build().toByteString();
    }

    /** Puts a lineage to the table's witness, with the ids of its abandoned tablets, unless it comes from one of those. */
    private List<LostWrites.Builder> judge(
            Catalog catalog,
            long tableId,
            long tabletId,
            BiFunction<TableWitness, List<Long>, List<LostWrites>> question) {
        return catalog
                .liveOrKept(tableId)
                .map(TableDescriptor::getAbandonedTabletIdsList)
                .filter(abandonedIds -> !abandonedIds.contains(tabletId))
                .map(abandonedIds -> question.apply(
                        witnessByTable.computeIfAbsent(
                                tableId, _ -> new TableWitness(HistoryKeeperState.Table.getDefaultInstance())),
                        abandonedIds))
                .orElse(List.of())
                .stream()
                .map(loss -> loss.toBuilder().setTableId(tableId))
                .toList();
    }

    private void record(LostWrites.Builder loss, long noticedAt, Catalog catalog) {
        catalog.liveOrKept(loss.getTableId()).ifPresent(table -> loss.setTableName(table.getName()));
        if (losses.add(loss.setNoticedAt(noticedAt).build()) && leading) {
            LOG.error(
                    "Acknowledged writes were lost. The keys {} of table {} have gone back to {}, though they had reached {}:"
                            + " {}. See minitable.lost_writes",
                    Messages.range(loss.getKeys()),
                    loss.getTableName(),
                    Micros.toInstant(loss.getFrom()),
                    Micros.toInstant(loss.getTo()),
                    String.join("; ", loss.getNotesList()));
        }
    }

    @Override
    public List<LostWrites> listedLosses(long tableId, KeyRange keys) {
        return losses.all().stream()
                .filter(loss -> loss.getTableId() == tableId
                        && Messages.range(loss.getKeys()).overlaps(keys))
                .toList();
    }

    @Override
    public CompletableFuture<?> listLoss(LostWrites loss) {
        return take(HistoryReport.newBuilder().addLosses(loss).build());
    }

    @Override
    public List<LostWrites> lossesAfter(long tableId, KeyRange keys, Lineage lineage) {
        TableWitness witness = witnessByTable.get(tableId);
        return witness == null ? List.of() : witness.forksFrom(keys, lineage);
    }

    @Override
    public void catalogChanged(Catalog catalog) {
        witnessByTable.keySet().removeIf(tableId -> catalog.liveOrKept(tableId).isEmpty());
    }

    @Override
    public Supplier<ByteString> snapshot() {
        HistoryKeeperState.Builder state = HistoryKeeperState.newBuilder().addAllLosses(losses.all());
        Map<Long, Supplier<HistoryKeeperState.Table.Builder>> tables = new TreeMap<>();
        witnessByTable.forEach((tableId, witness) -> tables.put(tableId, witness.capture()));
        return () -> {
            tables.forEach((tableId, table) -> state.addTables(table.get().setTableId(tableId)));
            return state.build().toByteString();
        };
    }

    @Override
    public void restore(ByteString snapshot) throws InvalidProtocolBufferException {
        HistoryKeeperState state = HistoryKeeperState.parseFrom(snapshot);
        losses.restore(state.getLossesList());
        witnessByTable.clear();
        state.getTablesList().forEach(table -> witnessByTable.put(table.getTableId(), new TableWitness(table)));
    }

    @Override
    public void lead() {
        leading = true;
    }

    @Override
    public void follow() {
        leading = false;
    }

    private void countRecentLosses() {
        recentLosses = !leading
                ? 0
                : losses.all().stream()
                        .filter(loss -> context.clock().getNowMicros() - loss.getNoticedAt() < RECENT_MICROS)
                        .count();
    }
}
