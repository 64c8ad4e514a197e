package io.minitable.rpc.cluster;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * Where a history has its source's columns. {@code as_of} comes first, and has no cell. {@link Column#SOURCE_COMMIT_TIMESTAMP} follows the
 * columns that the source had when the history got it, and those that were added later follow that.
 *
 * <pre>
 * source   url, status, lang
 * history  as_of, url, status, (commit timestamp), lang
 * </pre>
 */
public record HistoryLayout(int timestampPosition, int timestampCell) {
    /** That of a history which no release since 0.7 has added to. */
    public static final HistoryLayout WITHOUT_TIMESTAMPS = new HistoryLayout(Integer.MAX_VALUE, Integer.MAX_VALUE);

    public static HistoryLayout of(TableSchema history) {
        int position = history.columns().indexOf(Column.SOURCE_COMMIT_TIMESTAMP);
        return position < 0
                ? WITHOUT_TIMESTAMPS
                : new HistoryLayout(position, history.valueColumns().indexOf(position));
    }

    public boolean hasTimestamps() {
        return !equals(WITHOUT_TIMESTAMPS);
    }

    public int positionOf(int sourcePosition) {
        return sourcePosition + 1 < timestampPosition ? sourcePosition + 1 : sourcePosition + 2;
    }

    public CellSet cellsOf(CellSet ofSource) {
        return CellSet.of(ofSource.stream().map(cell -> cell < timestampCell ? cell : cell + 1));
    }

    /** A row of the source as the history stores it. Its cells are copied as bytes. */
    public ByteString rowOf(ByteString ofSource, @Nullable Long commitTimestamp) {
        return hasTimestamps() ? RowValue.inserted(ofSource, timestampCell, commitTimestamp) : ofSource;
    }
}
