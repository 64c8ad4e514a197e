package io.minitable.tablet.state;

import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.RowValue;
import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.LockedKey;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.OutcomeRecord;
import io.minitable.protocol.Stage;
import io.minitable.protocol.StagedRow;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies an entry's requests that belong to commits. A copy of such a request needs no retry record to get the same results: a stage
 * locks every key that it tests, and a whole commit leaves an outcome, whichever way it ends.
 */
final class Staging {
    /** The result of a mutation that is staged. */
    static final long STAGED = 1;

    private final EntryWrites writes;
    private final KeyRange range;
    private final Capture capture;
    private final Parts parts;
    private final Outcomes outcomes;
    private final TabletCommand entry;

    /** @param change null unless the mutation holds and writes */
    private record Tested(long result, @Nullable Change change) {}

    Staging(EntryWrites writes, KeyRange range, Capture capture, Parts parts, Outcomes outcomes, TabletCommand entry) {
        this.writes = writes;
        this.range = range;
        this.capture = capture;
        this.parts = parts;
        this.outcomes = outcomes;
        this.entry = entry;
    }

    WriteResult apply(WriteRequest write) {
        List<Key> keys = writes.ownKeys(write);
        if (keys == null) {
            return new WriteResult.Elsewhere();
        }
        if (writes.hasReadEnough()) {
            return new WriteResult.LeftOut();
        }
        return write.getStage().getWhole() ? commitWhole(write, keys) : stage(write, keys);
    }

    private WriteResult stage(WriteRequest write, List<Key> keys) {
        Stage stage = write.getStage();
        CommitPart earlier = parts.get(stage.getCommit());
        if (earlier != null && earlier.state() != CommitPart.State.STAGED) {
            return repeat(earlier, keys);
        }
        List<LockedKey> locked = lockedByOthers(stage, stage.getCommit(), keys);
        if (!locked.isEmpty()) {
            return new WriteResult.Staged(
                    List.of(), locked, state(stage.getCommit()).build());
        }
        long time = writes.takeTimestamp(write);
        CommitPart part = parts.open(stage, write.getScreenedVersion(), time);
        List<Long> results = new ArrayList<>(keys.size());
        for (int i = 0; i < keys.size() && !writes.hasReadEnough(); i++) {
            Key key = keys.get(i);
            results.add(part.hasStaged(key) ? STAGED : stage(part, write.getMutations(i), key, time));
        }
        if (stage.hasHold() && allHold(results, keys)) {
            parts.hold(part, stage.getHold(), time, entry);
        }
        return new WriteResult.Staged(
                results,
                List.of(),
                state(stage.getCommit())
                        .setLastTracelessAt(stage.getRetakes() ? parts.lastTracelessAt(keys) : 0)
                        .build());
    }

    private long stage(CommitPart part, Mutation mutation, Key key, long time) {
        long hash = key.hash();
        Tested tested = test(mutation, key, hash, time);
        StagedRow.Builder row = StagedRow.newBuilder()
                .setCommit(part.id())
                .setKind(tested.result() == STAGED ? StagedRow.Kind.CHECKED : StagedRow.Kind.MISSED);
        Change change = tested.change();
        if (change != null) {
            row.setKind(StagedRow.Kind.WRITTEN);
            if (change.after() != null) {
                row.setValue(UnsafeByteOperations.unsafeWrap(change.after().value()));
            }
            if (change.before() != null && capture.includes(key, hash)) {
                row.setReplacedBytes(change.before().value().length);
            }
        }
        parts.stage(part, key, hash, row.build(), capture);
        return tested.result();
    }

    /** A part that takes no more rows still answers the request that held it. */
    private WriteResult repeat(CommitPart part, List<Key> keys) {
        if (part.state() == CommitPart.State.DROPPED || !keys.stream().allMatch(part::hasStaged)) {
            return new WriteResult.Refused(SqlState.SERIALIZATION_FAILURE.error(
                    "the commit's part of this tablet takes no more rows", "Nothing was written. Try again."));
        }
        return new WriteResult.Staged(
                Collections.nCopies(keys.size(), STAGED),
                List.of(),
                state(part.id()).build());
    }

