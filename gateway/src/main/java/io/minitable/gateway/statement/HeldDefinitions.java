package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import io.minitable.control.state.BlockChanges;
import io.minitable.control.state.HistoryColumns;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.CreateTable;
import io.minitable.protocol.MeantViews;
import io.minitable.protocol.Owner;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a {@link HeldBlock} to tables and views, in the order of its statements. Until its commit they are made only in the catalog
 * that the block's own statements see. A table that it has made or emptied has a negative id there, and no stored rows.
 */
public final class HeldDefinitions {
    private static final int MAX_STEPS = 1_000;

    /** Far above those of real tables, and low enough for an OID. */
    private static final int FIRST_ORDINAL = 700_000_000;

    /**
     * One change, as the controllers would take it outside a block.
     *
     * @param tableId that of the table which it drops, truncates, renames or alters, or 0
     * @param made the empty table that it makes, by creation or truncation
     * @param endedViews the views that it drops, renames or replaces, as the block saw them
     */
    public record Step(
            CatalogChange change,
            long tableId,
            Optional<TableDescriptor> made,
            List<MeantViews.View> endedViews,
            Owner user) {
        /** The name of the table or view that it makes or changes. A drop of views has none. */
        public String name() {
            return nameIn(change);
        }

        public boolean erases() {
            return tableId != 0 && !change.hasRename() && !change.hasAlterTable();
        }
    }

    private record Applied(Catalog base, int steps, Catalog result) {}

    private final List<Step> steps = new ArrayList<>();
    private final Map<CatalogChange, List<String>> callsByChange =
            new MapMaker().weakKeys().makeMap();
    private long lastId;
    private @Nullable Applied applied;

    HeldDefinitions() {}

    /** Whether the table exists only in a block. */
    public static boolean isHeld(long tableId) {
        return tableId < 0;
    }

    private static String nameIn(CatalogChange change) {
        return switch (change.getChangeCase()) {
            case CREATE_TABLE -> change.getCreateTable().getName();
            case TRUNCATE_TABLE -> change.getTruncateTable();
            case DROP_TABLE -> change.getDropTable();
            case DROP_TABLE_AND_VIEWS -> change.getDropTableAndViews();
            case RENAME -> change.getRename().getName();
            case ALTER_TABLE -> change.getAlterTable().getTable();
            case CREATE_VIEW -> change.getCreateView().getView().getName();
            default -> "";
        };
    }

    /** Holds a change, or fails as the controllers would if their catalog were the one that the block sees. */
    public void add(CatalogChange change, Catalog seen, Owner user) {
        if (steps.size() == MAX_STEPS) {
            throw SqlState.LIMIT_EXCEEDED.error("a block can hold at most " + MAX_STEPS + " definitions");
        }
        Optional<TableDescriptor> table = seen.table(nameIn(change)).map(Catalog.Table::descriptor);
        Optional<TableDescriptor.Builder> made =
                table.filter(_ -> change.hasTruncateTable()).map(TableDescriptor::toBuilder);
        List<MeantViews.View> endedViews = List.of();
        if (change.hasCreateTable()) {
            made = Optional.of(TableDescriptor.newBuilder()
                    .setName(change.getCreateTable().getName())
                    .setSchema(change.getCreateTable().getSchema())
                    .setOwner(user));
        } else if (made.isEmpty()) {
            endedViews = seen.views().endedIn(BlockChanges.check(change, seen).views());
        }
        made.filter(empty -> empty.getOrdinal() == 0).ifPresent(empty -> empty.setOrdinal(ordinalAt(steps.size())));
        steps.add(new Step(
                change,
                table.map(TableDescriptor::getId).orElse(0L),
                made.map(empty -> empty.setId(--lastId).build()),
                endedViews,
                user));
    }

    private static int ordinalAt(int position) {
        return FIRST_ORDINAL + position;
    }

    /** The views from outside the block that it drops, renames or replaces, as it saw them. */
    public MeantViews meantViews() {
        MeantViews.Builder meant = MeantViews.newBuilder();
        // A view keeps its ordinal when it is renamed or replaced.
        Set<Long> ordinals = new HashSet<>();
        steps.stream()
                .flatMap(step -> step.endedViews().stream())
                .filter(view -> view.getOrdinal() < FIRST_ORDINAL && ordinals.add(view.getOrdinal()))
                .forEach(meant::addViews);
        return meant.build();
    }

    public List<Step> steps() {
        return Collections.unmodifiableList(steps);
    }

    /** The catalog as the block sees it. It is the same object for as long as neither has changed. */
    public Catalog applyTo(Catalog base) {
        if (steps.isEmpty()) {
            return base;
        }
        if (applied == null || applied.base().version() != base.version()) {
            applied = new Applied(base, 0, base);
        }
        if (applied.steps() < steps.size()) {
            applied = new Applied(base, steps.size(), afterStepsFrom(applied.steps(), applied.result()));
        }
        return applied.result();
    }

    /** A step that others' changes have made impossible does what it can, since the commit will fail. */
    private Catalog afterStepsFrom(int first, Catalog before) {
        Map<String, TableDescriptor> tables = new LinkedHashMap<>();
        before.tables().forEach(table -> tables.put(table.name(), table.descriptor()));
        Views views = before.views();
        for (int position = first; position < steps.size(); position++) {
            Step step = steps.get(position);
            TableDescriptor named = step.tableId() == 0 ? null : tables.remove(step.name());
            step.made().ifPresent(table -> tables.put(table.getName(), table));
            if (named != null && step.change().hasRename()) {
                String newName = step.change().getRename().getNewName();
                tables.put(newName, named.toBuilder().setName(newName).build());
                relinkHistory(tables, step.name(), newName);
            } else if (named != null && step.change().hasAlterTable()) {
                tables.put(
                        step.name(),
                        named.toBuilder()
                                .setSchema(step.change().getAlterTable().getAfter())
                                .build());
                alterHistory(tables, step.name());
            }
            views = viewsAfter(position, views);
        }
        CatalogState.Builder after = before.state().toBuilder().clearTables().clearViews();
        return before.followedBy(
                after.addAllTables(tables.values()).addAllViews(views.all()).build());
    }

