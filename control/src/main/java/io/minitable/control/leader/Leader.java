package io.minitable.control.leader;

import io.minitable.control.clock.Timeline;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.core.ClusterVersion;
import io.minitable.core.SqlState;
import io.minitable.protocol.AbortCommitRequest;
import io.minitable.protocol.AttendRequest;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CheckLeadersRequest;
import io.minitable.protocol.CheckLeadersResponse;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.CountCopiesRequest;
import io.minitable.protocol.CountCopiesResponse;
import io.minitable.protocol.DescribeTableRequest;
import io.minitable.protocol.DescribeTableResponse;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FenceIds;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.HeartbeatResponse;
import io.minitable.protocol.ListKeptDataResponse;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.ListTabletsRequest;
import io.minitable.protocol.ListTabletsResponse;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.NodeRecord;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.ReadCatalogRequest;
import io.minitable.protocol.ReadCatalogResponse;
import io.minitable.protocol.RouteNews;
import io.minitable.protocol.RouteNewsPosition;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TabletServerReport;
import io.minitable.protocol.TabletServerReportResponse;
import io.minitable.protocol.VersionState;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Versions;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One leadership of the controllers, from the moment that it keeps the clock. It answers calls and runs the passes. */
public final class Leader {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration CEILING_INTERVAL = Duration.ofMillis(500);
    private static final Duration OPERATION_HOLD = Duration.ofSeconds(1);
    private static final Duration OPERATION_POLL = Duration.ofMillis(20);

    /** An operation may look at all of its table's tablets each time. */
    private static final Duration OPERATION_POLL_PER_TABLET = Duration.ofNanos(2_000);

    /** A slice takes a millisecond or two, so either survey has a fifth of the loop at most. Repairs wait for no listing. */
    private static final Duration PLACEMENT_PAUSE = Duration.ofMillis(6);

    private static final Duration LISTING_PAUSE = Duration.ofMillis(12);
    private static final Duration LISTING_WAIT_PER_NODE = Duration.ofNanos(100_000);
    private static final Duration ROUTES_PAUSE = Duration.ofMillis(20);

    private final Term term;

    private final NodeTracker nodes;
    private final Applicants applicants;
    private final TabletTracker tablets;
    private final Survey survey;
    private final Survey listingSurvey;
    private final Survey routeSurvey;
    private final Copies copies;
    private final Rounds rounds;
    private final TabletChanges changes;
    private final TabletMerges merges;

    private final Fences fences;
    private final CommitOutcomes outcomes;
    private final CatalogOperations catalogOperations;
    private final PlacementOperations placementOperations;
    private final Drains drains;
    private final Absences absences;
    private final ZoneRisks risks;
    private final ForcedRecovery forcedRecovery;
    private final Listings listings;
    private final SharedWalk<ListNodesResponse> nodeListings = new SharedWalk<>(this::describeNodes);
    private final Locator locator;
    private final Reminders reminders;
    private final Mandate mandate;
    private final KeptDataKeeper kept;
    private final CatalogPolls polls;
    private final Rosters rosters;
    private final Farewells farewells;
    private final Shunning shunning;
    private final JavaClients clients;
    private final Deadline nextCeiling = new Deadline();

    private final Loop.Timer timer;
    private final Timekeeper time;
    private final Permits permits;
    private final CatalogSpread spread;
    private volatile int tablesHeldByDate;
    private boolean closed;

