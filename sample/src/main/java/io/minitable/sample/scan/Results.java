package io.minitable.sample.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Cells;
import io.minitable.core.ColumnType;
import io.minitable.engine.RowBatchWriter;
import io.minitable.protocol.RowBatch;
import io.minitable.sample.block.Bitmaps;
import io.minitable.sample.block.BlockColumn;
import io.minitable.sample.block.BytesColumn;
import io.minitable.sample.block.FloatColumn;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a fragment's result, a page at a time. The view must stay open until the last. */
public final class Results {
    private final List<SqlType> types;
    private final List<String> engineTypes;
    private final Supplier<@Nullable Part> parts;
    private final boolean reused;
    private long rowsLeft;
    private @Nullable Part part;
    private BytesColumn.@Nullable Reader[] readers = {};
    private int position;

    /** Some rows of the result's columns. */
    @SuppressWarnings("ArrayRecordComponent")
    record Part(List<BlockColumn> columns, int[] rows) {
        /** The rows that a frame wants. */
        static Part of(Frame frame, List<? extends Scalar> outputs) {
            int[] rows = Bitmaps.rows(frame.detach());
            return new Part(
                    outputs.stream()
                            .map(output -> frame.column(Compiler.unrelabelled(output), rows))
                            .toList(),
                    rows);
        }
    }

    /** {@code parts} gives null after the last. It is not called again until the one before has been read. */
    Results(List<Variable> columns, Supplier<@Nullable Part> parts, long maxRows, boolean reused) {
        this.types = columns.stream().map(Variable::type).toList();
        this.engineTypes = types.stream().map(DuckDbSql::type).toList();
        this.parts = parts;
        this.rowsLeft = maxRows;
        this.reused = reused;
    }

    /** Whether they come from kept groups. */
    public boolean reused() {
        return reused;
    }

    public boolean hasMore() {
        while (rowsLeft > 0 && (part == null || position == part.rows.length)) {
            part = parts.get();
            position = 0;
            if (part == null) {
                rowsLeft = 0;
            } else {
                readers = new BytesColumn.Reader[types.size()];
            }
        }
        return rowsLeft > 0;
    }

    /** The next rows, up to about a size. */
    public RowBatch next(int pageBytes) {
        if (types.isEmpty()) {
            return nextWithoutColumns(pageBytes);
        }
        var page = new RowBatchWriter(engineTypes);
        for (; page.sizeBytes() < pageBytes && hasMore(); position++, rowsLeft--) {
            Part rows = requireNonNull(part);
            int before = page.sizeBytes();
            for (int column = 0; column < types.size(); column++) {
                write(page, column, rows.columns.get(column), rows.rows[position]);
            }
            if (page.sizeBytes() - before > ValueCounts.MAX_BYTES) {
                throw ValueCounts.tooLarge();
            }
        }
        return page.finish();
    }

    /** A result with no columns travels with one that is NULL. */
    private RowBatch nextWithoutColumns(int pageBytes) {
        var page = new RowBatchWriter(List.of("INTEGER"));
        for (; page.sizeBytes() < pageBytes && hasMore(); position++, rowsLeft--) {
            page.add(0, null);
        }
        return page.finish();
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
            case IntegerColumn numbers -> page.addLong(index, numbers.get(row));
            case FloatColumn reals when type.is(PgType.FLOAT4) -> page.add(index, (float) reals.get(row));
            case FloatColumn doubles -> page.add(index, doubles.get(row));
            case BytesColumn strings -> {
                BytesColumn.Reader cell = readers[index] == null ? strings.reader() : readers[index];
                readers[index] = cell;
                cell.seek(row);
                if (type.is(PgType.UUID)) {
                    page.add(index, Cells.decode(ColumnType.UUID, cell.bytes(), cell.offset(), cell.length()));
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
