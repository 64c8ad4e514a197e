package io.minitable.gateway.write;

import com.google.protobuf.ByteString;
import io.minitable.client.Row;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TableCells;
import java.util.Optional;
import java.util.stream.Stream;

/** The algebra of a transaction's changes to one row: what two come to, and what row they leave. */
final class NetChanges {
    /** Stands for the commit timestamp of a row that the transaction has written. A change that is computed from it cannot miss. */
    static final long UNCOMMITTED = Long.MAX_VALUE - 1;

    private NetChanges() {}

    /** One change with the condition of the first and the effect of both. The second was accepted on the row that the first leaves. */
    static Change join(Change first, Change second, TableSchema schema) {
        Premise premise = Premise.of(first.write());
        Mutation.Kind kind = premise.leavingRow;
        ByteString cells = second.write().value();
        if (!second.leavesRow()) {
            kind = premise.leavingNone;
        } else if (first.leavesRow() && second.isPatch()) {
            kind = first.write().kind();
            cells = RowValue.merge(first.write().value(), cells);
        } else if (premise == Premise.ROW) {
            // An UPDATE stands for a new row here, so it must leave no cell of the old one.
            cells = RowValue.merge(defaults(schema), cells);
        }
        Change joined = Change.of(kind, first.key(), cells, first.write().ifCommitTimestamp());
        return Stream.of(first, second)
                .flatMap(change -> Stream.ofNullable(change.write().namedCells()))
                .reduce(CellSet::union)
                .map(joined::naming)
                .orElse(joined);
    }

    /** What a stored row's absent cells read as. */
    private static ByteString defaults(TableSchema schema) {
        var cells = new RowValue.Builder(schema.cellCount());
        for (int position : schema.valueColumns()) {
            Column column = schema.columns().get(position);
            cells.add(column.dropped() ? null : column.defaultValue());
        }
        return cells.build();
    }

    /** Whether the change applies to the row that the net change leaves. */
    static boolean follows(Change net, Change next) {
        return Premise.holds(next.write(), net.leavesRow() ? UNCOMMITTED : 0);
    }

    /** The same patch, but only for this version of the stored row, which shows through it, or for none. The patch must apply to that. */
    static Change pinned(Change patch, long version) {
        Change pinned = Change.of(
                version == 0 ? Mutation.Kind.INSERT : Mutation.Kind.UPDATE,
                patch.key(),
                patch.write().value(),
                version);
        CellSet named = patch.write().namedCells();
        return named == null ? pinned : pinned.naming(named);
    }

    /** The row that the net change leaves. */
    static Optional<Row> rowAfter(Change net, Optional<Row> stored, TableSchema schema) {
        if (net.isPatch()) {
            return stored.map(row -> new Row(
                    schema, net.key(), RowValue.merge(row.bytes(), net.write().value()), UNCOMMITTED, row.cells()));
        }
        return net.leavesRow()
                ? Optional.of(
                        new Row(schema, net.key(), net.write().value(), UNCOMMITTED, TableCells.getDefaultInstance()))
                : Optional.empty();
    }

    /** 0 if there is no row. */
    static long versionOf(Optional<Row> row) {
        return row.map(Row::commitTimestamp).orElse(0L);
    }
}
