package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand.KnownRow;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds as much of a stored row as a mutation needs: from its log entry if the leader put it there, or else the store. */
public final class RowsBefore {
    /** Sending a wider row to each replica, and syncing it to each log, costs more than their reading it. */
    private static final int MAX_SENT_ROW_BYTES = 4 << 10;

    private enum Need {
        NOTHING,
        TIMESTAMP,
        VALUE
    }

    private final StoreReader store;
    private final long tableId;
    private final Capture capture;
    private final int mostCells;
    private final Map<ByteString, KnownRow> known;

    /** {@code mostCells} is as {@link RowWidth} gives it. */
    RowsBefore(StoreReader store, long tableId, Capture capture, List<KnownRow> knownRows, int mostCells) {
        this.mostCells = mostCells;
        this.known = knownRows.isEmpty() ? Map.of() : HashMap.newHashMap(knownRows.size());
        this.store = store;
        this.tableId = tableId;
        this.capture = capture;
        knownRows.forEach(row -> known.put(row.getKey(), row));
    }

    boolean isCaptured(Key key, long hash) {
        return capture.includes(key, hash);
    }

    /** What the change log keeps of a captured change. */
    Change asLogged(Change change) {
        return change.without(capture.unsampledCells());
    }

    boolean needsValue(Mutation mutation, Key key, long hash) {
        return need(mutation, key, hash) == Need.VALUE;
    }

    private Need need(Mutation mutation, Key key, long hash) {
        if (isCaptured(key, hash)) {
            return Need.VALUE;
        }
        if (Mutations.isPatch(mutation)) {
            return replacesAnyRow(mutation) ? Need.NOTHING : Need.VALUE;
        }
        return Mutations.isBlind(mutation) ? Need.NOTHING : Need.TIMESTAMP;
    }

    private boolean replacesAnyRow(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.UPSERT
                && mutation.getIfCommitTimestamp() == 0
                && RowValue.leadingCellCount(mutation.getValue()) >= mostCells;
    }

    /** Null if there is no row or the mutation does not care. The value may be empty unless the mutation needs it. */
    @Nullable
    StoredRow find(Mutation mutation, Key key, long hash) {
        Need need = need(mutation, key, hash);
        if (need == Need.NOTHING) {
            return null;
        }
        KnownRow row = known.get(mutation.getKey());
        if (row == null || !suffices(row, need)) {
            return Rows.get(store, tableId, key, hash);
        }
        return row.getCommitTimestamp() == 0
                ? null
                : new StoredRow(key, row.getCommitTimestamp(), row.getValue().toByteArray());
    }

    /** Capture may have been raised since the leader decided to leave the value out. */
    private static boolean suffices(KnownRow row, Need need) {
        return row.getCommitTimestamp() == 0 || need == Need.TIMESTAMP || row.hasValue();
    }

    /** The store's keys of the rows that {@link #find} may have to read for these requests. */
    public List<byte[]> toRead(List<WriteRequest> writes) {
        List<byte[]> keys = new ArrayList<>();
        for (WriteRequest write : writes) {
            for (Mutation mutation : write.getMutationsList()) {
                Key key = Key.from(mutation.getKey());
                long hash = key.hash();
                Need need = need(mutation, key, hash);
                KnownRow row = need == Need.NOTHING ? null : known.get(mutation.getKey());
                if (need != Need.NOTHING && (row == null || !suffices(row, need))) {
                    keys.add(Rows.locate(tableId, key, hash));
                }
            }
        }
        return keys;
    }

    /** The value of a row that is known to be stored. */
    byte[] valueOf(Key key, long hash) {
        return Objects.requireNonNull(Rows.get(store, tableId, key, hash)).value();
    }

    /** What a leader should put in the entry for this mutation, if anything. */
    public @Nullable KnownRow read(Mutation mutation, Key key, long hash, Predicate<byte[]> inMemory) {
        Need need = need(mutation, key, hash);
        if (need == Need.NOTHING || !inMemory.test(Rows.locate(tableId, key, hash))) {
            return null;
        }
        KnownRow.Builder found = KnownRow.newBuilder().setKey(mutation.getKey());
        StoredRow row = Rows.get(store, tableId, key, hash);
        if (row != null) {
            found.setCommitTimestamp(row.commitTimestamp());
            if (need == Need.VALUE && row.value().length > MAX_SENT_ROW_BYTES) {
                return null;
            } else if (need == Need.VALUE) {
                found.setValue(UnsafeByteOperations.unsafeWrap(row.value()));
            }
        }
        return found.build();
    }
}
