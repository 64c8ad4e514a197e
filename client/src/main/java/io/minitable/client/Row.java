package io.minitable.client;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.EncodedValues;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import io.minitable.protocol.TableCells;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a row, as read from the source.
 *
 * @param cells those that its table had at that moment, which may be later than the schema
 */
public record Row(TableSchema schema, Key key, ByteString bytes, long commitTimestamp, TableCells cells) {
    public static Row of(TableSchema schema, StoredRow row, TableCells cells) {
        return new Row(schema, Key.from(row.getKey()), row.getValue(), row.getCommitTimestamp(), cells);
    }

    /**
     * Its values, newer columns included, to be written back to its own table. They have a cell for each column, since a tablet gives
     * today's defaults to the columns that a row ends before.
     */
    public EncodedValues value() {
        return new EncodedValues(
                schema.tableId(),
                RowValue.padded(
                        bytes,
                        Math.max(schema.cellCount(), cells.getCount()),
                        cell -> schema.isDropped(cell) || dropped().contains(cell)));
    }

    /** The values of all the columns, in the table's order. Fails with 42703 if one has been dropped since the table was opened. */
    public List<@Nullable Object> values() {
        schema.requireUndropped(_ -> true, dropped());
        return schema.decode(key, bytes);
    }

    /** Fails with 42703 if this column has been dropped since the table was opened. */
    public @Nullable Object get(String column) {
        int wanted = schema.positionOf(column);
        schema.requireUndropped(position -> position == wanted, dropped());
        return schema.decode(key, bytes).get(wanted);
    }

    /** The columns that were dropped when it was read. Whoever decodes its {@link #bytes} must not use those. */
    public CellSet dropped() {
        return new CellSet(cells.getDropped());
    }
}
