package io.minitable.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.core.TableSchema;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.tree.Scalar;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE that sets a column of the primary key. A row with another key lies elsewhere and may be in other samples, so the statement is
 * held as the deletion of all its old rows, and then the insertion of the new ones. Keys may thus be swapped or shifted.
 */
final class KeyUpdate {

    private KeyUpdate() {}

    /** The insertions go through the statement's delivery, which counts and returns them. */
    static void hold(StatementContext context, BoundWrite write, BoundWrite.Update update, Delivery delivery) {
        TableSchema schema = write.table().schema();
        List<Scalar.Variable> stored = write.target().columns();
        List<Scalar> outputs = new ArrayList<>(stored);
        update.assignments().forEach(assignment -> outputs.add(assignment.value()));

        var rule = new RowRule(write, List.of(update.condition()), update.assignments(), List.of());

        try (Spool deletions = Spool.of(context);
                Spool insertions = Spool.of(context)) {
            try (Rows rows =
                    rule.scan(context, Expressions.select(write, write.target(), update.condition(), outputs))) {
                for (@Nullable Object[] computed = rows.next(); computed != null; computed = rows.next()) {
                    List<@Nullable Object> row = Arrays.asList(
                            Arrays.copyOf(computed, schema.columns().size()));
                    long timestamp = (Long) requireNonNull(computed[row.size()]);
                    deletions.add(Change.of(Mutation.Kind.DELETE, schema.keyOf(row), ByteString.EMPTY, timestamp));

                    int next = stored.size();
                    for (BoundWrite.Assignment assignment : update.assignments()) {
                        row.set(assignment.column(), computed[next++]);
                    }
                    schema.generatedColumns().forEach(position -> row.set(position, null));
                    insertions.add(NewRows.insertion(schema, row).naming(write.namedCells()));
                }
            }

            delivery.hold(deletions, Overtaken.START_OVER, _ -> {});
            delivery.write(insertions, NewRows.refusing(context, write.table()));
        }
    }
}
