package io.minitable.gateway.admin;

import static java.util.Objects.requireNonNull;

import io.minitable.control.BlockCommand;
import io.minitable.control.ControlClient;
import io.minitable.control.state.BlockChanges;
import io.minitable.core.Gate;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.admin.HiddenTables.Hidden;
import io.minitable.gateway.statement.HeldBlock;
import io.minitable.gateway.statement.HeldBlock.Written;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.HeldDefinitions.Step;
import io.minitable.gateway.statement.Locks;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.HeldCommit;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.MeantTable;
import io.minitable.protocol.MeantViews;
import io.minitable.protocol.Rename;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.CommitHome;
import io.minitable.sql.tree.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Commits a block's definitions together with its rows.
 *
 * <ol>
 *   <li>It makes a {@linkplain HiddenTables hidden table} for each that the block has created, or has truncated and filled again.
 *   <li>It stages the rows, in those and in any other tables.
 *   <li>One command of the controllers takes the block's steps in their order, and decides the commit. A creation is a rename there.
 * </ol>
 *
 * <p>Nothing shows before that command, and nothing after it needs this gateway.
 */
final class DefinitionsCommit {
    /** What the controllers say of a step that was sound when its statement ran. */
    private static final Set<SqlState> RIVALS_DOING = Set.of(
            SqlState.DUPLICATE_TABLE,
            SqlState.DEPENDENT_OBJECTS_EXIST,
            SqlState.WRONG_OBJECT_TYPE,
            SqlState.OBJECT_IN_USE);

    private final StatementContext context;
    private final Locks locks;
    private final HeldDefinitions definitions;
    private final Collection<Written> due;
    private final HiddenTables hidden;
    private final BlockChange.Builder change = BlockChange.newBuilder();

    /** A table that the block makes or truncates, and then truncates again, needs only one hidden table. It goes by the first id. */
    private final Map<Long, Long> firstIds = new HashMap<>();

    private final Map<Long, Hidden> byFirstId = new HashMap<>();

    DefinitionsCommit(StatementContext context, HeldBlock block, Collection<Written> due, HiddenTables hidden) {
        this.context = context;
        this.locks = block.locks();
        this.definitions = block.definitions();
        this.due = due;
        this.hidden = hidden;
        for (Step step : definitions.steps()) {
            step.made()
                    .ifPresent(made -> firstIds.put(
                            made.getId(),
                            HeldDefinitions.isHeld(step.tableId()) ? firstId(step.tableId()) : made.getId()));
        }
    }

    private long firstId(long tableId) {
        return firstIds.getOrDefault(tableId, tableId);
    }

    /** Makes the hidden tables. The catalog must have every stored table that a step names, as the block saw it. */
    void prepare(Catalog now) {
        MeantViews views = definitions.meantViews();
        BlockChanges.requireEndsOnly(
                views, now.views(), definitions.applyTo(now).views());
        if (Gate.NAME_INTERVALS.isOpenAt(now.clusterVersion())) {
            change.setMeantViews(views);
        }
        Set<Long> filled =
                due.stream().map(written -> firstId(written.table().id())).collect(Collectors.toSet());
        Set<Long> passing = passingTables();
        Set<Long> meant = new HashSet<>();
        for (Step step : definitions.steps()) {
            long madeId = step.made().map(made -> firstId(made.getId())).orElse(0L);
            if (passing.contains(madeId) || passing.contains(firstId(step.tableId()))) {
                continue;
            }
            now.table(step.tableId()).ifPresent(stored -> {
                if (meant.add(stored.id())) {
                    change.addMeantTables(ControlClient.meant(stored));
                }
                if ((step.erases() || BlockChanges.dropsStoredColumn(step.change()))
                        && !change.getErasedIdsList().contains(stored.id())) {
                    change.addErasedIds(stored.id());
                }
            });
            if (step.change().hasCreateTable()) {
                byFirstId.put(madeId, hidden.create(step.change().getCreateTable()));
                change.addSteps(naming(requireNonNull(byFirstId.get(madeId)), step.name()));
            } else if (!step.change().hasTruncateTable()) {
                addAsItIs(step);
            } else if (!HeldDefinitions.isHeld(step.tableId())) {
                CatalogChange.Builder truncation = step.change().toBuilder();
                if (filled.contains(madeId)) {
                    Hidden successor =
                            hidden.successorOf(now.table(step.tableId()).orElseThrow());
                    byFirstId.put(madeId, successor);
                    truncation.setSuccessorId(successor.id());
                }
                change.addSteps(truncation);
            }
        }
    }

