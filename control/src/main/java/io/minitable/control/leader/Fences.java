package io.minitable.control.leader;

import io.minitable.control.state.BlockChanges;
import io.minitable.control.state.Restores;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Gate;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.FenceIds;
import io.minitable.protocol.FenceTabletRequest;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a table's writes before a command that erases them is proposed. Such a command can lie in the log undecided for as long as the
 * controllers have no majority, while writes need no controllers. Without a fence, its commit would erase all that was written meanwhile.
 *
 * <p>A command gets a timestamp above its fences'. The fences of a block stop reads too, so nobody reads an old table beside the block's rows.
 *
 * <p>So does the fence of a rename, which stands until every gateway knows of that. The entry that lifts it logs the rename, so nothing commits
 * under the old name afterwards.
 *
 * <p>Fences are not in the controllers' log, since a command is proposed only by the leadership that raised its fence. A later leader
 * has either applied that command or never will, so it needs none of the earlier fences, and says so when their tablets ask.
 */
final class Fences {
    /** After so long without a tablet's answer, the command fails. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** @param spared the commit whose own parts stay */
    private record Purpose(long tableId, boolean stopsReads, Optional<CommitId> spared) {}

    private final Term term;
    private final TabletTracker tablets;
    private final TabletCommands commands;
    private final CatalogSpread spread;
    private final Map<Purpose, Fence> standing = new LinkedHashMap<>();
    private final ByRequest<Long> arrivalNanos = new ByRequest<>();

    Fences(Term term, TabletTracker tablets, TabletCommands commands, CatalogSpread spread) {
        this.spread = spread;
        this.term = term;
        this.tablets = tablets;
        this.commands = commands;
    }

    /** Whether the change makes rows or cells unreadable, or may take a table's name. */
    static boolean areNeededBy(CatalogChange change) {
        return !fencedName(change).isEmpty();
    }

    private static String fencedName(CatalogChange change) {
        return switch (change.getChangeCase()) {
            case RENAME -> BlockChanges.renamedName(change);
            case TRUNCATE_TABLE -> change.getTruncateTable();
            case DROP_TABLE -> change.getDropTable();
            case DROP_TABLE_AND_VIEWS -> change.getDropTableAndViews();
            case ALTER_TABLE ->
                BlockChanges.dropsColumn(change.getAlterTable())
                        ? change.getAlterTable().getTable()
                        : "";
            default -> "";
        };
    }

    /** What the requests for the change wait under. A block prepares and decides its commit with two of them. */
    static long waiterOf(long requestId, CatalogChange change) {
        return change.getBlock().hasCommit() ? waiterOf(change.getBlock().getCommit()) : requestId;
    }

    private static long waiterOf(CommitId commit) {
        return commit.getHigh() ^ commit.getLow();
    }

    /**
     * Proposes the change if it can erase no later write. Otherwise it goes on fencing, and the caller repeats its request.
     *
     * @param propose is given a time after which the tables have not been written, nor read if their fences stop that
     */
    CompletableFuture<Operation> behindFences(
            long requestId, CatalogChange change, LongFunction<CompletableFuture<Operation>> propose) {
        long waiterId = waiterOf(requestId, change);
        review();
        List<Fence> needed = purposesOf(change)
                .flatMap(purpose -> term.state().catalog().table(purpose.tableId()).stream()
                        .flatMap(listed -> term.directory().table(listed.id()).stream()
                                .filter(placed -> mayBeInUse(listed, placed)))
                        .map(placed -> standing.computeIfAbsent(purpose, _ -> new Fence(purpose, placed))))
                .toList();
        needed.forEach(fence -> fence.askedNanos.put(waiterId, term.nowNanos()));
        if (!needed.stream().allMatch(Fence::stands)) {
            var _ = Futures.all(
                            needed.stream().map(fence -> fence.sounding.done()).toList())
                    .thenRun(() -> needed.forEach(Fence::raise));
            return Operation.of(() -> await(waiterId, needed));
        }
        if (change.getBlock().hasCopiedAt()
                && needed.stream()
                        .anyMatch(fence -> fence.changedAt > change.getBlock().getCopiedAt())) {
            needed.forEach(fence -> fence.askedNanos.remove(waiterId));
            review();
            throw SqlState.OBJECT_IN_USE.error(
                    "the table was written to while its rows were being copied",
                    "Nothing was changed. Pause its writers and its expiry, and run the statement again.");
        }
        needed.forEach(fence -> fence.proposals++);
        return propose.apply(
                        needed.stream().mapToLong(fence -> fence.fencedAt).max().orElse(0))
                .whenComplete((_, _) -> needed.forEach(fence -> fence.proposals--));
    }

