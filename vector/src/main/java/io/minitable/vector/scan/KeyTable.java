package io.minitable.vector.scan;

import com.google.common.primitives.Ints;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import io.minitable.vector.page.Page;
import io.minitable.vector.parallel.SpareCores;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct tuples of some {@link Column}s, as a {@link GroupTable} does. A key's codes must all be of one dictionary. */
public final class KeyTable {
    private final List<SqlType> types;

    /** Where each key is in a tuple. The high half of a wide numeric follows the low one. */
    private final int[] positions;

    private final GroupTable table;

    public KeyTable(List<SqlType> types) {
        this.types = types;
        this.positions = Heap.ints(types.size());
        int width = 0;
        for (int key = 0; key < positions.length; key++) {
            if (!canHold(types.get(key))) {
                throw Domain.unsupported();
            }
            positions[key] = width;
            width += Limits.isWide(types.get(key)) ? 2 : 1;
        }
        this.table = new GroupTable(width);
    }

    /** Whether equal values of the type have equal cells. A month equals 30 days, and an array may hold either zero. */
    public static boolean canHold(SqlType type) {
        return !type.is(PgType.INTERVAL) && !type.kind().isArray();
    }

    public int size() {
        return table.size();
    }

    /** The number of each row's tuple, which is added if it is new. */
    public int[] numbersOf(List<Column> keys, int rowCount) {
        return numbersOf(List.of(new Page(rowCount, keys)));
    }

    /** Likewise for the rows of some pages, one after another. Many are numbered on the spare cores. */
    public int[] numbersOf(List<Page> pages) {
        List<Supplier<long[]>> chunks = new ArrayList<>();
        int rowCount = 0;
        for (Page page : pages) {
            rowCount = Math.addExact(rowCount, page.rowCount());
            for (int from = 0; from < page.rowCount(); from += BulkNumbering.CHUNK_ROWS) {
                int first = from;
                int count = Math.min(BulkNumbering.CHUNK_ROWS, page.rowCount() - from);
                chunks.add(() -> tuplesOf(page.columns(), first, count));
            }
        }
        return types.isEmpty()
                ? Heap.ints(rowCount)
                : Ints.concat(table.findAll(chunks, rowCount, SpareCores.forRows(rowCount))
                        .toArray(int[][]::new));
    }

    private long[] tuplesOf(List<Column> keys, int first, int rowCount) {
        long[] tuples = Heap.longs(rowCount * table.stride());
        var vector = new Vector();
        for (int done = 0; done < rowCount; done += Selection.BATCH_ROWS) {
            int count = Math.min(Selection.BATCH_ROWS, rowCount - done);
            for (int key = 0; key < positions.length; key++) {
                Column column = keys.get(key);
                load(vector, column, column.values(), first + done, count);
                table.write(vector, positions[key], Encoding.of(types.get(key)) == Encoding.FLOAT, tuples, done);
                if (Limits.isWide(types.get(key))) {
                    load(vector, column, column.highs(), first + done, count);
                    table.write(vector, positions[key] + 1, false, tuples, done);
                }
            }
        }
        return tuples;
    }

    private static void load(Vector vector, Column column, long @Nullable [] numbers, int from, int count) {
        vector.reset(count);
        if (numbers == null) {
            vector.fill(0);
        } else {
            System.arraycopy(numbers, from, vector.values, 0, count);
        }
        for (int i = 0; column.nulls() != null && i < count; i++) {
            if (column.isNull(from + i)) {
                vector.setNull(i);
            }
        }
    }

    /** One key of the tuples with these numbers. */
    public Column key(int key, int[] numbers, @Nullable Dictionary dictionary) {
        int position = positions[key];
        boolean isWide = Limits.isWide(types.get(key));
        long[] values = Heap.longs(numbers.length);
        long[] nulls = null;
        long[] highs = null;
        for (int i = 0; i < numbers.length; i++) {
            values[i] = table.key(numbers[i], position);
            if (table.isNull(numbers[i], position)) {
                nulls = nulls == null ? Bitmaps.none(numbers.length) : nulls;
                Bitmaps.set(nulls, i);
            } else if (isWide && table.key(numbers[i], position + 1) != 0) {
                highs = highs == null ? Heap.longs(numbers.length) : highs;
                highs[i] = table.key(numbers[i], position + 1);
            }
        }
        return new Column(types.get(key), numbers.length, values, nulls, highs, dictionary);
    }

    /** If so, which zero a key shows depends on the row that came first. */
    public boolean metNegativeZero() {
        return table.metNegativeZero();
    }

    public long sizeBytes() {
        return table.sizeBytes();
    }
}
