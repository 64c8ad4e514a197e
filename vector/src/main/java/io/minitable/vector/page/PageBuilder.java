package io.minitable.vector.page;

import io.minitable.protocol.RowBatch;
import io.minitable.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Page} of rows and of batches. For one thread. */
public final class PageBuilder {
    private final List<ColumnAppender> columns;
    private int rowCount;

    public PageBuilder(List<SqlType> types, int expectedRows) {
        this.columns = types.stream()
                .map(type -> new ColumnAppender(type, expectedRows))
                .toList();
    }

    /** Of values in the forms of SQL or of DuckDB. */
    public void add(@Nullable Object[] row) {
        for (int i = 0; i < columns.size(); i++) {
            columns.get(i).add(row[i]);
        }
        rowCount++;
    }

    /** A batch without lists. */
    public void add(RowBatch batch) {
        PageBatches.append(batch, columns);
        rowCount += batch.getRowCount();
    }

    public Page finish() {
        return new Page(rowCount, columns.stream().map(ColumnAppender::finish).toList());
    }
}
