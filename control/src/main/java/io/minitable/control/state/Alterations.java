package io.minitable.control.state;

import static io.minitable.rpc.ColumnMarks.asMade;
import static io.minitable.rpc.ColumnMarks.firstName;

import io.minitable.core.Column;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AddColumn;
import io.minitable.protocol.AlterTable;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.Rename;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.SchemaDescriptorOrBuilder;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Views;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Renames tables and changes their columns. No row changes: a column keeps its position, its type and what its absent cells mean. */
final class Alterations {
    private final CatalogStore store;
    private final TabletDirectory directory;
    private final ViewChanges views;

    Alterations(CatalogStore store, TabletDirectory directory, ViewChanges views) {
        this.store = store;
        this.directory = directory;
        this.views = views;
    }

    void rename(Rename request, long nowMicros) {
        TableDescriptor table = store.catalog().views().named(request.getName()).isPresent()
                ? null
                : store.catalog().requireTable(request.getName()).descriptor();
        store.requireFreeName(request.getNewName());
        if (table != null) {
            directory.rename(table.getId(), request.getNewName());
            put(new NameStarts(store).renamed(table, request.getNewName(), nowMicros));
        }
        views.rename(request.getName(), request.getNewName(), nowMicros);
        new HistoryChanges(store).followRename(request.getName(), request.getNewName());
    }

    void addColumn(AddColumn request) {
        Catalog.Table table = store.catalog().requireTable(request.getTable());
        store.requireRoomIn(table.descriptor(), request);
        alter(table, table.schema().withColumn(Messages.column(request.getColumn())), List.of(), 0, false);
    }

