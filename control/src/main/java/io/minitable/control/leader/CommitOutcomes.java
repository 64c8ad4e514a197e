package io.minitable.control.leader;

import io.minitable.control.plugin.Confirmation;
import io.minitable.control.state.DecidedCommits;
import io.minitable.protocol.AbortCommitRequest;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitKeys;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.CommitStep;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.DecidedCommit;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sees the {@linkplain DecidedCommits commits that the controllers decide} through without their gateways. It answers the parts that ask for
 * an outcome, tells every part of a commit as soon as that is logged, and has the outcome forgotten once all have logged it.
 *
 * <p>The rows of a commit that renames or replaces something are not shown before the gateways have its catalog. So a gateway that reads
 * them can tell which of its statements' names have ended.
 *
 * <p>Who has been told is known only to this leader. The next one tells them all again.
 */
final class CommitOutcomes {
    private static final CommitOutcome FORGOTTEN =
            CommitOutcome.newBuilder().setKind(CommitOutcome.Kind.FORGOTTEN).build();

    private static final Duration SPREAD_POLL = Duration.ofMillis(5);

    private record Part(CommitId commit, CommitKeys keys) {}

    private final Term term;
    private final NodeTracker nodes;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final CatalogSpread spread;
    private final Map<CommitId, CompletableFuture<Void>> spreads = new HashMap<>();
    private final Map<Part, TableSweep> tellings = new LinkedHashMap<>();
    private long toldVersion;
    private boolean isForgetting;
    private boolean isClosed;

    CommitOutcomes(Term term, NodeTracker nodes, TabletTracker tablets, TabletCommands commands, CatalogSpread spread) {
        this.spread = spread;
        this.term = term;
        this.nodes = nodes;
        this.tablets = tablets;
        this.commands = commands;
    }

    /** Aborts the commit unless it is decided, and gives the outcome that stands. */
    CompletableFuture<CommitOutcome> abort(AbortCommitRequest request) {
        if (!term.state().accountsFor(request.getCatalogVersion())) {
            throw term.tryAgain();
        }
        if (DecidedCommits.find(term.state().catalog(), request.getCommit()).isPresent()) {
            return outcomeOf(request.getCommit());
        }
        if (mayHaveForgotten()) {
            throw term.tryAgain();
        }
        return term.log()
                .propose(ControlCommand.newBuilder().setAbortCommit(request))
                .thenCompose(_ -> outcomeOf(request.getCommit()));
    }

    private CompletableFuture<CommitOutcome> outcomeOf(CommitId id) {
        return DecidedCommits.find(term.state().catalog(), id)
                .map(decided -> spreadOf(decided).thenApply(_ -> DecidedCommits.outcomeOf(decided)))
                .orElseGet(() -> CompletableFuture.completedFuture(FORGOTTEN));
    }

    /** Completes once the commit's rows may be shown. */
    private CompletableFuture<Void> spreadOf(DecidedCommit decided) {
        return decided.getShownFromVersion() == 0
                ? Futures.done()
                : spreads.computeIfAbsent(decided.getId(), _ -> awaitSpread(decided.getShownFromVersion()));
    }

    private CompletableFuture<Void> awaitSpread(long version) {
        if (isClosed) {
            return CompletableFuture.failedFuture(term.tryAgain());
        }
        return spread.isOnEveryGateway(version)
                ? Futures.done()
                : term.environment().loop().after(SPREAD_POLL).thenCompose(_ -> awaitSpread(version));
    }

    /** Controllers that have gone back in time may yet be reminded of a commit that other parts have applied. */
    private boolean mayHaveForgotten() {
        return !nodes.hasHeardEveryone()
                && term.witnesses().confirmationBy(nodes.servers(NodeRole.TABLET)) == Confirmation.TOO_FEW;
    }

    /** Begins to tell the parts of the commits that are new in the catalog. */
    void tell() {
        Catalog catalog = term.state().catalog();
        if (catalog.version() == toldVersion) {
            return;
        }
        toldVersion = catalog.version();
        Map<Part, TableSweep> earlier = new LinkedHashMap<>(tellings);
        tellings.clear();
        spreads.keySet().removeIf(id -> DecidedCommits.find(catalog, id).isEmpty());
        for (DecidedCommit decided : catalog.state().getCommitsList()) {
            for (CommitKeys keys : decided.getPartsList()) {
                if (catalog.table(keys.getTableId()).isPresent()) {
                    tellings.computeIfAbsent(
                            new Part(decided.getId(), keys),
                            part -> earlier.containsKey(part) ? earlier.remove(part) : sweep(decided, keys));
                }
            }
        }
        earlier.values().forEach(sweep -> sweep.done().cancel(false));
    }

    private TableSweep sweep(DecidedCommit decided, CommitKeys keys) {
        CommitStep step = CommitStep.newBuilder()
                .setCommit(decided.getId())
                .setTell(DecidedCommits.outcomeOf(decided))
                .build();
        return new TableSweep(
                term,
                keys.getTableId(),
                Messages.range(keys.getKeys()),
                tablet -> spreadOf(decided).thenCompose(_ -> tell(tablet, step)));
    }

    private CompletableFuture<Optional<TabletDescriptor>> tell(TabletDescriptor tablet, CommitStep step) {
        CommitRequest request = CommitRequest.newBuilder()
                .setTableId(tablet.getTableId())
                .setTabletId(tablet.getTabletId())
                .setKey(tablet.getKeys().getStart())
                .setStep(step)
                .build();
        return tablets.leader(tablet)
                .map(leader -> commands.ask(leader, TabletMethods.COMMIT, request))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(answer -> answer.filter(CommitResponse::hasState)
                        .map(told -> tablet.toBuilder()
                                .setKeys(told.getState().getKeys())
                                .build()));
    }

    /** Has the outcomes forgotten that nobody can need any more. */
    void review() {
        tell();
        List<CommitId> finished = term.state().catalog().state().getCommitsList().stream()
                .filter(decided -> decided.getDeadline() <= term.state().clock().getCeilingMicros()
                        && decided.getPartsList().stream().allMatch(keys -> isTold(new Part(decided.getId(), keys))))
                .map(DecidedCommit::getId)
                .toList();
        if (!finished.isEmpty() && !isForgetting) {
            isForgetting = true;
            var _ = term.log()
                    .propose(ControlCommand.newBuilder()
                            .setForgetCommits(
                                    ControlCommand.CommitIds.newBuilder().addAllIds(finished)))
                    .whenComplete((_, _) -> isForgetting = false);
        }
    }

    /** The parts in a table that is out of service cannot be reached, and may yet ask. */
    private boolean isTold(Part part) {
        TableSweep telling = tellings.get(part);
        return telling == null
                ? term.state().catalog().keptTable(part.keys().getTableId()).isEmpty()
                : telling.done().isDone();
    }

    void close() {
        isClosed = true;
        tellings.values().forEach(sweep -> sweep.done().cancel(false));
    }
}
