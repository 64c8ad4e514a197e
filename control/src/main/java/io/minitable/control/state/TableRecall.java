package io.minitable.control.state;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.minitable.core.Expiry;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.ColumnMarks;
import io.minitable.rpc.Messages;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Merges a table's descriptor with the one that a node remembers from before the controllers went back in time. It is the same for a table
 * that is in service and one that is kept. Every field has a {@link Rule}, so a new one cannot be forgotten unnoticed.
 */
final class TableRecall {
    enum Rule {
        /** The present value stays. */
        OWN,
        /** That of the side that was altered last. */
        LAST_ALTERED,
        /** The greater of two times or versions. */
        GREATER,
        /** The same for each column. */
        GREATER_BY_COLUMN,
        UNION,
        SCHEMA,
        UNSTARTED,
        LATER_RECOVERY,
        HISTORY
    }

    static final Map<String, Rule> RULES = Map.ofEntries(
            entry("id", Rule.OWN),
            entry("ordinal", Rule.OWN),
            // Tables may have swapped names, so ForgottenHistory recalls those of all at once.
            entry("name", Rule.OWN),
            // The Reconciler has chosen the rates before this merge. Bands and shards are made to fit them.
            entry("sample_rates", Rule.OWN),
            entry("site_samples", Rule.OWN),
            entry("samples_version", Rule.OWN),
            entry("bands", Rule.OWN),
            entry("shards", Rule.OWN),
            // A statement whose check is missing fails.
            entry("key_checks", Rule.OWN),
            entry("restoring_as", Rule.LAST_ALTERED),
            entry("succeeds_id", Rule.LAST_ALTERED),
            entry("owner", Rule.LAST_ALTERED),
            entry("altered_version", Rule.GREATER),
            // No read may reach back across a rename of either side.
            entry("renamed_micros", Rule.GREATER),
            entry("renamed_version", Rule.GREATER),
            entry("columns_renamed_micros", Rule.GREATER_BY_COLUMN),
            entry("columns_added_version", Rule.GREATER_BY_COLUMN),
            entry("unsampled_changed_micros", Rule.GREATER),
            entry("abandoned_tablet_ids", Rule.UNION),
            entry("unstarted_tablet_ids", Rule.UNSTARTED),
            entry("schema", Rule.SCHEMA),
            entry("recovery", Rule.LATER_RECOVERY),
            entry("history", Rule.HISTORY));

    /** All that the commands in logs from before 0.4 merge. */
    private static final Set<String> OF_OLD_COMMANDS =
            Set.of("schema", "restoring_as", "altered_version", "abandoned_tablet_ids");

    private final TableDescriptor present;
    private final TableDescriptor remembered;
    private final boolean mayDrop;
    private final boolean isNewer;

    /** {@code mayDrop} says whether the table's tablets have been through the remembered drops of columns. */
    TableRecall(TableDescriptor present, TableDescriptor remembered, boolean mayDrop) {
        this.present = present;
        this.remembered = remembered;
        this.mayDrop = mayDrop;
        this.isNewer = remembered.getAlteredVersion() > present.getAlteredVersion();
    }

    TableDescriptor merged(HistoryRecall histories, boolean isOldCommand) {
        TableDescriptor.Builder table = present.toBuilder();
        for (FieldDescriptor field : TableDescriptor.getDescriptor().getFields()) {
            if (!isOldCommand || OF_OLD_COMMANDS.contains(field.getName())) {
                merge(field, table, histories);
            }
        }
        return SampleBands.fitted(HistoryColumns.withUnsampledOfItsTimes(table.build()));
    }