    public Leader(Term term, Timeline timeline, Supplier<CompletableFuture<OptionalLong>> agreedDate, Worker planner) {
        this.term = term;
        time = new Timekeeper(term, timeline, agreedDate);
        TabletCommands commands = new TabletCommands(term);
        nodes = new NodeTracker(term, time);
        permits = new Permits(term, time);
        spread = new CatalogSpread(term, nodes);
        applicants = new Applicants(time.nowMicros());
        tablets = new TabletTracker(term, nodes);
        absences = new Absences(term, time, nodes, tablets);
        risks = new ZoneRisks(term, nodes);
        survey = new Survey(term, PLACEMENT_PAUSE);
        listingSurvey = new Survey(term, LISTING_PAUSE);
        routeSurvey = new Survey(term, ROUTES_PAUSE);
        Totals totals = new Totals(term, survey, tablets);
        farewells = new Farewells(term, nodes);
        rosters = new Rosters(term, nodes);
        copies = new Copies(term, nodes, tablets, rosters);

        changes = new TabletChanges(term, nodes, tablets, commands);
        merges = new TabletMerges(term, nodes, tablets, commands, changes);
        PlacementDriver placement = new PlacementDriver(term, planner, survey, nodes, tablets, changes, merges);
        TableLifecycle lifecycle = new TableLifecycle(term, nodes, tablets, commands, placement);
        fences = new Fences(term, tablets, commands, spread);
        outcomes = new CommitOutcomes(term, nodes, tablets, commands, spread);
        catalogOperations = new CatalogOperations(term, time, nodes, tablets, placement, lifecycle, spread, fences);
        placementOperations = new PlacementOperations(term, risks, nodes, tablets, changes, merges);
        drains = new Drains(term, nodes, tablets, commands);
        shunning = new Shunning(term);
        clients = new JavaClients(term, nodes, shunning);
        forcedRecovery = new ForcedRecovery(
                term, nodes, clients, shunning, tablets, commands, placement, catalogOperations, lifecycle);
        reminders = new Reminders(term, tablets);
        mandate = new Mandate(term);
        kept = new KeptDataKeeper(term, nodes, tablets, commands);
        listings = new Listings(term, listingSurvey, totals, risks, nodes, tablets);
        locator = new Locator(term, routeSurvey, totals, tablets);
        rounds = new Rounds(
                term, survey, totals, risks, nodes, tablets, lifecycle, placement, listings, kept, spread, copies);
        tablets.afterRecording(merges::pursueAll);
        rounds.scheduleNext();
        polls = new CatalogPolls(term);
        timer = term.environment().loop().every(TICK, this::tick);
    }

    private void tick() {
        long nowNanos = term.nowNanos();
        nodes.checkForStall();
        time.tick();
        if (nextCeiling.tryRenew(nowNanos, CEILING_INTERVAL)) {
            var _ = time.raiseCeiling();
            tablesHeldByDate = time.date().heldTables().size();
            nodes.tick();
            absences.review();
            farewells.review();
            clients.review();
        }
        tablets.record();
        changes.pursueMoves();
        merges.pursueAll();
        fences.review();
        outcomes.review();
        reminders.announceForce();
        mandate.renew();
        var _ = spread.hasForceSpread();
    }

    /** Any thread may ask. */
    public int countTablets(String state) {
        return rounds.countTablets(state);
    }

    /** Any thread may ask. */
    public int countNodes(String state) {
        return rounds.countNodes(state);
    }

    /** Any thread may ask. */
    public int countKeptData() {
        return kept.count();
    }

    /** Any thread may ask. */
    public int countAtRisk(AtRisk part) {
        return risks.count(part);
    }

    /** Any thread may ask. */
    public int countServersInOutage() {
        return absences.countServersInOutage();
    }

    /** Any thread may ask. */
    public int countTablesHeldByDate() {
        return tablesHeldByDate;
    }

    public void afterApply() {
        polls.wake();
        outcomes.tell();
    }

    public void close() {
        closed = true;
        timer.cancel();
        survey.close();
        fences.close();
        outcomes.close();
        listingSurvey.close();
        routeSurvey.close();
        polls.close();
    }

    public ControlLog log() {
        return term.log();
    }

    public ClockReading clock() {
        return time.read();
    }

    /** A leader that cannot raise the ceiling has probably been deposed, so it sends nodes elsewhere. */
    private ClockReading clockUnderCeiling(HeartbeatRequest heartbeat) {
        ClockReading reading = time.readFor(heartbeat);
        if (reading.getNowMicros() > reading.getCeilingMicros()) {
            throw new NotLeaderException(null);
        }
        return reading;
    }

    public List<ControlContext.Member> members(NodeRole role) {
        return term.state().nodes().withRole(role).stream()
                .filter(record -> !record.getReplaced())
                .map(record -> new ControlContext.Member(NodeRegistry.refOf(record), nodes.server(record)))
                .toList();
    }

    /** Whether every node that is up would find another controller without this one. */
    public boolean allKnowTheControllers() {
        return rosters.allKnowTheControllers();
    }

    public boolean hasHeardEveryone() {
        return nodes.hasHeardEveryone();
    }

    public boolean hasForceSpread() {
        return spread.hasForceSpread();
    }

    public boolean hasMandate() {
        return mandate.holds();
    }

    public List<TabletRoute> routes(long tableId, Function<TableTablets, List<TabletEntry>> pick) {
        return listings.routes(tableId, pick);
    }

