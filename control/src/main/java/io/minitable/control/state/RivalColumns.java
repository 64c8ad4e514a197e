package io.minitable.control.state;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The last columns of a forgotten history's table, whose places later ones have taken. Those were added only once every tablet had
 * shown the places to be unused, so the table has no cell of these.
 *
 * @param from the first position at which the histories differ
 */
public record RivalColumns(TableDescriptor remembered, int from) {
    public static Optional<RivalColumns> of(TableDescriptor remembered, TableDescriptor present) {
        List<ColumnDescriptor> theirs = remembered.getSchema().getColumnsList();
        List<ColumnDescriptor> own = present.getSchema().getColumnsList();
        return IntStream.range(0, Math.min(theirs.size(), own.size()))
                .filter(position -> !Alterations.isSameColumn(theirs.get(position), own.get(position)))
                .boxed()
                .findFirst()
                .filter(position -> present.getColumnsAddedVersionMap().entrySet().stream()
                        .anyMatch(added ->
                                added.getKey() <= position && added.getValue() > remembered.getAlteredVersion()))
                .map(position -> new RivalColumns(remembered, position));
    }

    /** The column that shows, as bytes, the cells of a place whose meaning is not known. */
    public static ColumnDescriptor mixedAt(int position) {
        return Messages.of(Column.of("_mixed_" + (position + 1), ColumnType.BYTEA));
    }

    List<ColumnDescriptor> columns() {
        List<ColumnDescriptor> all = remembered.getSchema().getColumnsList();
        return all.subList(from, all.size());
    }

    /** Their history's catalog without them, and without the views, samples and expiry that read them. */
    Catalog removeFrom(Catalog catalog) {
        TableDescriptor.Builder table = remembered.toBuilder();
        SchemaDescriptor.Builder schema = table.getSchemaBuilder()
                .clearColumns()
                .addAllColumns(remembered.getSchema().getColumnsList().subList(0, from));
        if (schema.getExpiry().getColumn() >= from) {
            schema.clearExpiry();
        }
        Set<String> readers = catalog.views()
                .withReaders(IntStream.range(from, remembered.getSchema().getColumnsCount())
                        .boxed()
                        .flatMap(position -> catalog.views().readersOf(remembered.getName(), position).stream())
                        .toList());
        CatalogState state = catalog.state();
        return new Catalog(state.toBuilder()
                .setTables(state.getTablesList().indexOf(remembered), SampleBands.fitted(table.build()))
                .clearViews()
                .addAllViews(state.getViewsList().stream()
                        .filter(view -> !readers.contains(view.getName()))
                        .toList())
                .build());
    }
}
