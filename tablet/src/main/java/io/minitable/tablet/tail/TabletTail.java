package io.minitable.tablet.tail;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.RowValue;
import io.minitable.core.TableSchema;
import io.minitable.core.ValueRange;
import io.minitable.protocol.TailRow;
import io.minitable.protocol.TailsCopy;
import io.minitable.rpc.TailRows;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.api.TabletView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The limits of one tablet's columns, and the tails of the numeric ones. A tail holds exactly the rows whose priority is above its threshold. */
final class TabletTail {
    /** Longer cells are dropped, so that a few documents do not crowd out thousands of rows. */
    private static final int MAX_CELL_BYTES = 1024;

    /** For all columns together, as a multiple of what one may take. */
    private static final int MAX_FULL_COLUMNS = 32;

    private final TableSchema schema;
    private final GeneratedColumns generated;
    private final Map<Integer, Tails> tails = new TreeMap<>();
    private final Map<Integer, Limits> limits = new TreeMap<>();
    private final boolean needsKey;
    private final long maxBytes;

    /** No change that it has is later. A commit's can be ahead of the tablet's own time. */
    private long latestChange;

    /** Those of one column, for its rows of finite size and for the others. */
    private record Tails(Tail finite, Tail infinite, RemovedRows removed) {
        void offer(StoredRow row, long hash, Number value) {
            double size = TailRows.size(value, hash);
            (Double.isFinite(size) ? finite : infinite).offer(row, hash, size);
        }

        void remove(Change change) {
            finite.remove(change, removed);
            infinite.remove(change, removed);
        }
    }

    private final class Tail {
        final Map<Key, TailRow> rows = new HashMap<>();
        double threshold;
        long bytes;
        long edits;

        void offer(StoredRow row, long hash, double size) {
            double priority = TailRows.priority(size, hash);
            if (priority > threshold) {
                put(withoutLongCells(row)
                        .setKey(row.key().toByteString())
                        .setCommitTimestamp(row.commitTimestamp())
                        .setSize(size)
                        .setPriority(priority)
                        .setThreshold(threshold)
                        .build());
                thinIfFull();
            }
        }

        TailsCopy.Tail copy(KeyRange keys) {
            TailsCopy.Tail.Builder copy = TailsCopy.Tail.newBuilder().setThreshold(threshold);
            rows.forEach((key, row) -> {
                if (keys.contains(key)) {
                    copy.addRows(row);
                }
            });
            return copy.build();
        }

        void restore(TailsCopy.Tail copy) {
            threshold = copy.getThreshold();
            copy.getRowsList().forEach(this::put);
            thinIfFull();
        }

        private void thinIfFull() {
            if (bytes <= 2 * maxBytes) {
                return;
            }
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

        boolean isDepleted() {
            return threshold > 0 && bytes < maxBytes / 4;
        }

        void remove(Change change, RemovedRows removed) {
            TailRow row = rows.remove(change.key());
            if (row != null) {
                // A commit's row that was shown ahead comes again with its drain.
                if (row.getCommitTimestamp() != change.timestamp()) {
                    removed.add(row, change.timestamp());
                }
                bytes -= TailRows.bytes(row);
                edits++;
            }
        }
    }

    /** Starts empty. Each column takes between these bytes and twice as many, or less in a table with many columns. */
    TabletTail(TableSchema schema, long maxBytes) {
        this.schema = schema;
        this.generated = GeneratedColumns.of(schema);
        List<Integer> numeric = new ArrayList<>();
        for (int position = 0; position < schema.columns().size(); position++) {
            ColumnType type = schema.columns().get(position).type();
            if (ValueRange.supports(type)) {
                limits.put(position, new Limits());
            }
            if (Number.class.isAssignableFrom(type.kind().javaClass())) {
                numeric.add(position);
            }
        }
        this.needsKey = schema.keyColumns().stream().anyMatch(limits::containsKey);
        this.maxBytes = maxBytes * MAX_FULL_COLUMNS / Math.max(MAX_FULL_COLUMNS, numeric.size());
        numeric.forEach(
                position -> tails.put(position, new Tails(new Tail(), new Tail(), new RemovedRows(this.maxBytes))));
    }