    public CompletableFuture<HeartbeatResponse> heartbeat(HeartbeatRequest sent) {
        HeartbeatRequest request = nodes.completed(sent);
        HeartbeatResponse.Builder response =
                HeartbeatResponse.newBuilder().setClusterId(term.state().clusterId());
        if (request.getClusterId() != 0 && request.getClusterId() != response.getClusterId()) {
            return CompletableFuture.completedFuture(response.build());
        }
        VersionState version = term.state().catalog().state().getClusterVersion();
        if (request.getNode().hasBuild()
                && Versions.refusal(Versions.build(request.getNode().getBuild()), version)
                        .isPresent()) {
            return CompletableFuture.completedFuture(
                    HeartbeatResponse.newBuilder().setRefusedUnder(version).build());
        }
        time.requireRemembered(request.getClock());
        if (!term.state().accountsFor(request.getRememberedVersion())) {
            return CompletableFuture.completedFuture(
                    HeartbeatResponse.newBuilder().setWantsReminder(true).build());
        }
        long nowMicros = time.nowMicros();
        if (!nodes.isRegisteredAs(request.getNode())
                && !applicants.admit(request.getNode().getNode(), request.getAskedAtMicros(), nowMicros)) {
            return CompletableFuture.completedFuture(
                    HeartbeatResponse.newBuilder().setAskedAtMicros(nowMicros).build());
        }
        spread.witnessesFor(request.getNode()).ifPresent(response::setWitnesses);
        rosters.update(request, response);
        copies.noteHeartbeat(request);
        response.setDraining(term.state()
                .nodes()
                .node(request.getNode().getNode().getId())
                .filter(NodeRecord::getDraining)
                .isPresent());
        response.addAllNearNodeIds(nodes.sampleServersNear(request.getNode()));
        return nodes.heardFrom(request)
                .thenRun(() -> shunning.update(request, response))
                .thenApply(_ -> response.setClock(clockUnderCeiling(request))
                        .setCatalogVersion(term.state().catalog().version())
                        .build())
                .thenApply(answer -> {
                    farewells.note(request, answer);
                    return answer;
                });
    }

    public CompletableFuture<TabletServerReportResponse> report(TabletServerReport report) {
        TabletServerReportResponse response = tablets.accept(report);
        copies.noteTabletReport(report);
        // A server that gets no answers sends only full reports. It would not hear of the leap, and ask for one after
        // another.
        if (!report.getFull() && tablets.hasReported(report.getNode().getId())) {
            time.leapOver(report.getOverrunTo());
        }
        if (!report.getFull() || report.getFirstNewId() != 0) {
            return CompletableFuture.completedFuture(response);
        }
        // The server will vote on the strength of it, so it must not come from one that was deposed.
        return term.log()
                .barrier()
                .thenApply(_ -> response.toBuilder()
                        .setFirstNewId(term.state().nextId())
                        .build());
    }

    public CompletableFuture<CheckLeadersResponse> checkLeaders(CheckLeadersRequest request) {
        return read(() -> new Succession(term.directory(), nodes, tablets).check(request));
    }

    public CompletableFuture<FenceIds> checkFences(FenceIds asked) {
        return read(() -> fences.unneeded(asked));
    }

    public CompletableFuture<CommitOutcome> abortCommit(AbortCommitRequest request) {
        mandate.require();
        return outcomes.abort(request);
    }

    public CompletableFuture<ReadCatalogResponse> readCatalog(ReadCatalogRequest request) {
        nodes.noteCatalog(request.getNodeId(), request.getKnownVersion(), request.getSavedVersion());
        if (!request.getWait() && request.getNodeId() != 0) {
            mandate.requireUnrefuted();
        }
        return polls.read(request);
    }

    public CompletableFuture<AttendResponse> attend(AttendRequest request) {
        return clients.attend(request)
                .thenApply(answer ->
                        answer.toBuilder().setOtherNodes(rosters.forClients()).build());
    }

    /** A client writes to a table as soon as it is told of it, and so is told only once the table's start has come. */
    public CompletableFuture<DescribeTableResponse> describeTable(DescribeTableRequest request) {
        return term.log().barrier().thenCompose(_ -> {
            Catalog catalog = term.state().catalog();
            Catalog.Table table = catalog.requireTable(request.getName()).requireNoHistory();
            DescribeTableResponse response = DescribeTableResponse.newBuilder()
                    .setTable(table.descriptor())
                    .setClusterVersion(catalog.clusterVersion().number())
                    .build();
            Duration ahead = Duration.of(table.startMicros() - time.nowMicros(), ChronoUnit.MICROS);
            return ahead.isPositive()
                    ? term.environment().loop().after(ahead).thenApply(_ -> response)
                    : CompletableFuture.completedFuture(response);
        });
    }

