package io.minitable.gateway.write;

import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.tree.Scalar;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The three kinds of INSERT: plain, DO NOTHING and DO UPDATE.  */
final class Inserts {

    private final StatementContext context;
    private final BoundWrite write;
    private final BoundWrite.Insert insert;
    private final TableSchema schema;
    private final CellSet named;
    private final Delivery delivery;

    Inserts(StatementContext context, BoundWrite write, BoundWrite.Insert insert, Delivery delivery) {
        this.context = context;
        this.write = write;
        this.insert = insert;
        this.schema = write.table().schema();
        this.named = write.namedCells();
        this.delivery = delivery;
    }

    void run() {
        BoundWrite.OnConflict conflict = insert.onConflict();
        if (conflict == null) {
            try (NewRows rows = new NewRows(context, write.table())) {
                forEachRow(row -> rows.add(rows.encode(row).naming(named)));
                rows.write(delivery);
            }
            return;
        }
        try (Spool changes = Spool.of(context);
                SeenKeys keys = new SeenKeys(
                        context.services().memory(), context.session().quota().spool())) {
            if (conflict.assignments().isEmpty()) {
                insertMissing(changes, keys);
            } else {
                upsert(conflict, changes, keys);
            }
        }
    }

    /** A key's first row is inserted or has a conflict, and either way a second does nothing. */
    private void insertMissing(Spool changes, SeenKeys keys) {
        forEachRow(row -> {
            Change insertion = NewRows.insertion(schema, row).naming(named);
            if (keys.add(insertion.key())) {
                changes.add(insertion);
            }
        });
        delivery.write(changes, Sender.Revision.DROP);
    }

    /** Whether DO UPDATE always sets columns to just what was proposed for them. */
    static boolean onlyCopies(BoundWrite.OnConflict conflict) {
        return conflict.condition().equals(Scalar.Constant.TRUE)
                && conflict.assignments().stream()
                        .allMatch(
                                each -> each.value().equals(conflict.excluded().get(each.column())));
    }

    private void upsert(BoundWrite.OnConflict conflict, Spool changes, SeenKeys keys) {
        RowRule rule = RowRule.of(write, conflict);
        var fromRows = new RowChanges(context, delivery, rule);
        boolean onlyCopies = !rule.needsImage() && onlyCopies(conflict);
        try (Spool toRead = Spool.of(context)) {
            forEachRow(row -> {
                Change insertion = NewRows.insertion(schema, row).naming(named);
                remember(insertion.key(), keys);
                // Rows that are read are sent after the others, and RETURNING keeps the order of the input.
                boolean mayMerge = onlyCopies && (write.returning().isEmpty() || toRead.isEmpty());
                Change merge = mayMerge ? merge(schema, insertion, row, conflict.assignments()) : null;
                (merge == null ? toRead : changes)
                        .add(
                                merge == null
                                        ? insertion.withProposed(
                                                insertion.write().value())
                                        : merge.naming(named));
            });
            if (changes.count() + toRead.count() > 1) {
                RowGrowth.check(context, write.table(), changes);
            }
            delivery.lock(() -> changes.reader().followedBy(toRead.reader()));
            fromRows.readAndWrite(toRead, changes);
        }
    }

    /**
     * One mutation that is right whether or not the row exists, if there is one. The columns that are not assigned are
     * left out of it, so a new row reads them as their defaults, which must be what was proposed.
     */
    static @Nullable Change merge(
            TableSchema schema, Change insertion, List<@Nullable Object> row, List<BoundWrite.Assignment> assignments) {
        Key key = insertion.key();
        if (assignments.size() == schema.cellCount()
                && assignments.stream().noneMatch(each -> schema.keyColumns().contains(each.column()))) {
            return Change.of(Mutation.Kind.UPSERT, key, insertion.write().value(), 0);
        }
        Map<Integer, @Nullable Object> assigned = new HashMap<>();
        assignments.forEach(assignment -> assigned.put(assignment.column(), row.get(assignment.column())));
        for (int position : schema.valueColumns()) {
            Column column = schema.columns().get(position);
            if (!assigned.containsKey(position)
                    && !column.isGenerated()
                    && !column.dropped()
                    && !Objects.deepEquals(column.coerce(row.get(position)), column.defaultValue())) {
                return null;
            }
        }
        return Change.of(Mutation.Kind.UPSERT, key, schema.encodePatch(assigned), 0);
    }

    private static void remember(Key key, SeenKeys keys) {
        if (!keys.add(key)) {
            throw SqlState.CARDINALITY_VIOLATION.error(
                    "ON CONFLICT DO UPDATE command cannot affect row a second time",
                    "The key " + key + " is proposed twice.");
        }
    }

    private void forEachRow(Consumer<List<@Nullable Object>> action) {
        try (Rows rows = context.toSave(new BoundQuery(insert.source(), write.parameterTypes(), write.variables()))) {
            for (@Nullable Object[] row = rows.next(); row != null; row = rows.next()) {
                action.accept(Arrays.asList(row));
            }
        }
    }
}
