package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works out what the requests of one log entry change. Each request sees those before it, though none is stored yet. */
final class EntryWrites {
    private final RowsBefore stored;
    private final KeyRange range;

    private final RetryRecords retries;
    private final long proposed;
    private final List<Change> changes = new ArrayList<>();
    private final Map<Key, Change> latest = new HashMap<>();
    private long last;

    EntryWrites(RowsBefore stored, KeyRange range, RetryRecords retries, long last, long proposed) {
        this.stored = stored;
        this.range = range;

        this.retries = retries;
        this.last = last;
        this.proposed = proposed;
    }

    /** The tablet's timestamp after the requests so far. */
    long last() {
        return Math.max(last, proposed);
    }

    /** In order. Only one that is captured is sure to have its row before. */
    List<Change> changes() {
        return changes;
    }

    WriteResult apply(WriteRequest write) {
        List<Key> keys = new ArrayList<>(write.getMutationsCount());
        for (Mutation mutation : write.getMutationsList()) {
            keys.add(Key.from(mutation.getKey()));
            if (!range.contains(keys.getLast())) {
                return new WriteResult.Elsewhere();
            }
        }
        Map<Integer, Long> earlier = retries.earlierResults(write);
        if (!earlier.isEmpty()) {
            List<Long> known = write.getMutationsList().stream()
                    .map(mutation -> earlier.get(mutation.getPosition()))
                    .filter(Objects::nonNull)
                    .toList();
            if (known.size() == keys.size()) {
                return new WriteResult.Committed(known);
            }
        }
        if (retries.mayHaveForgotten(write)) {
            return new WriteResult.TooOld();
        }
        if (retries.isTooEarly(write)) {
            return new WriteResult.TooEarly();
        }
        return applyNew(write, keys, earlier);
    }

    private WriteResult applyNew(WriteRequest write, List<Key> keys, Map<Integer, Long> earlier) {
        int firstChange = changes.size();
        long seen = Overrun.carriedBy(write);
        long timestamp = Math.max(proposed, Math.max(last, seen) + 1);
        List<Long> results = new ArrayList<>(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            Mutation mutation = write.getMutations(i);
            Long result = earlier.isEmpty() ? null : earlier.get(mutation.getPosition());
            if (i > 0 && write.getOrder() == WriteRequest.Order.RISING_UNTIL_MISS && results.getLast() == 0) {
                result = 0L;
            } else if (result == null) {
                timestamp += i > 0 && write.getOrder() != WriteRequest.Order.TOGETHER ? 1 : 0;
                Change change = evaluate(mutation, keys.get(i), timestamp);
                if (change != null && !add(change)) {
                    discardFrom(firstChange);
                    return new WriteResult.Refused(SqlState.LIMIT_EXCEEDED.error("the update would make row ("
                            + change.key() + ") larger than " + RowValue.MAX_BYTES + " bytes"));
                }
                result = change == null ? 0 : change.timestamp();
                timestamp = Math.max(timestamp, result);
            }
            results.add(result);
        }
        last = timestamp;
        retries.remember(write, results, last);
        return new WriteResult.Committed(results);
    }

    /** The change that the mutation makes, or null if its condition does not hold. */
    private @Nullable Change evaluate(Mutation mutation, Key key, long requestTimestamp) {
        long hash = key.hash();
        Change pending = latest.get(key);
        StoredRow before = pending != null ? pending.after() : stored.find(mutation, key, hash);
        if (!holds(mutation, before)) {
            return null;
        }
        // A key has at most one change at a timestamp.
        long timestamp =
                pending != null && pending.timestamp() == requestTimestamp ? requestTimestamp + 1 : requestTimestamp;
        ByteString value = Mutations.isPatch(mutation) && before != null
                ? RowValue.merge(UnsafeByteOperations.unsafeWrap(before.value()), mutation.getValue())
                : mutation.getValue();
        StoredRow after = Mutations.removes(mutation) ? null : new StoredRow(key, timestamp, value.toByteArray());
        return new Change(key, hash, timestamp, before, after);
    }

    private static boolean holds(Mutation mutation, @Nullable StoredRow before) {
        long expected = mutation.getIfCommitTimestamp();
        if (expected != 0 && (before == null || before.commitTimestamp() != expected)) {
            return false;
        }
        return switch (mutation.getKind()) {
            case PUT, UPSERT, ERASE -> true;
            case INSERT -> before == null;
            case UPDATE, DELETE -> before != null;
            case UNRECOGNIZED -> throw new IllegalStateException("the log holds a mutation of an unknown kind");
        };
    }

    private boolean add(Change change) {
        if (change.after() != null && change.after().value().length > RowValue.MAX_BYTES) {
            return false;
        }
        changes.add(change);
        latest.put(change.key(), change);
        return true;
    }

    private void discardFrom(int firstChange) {
        changes.subList(firstChange, changes.size()).clear();
        latest.clear();
        changes.forEach(change -> latest.put(change.key(), change));
    }
}