    private void addAsItIs(Step step) {
        Hidden table = byFirstId.get(firstId(step.tableId()));
        if (table != null && step.erases()) {
            change.addErasedIds(table.id());
        }
        change.addSteps(step.change());
    }

    /** The first ids of the tables that the block has made and dropped again. They are left out, unless one of its views may need them. */
    private Set<Long> passingTables() {
        List<Step> steps = definitions.steps();
        if (steps.stream().anyMatch(step -> step.change().hasCreateView())) {
            return Set.of();
        }
        Set<Long> dropped = steps.stream()
                .filter(step -> step.erases() && step.made().isEmpty())
                .map(step -> firstId(step.tableId()))
                .collect(Collectors.toSet());
        return steps.stream()
                .filter(step -> step.change().hasCreateTable())
                .map(step -> step.made().orElseThrow().getId())
                .filter(dropped::contains)
                .collect(Collectors.toSet());
    }

    /** The step that gives a hidden table its name. */
    static CatalogChange naming(Hidden table, String name) {
        return CatalogChange.newBuilder()
                .setRename(Rename.newBuilder().setName(table.name()).setNewName(name))
                .build();
    }

    /** Returns the timestamp of the rows, or 0. Any error but 40003 means that nothing was changed. */
    long commit() {
        var timestamp = new AtomicLong();
        List<HeldCommit.Target> targets = due.stream().map(this::target).toList();
        locks.tablesQuietSince(context).ifPresent(change::setCopiedAt);
        try {
            context.session().temporaries().change(definitions.relationNames(), () -> {
                if (change.getStepsCount() == 0) {
                    timestamp.set(HeldCommit.commit(context, locks, targets, null));
                } else if (targets.stream().allMatch(HeldCommit.Target::isEmpty)) {
                    context.cancellation().check();
                    context.awaitChange(new Rights(context).controllers().changeBlock(change.build()));
                } else {
                    decide(
                            context,
                            change.build(),
                            home -> timestamp.set(HeldCommit.commit(context, locks, targets, home)));
                }
            });
            return timestamp.get();
        } catch (MinitableException failure) {
            throw RIVALS_DOING.contains(failure.state())
                    ? SqlState.SERIALIZATION_FAILURE.error(
                            "another session's change came first: " + failure.getMessage(),
                            "Run the transaction again.")
                    : failure;
        }
    }

    private HeldCommit.Target target(Written written) {
        Table.Stored table = written.table();
        if (!HeldDefinitions.isHeld(table.id())) {
            // The block may know it by a name that it does not have yet.
            String name = change.getMeantTablesList().stream()
                    .filter(meant -> meant.getId() == table.id())
                    .map(MeantTable::getName)
                    .findFirst()
                    .orElse(table.name());
            return new HeldCommit.Target(written, new Table.Stored(name, table.id(), table.schema()));
        }
        long id = requireNonNull(byFirstId.get(firstId(table.id()))).id();
        return new HeldCommit.Target(written, new Table.Stored(table.name(), id, table.schema()));
    }

    /** Has rows committed by the command that makes the change, and passes on what the controllers have to say. */
    static void decide(StatementContext context, BlockChange change, Consumer<CommitHome> commitRows) {
        BlockCommand home = new Rights(context).controllers().homeOf(change);
        try {
            commitRows.accept(home);
        } catch (MinitableException failure) {
            throw context.noted(failure);
        }
        String notice = Futures.await(home.notice());
        if (!notice.isEmpty()) {
            context.session().notice(notice);
        }
    }
}
