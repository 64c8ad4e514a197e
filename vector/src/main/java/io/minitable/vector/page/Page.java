package io.minitable.vector.page;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Dictionary;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A relation, as columns of {@code rowCount} rows each.
 *
 * @param live a bitmap of the rows that belong to the relation, with no bit past the last, or null if all do. So a row can leave and
 *     come back without moving the others, and what was computed from those stays true. A row that has left still has values of its type
 * @param history only for groups that a gateway keeps. Their arrays are only lent, until the feed that gave the page is closed
 */
@SuppressWarnings("ArrayRecordComponent")
public record Page(
        int rowCount,
        List<Column> columns,
        long @Nullable [] live,
        @Nullable History history) {
    public Page(int rowCount, List<Column> columns) {
        this(rowCount, columns, null, null);
    }

    /** The same rows, which are all live, with a lineage of their own in which they never change. */
    public Page asConstant() {
        return new Page(rowCount, columns, null, new History(new Object(), 0, 0, false, new long[0]));
    }

    /** Of values in the forms of SQL or of DuckDB. */
    public static Page of(List<SqlType> types, int expectedRows, Iterator<@Nullable Object[]> rows) {
        var page = new PageBuilder(types, expectedRows);
        rows.forEachRemaining(page::add);
        return page.finish();
    }

    public List<SqlType> types() {
        return columns.stream().map(Column::type).toList();
    }

    public int liveCount() {
        return live == null ? rowCount : Bitmaps.count(live);
    }

    /** The live rows in order, with values as {@link Column#get} gives them. Each is made when it is taken. */
    public Iterator<@Nullable Object[]> rows() {
        return (live == null ? IntStream.range(0, rowCount) : IntStream.of(Bitmaps.rows(live)))
                .<@Nullable Object[]>mapToObj(this::row)
                .iterator();
    }

    private @Nullable Object[] row(int row) {
        @Nullable Object[] values = new Object[columns.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = columns.get(i).get(row);
        }
        return values;
    }

    /** The memory of its columns and their dictionaries. */
    public long sizeBytes() {
        long bytes = live == null ? 0 : (long) Long.BYTES * live.length;
        for (Column column : columns) {
            Dictionary dictionary = column.dictionary();
            bytes += column.sizeBytes() + (dictionary == null ? 0 : dictionary.sizeBytes());
        }
        return bytes;
    }
}
