package io.minitable.control.keeper;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Gauge;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.protocol.HistoryKeeperState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.NodeRole;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.history.Witness;
import io.minitable.rpc.history.Witness.Verdict;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Witnesses the history of every table, sampled or not, and keeps the list of the acknowledged writes that were lost. */
public final class HistoryKeeper implements ControlPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryKeeper.class);
    private static final int MIN_PAUSE_MILLIS = 1_000;

    /** Each report is a command, so the tablet servers together send at most a hundred a second. */
    private static final int PAUSE_MILLIS_PER_SERVER = 10;

    private static final long RECENT_MICROS = Duration.ofDays(1).toSeconds() * Micros.PER_SECOND;

    private final ControlContext context;
    private final SortedMap<Long, Witness> witnessByTable = new TreeMap<>();
    private final Losses losses = new Losses();
    private volatile long recentLosses;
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
        int pauseMillis = Math.max(
                MIN_PAUSE_MILLIS,
                PAUSE_MILLIS_PER_SERVER * context.nodes(NodeRole.TABLET).size());
        HistoryReport command =
                report.toBuilder().setReceivedAt(context.clock().getNowMicros()).build();
        return context.propose(this, command.toByteString())
                .thenApply(_ -> HistoryReportReply.newBuilder()
                        .setPauseMillis(pauseMillis)
                        .build());
    }

    @Override
    public String name() {
        return "history";
    }

    @Override
    public ByteString apply(ByteString command, CatalogEditor editor) throws InvalidProtocolBufferException {
        HistoryReport report = HistoryReport.parseFrom(command);
        Catalog catalog = editor.catalog();
        for (HistoryReport.Tablet tablet : report.getTabletsList()) {
            for (LostWrites loss : witness(tablet, catalog)) {
                record(
                        loss.toBuilder()
                                .setTableId(tablet.getTableId())
                                .addNotes("the controllers had seen a later history"),
                        report.getReceivedAt(),
                        catalog);
            }
        }
        report.getLossesList().forEach(loss -> record(loss.toBuilder(), report.getReceivedAt(), catalog));
        return ByteString.EMPTY;
    }

    private List<LostWrites> witness(HistoryReport.Tablet tablet, Catalog catalog) {
        if (catalog.table(tablet.getTableId())
                .filter(table -> !table.descriptor().getAbandonedTabletIdsList().contains(tablet.getTabletId()))
                .isEmpty()) {
            return List.of();
        }
        Witness witness = witnessByTable.computeIfAbsent(tablet.getTableId(), _ -> new Witness(List.of()));
        KeyRange keys = Messages.range(tablet.getKeys());
        // A tablet that nobody has written to has nothing to lose, and may yet be made again.
        if (!tablet.getWritten() && !witness.knows(keys)) {
            return List.of();
        }
        Verdict verdict = witness.hear(keys, tablet.getLineage());
        if (verdict == Verdict.Plain.WITNESS_BEHIND) {
            witness.forget(keys);
            verdict = witness.hear(keys, tablet.getLineage());
        }
        return verdict instanceof Verdict.Forked(List<LostWrites> lost) ? lost : List.of();
    }

    private void record(LostWrites.Builder loss, long noticedAt, Catalog catalog) {
        catalog.table(loss.getTableId()).ifPresent(table -> loss.setTableName(table.name()));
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
    public void catalogChanged(Catalog catalog) {
        witnessByTable.keySet().removeIf(tableId -> catalog.table(tableId).isEmpty());
    }

    @Override
    public ByteString snapshot() {
        HistoryKeeperState.Builder state = HistoryKeeperState.newBuilder().addAllLosses(losses.all());
        witnessByTable.forEach((tableId, witness) ->
                state.addTablesBuilder().setTableId(tableId).addAllWitnessed(witness.save()));
        return state.build().toByteString();
    }

    @Override
    public void restore(ByteString snapshot) throws InvalidProtocolBufferException {
        HistoryKeeperState state = HistoryKeeperState.parseFrom(snapshot);
        losses.restore(state.getLossesList());
        witnessByTable.clear();
        state.getTablesList()
                .forEach(table -> witnessByTable.put(table.getTableId(), new Witness(table.getWitnessedList())));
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
