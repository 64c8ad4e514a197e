package io.minitable.control.keeper;

import io.micrometer.core.instrument.Gauge;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.plugin.PluginState;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.SampleStatusReply;
import io.minitable.protocol.TableWatermark;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.protocol.WatermarkRecords;
import io.minitable.protocol.WatermarkReply;
import io.minitable.protocol.WatermarkRequest;
import io.minitable.protocol.WatermarkWatch;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.LagMeter;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the sample servers' reports, has watermarks raised by them, and serves those. */
public final class WatermarkKeeper implements ControlPlugin {
    private static final int MAX_POLLS = 10_000;
    private static final int MAX_POLL_MILLIS = 10_000;

    /** How long a new leader holds back a watermark from before its time. A table that is stuck has no newer one. */
    private static final Duration HOLD = Duration.ofSeconds(3);

    /** The reports of quick ticks may take the loop's time divided by this. */
    private static final int LOOP_SHARES = 8;

    /** A tick costs each tablet server a dozen packets, so all of them together make at most 20,000 quick ticks a second. */
    private static final long INTERVAL_MICROS_FOR_A_SERVER = 50;

    private final ControlContext context;
    private final Loop loop;
    private final Ledger ledger = new Ledger(this::beforeStoring);
    private final Reports reports;
    private final Doubts doubts;
    private final Demand demand;
    private final LagMeter lag;
    private final WatermarkDescriber describer;
    private final Rises rises;
    private final Offers offers;
    private final List<Poll> polls = new ArrayList<>();
    private @Nullable GivenWatermarks given;
    private volatile double oldestAgeSeconds = Double.NaN;
    private boolean leading;
    private long ledSinceMicros;
    private long ledSinceNanos;
    private SampleStatusReply recentStatus = SampleStatusReply.getDefaultInstance();

    private record Poll(WatermarkRequest request, CompletableFuture<Void> over) {}

    public WatermarkKeeper(ControlContext context) {
        this.context = context;
        this.loop = context.environment().loop();
        this.lag = new LagMeter(context.environment().meters(), "published");
        this.reports = new Reports(loop);
        this.demand = new Demand(loop);
        this.doubts = new Doubts(context, ledger, reports);
        this.describer = new WatermarkDescriber(context, ledger, reports, doubts);
        this.offers = new Offers(context.environment(), this::newReply, describer::describe);
        this.rises = new Rises(
                context,
                ledger,
                reports,
                doubts,
                new Rises.Hooks(
                        command -> context.propose(this, command.toByteString()), this::sourceReadAt, this::offer));
        context.serve(KeeperMethods.REPORT_FRONTIERS, report -> CompletableFuture.completedFuture(take(report)));
        context.serve(KeeperMethods.READ_WATERMARKS, this::read);
        context.serve(KeeperMethods.WATCH, this::watch);
        context.serve(KeeperMethods.CONFIRM, this::confirm);
        context.serve(
                KeeperMethods.SAMPLE_STATUS,
                _ -> context.confirmLeadership().thenApply(_ -> {
                    SampleStatusReply status = status();
                    status.getTablesList().forEach(table -> give(table.getWatermark()));
                    return status;
                }));
        context.serve(KeeperMethods.RECENT_SAMPLE_STATUS, _ -> CompletableFuture.completedFuture(recentStatus()));
        loop.every(Duration.ofSeconds(1), this::measureAge);
        loop.every(Duration.ofSeconds(1), () -> {
            rises.renewRecords();
            if (given != null) {
                given.forgetDropped(context.catalog());
            }
        });
        Gauge.builder("minitable.watermark.age", () -> oldestAgeSeconds)
                .description("Age of the oldest watermark of any table; only the controllers' leader knows it")
                .baseUnit("seconds")
                .register(context.environment().meters());
    }

    public Reports reports() {
        return reports;
    }

    /** As applied here, so possibly behind. */
    public long watermark(long tableId) {
        return ledger.watermark(tableId);
    }

    @Override
    public String name() {
        return "keeper";
    }

    @Override
    public PluginState state() {
        return ledger;
    }

    @Override
    public PluginState newDraft() {
        return new Ledger(_ -> {});
    }