    private Stream<Purpose> purposesOf(CatalogChange change) {
        Catalog catalog = term.state().catalog();
        if (!change.hasBlock()) {
            return catalog.table(fencedName(change)).stream()
                    .map(table -> new Purpose(table.id(), change.hasRename(), Optional.empty()));
        }
        BlockChange block = change.getBlock();
        Optional<CommitId> spared = Optional.of(block.getCommit())
                .filter(_ -> block.hasCommit() && Gate.NAME_INTERVALS.isOpenAt(catalog.clusterVersion()));
        Stream<Long> renamed = block.getStepsList().stream()
                // A fence that does not spare the block would drop its own rows in that table.
                .filter(_ -> spared.isPresent() || !block.hasCommit())
                .flatMap(step -> catalog.table(BlockChanges.renamedName(step)).stream())
                .map(Catalog.Table::id);
        return Stream.concat(block.getErasedIdsList().stream(), renamed)
                .distinct()
                .map(id -> new Purpose(id, true, spared));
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
    private OperationResponse await(long waiterId, List<Fence> needed) {
        Optional<TableSweep> unfinished = needed.stream()
                .map(Fence::sweep)
                .filter(sweep -> !sweep.done().isDone())
                .min(Comparator.comparingLong(TableSweep::progressNanos));
        if (unfinished.isEmpty()) {
            return Operation.unpermitted();
        }
        String obstacle = unfinished
                .flatMap(TableSweep::slowest)
                .map(tablet -> "tablet " + tablet.getTabletId() + " has not been fenced " + tablets.troubles(tablet))
                .orElse("the tablets are being fenced");
        long waitedNanos = Math.min(
                term.nowNanos() - arrivalNanos.of(waiterId, term::nowNanos),
                term.nowNanos() - unfinished.get().progressNanos());
        if (waitedNanos < PATIENCE.toNanos()) {
            return Operation.waiting(obstacle);
        }
        needed.forEach(fence -> fence.askedNanos.remove(waiterId));
        throw SqlState.OUTCOME_UNKNOWN.error(
                "the command was given up, since " + obstacle,
                "Bring the tablet's servers back, or call minitable.force_tablet. Then run the statement again.");
    }

    /** Call it behind a read barrier, by which a former leader's commands are decided. */
    FenceIds unneeded(FenceIds asked) {
        review();
        long lastRename = term.state().catalog().state().getTablesList().stream()
                .mapToLong(TableDescriptor::getRenamedVersion)
                .max()
                .orElse(0);
        if (!spread.isOnEveryGateway(lastRename)) {
            return FenceIds.getDefaultInstance();
        }
        return FenceIds.newBuilder()
                .addAllIds(asked.getIdsList().stream()
                        .filter(id -> standing.values().stream().noneMatch(fence -> fence.id == id))
                        .toList())
                .build();
    }

    /** Gives up the fences for which nobody waits. Their ids are never used again, so a caller that comes back starts afresh. */
    void review() {
        for (Fence fence : List.copyOf(standing.values())) {
            fence.askedNanos
                    .entrySet()
                    .removeIf(asked ->
                            isDecided(asked.getKey()) || term.nowNanos() - asked.getValue() > Permits.LIFE.toNanos());
            if (fence.proposals == 0 && (fence.askedNanos.isEmpty() || fence.isBreached())) {
                fence.giveUp();
                standing.remove(fence.purpose);
            }
        }
    }

    private boolean isDecided(long waiterId) {
        return term.state().resultOf(waiterId).isPresent()
                || term.state().catalog().state().getCommitsList().stream()
                        .anyMatch(decided -> waiterOf(decided.getId()) == waiterId);
    }

    void close() {
        standing.values().forEach(Fence::giveUp);
    }

    /** One table's, which all the requests for that table and purpose share. */
    private final class Fence {
        final long id = term.environment().entropy();
        final Purpose purpose;

        /** When each request that waits for it was last repeated. */
        final Map<Long, Long> askedNanos = new LinkedHashMap<>();

        /**
         * It first waits until every tablet's majority has answered, so that a command which cannot succeed stops no writes, and until its servers
         * have confirmed what the table is.
         */
        final TableSweep sounding;

        private final int abandonedTablets;
        private @Nullable TableSweep raising;
        private boolean isGivenUp;

        /** The commands that are in the log, and not applied yet. */
        int proposals;

        /** The highest time at which a tablet has raised it. */
        long fencedAt;

        /** Likewise, the highest at which a row has changed. */
        long changedAt;

        Fence(Purpose purpose, TableTablets table) {
            this.purpose = purpose;
            abandonedTablets = table.abandonedIds().size();
            sounding = new TableSweep(term, purpose.tableId(), KeyRange.ALL, this::sound);
        }

        TableSweep sweep() {
            return raising == null ? sounding : raising;
        }

        void raise() {
            if (raising == null && !isGivenUp) {
                raising = new TableSweep(term, purpose.tableId(), KeyRange.ALL, this::raiseAt);
            }
        }

        void giveUp() {
            isGivenUp = true;
            sweep().done().cancel(false);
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
            FenceTabletRequest.Builder request = FenceTabletRequest.newBuilder()
                    .setTabletId(tablet.getTabletId())
                    .setFenceId(id)
                    .setStopsReads(purpose.stopsReads());
            purpose.spared().ifPresent(request::setSparedCommit);
            return tablets.leader(tablet)
                    .map(leader -> commands.ask(leader, TabletAdminMethods.FENCE, request.build()))
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                    .thenApply(answer -> answer.filter(TabletAdminResponse::hasTablet)
                            .map(fenced -> {
                                fencedAt = Math.max(fencedAt, fenced.getFencedAt());
                                changedAt = Math.max(changedAt, fenced.getChangedAt());
                                return fenced.getTablet();
                            }));
        }

        boolean stands() {
            return raising != null && raising.done().isDone() && !isBreached();
        }

        /** A force may have replaced a fenced tablet with a replica from before the fence. */
        boolean isBreached() {
            return term.directory()
                    .table(purpose.tableId())
                    .filter(table -> table.abandonedIds().size() == abandonedTablets)
                    .isEmpty();
        }
    }
}