    private void merge(FieldDescriptor field, TableDescriptor.Builder table, HistoryRecall histories) {
        switch (requireNonNull(RULES.get(field.getName()), field.getName())) {
            case OWN -> {}
            case LAST_ALTERED -> takeIf(isNewer, field, table);
            case GREATER -> takeIf((long) remembered.getField(field) > (long) present.getField(field), field, table);
            case GREATER_BY_COLUMN -> table.setField(field, greaterByColumn(field));
            case UNION -> table.setField(field, valuesOfBoth(field).distinct().toList());
            case SCHEMA -> table.setSchema(schema());
            case UNSTARTED -> table.clearUnstartedTabletIds().addAllUnstartedTabletIds(unstarted());
            case LATER_RECOVERY ->
                takeIf(
                        remembered.getRecovery().getVersion()
                                > present.getRecovery().getVersion(),
                        field,
                        table);
            case HISTORY -> histories.merged(present, remembered).ifPresent(table::setHistory);
        }
    }

    private void takeIf(boolean isWanted, FieldDescriptor field, TableDescriptor.Builder table) {
        if (isWanted && remembered.hasField(field)) {
            table.setField(field, remembered.getField(field));
        } else if (isWanted) {
            table.clearField(field);
        }
    }

    private Stream<Object> valuesOfBoth(FieldDescriptor repeated) {
        return Stream.of(present, remembered).flatMap(side -> ((List<?>) side.getField(repeated)).stream());
    }

    private List<Message> greaterByColumn(FieldDescriptor map) {
        FieldDescriptor position = map.getMessageType().findFieldByName("key");
        FieldDescriptor value = map.getMessageType().findFieldByName("value");
        int columns = Math.max(
                present.getSchema().getColumnsCount(), remembered.getSchema().getColumnsCount());
        Map<Integer, Message> entries = new TreeMap<>();
        valuesOfBoth(map)
                .map(Message.class::cast)
                .filter(entry -> (int) entry.getField(position) < columns)
                .forEach(entry -> entries.merge(
                        (int) entry.getField(position),
                        entry,
                        (one, other) -> (long) one.getField(value) >= (long) other.getField(value) ? one : other));
        return List.copyOf(entries.values());
    }

    /** A tablet that never started on one side may have taken writes on the other. */
    private List<Long> unstarted() {
        return present.getUnstartedTabletIdsList().stream()
                .filter(id -> !remembered.getAbandonedTabletIdsList().contains(id)
                        || remembered.getUnstartedTabletIdsList().contains(id))
                .toList();
    }

    /** Rows know their columns by position. Where the sides differ, a cell may be either's, so it is left as bytes. */
    private SchemaDescriptor schema() {
        SchemaDescriptor.Builder schema = present.getSchema().toBuilder();
        List<ColumnDescriptor> columns = remembered.getSchema().getColumnsList();
        for (int position = 0; position < columns.size(); position++) {
            ColumnDescriptor column = columns.get(position);
            if (position == schema.getColumnsCount()) {
                schema.addColumns(column);
            } else if (Alterations.isSameColumn(schema.getColumns(position), column)) {
                // Rows that were written after a drop, or after NOT NULL was dropped, hold NULL.
                ColumnDescriptor known = schema.getColumns(position);
                schema.setColumns(
                        position,
                        ((column.getDropped() ? mayDrop : isNewer && !known.getDropped()) ? column : known)
                                .toBuilder().setNotNull(column.getNotNull() && known.getNotNull()));
            } else if (!schema.getKeyColumnsList().contains(position)) {
                schema.setColumns(position, RivalColumns.mixedAt(position));
            }
        }
        Set<String> names = new HashSet<>();
        for (int position = 0; position < schema.getColumnsCount(); position++) {
            ColumnDescriptor.Builder column = schema.getColumnsBuilder(position);
            for (String name = "_column_" + (position + 1); !names.add(column.getName()); name += "_") {
                column.setFirstName(ColumnMarks.firstName(column.build())).setName(name);
            }
        }
        SchemaDescriptor newer = (isNewer ? remembered : present).getSchema();
        schema.clearExpiry();
        int expiring = newer.getExpiry().getColumn();
        if (newer.hasExpiry()
                && Alterations.isSameColumn(newer.getColumns(expiring), schema.getColumns(expiring))
                && Expiry.suits(Messages.column(schema.getColumns(expiring)))) {
            schema.setExpiry(newer.getExpiry());
        }
        return schema.build();
    }
}