    private void beforeStoring(WatermarkRecords raised) {
        if (leading) {
            raised.getTablesList().stream()
                    .filter(table -> table.getWatermark() > ledger.watermark(table.getTableId()))
                    .forEach(table -> lag.record(context.clock().getNowMicros() - table.getWatermark()));
        }
        if (!polls.isEmpty()) {
            loop.execute(() -> List.copyOf(polls).stream()
                    .filter(poll -> hasReached(poll.request))
                    .forEach(poll -> Futures.complete(poll.over)));
        }
    }

    @Override
    public void lead() {
        leading = true;
        rises.lead();
        ledSinceNanos = loop.nanoTime();
        ledSinceMicros = context.clock().getNowMicros();
    }

    @Override
    public void follow() {
        leading = false;
        reports.clear();
        doubts.forget();
        rises.follow();
        offers.forget();
        given = null;
        List.copyOf(polls).forEach(poll -> Futures.complete(poll.over));
    }

    private FrontierReportReply take(FrontierReport report) {
        reports.put(report);
        var _ = doubts.history();
        FrontierReportReply.Builder reply = FrontierReportReply.newBuilder()
                .setOfferedIntervalMicros(Math.max(
                        LOOP_SHARES * reports.roundMicros(),
                        INTERVAL_MICROS_FOR_A_SERVER * context.countNodes(NodeRole.TABLET)));
        ClockReading now = context.clock();
        reply.setReached(ClusterClock.reached(now, now.getNowMicros()));
        report.getReplicasList().stream()
                .map(ReplicaReport::getTableId)
                .distinct()
                .flatMap(tableId -> context.catalog().table(tableId).stream())
                .forEach(table -> {
                    rises.judge(table.id());
                    if (demand.isRead(table.id())) {
                        reply.addReadTableIds(table.id());
                    }
                    if (WatermarkRule.hasWatermark(table)) {
                        reply.putWatermarks(table.id(), ledger.watermark(table.id()));
                    }
                    if (doubts.covers(table.descriptor())) {
                        reply.addDoubtfulTableIds(table.id());
                    }
                });
        return reply.build();
    }

    private long sourceReadAt(long tableId) {
        long nowMicros = context.clock().getNowMicros();
        return polls.stream()
                .map(Poll::request)
                .filter(request -> request.getTableIdsList().contains(tableId) && request.getMinimum() <= nowMicros)
                .mapToLong(WatermarkRequest::getMinimum)
                .max()
                .orElse(0);
    }

    private CompletableFuture<Empty> watch(WatermarkWatch watch) {
        offers.watch(watch);
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }

    private void offer(WatermarkRecord rise) {
        if (demand.isRead(rise.getTableId())) {
            offers.add(rise);
        }
    }

    private CompletableFuture<WatermarkReply> read(WatermarkRequest request) {
        noteArrival(request);
        return waitFor(pastEarlierLeaders(request))
                .thenCompose(_ -> waitFor(request))
                .thenCompose(_ -> context.confirmLeadership())
                .thenApply(_ -> answer(request, Long.MAX_VALUE).build());
    }

    /**
     * Gives out the offered watermark that a query is reading at, or answers with no table. No higher one was given out before the request
     * arrived, by this leader or, as the barrier shows, by a later one. And none will be lower after the answer, since it is committed.
     */
    private CompletableFuture<WatermarkReply> confirm(WatermarkRequest request) {
        noteArrival(request);
        long offered = request.getMinimum();
        GivenWatermarks before = given();
        if (!hasReached(pastEarlierLeaders(request))
                || !request.getTableIdsList().stream().allMatch(id -> isCertain(id) && before.allows(id, offered))) {
            return CompletableFuture.completedFuture(newReply().build());
        }
        ClockReading onArrival = context.clock();
        return waitFor(request)
                .thenCombine(
                        context.confirmLeadership(),
                        (_, _) -> hasReached(request) && before.equals(given())
                                ? answer(request, offered)
                                        .setClockOnArrival(onArrival)
                                        .build()
                                : newReply().build());
    }

    private void noteArrival(WatermarkRequest request) {
        doubts.noteReached(request.getReachedMicros());
        request.getTableIdsList().stream()
                .filter(id -> context.catalog().table(id).isPresent())
                .forEach(demand::noteRead);
    }

    private boolean isCertain(long tableId) {
        return context.catalog()
                .table(tableId)
                .filter(table -> WatermarkRule.hasWatermark(table) && !doubts.covers(table.descriptor()))
                .isPresent();
    }

