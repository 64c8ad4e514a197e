package io.minitable.tablet.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the loop is about to need. It is given every batch, so a row here is never out of date, and a write that
 * overtakes the read of its row wins. For the thread that writes, but for {@link #reserve}.
 */
final class HeldRows implements Batch {
    /** A small request can name gigabytes of rows. Those past this are read ahead only into the page cache. */
    static final long MAX_BYTES = 32 << 20;

    private final Map<ByteString, Row> rows = new HashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    /** One key, for as long as anyone holds it. */
    static final class Row {
        final byte[] key;
        final CompletableFuture<Void> loaded = new CompletableFuture<>();
        private int holders;
        private boolean awaitsRead = true;
        private PackedEdits.@Nullable Edit state;

        private Row(byte[] key) {
            this.key = key;
        }

        boolean isNew() {
            return holders == 1 && awaitsRead;
        }
    }

    Row hold(byte[] key) {
        Row row = rows.computeIfAbsent(UnsafeByteOperations.unsafeWrap(key), _ -> new Row(key));
        row.holders++;
        return row;
    }

    void release(Row row) {
        if (--row.holders == 0) {
            rows.remove(UnsafeByteOperations.unsafeWrap(row.key));
            set(row, null);
        }
    }

    /** Null unless the row is held, and is known. */
    PackedEdits.@Nullable Edit find(byte[] key) {
        Row row = rowOf(Space.ROWS, key);
        return row == null ? null : row.state;
    }

    private @Nullable Row rowOf(Space space, byte[] key) {
        return space != Space.ROWS || rows.isEmpty() ? null : rows.get(UnsafeByteOperations.unsafeWrap(key));
    }

    /** Null if there is no room for the value. Otherwise the result must be given to {@link #finishRead}. */
    PackedEdits.@Nullable Edit reserve(byte @Nullable [] value) {
        var state = new PackedEdits.Edit(value);
        if (bytes.addAndGet(bytesOf(state)) > MAX_BYTES) {
            free(state);
            return null;
        }
        return state;
    }

    void finishRead(Row row, PackedEdits.@Nullable Edit reserved) {
        if (row.awaitsRead) {
            set(row, reserved);
        } else {
            free(reserved);
        }
    }

    private void set(Row row, PackedEdits.@Nullable Edit reserved) {
        free(row.state);
        row.state = reserved;
        row.awaitsRead = false;
    }

    private void free(PackedEdits.@Nullable Edit state) {
        bytes.addAndGet(-bytesOf(state));
    }

    private static int bytesOf(PackedEdits.@Nullable Edit state) {
        return state == null || state.value() == null ? 0 : state.value().length;
    }

    private void write(@Nullable Row row, byte @Nullable [] value) {
        if (row != null) {
            set(row, reserve(value));
        }
    }

    @Override
    public void put(Space space, byte[] key, byte[] value) {
        write(rowOf(space, key), value);
    }

    @Override
    public void delete(Space space, byte[] key) {
        write(rowOf(space, key), null);
    }

    @Override
    public void delete(Span span) {
        rows.values().stream().filter(row -> span.contains(Space.ROWS, row.key)).forEach(row -> write(row, null));
    }

    /** The span's rows change without a batch, so whoever needs one must get it from the store. */
    void forget(Span span) {
        rows.values().stream().filter(row -> span.contains(Space.ROWS, row.key)).forEach(row -> set(row, null));
    }

    void deleteAll() {
        rows.values().forEach(row -> write(row, null));
    }
}
