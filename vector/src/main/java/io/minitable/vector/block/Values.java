package io.minitable.vector.block;

import com.google.common.primitives.Longs;
import io.minitable.core.Cells;
import io.minitable.core.ColumnType;
import org.jspecify.annotations.Nullable;

/** One thread's reader of a column as Java values, for work that need not be quick. */
@FunctionalInterface
public interface Values {
    /** A value of the class that {@link ColumnType.Kind#javaClass} names. */
    @Nullable
    Object get(int row);

    static Values of(BlockColumn column, ColumnType type) {
        Values present = switch (column) {
            case IntegerColumn flags when type.kind() == ColumnType.Kind.BOOLEAN -> row -> flags.get(row) != 0;
            case IntegerColumn numbers -> row -> Cells.decode(type, Longs.toByteArray(numbers.get(row)), 0, Long.BYTES);
            case FloatColumn reals when reals.width() == Float.BYTES -> row -> (float) reals.get(row);
            case FloatColumn doubles -> doubles::get;
            case BytesColumn cells -> of(cells.reader(), type);
        };
        Nulls nulls = column.nulls();
        return row -> nulls.get(row) ? null : present.get(row);
    }

    private static Values of(BytesColumn.Reader cells, ColumnType type) {
        return row -> {
            cells.seek(row);
            return Cells.decode(type, cells.bytes(), cells.offset(), cells.length());
        };
    }
}
