package io.minitable.tablet.sweep;

import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweepResponse;
import io.minitable.protocol.SweptPage;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.tree.Scalar;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.server.Redirects;
import io.minitable.tablet.server.TableColumns;
import io.minitable.tablet.state.LoggedCells;
import io.minitable.tablet.state.LoggedPage;
import io.minitable.tablet.state.Overrun;
import io.minitable.tablet.state.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes the pages of large {@code DELETE}s for gateways. Each key is deleted and counted once though answers get lost, so a page goes
 * into the log under the gateway's client id and sequence. An attempt that finds them used gives the answer of the one that did so.
 */
public final class DeleteService {
    private static final SweepResponse BUSY =
            SweepResponse.newBuilder().setBusy(Empty.getDefaultInstance()).build();

    private final Environment environment;
    private final Cluster cluster;
    private final Replicas replicas;
    private final Sweeper sweeper;
    private final Filters filters;

    public DeleteService(
            Environment environment, Cluster cluster, Replicas replicas, Sweeper sweeper, Filters filters) {
        this.environment = environment;
        this.cluster = cluster;
        this.replicas = replicas;
        this.sweeper = sweeper;
        this.filters = filters;
    }

    public void serve() {
        environment.rpc().serve(TabletMethods.SWEEP, this::sweep);
    }

    private CompletableFuture<SweepResponse> sweep(SweepRequest request) {
        WriteRequest write = request.getWrite();
        Overrun.requirePlausible(Overrun.carriedBy(write), cluster.clock());
        Replica replica = replicas.serving(write.getTabletId());
        if (replica == null || replica.tableId() != write.getTableId() || !replica.leading()) {
            return CompletableFuture.completedFuture(redirect(request));
        }
        if (write.getFirstSentTimestamp() == 0) {
            return CompletableFuture.completedFuture(tooOld(replica));
        }
        if (replica.tablet().loggedPage(write).isPresent()) {
            return CompletableFuture.completedFuture(repeated(request, replica));
        }
        Catalog catalog = cluster.catalog();
        TabletRecord tablet = replica.tablet().record();
        if (request.getRenamedVersion() < TableColumns.renamedVersion(tablet, catalog)) {
            throw SqlState.UNDEFINED_TABLE.error("the table was renamed");
        }
        if (sweeper.isBusy()) {
            return CompletableFuture.completedFuture(BUSY);
        }
        // Two attempts may pick different rows, so neither may pass for a retry of the other.
        WriteRequest envelope = TableColumns.stamped(write, tablet, catalog).toBuilder()
                .clearMutations()
                .setFingerprint(environment.entropy())
                .setRememberPage(true)
                .build();
        return sweeper.sweepPage(
                        replica,
                        () -> view(request, replica),
                        Messages.range(request.getKeys()),
                        request.getPageRows(),
                        rows -> passing(request, rows),
                        () -> envelope)
                .thenApply(swept ->
                        swept.map(page -> answer(request, replica, page)).orElse(BUSY))
                .exceptionally(failure -> {
                    MinitableException error = MinitableException.from(failure);
                    if (error instanceof NotLeaderException) {
                        return redirect(request);
                    }
                    throw error;
                });
    }

    /** A pin ends with its server's process. A statement that has deleted half its rows is better finished without it than failed. */
    private TabletView view(SweepRequest request, Replica replica) {
        try {
            return replicas.pinnedView(request.getPin());
        } catch (MinitableException _) {
            requireUndropped(request, replica);
            return replica.view();
        }
    }

    /** A pin needs no such check, since the statement has first counted its rows there. */
    private static void requireUndropped(SweepRequest request, Replica replica) {
        var dropped = new CellSet(LoggedCells.of(replica.tablet().record()).getDropped());
        if (!dropped.isEmpty()) {
            Messages.schema(request.getSchema())
                    .requireUndropped(Fragments.decode(request.getQuery()).positionsRead()::get, dropped);
        }
    }

    private List<StoredRow> passing(SweepRequest request, List<StoredRow> rows) {
        List<Scalar> conditions = Fragments.decode(request.getQuery()).filter();
        List<StoredRow> passing =
                conditions.isEmpty() ? rows : filters.passing(Messages.schema(request.getSchema()), conditions, rows);
        // Without the pin, a later row may be an insert, which must stay, or an update, which must go.
        if (request.hasPin()
                && passing.stream()
                        .anyMatch(
                                row -> row.commitTimestamp() > request.getPin().getTimestamp())) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "a server has lost the snapshot of this DELETE, and matching rows have been written since",
                    "Repeat the statement.");
        }
        return passing;
    }

    private SweepResponse answer(SweepRequest request, Replica replica, Sweeper.Swept swept) {
        return switch (swept.result()) {
            case WriteResult.Committed committed ->
                pageAnswer(
                        request, replica, swept.logged(committed), swept.page().nextRows());
            case WriteResult.SequenceTaken _ -> repeated(request, replica);
            case WriteResult.TooOld _ -> tooOld(replica);
            case WriteResult.Late late ->
                SweepResponse.newBuilder().setLateAt(late.nowMicros()).build();
            case WriteResult.Elsewhere _ -> redirect(request);
            case WriteResult.Refused refused -> throw refused.error();
            case WriteResult.TooEarly _, WriteResult.LeftOut _, WriteResult.Staged _ ->
                throw new IllegalStateException("a page was answered with " + swept.result());
        };
    }

    private static SweepResponse repeated(SweepRequest request, Replica replica) {
        LoggedPage logged = replica.tablet()
                .loggedPage(request.getWrite())
                .orElseThrow(() ->
                        SqlState.OUTCOME_UNKNOWN.error("the tablet no longer knows how many rows a page deleted"));
        return pageAnswer(request, replica, logged, request.getPageRows());
    }

    private static SweepResponse pageAnswer(SweepRequest request, Replica replica, LoggedPage logged, int nextRows) {
        SweptPage.Builder page = SweptPage.newBuilder()
                .setDeletedRows(logged.deletedRows())
                .setPageRows(nextRows)
                .setTimestamp(replica.last());
        if (logged.keys() == null) {
            page.setRest(request.getKeys());
        } else {
            page.addAllChangedKeys(logged.keys().getSparedKeysList());
            Messages.range(request.getKeys())
                    .after(Messages.range(logged.keys().getKeys()))
                    .map(Messages::of)
                    .ifPresent(page::setRest);
        }
        return SweepResponse.newBuilder().setPage(page).build();
    }

    private static SweepResponse tooOld(Replica replica) {
        return SweepResponse.newBuilder()
                .setTooOldAt(Math.max(1, replica.last()))
                .build();
    }

    private SweepResponse redirect(SweepRequest request) {
        KeyRange first = KeyRange.only(Key.from(request.getKeys().getStart()));
        return SweepResponse.newBuilder()
                .setRedirect(Redirects.to(
                        replicas,
                        request.getWrite().getTableId(),
                        request.getWrite().getTabletId(),
                        first))
                .build();
    }
}
