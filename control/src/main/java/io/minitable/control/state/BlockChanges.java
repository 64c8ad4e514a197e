package io.minitable.control.state;

import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogChangeOrBuilder;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.DecidedCommit;
import io.minitable.protocol.MeantViews;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.cluster.Views;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Makes all the changes of a transaction block to the catalog, or none, and decides the commit of its rows with them. For example, a block that
 * reloads {@code a} and makes {@code b} has two steps: truncate {@code a} with a hidden table as its successor, and rename another to {@code b}.
 *
 * <p>A change that is refused leaves the state as it was, but the changes before it would stay. So the steps are first tried on a copy.
 */
public final class BlockChanges {
    /** Any other change needs more of the leader than a fence. */
    private static final Set<CatalogChange.ChangeCase> STEPS = EnumSet.of(
            CatalogChange.ChangeCase.DROP_TABLE,
            CatalogChange.ChangeCase.DROP_TABLE_AND_VIEWS,
            CatalogChange.ChangeCase.TRUNCATE_TABLE,
            CatalogChange.ChangeCase.RENAME,
            CatalogChange.ChangeCase.ALTER_TABLE,
            CatalogChange.ChangeCase.CREATE_VIEW,
            CatalogChange.ChangeCase.DROP_VIEWS);

    private final CatalogStore store;
    private final TabletDirectory directory;
    private final DecidedCommits commits;

    BlockChanges(CatalogStore store, TabletDirectory directory, DecidedCommits commits) {
        this.store = store;
        this.directory = directory;
        this.commits = commits;
    }

    /** The steps of a block, or else the change itself. */
    public static List<CatalogChange> stepsOf(CatalogChange change) {
        return change.hasBlock() ? change.getBlock().getStepsList() : List.of(change);
    }

    /** Whether the step drops a column of a table that others may be writing to. One that the block has made or emptied has no id yet. */
    public static boolean dropsStoredColumn(CatalogChangeOrBuilder step) {
        return step.getAlterTable().getTableId() != 0 && dropsColumn(step.getAlterTable());
    }

    public static boolean dropsColumn(AlterTable alter) {
        return countDropped(alter.getAfter()) > countDropped(alter.getBefore());
    }

    private static long countDropped(SchemaDescriptor schema) {
        return schema.getColumnsList().stream()
                .filter(ColumnDescriptor::getDropped)
                .count();
    }

    /** Fails with 40001 if a table is no longer as the block saw it, and with 57014 if its commit has been aborted. */
    public static void requireOpen(BlockChange block, Catalog catalog) {
        block.getMeantTablesList().forEach(meant -> CatalogChanges.requireUnchanged(meant, catalog));
        requireUnchanged(block.getMeantViews(), catalog.views());
        if (block.hasCommit()) {
            DecidedCommits.requireUndecided(catalog, block.getCommit());
        }
    }

    private static void requireUnchanged(MeantViews meant, Views views) {
        for (MeantViews.View view : meant.getViewsList()) {
            if (!views.has(view)) {
                throw anotherSessions(view);
            }
        }
    }

    /** Fails with 40001 unless the views that a block means are there before its steps, and those end no other. */
    public static void requireEndsOnly(MeantViews meant, Views before, Views after) {
        requireUnchanged(meant, before);
        for (MeantViews.View ended : before.endedIn(after)) {
            if (!meant.getViewsList().contains(ended)) {
                throw anotherSessions(ended);
            }
        }
    }

    private static MinitableException anotherSessions(MeantViews.View view) {
        return SqlState.SERIALIZATION_FAILURE.error(
                "view \"" + view.getName() + "\" was made, renamed, replaced or dropped meanwhile",
                "Run the transaction again.");
    }

    /** Returns the commit's timestamp. */
    long apply(ControlCommand.ChangeCatalog command) {
        BlockChange block = command.getChange().getBlock();
        requireOpen(block, store.catalog());
        Optional<DecidedCommit> decided = block.hasCommit()
                ? Optional.of(commits.checked(block.getCommit(), block.getDecision(), command.getProposedMicros()))
                : Optional.empty();
        trySteps(command);
        Catalog before = store.catalog();
        takeSteps(command, store, directory);
        long shownFrom = leavesOldMeanings(block, before) ? store.catalog().version() : 0;
        decided.ifPresent(commit ->
                commits.add(commit.toBuilder().setShownFromVersion(shownFrom).build()));
        return command.getProposedMicros();
    }