    private static void alterHistory(Map<String, TableDescriptor> tables, String name) {
        TableDescriptor source = requireNonNull(tables.get(name));
        try {
            tables.replaceAll((_, table) -> table.getHistory().getSource().equals(name)
                    ? table.toBuilder()
                            .setSchema(HistoryColumns.of(source, table))
                            .build()
                    : table);
        } catch (MinitableException _) {
            // The history was started after the step had been checked, and cannot have those columns.
            relinkHistory(tables, name, "");
        }
    }

    private static void relinkHistory(Map<String, TableDescriptor> tables, String source, String newSource) {
        tables.replaceAll((_, table) -> table.getHistory().getSource().equals(source)
                ? table.toBuilder()
                        .setHistory(table.getHistory().toBuilder().setSource(newSource))
                        .build()
                : table);
    }

    private Views viewsAfter(int position, Views views) {
        Step step = steps.get(position);
        CatalogChange change = step.change();
        return switch (change.getChangeCase()) {
            case DROP_TABLE_AND_VIEWS -> views.without(List.of(step.name()));
            case DROP_VIEWS -> views.without(change.getDropViews().getNamesList());
            case RENAME -> views.afterRename(step.name(), change.getRename().getNewName());
            case ALTER_TABLE ->
                views.without(change.getAlterTable().getCascadingColumnsList().stream()
                        .flatMap(column -> views.readersOf(step.name(), column).stream())
                        .toList());
            case CREATE_VIEW -> {
                Optional<ViewDescriptor> replaced = views.named(step.name());
                yield views.with(change.getCreateView().getView().toBuilder()
                        .setOrdinal(replaced.map(ViewDescriptor::getOrdinal).orElse((long) ordinalAt(position)))
                        .setOwner(replaced.map(ViewDescriptor::getOwner).orElse(step.user()))
                        .build());
            }
            default -> views;
        };
    }

    /** Fails once the block has altered the table. Its rows get their new shape only at the commit, so until then they are out of reach. */
    public void requireUnaltered(long tableId, String name) {
        long id = tableId;
        for (Step step : steps.reversed()) {
            if (step.made().isPresent() && step.made().get().getId() == id) {
                // A truncation makes its successor from the table as it is stored.
                id = step.tableId();
            } else if (step.tableId() == id && step.change().hasAlterTable()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error(
                        "a transaction block cannot read or write \"" + name + "\" after it has altered that table",
                        "Commit first. In Alembic, put the statement into op.get_context().autocommit_block().");
            }
        }
    }

    /** What has made a table, if the block has created it, and has since neither truncated nor altered it. */
    public Optional<CreateTable> creationOf(long tableId) {
        return steps.stream()
                .filter(step -> step.change().hasCreateTable()
                        && step.made().orElseThrow().getId() == tableId)
                .map(step -> step.change().getCreateTable())
                .filter(_ -> steps.stream()
                        .noneMatch(step ->
                                step.tableId() == tableId && step.change().hasAlterTable()))
                .findFirst();
    }

    /** Whether the block has given the name to a table or a view, or has truncated or replaced what has it. */
    boolean hasNamed(String name) {
        return !steps.isEmpty() && relationNames().containsKey(name);
    }

    boolean hasRenamed(long tableId) {
        return steps.stream()
                .anyMatch(step -> step.tableId() == tableId && step.change().hasRename());
    }

    /** Whether the block has gone on to drop or truncate the table. */
    boolean hasEnded(long tableId) {
        return steps.stream().anyMatch(step -> step.erases() && step.tableId() == tableId);
    }

    /** The id of the stored table that one of the block's tables is, or was before the block truncated it. 0 if the block has created it. */
    public long storedIdOf(long tableId) {
        long id = tableId;
        for (Step step : steps.reversed()) {
            if (step.made().isPresent() && step.made().get().getId() == id) {
                id = step.tableId();
            }
        }
        return id;
    }

    /** For each name that the block has given to a table or a view, or taken from one, whether it has one now. */
    public Map<String, Boolean> relationNames() {
        Map<String, Boolean> names = new LinkedHashMap<>();
        for (Step step : steps) {
            CatalogChange change = step.change();
            if (change.hasDropViews()) {
                change.getDropViews().getNamesList().forEach(name -> names.put(name, false));
            } else if (!change.hasAlterTable()) {
                names.put(step.name(), step.made().isPresent() || change.hasCreateView());
            }
            if (change.hasRename()) {
                names.put(change.getRename().getNewName(), true);
            }
        }
        return names;
    }

    /** Notes which of users' functions are called by the defaults of the table that a change creates or alters. */
    public void noteCalls(CatalogChange change, List<String> functions) {
        callsByChange.put(change, functions);
    }

    public List<String> callsOf(CatalogChange change) {
        return callsByChange.getOrDefault(change, List.of());
    }

    int count() {
        return steps.size();
    }

    void keepFirst(int count) {
        steps.subList(count, steps.size()).clear();
        applied = null;
    }
}
