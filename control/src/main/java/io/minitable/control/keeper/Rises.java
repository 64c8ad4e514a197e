package io.minitable.control.keeper;

import io.minitable.control.plugin.ControlContext;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.protocol.WatermarkRecords;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/**
 * Judges how far watermarks may rise as reports come in, and proposes that. A rise does not wait for the commit of the one before, unless
 * that one changes which bands are ready: the next must be judged by those.
 */
final class Rises {
    /** Between distant controllers a commit takes about a quick tick. */
    private static final int COMMANDS_IN_FLIGHT = 2;

    private final ControlContext context;
    private final Loop loop;
    private final Ledger ledger;
    private final Reports reports;
    private final Doubts doubts;
    private final Hooks hooks;
    private final SortedSet<Long> tablesToJudge = new TreeSet<>();
    private final SortedSet<Long> tablesToRenew = new TreeSet<>();

    /** Each table's latest rise, until its command has ended. */
    private final Map<Long, WatermarkRecord> uncommitted = new HashMap<>();

    /** Those of them that no command has yet. */
    private final SortedMap<Long, WatermarkRecord> unproposed = new TreeMap<>();

    /** The position of the shard that last kept each table's watermark from rising. It most likely still does. */
    private final Map<Long, Integer> slowestShards = new HashMap<>();

    private int inFlight;
    private boolean isScheduled;
    private boolean leading;

    /**
     * @param sourceReadAt by table, the latest timestamp for which a read of its source waits, or 0
     * @param onRise takes each rise that leaves the bands as they are, before it is committed
     */
    record Hooks(
            Function<WatermarkRecords, CompletableFuture<?>> propose,
            LongUnaryOperator sourceReadAt,
            Consumer<WatermarkRecord> onRise) {}

    Rises(ControlContext context, Ledger ledger, Reports reports, Doubts doubts, Hooks hooks) {
        this.context = context;
        this.loop = context.environment().loop();
        this.ledger = ledger;
        this.reports = reports;
        this.doubts = doubts;
        this.hooks = hooks;
    }

    void lead() {
        leading = true;
    }

    void follow() {
        leading = false;
        tablesToJudge.clear();
        tablesToRenew.clear();
        uncommitted.clear();
        unproposed.clear();
    }

    /** At the end of the turn, so that the reports which arrived together are judged once. */
    void judge(long tableId) {
        tablesToJudge.add(tableId);
        raiseSoon();
    }

    /** A stuck table has no rise that would record the end of a doubt. */
    void renewRecords() {
        slowestShards.keySet().removeIf(id -> context.catalog().table(id).isEmpty());
        if (leading) {
            context.catalog().tables().stream()
                    .filter(WatermarkRule::hasWatermark)
                    .forEach(table -> tablesToRenew.add(table.id()));
            raiseSoon();
        }
    }

    private void raiseSoon() {
        if (!isScheduled) {
            isScheduled = true;
            loop.execute(() -> {
                isScheduled = false;
                if (leading) {
                    tablesToJudge.removeIf(this::tryToJudge);
                    propose();
                }
            });
        }
    }

    private boolean tryToJudge(long tableId) {
        WatermarkRecord latest = uncommitted.getOrDefault(tableId, WatermarkRecord.getDefaultInstance());
        if (changesBands(latest)) {
            return false;
        }
        long current = Math.max(ledger.watermark(tableId), latest.getWatermark());
        context.catalog()
                .table(tableId)
                .filter(table -> !isHeldAt(table, current))
                .flatMap(table -> next(table, current))
                .ifPresent(rise -> {
                    uncommitted.put(tableId, rise);
                    unproposed.put(tableId, rise);
                    if (!changesBands(rise)) {
                        hooks.onRise.accept(rise);
                    }
                });
        return true;
    }

    private static boolean changesBands(WatermarkRecord rise) {
        return rise.getReadyBandIdsCount() > 0 || rise.getWithdrawnBandIdsCount() > 0;
    }

    /** Of a tick's reports only the last can raise a watermark. For each of the others this looks at one shard, as a rule. */
    private boolean isHeldAt(Catalog.Table table, long current) {
        var slowest = WatermarkRule.shardHeldAt(
                table.descriptor(), reports, current, slowestShards.getOrDefault(table.id(), 0));
        slowest.ifPresent(position -> slowestShards.put(table.id(), position));
        return slowest.isPresent();
    }

    private void propose() {
        if (inFlight == COMMANDS_IN_FLIGHT) {
            return;
        }
        List<WatermarkRecord> records = new ArrayList<>(unproposed.values());
        for (long tableId : tablesToRenew) {
            context.catalog()
                    .table(tableId)
                    .filter(_ -> !uncommitted.containsKey(tableId))
                    .flatMap(table -> doubts.renewal(table.descriptor()))
                    .ifPresent(records::add);
        }
        unproposed.clear();
        tablesToRenew.clear();
        if (!records.isEmpty()) {
            inFlight++;
            hooks.propose
                    .apply(WatermarkRecords.newBuilder().addAllTables(records).build())
                    .whenComplete((_, _) -> loop.execute(() -> {
                        inFlight--;
                        records.forEach(record -> uncommitted.remove(record.getTableId(), record));
                        raiseSoon();
                    }));
        }
    }

    /**
     * A tablet that has not started may be made again, and its successor would not know which timestamps it had closed.
     * A frontier can be a little ahead of the clock, by the error of a tablet's bounds.
     */
    private Optional<WatermarkRecord> next(Catalog.Table table, long current) {
        long era = ClusterClock.eraOf(context.clock());
        boolean hasWatermark = WatermarkRule.hasWatermark(table);
        return WatermarkRule.next(table.descriptor(), reports, era, current)
                .or(() -> WatermarkRule.beforeBreak(
                        table.descriptor(), reports, context.clock().getUnbrokenSinceMicros(), current))
                .or(() -> hasWatermark
                        ? Optional.empty()
                        : WatermarkRule.beforeFirstSample(
                                table.descriptor(), reports, era, current, hooks.sourceReadAt.applyAsLong(table.id())))
                .filter(record -> record.getWatermark() <= context.clock().getNowMicros())
                .filter(_ -> hasWatermark || context.hasStarted(table.id()))
                .map(record -> record.toBuilder()
                        .addAllLeads(WatermarkRule.leads(table.descriptor(), reports))
                        .build())
                .map(record -> doubts.stamp(record, table.descriptor()))
                .map(record -> record.getReadyBandIdsCount() == 0
                        ? record
                        : record.toBuilder()
                                .addAllExpectedShards(table.descriptor().getShardsList())
                                .build());
    }
}
