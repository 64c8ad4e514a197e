package io.minitable.control.state;

import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.SqlState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableHistory;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.KeptTimes;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a history's columns those of its source, each one place further on. {@code as_of} is part of the key and has no cell, so a row's
 * cells are the same bytes in both tables.
 */
public final class HistoryColumns {
    /** What generated columns call {@code as_of}. Their expressions may know another column by that name. */
    private static final String UNNAMED = "........as_of........";

    private HistoryColumns() {}

    /** Fails if the source has a column {@code as_of}, or no room for one. */
    public static SchemaDescriptor of(TableDescriptor source) {
        SchemaDescriptor columns = source.getSchema();
        if (columns.getColumnsList().stream()
                .anyMatch(column -> column.getName().equals(KeptTimes.COLUMN))) {
            throw SqlState.DUPLICATE_COLUMN.error(
                    "table \"" + source.getName() + "\" cannot have both a history and a column \"as_of\"",
                    "The history needs that name for its times. Give the column another.");
        }
        SchemaDescriptor.Builder history = SchemaDescriptor.newBuilder()
                .addColumns(Messages.of(new Column(KeptTimes.COLUMN, ColumnType.TIMESTAMPTZ, true, null)))
                .addKeyColumns(0);
        columns.getKeyColumnsList().forEach(position -> history.addKeyColumns(position + 1));
        for (int position = 0; position < columns.getColumnsCount(); position++) {
            // A generated column that is added later may have no value for a key that is long gone.
            history.addColumns(mirrored(columns.getColumns(position))
                    .setNotNull(columns.getKeyColumnsList().contains(position)));
        }
        var _ = Messages.schema(history.build());
        return history.build();
    }

    private static ColumnDescriptor.Builder mirrored(ColumnDescriptor column) {
        ColumnDescriptor.Builder mirrored = column.toBuilder().clearDefaultSql();
        return column.hasGeneratedSql()
                ? mirrored.clearGeneratedKeyNames()
                        .addGeneratedKeyNames(UNNAMED)
                        .addAllGeneratedKeyNames(column.getGeneratedKeyNamesList())
                : mirrored;
    }

    /**
     * The history with the columns that the source has now. Fails if its rows would read differently, or if it would lose a column
     * whose position in the source is not among the cascading ones.
     */
    static TableDescriptor following(TableDescriptor history, TableDescriptor source, List<Integer> cascading) {
        SchemaDescriptor before = history.getSchema();
        SchemaDescriptor after = of(source);
        if (!isLaterForm(after, before)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "history \"%s\" has other columns than table \"%s\"".formatted(history.getName(), source.getName()),
                    "Rename that history, and a new one can begin.");
        }
        for (int position = 1; position < before.getColumnsCount(); position++) {
            ColumnDescriptor old = before.getColumns(position);
            if (after.getColumns(position).getDropped() && !old.getDropped() && !cascading.contains(position - 1)) {
                throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                        "history \"%s\" would lose its column \"%s\"".formatted(history.getName(), old.getName()),
                        "DROP COLUMN ... CASCADE erases it from every kept time. To spare those, stop the history and rename it.");
            }
        }
        TableDescriptor.Builder changed = history.toBuilder().setSchema(after);
        source.getColumnsAddedVersionMap()
                .forEach((position, version) -> changed.putColumnsAddedVersion(position + 1, version));
        source.getColumnsRenamedMicrosMap()
                .forEach((position, start) -> changed.putColumnsRenamedMicros(position + 1, start));
        return withUnsampledOfItsTimes(changed.build());
    }

    /** A column stays unsampled while any listed time lacks it. */
    static TableDescriptor withUnsampledOfItsTimes(TableDescriptor history) {
        TableDescriptor.Builder changed = history.toBuilder();
        history.getHistory().getTimesList().stream()
                .map(TableHistory.Time::getUnsampledCells)
                .distinct()
                .flatMapToInt(cells -> new CellSet(cells).stream())
                .map(cell -> Messages.schema(history.getSchema()).valueColumns().get(cell))
                .forEach(position ->
                        changed.getSchemaBuilder().getColumnsBuilder(position).setUnsampled(true));
        return changed.build();
    }

    private static boolean isLaterForm(SchemaDescriptor after, SchemaDescriptor before) {
        return after.getKeyColumnsList().equals(before.getKeyColumnsList())
                && after.getColumnsCount() >= before.getColumnsCount()
                && IntStream.range(0, before.getColumnsCount())
                        .allMatch(position ->
                                Alterations.isSameColumn(before.getColumns(position), after.getColumns(position))
                                        && (after.getColumns(position).getDropped()
                                                || !before.getColumns(position).getDropped()));
    }
}