    private WriteResult commitWhole(WriteRequest write, List<Key> keys) {
        Stage stage = write.getStage();
        if (!range.contains(Key.from(stage.getHold().getHome().getKeys().getStart()))) {
            return new WriteResult.Elsewhere();
        }
        CommitOutcome standing =
                outcomes.standing(stage.getCommit(), stage.getHold().getDeadline(), writes.last());
        if (standing != null) {
            return ended(stage, standing, keys, List.of(), List.of());
        }
        boolean hasAllRoom = writes.hasReadNothing();
        long timestamp = writes.takeTimestamp(write);
        CommitPart own = stage.hasLocks() ? parts.get(stage.getCommit()) : null;
        boolean mayCommit = !stage.hasLocks() || hasKept(own, stage.getLocks());
        List<LockedKey> locked = lockedByOthers(stage, own == null ? CommitId.getDefaultInstance() : own.id(), keys);
        List<Tested> tests = new ArrayList<>(keys.size());
        for (int i = 0; i < keys.size() && mayCommit && locked.isEmpty(); i++) {
            if (writes.hasReadEnough()) {
                if (!hasAllRoom) {
                    return new WriteResult.LeftOut();
                }
                break;
            }
            tests.add(test(write.getMutations(i), keys.get(i), keys.get(i).hash(), timestamp));
        }
        List<Long> results = tests.stream().map(Tested::result).toList();
        boolean commits = allHold(results, keys);
        for (int i = 0; commits && i < tests.size(); i++) {
            Change change = tests.get(i).change();
            if (change != null) {
                writes.add(write.getMutations(i), change);
            }
        }
        if (commits) {
            noteTraceless(own, keys, tests, timestamp);
        }
        if (own != null) {
            parts.lapse(own);
        }
        CommitOutcome outcome = commits ? Outcomes.committedAt(timestamp) : Outcomes.ABORTED;
        outcomes.add(OutcomeRecord.newBuilder()
                .setCommit(stage.getCommit())
                .setHomeKey(stage.getHold().getHome().getKeys().getStart())
                .setOutcome(outcome)
                .setDeadline(stage.getHold().getDeadline())
                .build());
        return ended(stage, outcome, keys, results, locked);
    }

    /** Notes the keys that a whole commit has only checked, or only locked. */
    private void noteTraceless(@Nullable CommitPart own, List<Key> keys, List<Tested> tests, long timestamp) {
        for (int i = 0; i < keys.size(); i++) {
            if (tests.get(i).change() == null) {
                parts.noteTraceless(keys.get(i).hash(), timestamp);
            }
        }
        if (own != null && keys.stream().filter(own::locks).count() < own.size()) {
            parts.noteTraceless(timestamp);
        }
    }

    private boolean hasKept(@Nullable CommitPart part, Stage.Locks locks) {
        return part != null
                && part.state() == CommitPart.State.STAGED
                && part.madeAt() == locks.getMadeAt()
                && range.encloses(Messages.range(locks.getKeys()));
    }

    private WriteResult ended(
            Stage stage, CommitOutcome outcome, List<Key> keys, List<Long> results, List<LockedKey> locked) {
        return new WriteResult.Staged(
                outcome.getKind() == CommitOutcome.Kind.COMMITTED
                        ? Collections.nCopies(keys.size(), outcome.getCommitTimestamp())
                        : results,
                locked,
                state(stage.getCommit()).setOutcome(outcome).build());
    }

    private static boolean allHold(List<Long> results, List<Key> keys) {
        return results.size() == keys.size() && results.stream().allMatch(result -> result == STAGED);
    }

    private Tested test(Mutation mutation, Key key, long hash, long timestamp) {
        if (mutation.getRefusal() != Mutation.Refusal.NONE) {
            return new Tested(EntryWrites.resultOf(mutation.getRefusal()), null);
        }
        StoredRow before = writes.current(mutation, key, hash);
        if (!EntryWrites.holds(mutation, before)) {
            return new Tested(0, null);
        }
        if (mutation.getKind() == Mutation.Kind.CHECK) {
            return new Tested(STAGED, null);
        }
        writes.noteWritten();
        StoredRow after = Mutations.rowAfter(mutation, key, timestamp, before);
        return after != null && after.value().length > RowValue.MAX_BYTES
                ? new Tested(EntryWrites.resultOf(Mutation.Refusal.ROW_TOO_LARGE), null)
                : new Tested(STAGED, new Change(key, hash, timestamp, before, after));
    }

    private List<LockedKey> lockedByOthers(Stage stage, CommitId own, List<Key> keys) {
        LockedKey table = parts.tableLockBefore(stage);
        if (table != null) {
            return List.of(table);
        }
        List<LockedKey> locked = new ArrayList<>();
        for (int i = 0; i < keys.size(); i++) {
            CommitPart rival = parts.contest(keys.get(i), own);
            if (rival != null && !rival.id().equals(own)) {
                locked.add(LockedKey.newBuilder()
                        .setIndex(i)
                        .setCommit(rival.id())
                        .setBeganAt(rival.beganAt())
                        .setDecided(rival.isDecided())
                        .build());
            }
        }
        return locked;
    }

    private CommitState.Builder state(CommitId commit) {
        return parts.state(commit, Messages.of(range), writes.last())
                .setAheadMicros(Overrun.smallLead(entry, writes.last()));
    }
}
