package io.minitable.gateway.admin;

import io.minitable.control.ControlClient;
import io.minitable.core.Column;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.gateway.write.RowCopy;
import io.minitable.protocol.BlockChange;
import io.minitable.protocol.CatalogChange;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.LoneTable;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.function.Sql;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code ALTER TABLE ... ADD PRIMARY KEY}. Rows are placed by their key, so it reloads the table:
 *
 * <ol>
 *   <li>It pins the table, and copies its rows into a {@linkplain HiddenTables hidden} successor that has the key. A NULL or a duplicate
 *       ends the statement there.
 *   <li>The controllers fence the table, and swap the two only if no row has changed since the pin.
 * </ol>
 *
 * <p>So the table is untouched until the swap, and no write is lost by it.
 */
final class AddedKey {

    private final StatementContext context;
    private final Catalog.Table table;
    private final String shownName;
    private final TableSchema keyed;

    AddedKey(StatementContext context, Catalog.Table table, List<String> key) {
        this.context = context;
        this.table = table;
        this.shownName = context.session().temporaries().nameOf(table.name()).orElse(table.name());
        this.keyed = withKey(key);
    }

    /** Every column keeps its position, by which views and the expiry know it. */
    private TableSchema withKey(List<String> key) {
        TableSchema schema = table.schema();
        if (!schema.hasHiddenKey()) {
            throw SqlState.INVALID_TABLE_DEFINITION.error(
                    "multiple primary keys for table \"" + shownName + "\" are not allowed");
        }
        int rowId = schema.keyColumns().getFirst();
        if (key.contains(Column.ROW_ID.name()) || !schema.generatedColumns().isEmpty()) {
            throw Errors.unsupported(
                    "a primary key on " + Column.ROW_ID.name() + ", or beside columns that are generated from it");
        }

        List<Column> columns = new ArrayList<>(schema.columns());
        if (rowId == columns.size() - 1) {
            columns.removeLast();
        } else {
            columns.set(rowId, columns.get(rowId).asDropped(rowId));
        }
        return new TableSchema(
                columns,
                key.stream().map(schema::positionOf).toList(),
                schema.expiry().orElse(null));
    }

    void add() {
        if (!context.isInBlock()) {
            reload();
        } else if (!new BlockCommands(context).remake(table, keyed)) {
            throw Errors.unsupported(
                    "ADD PRIMARY KEY in a transaction block, unless the table is new and empty,", "Use autocommit.");
        }
    }

    private void reload() {
        // The controllers would refuse the swap, but only after the copy.
        context.confirmedCatalog().historyOf(table.name()).ifPresent(history -> {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "history \"%s\" knows the rows of \"%s\" by their hidden key".formatted(history.name(), shownName),
                    "Stop that history and rename it, or drop it.");
        });

        // The copy may take longer than writers would wait.
        context.held().locks().keepFirstTables(0);
        context.awaitEarlierWrites();
        try (var hidden = new HiddenTables(context)) {
            long successorId = hidden.create(ControlClient.creation(table.name(), keyed, List.of(), List.of()), table)
                    .id();
            long copiedAt = copyTo(new Table.Stored(shownName, successorId, keyed));

            context.cancellation().check();
            context.services().client().forgetRoutes(successorId);
            context.awaitChange(new Rights(context)
                    .controllers()
                    .changeBlock(BlockChange.newBuilder()
                            .addMeantTables(ControlClient.meant(table))
                            .addErasedIds(table.id())
                            .setCopiedAt(copiedAt)
                            .addSteps(CatalogChange.newBuilder()
                                    .setTruncateTable(table.name())
                                    .setSuccessorId(successorId))
                            .build()));
        }
    }

    /** Returns the timestamp of the rows. */
    private long copyTo(Table.Stored successor) {
        BoundQuery query = Binder.bindQuery(
                Parser.parseQuery("SELECT * FROM " + Sql.identifier(shownName)),
                new LoneTable(
                        table.schema().ofTable(table.id()), context.namespace().now()),
                Parameters.NONE);
        try (BlockSnapshot snapshot = context.pin(query);
                Rows rows = context.scanWhole(query)) {
            long timestamp = snapshot.timestamp();
            RowCopy.run(context, () -> placed(rows.next()), successor);
            return timestamp;
        } catch (RuntimeException failure) {
            context.session().quota().refund(successor.id(), Long.MAX_VALUE);
            throw failure;
        } finally {
            context.releaseOwnRows();
        }
    }

    /** The visible values of a row, each at its column's position. */
    private @Nullable Object @Nullable [] placed(@Nullable Object @Nullable [] visible) {
        if (visible == null) {
            return null;
        }
        @Nullable Object[] row = new Object[keyed.columns().size()];
        int next = 0;
        for (int position = 0; position < row.length; position++) {
            row[position] = keyed.columns().get(position).dropped() ? null : visible[next++];
        }
        for (int position : keyed.keyColumns()) {
            if (row[position] == null) {
                throw SqlState.NOT_NULL_VIOLATION.error("column \"%s\" of relation \"%s\" contains null values"
                        .formatted(keyed.columns().get(position).name(), shownName));
            }
        }
        return row;
    }
}
