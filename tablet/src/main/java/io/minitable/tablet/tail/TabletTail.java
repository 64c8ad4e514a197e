package io.minitable.tablet.tail;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.protocol.TailRow;
import io.minitable.rpc.TailRows;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tails of one tablet's numeric columns. Each holds exactly the rows whose priority is above its threshold. */
final class TabletTail {
    /** Longer cells are dropped, so that a few documents do not crowd out thousands of rows. */
    private static final int MAX_CELL_BYTES = 1024;

    /** For all columns together, as a multiple of what one may take. */
    private static final int MAX_FULL_COLUMNS = 32;

    private final TableSchema schema;
    private final Map<Integer, Tail> tails = new TreeMap<>();
    private final boolean hasNumericKey;
    private final long maxBytes;

    private final class Tail {
        final Map<Key, TailRow> rows = new HashMap<>();
        double threshold;
        long bytes;
        long edits;
        long lostOutlierAt;

        void offer(StoredRow row, long hash, @Nullable Object value) {
            double size = value instanceof Number number ? Math.abs(number.doubleValue()) : 0;
            double priority = TailRows.priority(size, hash);
            if (priority > threshold && Double.isFinite(priority)) {
                put(withoutLongCells(row)
                        .setKey(row.key().toByteString())
                        .setCommitTimestamp(row.commitTimestamp())
                        .setSize(size)
                        .setPriority(priority)
                        .setThreshold(threshold)
                        .build());
                if (bytes > 2 * maxBytes) {
                    thin();
                }
            }
        }

        private void thin() {
            List<TailRow> kept = TailRows.thinned(rows.values(), maxBytes);
            threshold = kept.getFirst().getThreshold();
            rows.clear();
            bytes = 0;
            kept.forEach(this::put);
        }

        private void put(TailRow row) {
            rows.put(Key.from(row.getKey()), row);
            bytes += TailRows.bytes(row);
            edits++;
        }

        void remove(Change change) {
            TailRow removed = rows.remove(change.key());
            if (removed != null) {
                // A smaller row was kept by chance, and only stood for others like it.
                lostOutlierAt = removed.getSize() >= threshold ? change.timestamp() : lostOutlierAt;
                bytes -= TailRows.bytes(removed);
                edits++;
            }
        }
    }

    /** Starts empty. Each column takes between these bytes and twice as many, or less in a table with many columns. */
    TabletTail(TableSchema schema, long maxBytes) {
        this.schema = schema;
        for (int position = 0; position < schema.columns().size(); position++) {
            if (Number.class.isAssignableFrom(
                    schema.columns().get(position).type().kind().javaClass())) {
                tails.put(position, new Tail());
            }
        }
        this.hasNumericKey = schema.keyColumns().stream().anyMatch(tails::containsKey);
        this.maxBytes = maxBytes * MAX_FULL_COLUMNS / Math.max(MAX_FULL_COLUMNS, tails.size());
    }

    /** Blocks. */
    void scan(TabletView view) {
        try (RowCursor rows = view.rows(view.range(), HashBand.ALL)) {
            for (StoredRow row = rows.next(); row != null; row = rows.next()) {
                offer(row, row.key().hash());
            }
        }
    }

    void apply(Change change) {
        tails.values().forEach(tail -> tail.remove(change));
        if (change.after() != null) {
            offer(change.after(), change.hash());
        }
    }

    private void offer(StoredRow row, long hash) {
        List<Object> keyValues = hasNumericKey ? row.key().values(schema.keyTypes()) : List.of();
        for (int i = 0; i < keyValues.size(); i++) {
            Tail tail = tails.get(schema.keyColumns().get(i));
            if (tail != null) {
                tail.offer(row, hash, keyValues.get(i));
            }
        }
        RowValue.Cursor cells = new RowValue.Cursor(row.value());
        for (Integer position : schema.valueColumns()) {
            cells.next();
            Tail tail = tails.get(position);
            if (tail != null) {
                tail.offer(row, hash, cells.value(schema.columns().get(position)));
            }
        }
    }

    private TailRow.Builder withoutLongCells(StoredRow row) {
        TailRow.Builder kept = TailRow.newBuilder();
        if (row.value().length <= MAX_CELL_BYTES) {
            return kept.setValue(ByteString.copyFrom(row.value()));
        }
        RowValue.Builder value = new RowValue.Builder(MAX_CELL_BYTES);
        RowValue.Cursor cells = new RowValue.Cursor(row.value());
        for (int position : schema.valueColumns()) {
            cells.next();
            if (cells.length() > MAX_CELL_BYTES) {
                kept.addOmitted(position);
                value.add(null);
            } else {
                value.add(cells.value(schema.columns().get(position)));
            }
        }
        return kept.setValue(value.build());
    }

    /** The tail of the numeric column at this position. */
    Collection<TailRow> rows(int position) {
        return requireNonNull(tails.get(position)).rows.values();
    }

    /** Rises whenever {@link #rows} changes. */
    long edits(int position) {
        return requireNonNull(tails.get(position)).edits;
    }

    /** When a row that was large enough to be kept for certain was last deleted or changed, or 0. */
    long lostOutlierAt(int position) {
        return requireNonNull(tails.get(position)).lostOutlierAt;
    }

    /** Whether so many kept rows have gone that the threshold should be lower, which takes a new scan. */
    boolean isDepleted() {
        return tails.values().stream().anyMatch(tail -> tail.threshold > 0 && tail.bytes < maxBytes / 4);
    }
}