    /**
     * What it has of these keys, without the rows that were removed.
     *
     * @param scanned all the keys that it has rows of, which after a split are more
     * @param since the time of their tablet's last change
     */
    TailsCopy copy(KeyRange keys, KeyRange scanned, long since) {
        TailsCopy.Builder copy = TailsCopy.newBuilder().setSince(Math.max(since, latestChange));
        limits.forEach((position, ends) -> {
            TailsCopy.ColumnCopy.Builder column =
                    ends.copy(!keys.equals(scanned)).setPosition(position);
            Tails both = tails.get(position);
            if (both != null) {
                column.setFinite(both.finite.copy(keys)).setInfinite(both.infinite.copy(keys));
            }
            copy.addColumns(column);
        });
        return copy.build();
    }

    /** Fills an empty one. Changes that the copy has already may be applied again, as long as all that followed them are too. */
    void restore(TailsCopy copy) {
        latestChange = copy.getSince();
        for (TailsCopy.ColumnCopy column : copy.getColumnsList()) {
            limits(column.getPosition()).restore(schema.columns().get(column.getPosition()), column);
            Tails both = tails.get(column.getPosition());
            if (both != null) {
                both.finite.restore(column.getFinite());
                both.infinite.restore(column.getInfinite());
            }
        }
    }

    long latestChange() {
        return latestChange;
    }

    /** Adds the rows of keys that it has none of. Blocks. */
    void scan(TabletView view, KeyRange keys) {
        try (RowCursor rows = view.rows(keys, HashBand.ALL)) {
            for (StoredRow row = rows.next(); row != null; row = rows.next()) {
                offer(row, row.key().hash());
            }
        }
    }

    void apply(Change change) {
        latestChange = Math.max(latestChange, change.timestamp());
        tails.values().forEach(tail -> tail.remove(change));
        limits.values().forEach(ends -> ends.remove(change.hash()));
        if (change.after() != null) {
            offer(change.after(), change.hash());
        }
    }

    private void offer(StoredRow row, long hash) {
        List<Object> keyValues = needsKey ? row.key().values(schema.keyTypes()) : List.of();
        for (int i = 0; i < keyValues.size(); i++) {
            if (limits.containsKey(schema.keyColumns().get(i))) {
                offer(schema.keyColumns().get(i), row, hash, keyValues.get(i));
            }
        }
        RowValue.Cursor cells = new RowValue.Cursor(row.value());
        for (Integer position : schema.valueColumns()) {
            cells.next();
            if (limits.containsKey(position)) {
                Column column = schema.columns().get(position);
                offer(
                        position,
                        row,
                        hash,
                        column.isGenerated() ? generated.valueAt(position, row.key()) : cells.value(column));
            }
        }
    }

    private void offer(int position, StoredRow row, long hash, @Nullable Object value) {
        limits(position).offer(hash, value);
        Tails tail = tails.get(position);
        if (tail != null && value instanceof Number number) {
            tail.offer(row, hash, number);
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
        Tails both = requireNonNull(tails.get(position));
        List<TailRow> rows = new ArrayList<>(both.finite.rows.values());
        rows.addAll(both.infinite.rows.values());
        return rows;
    }

    /** Rises whenever {@link #rows} changes. */
    long edits(int position) {
        Tails both = requireNonNull(tails.get(position));
        return both.finite.edits + both.infinite.edits;
    }

    RemovedRows removed(int position) {
        return requireNonNull(tails.get(position)).removed;
    }

    Limits limits(int position) {
        return requireNonNull(limits.get(position));
    }

    /** Whether so many kept rows have gone that the threshold should be lower, which takes a new scan. */
    boolean isDepleted() {
        return tails.values().stream().anyMatch(both -> both.finite.isDepleted() || both.infinite.isDepleted());
    }
}