    /** @param hasRows whether rows are committed with it, before which its new columns are not to be seen */
    void alter(AlterTable request, long nowMicros, boolean hasRows) {
        Catalog.Table table = store.catalog().requireTable(request.getTable());
        TableDescriptor altered = table.descriptor();
        if ((request.getTableId() != 0 && request.getTableId() != table.id())
                || !Messages.of(table.schema()).equals(request.getBefore())
                || (request.hasPassedKeyCheck() && !hasKeyCheck(altered, request.getPassedKeyCheck()))) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "\"" + table.name() + "\" was altered meanwhile", "Run the statement again.");
        }
        if (request.getAfter().getSerializedSize() > request.getBefore().getSerializedSize()) {
            store.requireRoomIn(table.descriptor(), request.getAfter());
        }
        if (request.hasPassedKeyCheck()) {
            altered = withoutKeyCheck(altered, request.getPassedKeyCheck()).build();
        }
        if (request.hasNewKeyCheck()) {
            store.requireRoomIn(table.descriptor(), request.getNewKeyCheck());
            altered = altered.toBuilder().addKeyChecks(request.getNewKeyCheck()).build();
        }
        alter(
                new Catalog.Table(altered, table.schema()),
                Messages.schema(request.getAfter()),
                request.getCascadingColumnsList(),
                nowMicros,
                hasRows);
    }

    /** Its table may have been renamed or truncated since. */
    void endKeyCheck(long id) {
        store.catalog().state().getTablesList().stream()
                .filter(table -> hasKeyCheck(table, id))
                .forEach(table -> put(withoutKeyCheck(table, id)));
    }

    private static boolean hasKeyCheck(TableDescriptor table, long id) {
        return table.getKeyChecksList().stream().anyMatch(check -> check.getId() == id);
    }

    private static TableDescriptor.Builder withoutKeyCheck(TableDescriptor table, long id) {
        return table.toBuilder()
                .clearKeyChecks()
                .addAllKeyChecks(table.getKeyChecksList().stream()
                        .filter(check -> check.getId() != id)
                        .toList());
    }

    private void alter(
            Catalog.Table table, TableSchema after, List<Integer> cascading, long nowMicros, boolean hasRows) {
        SchemaDescriptor before = table.descriptor().getSchema();
        SchemaDescriptor.Builder schema = Messages.of(after).toBuilder();
        if (schema.getColumnsCount() < before.getColumnsCount()
                || !after.keyColumns().equals(before.getKeyColumnsList())) {
            throw unreadable();
        }
        TableDescriptor.Builder altered = table.descriptor().toBuilder();
        List<String> lostViews = new ArrayList<>();
        for (int position = 0; position < before.getColumnsCount(); position++) {
            ColumnDescriptor old = before.getColumns(position);
            ColumnDescriptor.Builder column = schema.getColumnsBuilder(position);
            column.setFirstName(column.getName().equals(old.getName()) ? old.getFirstName() : firstName(old));
            if (!isSameColumn(old, column.build())
                    || (old.getDropped() && !column.getDropped())
                    || (column.getNotNull() && !old.getNotNull())) {
                throw unreadable();
            }
            if (nowMicros != 0 && !column.getDropped() && !column.getName().equals(old.getName())) {
                altered.putColumnsRenamedMicros(position, nowMicros);
            }
            if (column.getDropped() && !old.getDropped()) {
                List<String> readers = store.catalog().views().readersOf(table.name(), position);
                if (!cascading.contains(position)) {
                    Views.requireUnread("column " + old.getName() + " of table " + table.name(), readers);
                    requireNoSampleBy(table, position);
                }
                lostViews.addAll(readers);
            }
        }
        for (Column added : after.columns().subList(before.getColumnsCount(), schema.getColumnsCount())) {
            if (added.notNull() && added.defaultValue() == null && !added.isGenerated()) {
                throw SqlState.NOT_NULL_VIOLATION.error(
                        "column \"" + added.name() + "\" of relation \"" + table.name()
                                + "\" would contain null values",
                        "Give the column a DEFAULT, or allow NULL.");
            }
        }
        for (int added = before.getColumnsCount(); added < schema.getColumnsCount(); added++) {
            long freeMicros = hasRows
                    ? nowMicros
                    : nameFreeMicros(schema, added, altered.getColumnsRenamedMicrosMap(), nowMicros);
            if (nowMicros != 0 && freeMicros != 0) {
                altered.putColumnsRenamedMicros(added, freeMicros);
            }
        }
        if (schema.getColumnsCount() > before.getColumnsCount() && !store.replaysOldCommand()) {
            altered.putColumnsAddedVersion(before.getColumnsCount(), store.nextVersion());
        }
        table.samples().forEach(sample -> SampleBands.requireHashedColumnsSampled(sample, after));
        TableDescriptor fitted = SampleBands.fitted(altered.setSchema(schema).build());
        Optional<TableDescriptor> history = new HistoryChanges(store).following(fitted, cascading, nowMicros);
        history.ifPresent(kept -> cascading.forEach(position -> lostViews.addAll(store.catalog()
                .views()
                .readersOf(kept.getName(), HistoryColumns.layoutOf(kept).positionOf(position)))));
        views.dropWithReaders(lostViews);
        history.ifPresent(store::put);
        if (after.unsampledCells().equals(table.schema().unsampledCells())) {
            put(fitted.toBuilder());
        } else if (fitted.getBandsCount() == 0) {
            put(SampleBands.withNewShards(fitted, store::nextId).toBuilder());
        } else {
            // The shards' manager replaces them while they serve.
            put(fitted.toBuilder().setUnsampledChangedMicros(nowMicros));
        }
    }

    private static void requireNoSampleBy(Catalog.Table table, int position) {
        for (Sample sample : table.samples()) {
            if (sample.by().columns().contains(position)) {
                throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                        "cannot drop column %s of table %s because the sample of %s depends on it"
                                .formatted(
                                        table.schema().columns().get(position).name(),
                                        table.name(),
                                        sample.describe(table.schema())),
                        "Use DROP COLUMN ... CASCADE to drop the sample too.");
            }
        }
    }

    /**
     * A time since which a new column's name has meant no other column, or 0 if it never has. Of the names that a column has lost, only
     * its first is known.
     */
    private static long nameFreeMicros(
            SchemaDescriptorOrBuilder schema, int added, Map<Integer, Long> renamedMicros, long nowMicros) {
        long latest = 0;
        for (int position = 0; position < added; position++) {
            ColumnDescriptor other = schema.getColumns(position);
            if (firstName(other).equals(schema.getColumns(added).getName())
                    || (other.getDropped() && renamedMicros.containsKey(position))) {
                return nowMicros;
            }
            latest = Math.max(latest, renamedMicros.getOrDefault(position, 0L));
        }
        return latest;
    }

    private static RuntimeException unreadable() {
        return SqlState.FEATURE_NOT_SUPPORTED.error("the change would alter the meaning of stored rows");
    }

    private void put(TableDescriptor.Builder table) {
        store.put(table.setAlteredVersion(store.nextVersion()).build());
    }

    /** Whether one could have become the other, by being renamed, dropped or given another default. */
    static boolean isSameColumn(ColumnDescriptor one, ColumnDescriptor other) {
        return asMade(one).equals(asMade(other));
    }
}
