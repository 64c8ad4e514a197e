package io.minitable.tablet.tail;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.core.Column;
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
    private final long fullBytes;
    private final long maxBytes;

    /** By their places in the key and in the value, and null for a column without limits. A scan looks nothing up. */
    private final @Nullable Tracked[] keyCells;

    private final @Nullable Tracked[] valueCells;

    /** No change that it has is later. A commit's can be ahead of the tablet's own time. */
    private long latestChange;

    private record Tracked(
            int position,
            Column column,
            Limits limits,
            @Nullable Tails tails) {
        void offer(StoredRow row, long hash, @Nullable Object value) {
            limits.offer(hash, value);
            if (tails != null && value instanceof Number number) {
                tails.offer(row, hash, number);
            }
        }
    }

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

        /** Both sets of rows go by the higher threshold. */
        void replace(KeyRange keys, Tail piece) {
            threshold = Math.max(threshold, piece.threshold);
            List<TailRow> all = new ArrayList<>();
            rows.forEach((key, row) -> {
                if (!keys.contains(key)) {
                    all.add(row);
                }
            });
            all.addAll(piece.copy(keys).getRowsList());
            rows.clear();
            bytes = 0;
            edits++;
            for (TailRow row : all) {
                if (row.getPriority() > threshold) {
                    put(
                            row.getThreshold() == threshold
                                    ? row
                                    : row.toBuilder().setThreshold(threshold).build());
                }
            }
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
            TailRow row = rows.isEmpty() ? null : rows.remove(change.key());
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
    TabletTail(TableSchema schema, long fullBytes) {
        this.schema = schema;
        this.generated = GeneratedColumns.of(schema);
        this.fullBytes = fullBytes;
        this.maxBytes = fullBytes * MAX_FULL_COLUMNS / Math.max(MAX_FULL_COLUMNS, numericColumns(schema));
        for (int position = 0; position < schema.columns().size(); position++) {
            Column column = schema.columns().get(position);
            if (ValueRange.supports(column.type())) {
                limits.put(position, new Limits());
            }
            if (isNumeric(column)) {
                tails.put(position, new Tails(new Tail(), new Tail(), new RemovedRows(maxBytes)));
            }
        }
        this.needsKey = schema.keyColumns().stream().anyMatch(limits::containsKey);
        this.keyCells = tracked(schema.keyColumns());
        this.valueCells = tracked(schema.valueColumns());
    }

    private @Nullable Tracked[] tracked(List<Integer> positions) {
        @Nullable Tracked[] cells = new Tracked[positions.size()];
        for (int cell = 0; cell < cells.length; cell++) {
            int position = positions.get(cell);
            if (limits.containsKey(position)) {
                cells[cell] =
                        new Tracked(position, schema.columns().get(position), limits(position), tails.get(position));
            }
        }
        return cells;
    }

    private static boolean isNumeric(Column column) {
        return Number.class.isAssignableFrom(column.type().kind().javaClass());
    }

    private static long numericColumns(TableSchema schema) {
        return schema.columns().stream().filter(TabletTail::isNumeric).count();
    }

    /** What the finite rows of all columns may take. */
    static long mostBytes(TableSchema schema, long fullBytes) {
        return 2 * fullBytes * Math.min(MAX_FULL_COLUMNS, numericColumns(schema));
    }

    /** How many columns the table had when this was begun. Any thread may ask. */
    int width() {
        return schema.columns().size();
    }

    /** One without rows or limits, which takes no row that this one would not. */
    TabletTail emptied() {
        var empty = new TabletTail(schema, fullBytes);
        empty.tails.forEach((position, both) -> {
            Tails own = requireNonNull(tails.get(position));
            both.finite.threshold = own.finite.threshold;
            both.infinite.threshold = own.infinite.threshold;
        });
        return empty;
    }

    /** Takes the rows of these keys from the piece, in place of its own. Both must have had the same changes last. */
    void replace(KeyRange keys, TabletTail piece) {
        latestChange = Math.max(latestChange, piece.latestChange);
        limits.forEach((position, ends) -> ends.add(piece.limits(position)));
        tails.forEach((position, both) -> {
            Tails other = requireNonNull(piece.tails.get(position));
            both.finite.replace(keys, other.finite);
            both.infinite.replace(keys, other.infinite);
        });
    }

    void loosenLimits() {
        limits.values().forEach(Limits::loosen);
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

    /** Adds the rows of keys that it has none of, until it has read so many bytes. It gives the keys that it got through. Blocks. */
    KeyRange scan(TabletView view, KeyRange keys, long mostBytes) {
        long bytes = 0;
        try (RowCursor rows = view.rows(keys, HashBand.ALL)) {
            for (StoredRow row = rows.next(); row != null; row = rows.next()) {
                if (bytes >= mostBytes) {
                    return new KeyRange(keys.start(), row.key());
                }
                offer(row, row.key().hash());
                bytes += row.key().bytes().length + row.value().length;
            }
        }
        return keys;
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
        for (int cell = 0; cell < keyValues.size(); cell++) {
            Tracked tracked = keyCells[cell];
            if (tracked != null) {
                tracked.offer(row, hash, keyValues.get(cell));
            }
        }
        RowValue.Cursor cells = new RowValue.Cursor(row.value());
        for (Tracked tracked : valueCells) {
            cells.next();
            if (tracked != null) {
                tracked.offer(
                        row,
                        hash,
                        tracked.column.isGenerated()
                                ? generated.valueAt(tracked.position, row.key())
                                : cells.value(tracked.column));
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
        // The cells of columns that were added since this was begun.
        for (int position = width(); cells.hasNext(); position++) {
            cells.next();
            kept.addOmitted(position);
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
