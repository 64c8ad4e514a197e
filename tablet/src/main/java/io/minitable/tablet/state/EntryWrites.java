package io.minitable.tablet.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.UnfinishedWrites;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out what the requests of one log entry change. Each request sees those before it, though none is stored yet.
 *
 * <p>A small entry can touch gigabytes of rows, so only its first changes are held. Of the others it keeps the mutation and
 * the timestamp, from which {@link ChangeWriter} makes them again.
 */
final class EntryWrites {
    static final long LOCKED = resultOf(Mutation.Refusal.LOCKED_KEY);

    private final RowsBefore stored;
    private final Parts parts;
    private final KeyRange range;
    private final RetryRecords retries;
    private final long proposed;
    private final long timestampBytes;
    private final long maxReadBytes;
    private final boolean refusesSingly;
    private final List<Change> changes = new ArrayList<>();
    private final List<UnfinishedWrites.Write> unfinished = new ArrayList<>();
    private final Map<Key, Draft> latest = new HashMap<>();
    private long heldBytes;
    private long readBytes;
    private long last;
    private boolean written;

    /**
     * A key's row after the mutations so far.
     *
     * @param cells null if the row is gone
     * @param patchesStored whether the cells are only a patch, to be merged into the stored row
     */
    @SuppressWarnings("ArrayRecordComponent") // Shared with a change, and never written to.
    private record Draft(long timestamp, byte @Nullable [] cells, boolean patchesStored) {}

    EntryWrites(
            RowsBefore stored,
            KeyRange range,
            RetryRecords retries,
            Parts parts,
            long last,
            boolean written,
            TabletCommand command) {
        this.stored = stored;
        this.range = range;
        this.parts = parts;
        this.retries = retries;
        this.last = last;
        this.written = written;
        this.proposed = command.getProposedTimestamp();
        this.timestampBytes = command.getTimestampBytes() == 0 ? Long.MAX_VALUE : command.getTimestampBytes();
        this.maxReadBytes = command.getReadBytes() == 0 ? Long.MAX_VALUE : command.getReadBytes();
        this.refusesSingly = command.getRefusesSingly();
    }

    /** The tablet's timestamp after the requests so far. */
    long last() {
        return Math.max(last, proposed);
    }

    /** Whether the tablet has had a mutation other than RESTORE, in this entry or before it. */
    boolean isWritten() {
        return written;
    }

    /** In order. Only one that is captured is sure to have its row before. */
    List<Change> changes() {
        return changes;
    }

    /** Those that come after the {@link #changes}. */
    List<UnfinishedWrites.Write> unfinished() {
        return unfinished;
    }

    void noteWritten() {
        written = true;
    }

    /** Whether the entry has read as many bytes of rows as it may. */
    boolean hasReadEnough() {
        return readBytes >= maxReadBytes;
    }

    boolean hasReadNothing() {
        return readBytes == 0;
    }

    /** Gives a commit's request a timestamp of its own, and rules out the requests that its sender has given up. */
    long takeTimestamp(WriteRequest write) {
        last = firstTimestamp(write);
        retries.giveUp(write, last);
        return last;
    }

    private long firstTimestamp(WriteRequest write) {
        return Math.max(proposed, Math.max(last, Overrun.carriedBy(write)) + 1);
    }

    /** The keys of its mutations, or null unless they are all the tablet's. */
    @Nullable
    List<Key> ownKeys(WriteRequest write) {
        if (write.hasSweptKeys() && !range.encloses(Messages.range(write.getSweptKeys()))) {
            return null;
        }
        List<Key> keys = new ArrayList<>(write.getMutationsCount());
        for (Mutation mutation : write.getMutationsList()) {
            keys.add(Key.from(mutation.getKey()));
            if (!range.contains(keys.getLast())) {
                return null;
            }
        }
        return keys;
    }