    /** Whether a gateway with the earlier catalog could still read by a name that the block has ended. An erased table's tablets refuse that. */
    private boolean leavesOldMeanings(BlockChange block, Catalog before) {
        return Gate.NAME_INTERVALS.isOpenAt(before.clusterVersion())
                && (!before.views().endedIn(store.catalog().views()).isEmpty()
                        || block.getStepsList().stream()
                                .anyMatch(step -> step.getAlterTable().getTableId() != 0
                                        || !renamedName(step).isEmpty()));
    }

    /** The name that the step takes from a table or a view which other sessions can see, or an empty one. */
    public static String renamedName(CatalogChange step) {
        String name = step.getRename().getName();
        return TemporaryName.is(name) ? "" : name;
    }

    /** Fails as the steps would, or if they would erase a table that the leader has not fenced. */
    private void trySteps(ControlCommand.ChangeCatalog command) {
        CatalogStore trial = CatalogStore.forTrial(store.catalog(), store.peekNextId());
        takeSteps(command, trial, withoutTablets(store.catalog()));
        BlockChange block = command.getChange().getBlock();
        if (block.hasMeantViews()) {
            requireEndsOnly(
                    block.getMeantViews(),
                    store.catalog().views(),
                    trial.catalog().views());
        }
        Set<Long> fenced = Set.copyOf(block.getErasedIdsList());
        for (Catalog.Table table : store.catalog().tables()) {
            boolean losesData = trial.catalog().table(table.id()).isEmpty()
                    || stepsOf(command.getChange()).stream()
                            .anyMatch(step -> dropsStoredColumn(step)
                                    && step.getAlterTable().getTableId() == table.id());
            if (losesData && !fenced.contains(table.id())) {
                throw SqlState.SERIALIZATION_FAILURE.error(
                        "\"" + table.name() + "\" is not the table that the block has dropped or truncated",
                        "Run the transaction again.");
            }
        }
    }

    /** Fails as the step would in this catalog, for an admin. So a block's statement can fail at once, and not only at its commit. Returns the catalog that it would leave. */
    public static Catalog check(CatalogChange step, Catalog catalog) {
        CatalogStore trial = CatalogStore.forTrial(catalog, catalog.state().getNextId());
        long _ = new CatalogChanges(trial, withoutTablets(catalog))
                .apply(ControlCommand.ChangeCatalog.newBuilder().setChange(step).build());
        return trial.catalog();
    }

    private static TabletDirectory withoutTablets(Catalog catalog) {
        var directory = new TabletDirectory(new ChangeRecorder());
        catalog.tables().forEach(table -> directory.add(table.id(), table.name(), 0));
        return directory;
    }

    private static void takeSteps(ControlCommand.ChangeCatalog block, CatalogStore store, TabletDirectory directory) {
        var changes = new CatalogChanges(store, directory);
        for (CatalogChange step : block.getChange().getBlock().getStepsList()) {
            if (!STEPS.contains(step.getChangeCase())) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error("a block cannot make the change " + step.getChangeCase());
            }
            CatalogChange.Builder issued = step.toBuilder();
            if (block.getChange().hasIssuer()) {
                issued.setIssuer(block.getChange().getIssuer());
            }
            try {
                long _ = changes.apply(
                        block.toBuilder().setChange(issued).build(),
                        block.getChange().getBlock().hasCommit());
            } catch (MinitableException refusal) {
                // A source of the view has other columns than when its statement ran.
                throw step.hasCreateView() && refusal.is(SqlState.NOT_IN_PREREQUISITE_STATE)
                        ? SqlState.SERIALIZATION_FAILURE.error(
                                String.valueOf(refusal.getMessage()), "Run the transaction again.")
                        : refusal;
            }
        }
    }
}
