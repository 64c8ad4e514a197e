package io.minitable.vector.scan;

import com.google.common.collect.AbstractIterator;
import io.minitable.core.Cells;
import io.minitable.core.ColumnType;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatchWriter;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.page.Boxing;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows that a frame wants as batches, each small enough that pages can be put together from them. */
final class Pieces extends AbstractIterator<RowBatch> {
    private static final int PIECE_BYTES = 128 << 10;

    private final List<SqlType> types;
    private final List<String> engineTypes;
    private final List<BlockColumn> columns;
    private final int[] rows;
    private final BytesColumn.@Nullable Reader[] readers;
    private int position;

    /** Gets the columns at once, so that it no longer needs the frame. */
    Pieces(Frame frame, List<? extends Scalar> outputs) {
        this.types = outputs.stream().map(Scalar::type).toList();
        this.engineTypes = engineTypes(outputs);
        this.rows = Bitmaps.rows(frame.detach());
        this.columns = outputs.stream()
                .map(output -> frame.column(Compiler.unrelabelled(output), rows))
                .toList();
        this.readers = new BytesColumn.Reader[types.size()];
    }

    /** Rows without columns travel with one that is NULL. */
    static List<String> engineTypes(List<? extends Scalar> outputs) {
        return outputs.isEmpty()
                ? List.of("INTEGER")
                : outputs.stream().map(output -> DuckDbSql.type(output.type())).toList();
    }

    @Override
    protected @Nullable RowBatch computeNext() {
        if (position == rows.length) {
            return endOfData();
        }
        var piece = new RowBatchWriter(engineTypes);
        for (; piece.sizeBytes() < PIECE_BYTES && position < rows.length; position++) {
            if (columns.isEmpty()) {
                piece.add(0, null);
            }
            for (int column = 0; column < columns.size(); column++) {
                write(piece, column, columns.get(column), rows[position]);
                if (piece.sizeBytes() > PIECE_BYTES + ValueCounts.MAX_BYTES) {
                    throw ValueCounts.tooLarge();
                }
            }
        }
        return piece.finish();
    }

    private void write(RowBatchWriter page, int index, BlockColumn column, int row) {
        SqlType type = types.get(index);
        if (column.nulls().get(row)) {
            page.add(index, null);
            return;
        }
        switch (column) {
            case IntegerColumn flags when type.is(PgType.BOOL) -> page.add(index, flags.get(row) != 0);
            case IntegerColumn units
            when type.isFixedNumeric() -> page.add(index, BigDecimal.valueOf(units.get(row), type.scale()));
            case IntegerColumn times
            when type.is(PgType.TIME) ->
                page.add(index, Boxing.valueOf(times.get(row), type).toString());
            case IntegerColumn numbers -> page.addLong(index, numbers.get(row));
            case FloatColumn reals when type.is(PgType.FLOAT4) -> page.add(index, (float) reals.get(row));
            case FloatColumn doubles -> page.add(index, doubles.get(row));
            case BytesColumn strings -> {
                BytesColumn.Reader cell = readers[index] == null ? strings.reader() : readers[index];
                readers[index] = cell;
                cell.seek(row);
                if (type.is(PgType.UUID)) {
                    page.add(index, Cells.decode(ColumnType.UUID, cell.bytes(), cell.offset(), cell.length()));
                } else if (type.is(PgType.INTERVAL)) {
                    page.add(index, Boxing.valueOf(Strings.copy(cell), type).toString());
                } else if (type.isFixedNumeric()) {
                    page.add(
                            index,
                            new BigDecimal(new BigInteger(cell.bytes(), cell.offset(), cell.length()), type.scale()));
                } else {
                    page.addBytes(index, cell.bytes(), cell.offset(), cell.length());
                }
            }
        }
    }
}
