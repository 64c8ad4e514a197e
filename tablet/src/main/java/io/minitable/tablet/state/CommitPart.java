package io.minitable.tablet.state;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.Hold;
import io.minitable.protocol.PartRecord;
import io.minitable.tablet.storage.LockPages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One commit's rows on one tablet, which readers do not see until they are drained into place. It changes only as entries are
 * applied, on the loop. Each of its keys is locked. It ends once it is drained, and may have no key before that.
 *
 * <p>Its keys are in {@link LockPages}, so no verdict on a lock needs the store. Its rows are {@link StagedRows}.
 */
public final class CommitPart {
    public enum State {
        /** It promises nothing, and holds up no reader. */
        STAGED,
        /** It may commit at any timestamp from {@link #heldAt} on. */
        HELD,
        /** Its rows go into place once the tablet's time has reached {@link #commitTimestamp}. */
        COMMITTED,
        /** It holds up no reader, and is being discarded unless it {@link #isInDoubt}. */
        DROPPED
    }

    /** Its keys with these hashes count as captured, whether or not the tablet captures them yet, or still. */
    private final Capture foreseen;

    private final LockPages.Account pages;
    private PartRecord record;
    private PartKeys captured;
    private PartKeys others;
    private boolean isWanted;

    CommitPart(PartRecord record, LockPages.Account pages) {
        this.pages = pages;
        this.captured = new PartKeys(pages);
        this.others = new PartKeys(pages);
        this.record = record;
        this.foreseen = Capture.of(record.getForeseenList());
    }

    PartRecord record() {
        return record;
    }

    void setRecord(PartRecord next) {
        record = next;
    }

    public CommitId id() {
        return record.getCommit();
    }

    public State state() {
        return switch (record.getOutcome().getKind()) {
            case UNDECIDED -> record.getHeldAt() == 0 ? State.STAGED : State.HELD;
            case COMMITTED -> State.COMMITTED;
            case ABORTED, FORGOTTEN, UNRECOGNIZED -> State.DROPPED;
        };
    }

    /** Whether it is committed or dropped, and so waits for nobody. */
    public boolean isDecided() {
        return record.getOutcome().getKind() != CommitOutcome.Kind.UNDECIDED;
    }

    /** Whether it was dropped by a home that may have lost its commit, and its rows have yet to be set aside. */
    public boolean isInDoubt() {
        return record.getOutcome().hasDoubt();
    }

    public CommitOutcome.Doubt doubt() {
        return record.getOutcome().getDoubt();
    }

    /** When its commit's first attempt began. */
    public long beganAt() {
        return record.getBeganAt();
    }

    /** The tablet's time when it was first staged. */
    public long madeAt() {
        return record.getMadeAt();
    }

    /** With its home and its deadline. Empty unless it has been held. */
    public Hold hold() {
        return record.getHold();
    }

    /** 0 unless it has been held. */
    public long heldAt() {
        return record.getHeldAt();
    }

    /** 0 unless it is committed. */
    public long commitTimestamp() {
        return record.getOutcome().getKind() == CommitOutcome.Kind.COMMITTED
                ? record.getOutcome().getCommitTimestamp()
                : 0;
    }

    /** The lowest timestamp that its rows may get, or {@code Long.MAX_VALUE} if it has promised nothing or is dropped. */
    public long earliest() {
        return switch (state()) {
            case HELD -> heldAt();
            case COMMITTED -> commitTimestamp();
            case STAGED, DROPPED -> Long.MAX_VALUE;
        };
    }

    /** The lowest timestamp with which its rows may have been acknowledged, or {@code Long.MAX_VALUE}. */
    long promisedFrom() {
        return isInDoubt() ? heldAt() : earliest();
    }

    /** Whether it has captured rows that are not yet in the change log. */
    public boolean hasCapturedRows() {
        return !captured.isEmpty();
    }

    /** Whether some of its rows are in place, so that a reader would see half of it. */
    public boolean isDraining() {
        return record.getDraining();
    }

    /** Whether this replica has seen it in another's way. That is no part of the replicated state. */
    public boolean isWanted() {
        return isWanted;
    }

    void noteWanted() {
        isWanted = true;
    }

    /** Whether it has the key, and has not drained it. */
    public boolean locks(Key key) {
        return others.contains(key) || captured.contains(key);
    }

    public boolean locksAnyOf(KeyRange keys) {
        return others.overlaps(keys) || captured.overlaps(keys);
    }

    /** In order. Only for a small part. */
    public List<Key> lockedKeys() {
        List<Key> keys = new ArrayList<>(size());
        List.of(captured, others).forEach(some -> some.entries().forEach(entry -> keys.add(entry.key())));
        Collections.sort(keys);
        return keys;
    }

    /** How many keys it locks. */
    public int size() {
        return captured.size() + others.size();
    }

    public int capturedSize() {
        return captured.size();
    }

    /** About the size of the changes that it has yet to make, with their rows before. */
    public long bytes() {
        return captured.changeBytes() + others.changeBytes();
    }

    /** About what its drain will write for the keys that store a value: each row, and the change of each that is captured. */
    public long drainBytes() {
        return state() == State.DROPPED ? 0 : 2 * captured.storingBytes() + others.storingBytes();
    }

    public long capturedBytes() {
        return captured.changeBytes();
    }

    /** About what its keys take of the heap beside their pages. */
    public long leastHeapBytes() {
        return captured.leastHeapBytes() + others.leastHeapBytes();
    }

    long pageBytes() {
        return captured.pageBytes() + others.pageBytes();
    }

    /** Whether it has the key, and that did not miss. */
    boolean hasStaged(Key key) {
        return others.hasStaged(key) || captured.hasStaged(key);
    }

    PartKeys keys(boolean areCaptured) {
        return areCaptured ? captured : others;
    }

    void put(Key key, long hash, int note, Capture capture) {
        (capture.includes(key, hash) || foreseen.includes(key, hash) ? captured : others).put(key, hash, note);
    }

    /** Whether its keys are sorted alike under both captures. */
    boolean foresees(List<HashBand> before, List<HashBand> after) {
        return foreseen.encloses(before) && foreseen.encloses(after);
    }

    /** Sorts its keys anew, by what the tablet captures now. */
    void classify(Capture capture) {
        List<PartKeys> former = List.of(captured, others);
        captured = new PartKeys(pages);
        others = new PartKeys(pages);
        for (PartKeys keys : former) {
            keys.entries().forEach(entry -> put(entry.key(), entry.key().hash(), entry.note(), capture));
        }
    }

    /** Removes the keys from this one on, and returns a part like this one that has them. */
    CommitPart cutAt(Key key, LockPages.Account upperPages) {
        CommitPart upper = new CommitPart(record, upperPages);
        upper.captured = captured.cutAt(key, upperPages);
        upper.others = others.cutAt(key, upperPages);
        return upper;
    }

    void describe(CommitState.Builder state) {
        state.setPartMadeAt(record.getMadeAt())
                .setHeldAt(heldAt())
                .setStagedKeys((long) captured.stagedCount() + others.stagedCount())
                .setStagedHashSum(captured.stagedHashSum() + others.stagedHashSum());
    }
}
