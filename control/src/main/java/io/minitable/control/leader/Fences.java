package io.minitable.control.leader;

import io.minitable.control.state.Restores;
import io.minitable.control.state.TableTablets;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.FenceIds;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Stops a table's writes before a command that erases them is proposed. Such a command can lie in the log undecided for as long as the
 * controllers have no majority, while writes need no controllers. Without a fence, its commit would erase all that was written meanwhile.
 *
 * <p>Fences are not in the controllers' log, since a command is proposed only by the leadership that raised its fence. A later leader
 * has either applied that command or never will, so it needs none of the earlier fences, and says so when their tablets ask.
 */
final class Fences {
    /** After so long without a tablet's answer, the command fails. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final Term term;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final Map<Long, Fence> byTableId = new LinkedHashMap<>();
    private final ByRequest<Long> arrivalNanos = new ByRequest<>();

    Fences(Term term, TabletTracker tablets, TabletCommands commands) {
        this.term = term;
        this.tablets = tablets;
        this.commands = commands;
    }

    /** Whether the change makes rows or cells unreadable. */
    static boolean erases(CatalogChange change) {
        return !erasedTable(change).isEmpty();
    }

    private static String erasedTable(CatalogChange change) {
        return switch (change.getChangeCase()) {
            case TRUNCATE_TABLE -> change.getTruncateTable();
            case DROP_TABLE -> change.getDropTable();
            case DROP_TABLE_AND_VIEWS -> change.getDropTableAndViews();
            case ALTER_TABLE ->
                countDropped(change.getAlterTable().getAfter().getColumnsList())
                                > countDropped(
                                        change.getAlterTable().getBefore().getColumnsList())
                        ? change.getAlterTable().getTable()
                        : "";
            default -> "";
        };
    }

    private static long countDropped(List<ColumnDescriptor> columns) {
        return columns.stream().filter(ColumnDescriptor::getDropped).count();
    }

    /** Proposes the change if it can erase no later write. Otherwise it goes on fencing, and the caller repeats its request. */
    CompletableFuture<Operation> behindFence(
            long requestId, CatalogChange change, Supplier<CompletableFuture<Operation>> propose) {
        Optional<TableTablets> table = term.state()
                .catalog()
                .table(erasedTable(change))
                .flatMap(listed -> term.directory().table(listed.id()).filter(placed -> mayBeInUse(listed, placed)));
        if (table.isEmpty()) {
            return propose.get();
        }
        review();
        Fence fence = byTableId.computeIfAbsent(table.get().id(), _ -> new Fence(table.get()));
        fence.askedNanos.put(requestId, term.nowNanos());
        if (!fence.stands()) {
            return Operation.of(() -> await(requestId, fence));
        }
        fence.proposals++;
        return propose.get().whenComplete((_, _) -> fence.proposals--);
    }

    /** A table that has not started, or is still being restored, may have gone into service in a history that is forgotten. */
    private boolean mayBeInUse(Catalog.Table listed, TableTablets table) {
        return term.state().catalog().mayHaveGoneBackSince(table.id())
                || (!Restores.isUnfinished(listed) && mayBeWritten(table));
    }

    /** Clients learn of a first tablet through the log. If that record is not proposed yet, it cannot commit ahead of the command. */
    private boolean mayBeWritten(TableTablets table) {
        return table.mayHaveClients()
                || table.tablets().stream()
                        .anyMatch(entry -> tablets.isChanging(entry.getTablet().getTabletId()));
    }

    /** The caller's permit may lapse during the wait, so it has to fetch another before the command is proposed. */
    private OperationResponse await(long requestId, Fence fence) {
        if (fence.sweep.done().isDone()) {
            return Operation.unpermitted();
        }
        String obstacle = fence.sweep
                .slowest()
                .map(tablet -> "tablet " + tablet.getTabletId() + " has not been fenced " + tablets.troubles(tablet))
                .orElse("the tablets are being fenced");
        long waitedNanos = Math.min(
                term.nowNanos() - arrivalNanos.of(requestId, term::nowNanos),
                term.nowNanos() - fence.sweep.progressNanos());
        if (waitedNanos < PATIENCE.toNanos()) {
            return Operation.waiting(obstacle);
        }
        fence.askedNanos.remove(requestId);
        throw SqlState.OUTCOME_UNKNOWN.error(
                "the command was given up, since " + obstacle,
                "Bring the tablet's servers back, or call minitable.force_tablet. Then run the statement again.");
    }

    /** Call it behind a read barrier, by which a former leader's commands are decided. */
    FenceIds unneeded(FenceIds asked) {
        review();
        return FenceIds.newBuilder()
                .addAllIds(asked.getIdsList().stream()
                        .filter(id -> byTableId.values().stream().noneMatch(fence -> fence.id == id))
                        .toList())
                .build();
    }

    /** Gives up the fences for which nobody waits. Their ids are never used again, so a caller that comes back starts afresh. */
    void review() {
        for (Fence fence : List.copyOf(byTableId.values())) {
            fence.askedNanos
                    .entrySet()
                    .removeIf(asked -> term.state().resultOf(asked.getKey()).isPresent()
                            || term.nowNanos() - asked.getValue() > Permits.LIFE.toNanos());
            if (fence.proposals == 0 && (fence.askedNanos.isEmpty() || fence.isBreached())) {
                fence.sweep.done().cancel(false);
                byTableId.remove(fence.tableId);
            }
        }
    }

    void close() {
        byTableId.values().forEach(fence -> fence.sweep.done().cancel(false));
    }

    /** One table's, which all the requests for that table share. */
    private final class Fence {
        final long id = term.environment().entropy();
        final long tableId;

        /** When each request that waits for it was last repeated. */
        final Map<Long, Long> askedNanos = new LinkedHashMap<>();

        private final int abandonedTablets;
        TableSweep sweep;

        /** The commands that are in the log, and not applied yet. */
        int proposals;

        /**
         * It first waits until every tablet's majority has answered, so that a command which cannot succeed stops no writes, and until its servers
         * have confirmed what the table is.
         */
        Fence(TableTablets table) {
            tableId = table.id();
            abandonedTablets = table.abandonedIds().size();
            sweep = new TableSweep(term, tableId, this::sound);
            sweep.done().thenRun(() -> sweep = new TableSweep(term, tableId, this::raiseAt));
        }

        private CompletableFuture<Optional<TabletDescriptor>> sound(TabletDescriptor tablet) {
            InspectReplicaRequest request = InspectReplicaRequest.newBuilder()
                    .setTabletId(tablet.getTabletId())
                    .build();
            return tablets.leader(tablet)
                    .filter(_ -> term.witnesses().haveConfirmed(tablet))
                    .map(leader -> commands.send(leader, TabletAdminMethods.CONFIRM, request))
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
        }

        private CompletableFuture<Optional<TabletDescriptor>> raiseAt(TabletDescriptor tablet) {
            FenceTabletRequest request = FenceTabletRequest.newBuilder()
                    .setTabletId(tablet.getTabletId())
                    .setFenceId(id)
                    .build();
            return tablets.leader(tablet)
                    .map(leader -> commands.send(leader, TabletAdminMethods.FENCE, request))
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
        }

        boolean stands() {
            return sweep.done().isDone() && !isBreached();
        }

        /** A force may have replaced a fenced tablet with a replica from before the fence. */
        boolean isBreached() {
            return term.directory()
                    .table(tableId)
                    .filter(table -> table.abandonedIds().size() == abandonedTablets)
                    .isEmpty();
        }
    }
}
