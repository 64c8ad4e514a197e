package io.minitable.control.keeper;

import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Gauge;
import io.minitable.control.placement.Tablet;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.plugin.PluginState;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.Recollection;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    private final Histories histories = new Histories(this::announce);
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
                                .addAllLosses(histories.losses())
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
                            histories.witnessOf(memories.get(position).getTableId());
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
    public PluginState state() {
        return histories;
    }

    @Override
    public PluginState newDraft() {
        return new Histories(_ -> {});
    }

    private void announce(LostWrites loss) {
        if (leading) {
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
        return histories.losses().stream()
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
        TableWitness witness = histories.witnessOf(tableId);
        return witness == null ? List.of() : witness.forksFrom(keys, lineage);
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
                : histories.losses().stream()
                        .filter(loss -> context.clock().getNowMicros() - loss.getNoticedAt() < RECENT_MICROS)
                        .count();
    }
}