    WriteResult apply(WriteRequest write) {
        List<Key> keys = ownKeys(write);
        if (keys == null) {
            return new WriteResult.Elsewhere();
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
        if (retries.isSequenceTaken(write)) {
            return new WriteResult.SequenceTaken();
        }
        if (retries.mayHaveForgotten(write)) {
            return new WriteResult.TooOld();
        }
        if (retries.isTooEarly(write)) {
            return new WriteResult.TooEarly();
        }
        if (!parts.isEmpty() && !write.getParksLockedKeys() && !write.hasSweptKeys()) {
            for (int i = 0; i < keys.size(); i++) {
                if (isLocked(keys.get(i))
                        && !earlier.containsKey(write.getMutations(i).getPosition())) {
                    return new WriteResult.Refused(SqlState.OVERLOADED.error(
                            "row (" + keys.get(i) + ") is locked by a commit", "Nothing was written. Try again."));
                }
            }
        }
        return hasReadEnough() ? new WriteResult.LeftOut() : applyNew(write, keys, earlier);
    }

    private WriteResult applyNew(WriteRequest write, List<Key> keys, Map<Integer, Long> earlier) {
        Undo undo = refusesSingly ? null : new Undo();
        long bytesAtTimestamp = 0;
        long timestamp = firstTimestamp(write);
        Set<Key> parked = null;
        List<Long> results = new ArrayList<>(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            Mutation mutation = write.getMutations(i);
            Long result = earlier.isEmpty() ? null : earlier.get(mutation.getPosition());
            if (result == null ? wouldOvertake(write, mutation, keys.get(i), parked) : result == LOCKED) {
                result = LOCKED;
            } else if (i > 0 && stopsAt(write.getOrder(), results.getLast())) {
                result = results.getLast();
            } else if (result == null && mutation.getRefusal() != Mutation.Refusal.NONE) {
                result = resultOf(mutation.getRefusal());
            } else if (result == null && hasReadEnough()) {
                break;
            } else if (result == null && isLocked(keys.get(i))) {
                // A sweep passes over the row, as over one that was changed since it was read.
                result = write.hasSweptKeys() ? 0 : LOCKED;
            } else if (result == null && mutation.getKind() == Mutation.Kind.CHECK) {
                result = holds(
                                mutation,
                                current(mutation, keys.get(i), keys.get(i).hash()))
                        ? timestamp
                        : 0;
            } else if (result == null) {
                timestamp += i > 0 && write.getOrder() != WriteRequest.Order.TOGETHER ? 1 : 0;
                if (bytesAtTimestamp >= timestampBytes) {
                    timestamp++;
                    bytesAtTimestamp = 0;
                }
                Change change = evaluate(mutation, keys.get(i), timestamp);
                if (change != null) {
                    if (change.after() != null && change.after().value().length > RowValue.MAX_BYTES) {
                        if (undo == null) {
                            results.add(resultOf(Mutation.Refusal.ROW_TOO_LARGE));
                            continue;
                        }
                        undo.run();
                        return new WriteResult.Refused(SqlState.LIMIT_EXCEEDED.error("the update would make row ("
                                + change.key() + ") larger than " + RowValue.MAX_BYTES + " bytes"));
                    }
                    Draft replaced = addDraft(mutation, change);
                    if (undo != null) {
                        undo.note(change.key(), replaced);
                    }
                    bytesAtTimestamp +=
                            stored.isCaptured(change.key(), change.hash()) ? ChangeCollector.bytesOf(change) : 0;
                }
                result = change == null ? 0 : change.timestamp();
                timestamp = Math.max(timestamp, result);
            }
            if (result == LOCKED) {
                parked = parked == null ? new HashSet<>() : parked;
                parked.add(keys.get(i));
            }
            results.add(result);
        }
        last = timestamp;
        retries.remember(write, results, last);
        return new WriteResult.Committed(results);
    }

    private boolean isLocked(Key key) {
        return parts.contest(key, CommitId.getDefaultInstance()) != null
                || parts.contestTable(CommitId.getDefaultInstance()) != null;
    }

    /** Whether it comes after a mutation of its key that met a lock, and will be sent again. Any other result would break that chain. */
    private boolean wouldOvertake(WriteRequest write, Mutation mutation, Key key, @Nullable Set<Key> parked) {
        return (parked != null && parked.contains(key))
                || (write.getParksLockedKeys() && retries.followsLockedKey(mutation, write));
    }

    /** Whether the mutations behind one with this result share it. */
    private static boolean stopsAt(WriteRequest.Order order, long result) {
        return result < 0
                ? order != WriteRequest.Order.TOGETHER
                : result == 0 && order == WriteRequest.Order.RISING_UNTIL_MISS;
    }

    static long resultOf(Mutation.Refusal refusal) {
        return -refusal.getNumber();
    }

    /** The change that the mutation makes, or null if its condition does not hold. */
    private @Nullable Change evaluate(Mutation mutation, Key key, long requestTimestamp) {
        long hash = key.hash();
        Draft pending = latest.get(key);
        StoredRow before = current(mutation, key, hash);
        written |= !Mutations.restores(mutation);
        if (Mutations.restores(mutation)
                ? !mayRestore(mutation, key, hash, requestTimestamp)
                : !holds(mutation, before)) {
            return null;
        }
        // A key has at most one change at a timestamp.
        long timestamp =
                pending != null && pending.timestamp() == requestTimestamp ? requestTimestamp + 1 : requestTimestamp;
        return new Change(key, hash, timestamp, before, Mutations.rowAfter(mutation, key, timestamp, before));
    }

    /** As much of the key's row, after the requests so far, as the mutation needs. */
    @Nullable
    StoredRow current(Mutation mutation, Key key, long hash) {
        StoredRow row = find(mutation, key, hash);
        readBytes += row == null ? 0 : row.value().length;
        return row;
    }

    private @Nullable StoredRow find(Mutation mutation, Key key, long hash) {
        Draft draft = latest.get(key);
        if (draft == null) {
            return stored.find(mutation, key, hash);
        }
        byte[] cells = draft.cells();
        if (cells == null) {
            return null;
        }
        return new StoredRow(
                key, draft.timestamp(), draft.patchesStored() ? merge(stored.valueOf(key, hash), cells) : cells);
    }

    private static byte[] merge(byte[] row, byte[] patch) {
        return RowValue.merge(UnsafeByteOperations.unsafeWrap(row), UnsafeByteOperations.unsafeWrap(patch))
                .toByteArray();
    }

    /** A server that was given up during a restore may send its rows long after the table has gone into service. */
    private boolean mayRestore(Mutation mutation, Key key, long hash, long timestamp) {
        long committed = mutation.getIfCommitTimestamp();
        return !written && !stored.isCaptured(key, hash) && 0 < committed && committed < timestamp;
    }

    static boolean holds(Mutation mutation, @Nullable StoredRow before) {
        long expected = mutation.getIfCommitTimestamp();
        if (expected != 0 && (before == null || before.commitTimestamp() != expected)) {
            return false;
        }
        return switch (mutation.getKind()) {
            case PUT, UPSERT, ERASE, RESTORE -> true;
            case INSERT -> before == null;
            case CHECK -> expected != 0 || before == null;
            case UPDATE, DELETE -> before != null;
            case UNRECOGNIZED -> throw new IllegalStateException("the log holds a mutation of an unknown kind");
        };
    }

    void add(Mutation mutation, Change change) {
        var _ = addDraft(mutation, change);
    }

    /** Returns the draft that it replaces. */
    private @Nullable Draft addDraft(Mutation mutation, Change change) {
        if (change.after() == null) {
            parts.noteTraceless(change.hash(), change.timestamp());
        }
        Draft draft = new Draft(
                change.timestamp(),
                change.after() == null ? null : change.after().value(),
                false);
        if (heldBytes < ChangeWriter.BATCH_BYTES) {
            changes.add(change);
            heldBytes += ChangeCollector.bytesOf(change);
            return latest.put(change.key(), draft);
        }
        unfinished.add(UnfinishedWrites.Write.newBuilder()
                .setMutation(mutation)
                .setTimestamp(change.timestamp())
                .build());
        Draft earlier = latest.get(change.key());
        if (Mutations.isPatch(mutation) && change.before() != null && (earlier == null || earlier.patchesStored())) {
            byte[] patch = mutation.getValue().toByteArray();
            draft = new Draft(
                    change.timestamp(), earlier == null ? patch : merge(requireNonNull(earlier.cells()), patch), true);
        }
        return latest.put(change.key(), draft);
    }

    /** Takes back what one request has added, in an entry that does not refuse singly. */
    private final class Undo {
        private final int changeCount = changes.size();
        private final int unfinishedCount = unfinished.size();
        private final long bytes = heldBytes;
        private final Map<Key, Draft> replaced = new HashMap<>();
        private final List<Key> added = new ArrayList<>();

        void note(Key key, @Nullable Draft earlier) {
            if (earlier == null) {
                added.add(key);
            } else {
                replaced.putIfAbsent(key, earlier);
            }
        }

        void run() {
            changes.subList(changeCount, changes.size()).clear();
            unfinished.subList(unfinishedCount, unfinished.size()).clear();
            heldBytes = bytes;
            latest.putAll(replaced);
            added.forEach(latest::remove);
        }
    }
}
