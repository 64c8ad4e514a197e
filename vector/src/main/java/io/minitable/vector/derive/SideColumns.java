package io.minitable.vector.derive;

import io.minitable.core.Cells;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Memory;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Unsupported;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a join's small side into columns, with one more row that is all NULL. Strings are coded. */
final class SideColumns {
    private final SqlType type;
    private final Form form;
    private final long[] words;
    private final long[] nulls;
    private final Dictionary strings = new Dictionary(Memory.HEAP);

    private SideColumns(SqlType type, int rowCount) {
        this.type = type;
        this.form = Carrier.of(type).form();
        this.words = Heap.longs(rowCount);
        this.nulls = Bitmaps.all(rowCount);
    }

    static List<BlockColumn> of(List<SqlType> types, List<RowBatch> batches) {
        int rowCount = batches.stream().mapToInt(RowBatch::getRowCount).sum();
        List<SideColumns> columns =
                types.stream().map(type -> new SideColumns(type, rowCount + 1)).toList();
        int row = 0;
        for (RowBatch batch : batches) {
            if (!batch.getTypesList().equals(types.stream().map(DuckDbSql::type).toList())) {
                throw new Unsupported("a join's side of other types");
            }
            for (@Nullable Object[] values : RowBatches.rows(batch)) {
                for (int i = 0; i < values.length; i++) {
                    columns.get(i).set(row, values[i]);
                }
                row++;
            }
        }
        return columns.stream().map(SideColumns::finish).toList();
    }

    /** A column of one row. */
    static BlockColumn of(Constant constant) {
        SqlType type = constant.type();
        var column = new SideColumns(type, 1);
        column.set(
                0,
                switch (constant.value()) {
                    case Number number when column.form != Form.INTEGER -> number.doubleValue();
                    case Number number -> new BigDecimal(number.toString());
                    case String text when type.is(PgType.TEXT) || type.is(PgType.VARCHAR) -> text;
                    case Boolean _, LocalDate _, LocalDateTime _, Instant _, UUID _, byte[] _ -> constant.value();
                    case null -> null;
                    default -> throw new Unsupported("a constant of an odd type");
                });
        return column.finish();
    }

    private void set(int row, @Nullable Object value) {
        if (value == null) {
            return;
        }
        Bitmaps.clear(nulls, row);
        byte[] cell = Cells.encode(
                switch (value) {
                    case BigDecimal number -> number.setScale(type.isFixedNumeric() ? type.scale() : 0);
                    case LocalTime time -> TimeUnit.NANOSECONDS.toMicros(time.toNanoOfDay());
                    case Float real -> real.doubleValue();
                    default -> value;
                });
        if (form != Form.BYTES && cell.length > Long.BYTES) {
            throw new Unsupported("a numeric of many digits");
        }
        words[row] = form == Form.BYTES ? strings.add(cell, 0, cell.length) : Cells.readLong(cell, 0, cell.length);
    }

    private BlockColumn finish() {
        if (form == Form.REAL || form == Form.DOUBLE) {
            double[] numbers =
                    Arrays.stream(words).mapToDouble(Double::longBitsToDouble).toArray();
            return FloatColumn.of(numbers, nulls, words.length, form == Form.REAL ? Float.BYTES : Double.BYTES);
        }
        IntegerColumn numbers = IntegerColumn.of(words, nulls, words.length);
        return form == Form.INTEGER ? numbers : new CodedColumn(numbers, strings);
    }
}