    public CompletableFuture<LocateResponse> locate(LocateRequest request) {
        return term.log().barrier().thenCompose(_ -> locator.locate(request)).thenApply(rosters::introduce);
    }

    /** It needs no barrier, since a client takes only routes that are newer than its own. */
    public CompletableFuture<RouteNews> routeNewsAfter(RouteNewsPosition heard) {
        return CompletableFuture.completedFuture(tablets.routeNewsAfter(heard));
    }

    public CompletableFuture<ListTabletsResponse> listTablets(ListTabletsRequest request) {
        return term.log().barrier().thenCompose(_ -> listings.tablets(request));
    }

    public CompletableFuture<ListNodesResponse> listNodes() {
        return term.log().barrier().thenCompose(_ -> nodeListings.join());
    }

    /** Every gateway polls this, so it waits a moment for others to share it. It is made after all of them have asked. */
    private CompletableFuture<ListNodesResponse> describeNodes() {
        return term.environment()
                .loop()
                .after(LISTING_WAIT_PER_NODE.multipliedBy(
                        term.state().nodes().all().size()))
                .thenCompose(_ -> listings.nodes())
                .thenApply(listed -> listed.toBuilder()
                        .addAllCutLinks(nodes.cutLinks())
                        .addAllWarnings(absences.warning().stream().toList())
                        .addAllWarnings(risks.warnings())
                        .addAllWarnings(spread.silenceWarning().stream().toList())
                        .addAllWarnings(spread.forceWarning().stream().toList())
                        .addAllWarnings(time.date().warning().stream().toList())
                        .build());
    }

    public CompletableFuture<ListKeptDataResponse> listKeptData() {
        return read(
                () -> ListKeptDataResponse.newBuilder().addAllKept(kept.list()).build());
    }

    public CompletableFuture<CountCopiesResponse> countCopies(CountCopiesRequest request) {
        return read(() -> copies.answer(request));
    }

    public CompletableFuture<Empty> remind(CatalogState remembered) {
        return reminders.accept(remembered);
    }

    private <R> CompletableFuture<R> read(Supplier<R> answer) {
        return term.log().barrier().thenApply(_ -> answer.get());
    }

    public CompletableFuture<OperationResponse> operate(OperationRequest request) {
        mandate.require();
        long endNanos = term.nowNanos() + OPERATION_HOLD.toNanos();
        return term.log().barrier().thenCompose(_ -> answer(request, endNanos)).thenApply(response -> {
            Optional<ControlResult> applied =
                    term.state().resultOf(request.getRequestId()).filter(result -> !result.hasFailure());
            Catalog catalog = term.state().catalog();
            return response.toBuilder()
                    .setPermit(permits.give())
                    .setAppliedVersion(applied.isPresent() ? catalog.version() : 0)
                    .setCommitTimestamp(
                            applied.map(ControlResult::getCommitTimestamp).orElse(0L))
                    .setTableId(applied.filter(_ -> request.hasChangeCatalog())
                            .map(ControlResult::getId)
                            .orElse(0L))
                    .build();
        });
    }

    private CompletableFuture<OperationResponse> answer(OperationRequest request, long endNanos) {
        time.requireRemembered(request.getReachedMicros());
        if (!term.state().accountsFor(request.getCatalogVersion())) {
            throw term.tryAgain();
        }
        long requestId = request.getRequestId();
        Optional<ControlResult> decided = term.state().resultOf(requestId);
        if (request.hasWithdraw()) {
            return decided.isPresent() ? CompletableFuture.completedFuture(Operation.done()) : withdraw(requestId);
        }
        if (decided.isEmpty() && !permits.isValid(request.getPermit())) {
            return CompletableFuture.completedFuture(Operation.unpermitted());
        }
        if (isOvertaken(request)) {
            return CompletableFuture.completedFuture(Operation.done());
        }
        if (decided.isEmpty() && beginsAtOnce(request) && !term.state().orders().isOpen(requestId)) {
            if (request.hasMoveTablet() && term.state().orders().isMet(request)) {
                // A mistyped source holds nothing either.
                var _ = term.state()
                        .nodes()
                        .requireNamed(request.getMoveTablet().getFromNode());
            }
            return term.log()
                    .propose(ControlCommand.newBuilder().setOpenOrder(request))
                    .thenCompose(_ -> answer(request, endNanos));
        }
        return term.state().plugins().stream()
                .flatMap(plugin -> plugin.operate(request).stream())
                .findFirst()
                .orElseGet(() -> begin(request)
                        .thenCompose(operation ->
                                follow(() -> isOvertaken(request) ? Operation.done() : operation.advance(), endNanos)));
    }