    private GivenWatermarks given() {
        Doubts.Basis basis = doubts.basis();
        if (given == null || !given.restsOn(basis)) {
            given = new GivenWatermarks(ledger, basis);
        }
        return given;
    }

    private WatermarkReply.Builder answer(WatermarkRequest request, long highest) {
        WatermarkReply.Builder reply = newReply();
        for (long tableId : request.getTableIdsList()) {
            reply.addTables(give(describer.describe(committed(tableId, highest))));
        }
        return reply;
    }

    private TableWatermark give(TableWatermark table) {
        given().note(table.getTableId(), table.getWatermark());
        return table;
    }

    private WatermarkRecord committed(long tableId, long highest) {
        return ledger.record(tableId).toBuilder()
                .setTableId(tableId)
                .setWatermark(Math.min(ledger.watermark(tableId), highest))
                .build();
    }

    private WatermarkReply.Builder newReply() {
        return WatermarkReply.newBuilder()
                .setClock(context.clock())
                .setCatalogVersion(context.catalog().version())
                .setRecalls(context.catalog().state().getRecalledVersionsCount());
    }

    /** A new leader may have yet to hear that it has forgotten the latest watermarks. A newer one also spares a refusal. */
    private WatermarkRequest pastEarlierLeaders(WatermarkRequest request) {
        Duration left = HOLD.minusNanos(loop.nanoTime() - ledSinceNanos);
        if (left.isNegative()) {
            return WatermarkRequest.getDefaultInstance();
        }
        return WatermarkRequest.newBuilder()
                .addAllTableIds(request.getTableIdsList().stream()
                        .filter(id -> context.catalog()
                                .table(id)
                                .filter(WatermarkRule::hasWatermark)
                                .isPresent())
                        .toList())
                .setMinimum(ledSinceMicros)
                .setWaitMillis((int) left.toMillis())
                .build();
    }

    private CompletableFuture<Void> waitFor(WatermarkRequest request) {
        if (request.getWaitMillis() <= 0 || hasReached(request)) {
            return Futures.done();
        }
        if (polls.size() >= MAX_POLLS) {
            throw SqlState.OVERLOADED.error("too many queries are waiting for a watermark");
        }
        Poll poll = new Poll(request, new CompletableFuture<>());
        polls.add(poll);
        // No sample server may be reporting on a table that has no ready sample.
        request.getTableIdsList().stream()
                .flatMap(id -> context.catalog().table(id).stream())
                .filter(table -> !WatermarkRule.hasWatermark(table))
                .forEach(table -> rises.judge(table.id()));
        Loop.Timer deadline = loop.schedule(
                Duration.ofMillis(Math.min(request.getWaitMillis(), MAX_POLL_MILLIS)),
                () -> Futures.complete(poll.over));
        return poll.over.thenRun(() -> {
            deadline.cancel();
            polls.remove(poll);
        });
    }

    private boolean hasReached(WatermarkRequest request) {
        return request.getTableIdsList().stream()
                .allMatch(id -> ledger.watermark(id) >= request.getMinimum()
                        && context.catalog()
                                .table(id)
                                .filter(table -> doubts.covers(table.descriptor()))
                                .isEmpty());
    }

    private SampleStatusReply recentStatus() {
        if (context.clock().getNowMicros() - recentStatus.getClock().getNowMicros() >= Micros.PER_SECOND) {
            recentStatus = status();
        }
        return recentStatus;
    }

    private SampleStatusReply status() {
        SampleStatusReply.Builder reply = SampleStatusReply.newBuilder().setClock(context.clock());
        for (Catalog.Table table : context.catalog().tables()) {
            if (table.descriptor().getBandsCount() > 0) {
                reply.addTables(new SampleStatus(table.descriptor(), reports, context)
                        .describe()
                        .setWatermark(describer.describe(committed(table.id(), Long.MAX_VALUE))));
            }
        }
        return reply.build();
    }

    private void measureAge() {
        oldestAgeSeconds = !leading
                ? Double.NaN
                : context.catalog().tables().stream()
                        .filter(WatermarkRule::hasWatermark)
                        .mapToDouble(table -> (context.clock().getNowMicros() - ledger.watermark(table.id())) / 1e6)
                        .max()
                        .orElse(0);
    }
}
