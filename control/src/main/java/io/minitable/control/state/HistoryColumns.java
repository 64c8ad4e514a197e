package io.minitable.control.state;

import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableHistory;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.HistoryLayout;
import io.minitable.rpc.cluster.KeptTimes;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps a history's columns those of its source, in the places that its {@link HistoryLayout} gives them. */
public final class HistoryColumns {
    /** What generated columns call {@code as_of}. Their expressions may know another column by that name. */
    private static final String UNNAMED = "........as_of........";

    private HistoryColumns() {}

    /** Those of a new history. Fails if the source has a column {@code as_of}, or no room for one. */
    public static SchemaDescriptor of(TableDescriptor source) {
        return of(source, HistoryLayout.WITHOUT_TIMESTAMPS);
    }

    /** The same for one that there is already. */
    public static SchemaDescriptor of(TableDescriptor source, TableDescriptor history) {
        return of(source, layoutOf(history));
    }

    static HistoryLayout layoutOf(TableDescriptor history) {
        return HistoryLayout.of(Messages.schema(history.getSchema()));
    }

    /** With a column for the source's commit timestamps, if there is room for one. */
    static SchemaDescriptor withTimestamps(SchemaDescriptor history) {
        return HistoryLayout.of(Messages.schema(history)).hasTimestamps()
                        || history.getColumnsCount() == TableSchema.MAX_COLUMNS
                ? history
                : history.toBuilder()
                        .addColumns(Messages.of(Column.SOURCE_COMMIT_TIMESTAMP))
                        .build();
    }

    private static SchemaDescriptor of(TableDescriptor source, HistoryLayout layout) {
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
        columns.getKeyColumnsList().forEach(position -> history.addKeyColumns(layout.positionOf(position)));
        for (int position = 0; position < columns.getColumnsCount(); position++) {
            // A generated column that is added later may have no value for a key that is long gone.
            history.addColumns(mirrored(columns.getColumns(position))
                    .setNotNull(columns.getKeyColumnsList().contains(position)));
        }
        if (layout.timestampPosition() <= history.getColumnsCount()) {
            history.addColumns(layout.timestampPosition(), Messages.of(Column.SOURCE_COMMIT_TIMESTAMP));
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
        HistoryLayout layout = layoutOf(history);
        SchemaDescriptor after = of(source, layout);
        if (!isLaterForm(after, before)) {
            throw otherColumns(history, source);
        }
        List<Integer> mayBeLost = cascading.stream().map(layout::positionOf).toList();
        for (int position = 1; position < before.getColumnsCount(); position++) {
            ColumnDescriptor old = before.getColumns(position);
            if (after.getColumns(position).getDropped() && !old.getDropped() && !mayBeLost.contains(position)) {
                throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                        "history \"%s\" would lose its column \"%s\"".formatted(history.getName(), old.getName()),
                        "DROP COLUMN ... CASCADE erases it from every kept time. To spare those, stop the history and rename it.");
            }
        }
        TableDescriptor.Builder changed = history.toBuilder().setSchema(after);
        source.getColumnsAddedVersionMap()
                .forEach((position, version) -> changed.putColumnsAddedVersion(layout.positionOf(position), version));
        source.getColumnsRenamedMicrosMap()
                .forEach((position, start) -> changed.putColumnsRenamedMicros(layout.positionOf(position), start));
        return withUnsampledOfItsTimes(changed.build());
    }

    /**
     * Fails if a name in a stopped history would come to mean another of its columns, unless the source has renamed that column since. It
     * may be a new table, whose columns only have the same types and first names.
     */
    static void requireSameMeanings(TableDescriptor history, TableDescriptor source) {
        HistoryLayout layout = layoutOf(history);
        List<String> names = history.getSchema().getColumnsList().stream()
                .map(ColumnDescriptor::getName)
                .toList();
        for (int position = 0; position < source.getSchema().getColumnsCount(); position++) {
            int former = names.indexOf(source.getSchema().getColumns(position).getName());
            int next = layout.positionOf(position);
            if (former > 0
                    && former != next
                    && source.getColumnsRenamedMicrosOrDefault(position, 0)
                            <= history.getColumnsRenamedMicrosOrDefault(next, 0)) {
                throw otherColumns(history, source);
            }
        }
    }

    private static MinitableException otherColumns(TableDescriptor history, TableDescriptor source) {
        return SqlState.NOT_IN_PREREQUISITE_STATE.error(
                "history \"%s\" has other columns than table \"%s\"".formatted(history.getName(), source.getName()),
                "Rename that history, and a new one can begin.");
    }

    /** A column stays unsampled while a time lacks it that is kept, or has expired last. */
    static TableDescriptor withUnsampledOfItsTimes(TableDescriptor history) {
        TableDescriptor.Builder changed = history.toBuilder();
        long changedAt = new KeptTimes(history.getHistory()).changedAt();
        history.getHistory().getTimesList().stream()
                .filter(time -> time.getExpiredAt() == 0 || time.getExpiredAt() == changedAt)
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