    /** All orders but a merge of tablets, which cannot be withdrawn once it is open, and so first waits for its obstacles. */
    private static boolean beginsAtOnce(OperationRequest request) {
        return request.hasSplitTablet()
                || request.hasMoveTablet()
                || request.hasSplitShard()
                || request.hasMergeShards();
    }

    /** Whether it is an order that was carried out, and has been undone since. Fails if the request was withdrawn. */
    private boolean isOvertaken(OperationRequest request) {
        Optional<ControlResult> decided = term.state().resultOf(request.getRequestId());
        decided.filter(ControlResult::hasFailure)
                .map(result -> Messages.error(result.getFailure()))
                .filter(failure -> failure.is(SqlState.QUERY_CANCELED))
                .ifPresent(withdrawn -> {
                    throw withdrawn;
                });
        return decided.isPresent()
                && (beginsAtOnce(request) || request.hasMergeTablets())
                && !term.state().orders().isMet(request);
    }

    /** Whatever the log holds for the request by then, it is decided. */
    private CompletableFuture<OperationResponse> withdraw(long requestId) {
        return term.log()
                .propose(ControlCommand.newBuilder().setWithdrawRequestId(requestId))
                .handle((_, _) -> term.state()
                        .resultOf(requestId)
                        .map(_ -> Operation.done())
                        .orElseThrow(term::tryAgain));
    }

    private CompletableFuture<Operation> begin(OperationRequest request) {
        long requestId = request.getRequestId();
        return switch (request.getOperationCase()) {
            case CHANGE_CATALOG -> catalogOperations.begin(requestId, request.getChangeCatalog());
            case CHECK_ROOM -> catalogOperations.checkRoom(requestId, request.getCheckRoom());
            case PREPARE_BLOCK -> catalogOperations.prepare(requestId, request.getPrepareBlock());
            case SPLIT_TABLET -> Operation.of(() -> placementOperations.split(request.getSplitTablet()));
            case MERGE_TABLETS -> Operation.of(() -> merges.merge(request));
            case MOVE_TABLET -> Operation.of(() -> placementOperations.move(request.getMoveTablet()));
            case DRAIN_NODE ->
                request.getDrainNode().equals(JavaClients.NAME) ? clients.forgetSilent() : drains.drain(request);
            case MAINTENANCE -> absences.announce(requestId, request.getMaintenance());
            case FINISH_UPGRADE ->
                Operation.of(new Upgrade(term, nodes, new ClusterVersion(request.getFinishUpgrade())));
            case UNDRAIN_NODE -> drains.undrain(requestId, request.getUndrainNode());
            case FORCE_TABLET -> forcedRecovery.begin(requestId, request.getForceTablet());
            case RECOVER_TABLE -> {
                catalogOperations.requireSealed(
                        requestId, request.getRecoverTable().getName());
                yield kept.recover(requestId, request.getRecoverTable(), time.nowMicros())
                        .thenApply(notice -> () -> catalogOperations.awaitGateways(requestId, notice));
            }
            case DISCARD_TABLE -> kept.discard(requestId, request.getDiscardTable());
            case ACCEPT_DATE -> time.acceptDate();
            case SPLIT_SHARD, MERGE_SHARDS, WITHDRAW, OPERATION_NOT_SET ->
                throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown operation");
        };
    }

    private CompletableFuture<OperationResponse> follow(Operation operation, long endNanos) {
        if (closed) {
            throw new NotLeaderException(null);
        }
        OperationResponse response = operation.advance();
        if (response.getDone() || response.getUnpermitted() || term.nowNanos() - endNanos >= 0) {
            return CompletableFuture.completedFuture(response);
        }
        Duration pause = OPERATION_POLL.plus(OPERATION_POLL_PER_TABLET.multipliedBy(
                term.directory().tablets().size()));
        return term.environment().loop().after(pause).thenCompose(_ -> follow(operation, endNanos));
    }
}
