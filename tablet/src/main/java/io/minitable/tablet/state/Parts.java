package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.CommitState;
import io.minitable.protocol.Hold;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.LockedKey;
import io.minitable.protocol.PartRecord;
import io.minitable.protocol.Stage;
import io.minitable.protocol.StagedRow;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.tablet.state.CommitPart.State;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.LockPages;
import io.minitable.tablet.storage.Space;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a tablet has of commits. No two lock the same key. A part goes from staged to held, and from held to committed. It
 * can be dropped until it is committed. It never goes back, and takes rows only while it is staged.
 */
public final class Parts {
    /** The same on every replica, however it came by its state. */
    static final Comparator<CommitId> ORDER =
            Comparator.comparingLong(CommitId::getHigh).thenComparingLong(CommitId::getLow);

    /** So many take about a tenth of a second. */
    private static final int MAX_CLASSIFIED_KEYS = 300_000;

    private final TreeMap<CommitId, CommitPart> byId = new TreeMap<>(ORDER);
    private final LockPages.Account pages;

    /**
     * The halves of a split share it, since dividing it would take a step for each key. It may therefore offer a commit for a key that is not
     * locked here. A tablet lets go of it with its last part.
     */
    private LockIndex<CommitId> locks;

    /** The latest part that locks the whole table. It may have been dropped. */
    private @Nullable CommitPart tableLock;

    /** It begins with the first part that this replica sees made. */
    private @Nullable TracelessWrites traceless;

    private final Set<CommitId> unsaved = new TreeSet<>(ORDER);
    private final List<UnsavedRow> unsavedRows = new ArrayList<>();

    /** @param row null once it is drained */
    private record UnsavedRow(Key key, @Nullable StagedRow row) {}

    Parts(LockPages.Account pages) {
        this.pages = pages;
        this.locks = new LockIndex<>(pages);
    }

    public boolean isEmpty() {
        return byId.isEmpty();
    }

    /** It changes with the next entry. */
    public Collection<CommitPart> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public @Nullable CommitPart get(CommitId commit) {
        return byId.get(commit);
    }

    public @Nullable CommitPart locking(Key key) {
        CommitId owner = byId.isEmpty() ? null : locks.find(key.hash(), commit -> hasLocked(commit, key));
        return owner == null ? null : byId.get(owner);
    }

    private boolean hasLocked(CommitId commit, Key key) {
        CommitPart part = byId.get(commit);
        return part != null && part.locks(key);
    }

    /** The same, for a write that wants the key. A part of another commit than the given one is then {@linkplain CommitPart#isWanted wanted}. */
    public @Nullable CommitPart contest(Key key, CommitId own) {
        CommitPart owner = locking(key);
        if (owner != null && !owner.id().equals(own)) {
            owner.noteWanted();
        }
        return owner;
    }

    /** The table lock that keeps out a writer with this id, which is then wanted. Single writes have the default id. */
    @Nullable
    CommitPart contestTable(CommitId own) {
        if (tableLock == null
                || tableLock.state() != State.STAGED
                || tableLock.id().getHigh() == own.getHigh()) {
            return null;
        }
        tableLock.noteWanted();
        return tableLock;
    }

    /** The same for a stage, as a lock on its first key. That counts as older than any commit, so none waits for it with locks of its own unseen. */
    public @Nullable LockedKey tableLockBefore(Stage stage) {
        CommitPart lock = stage.getHasLocksInTable() ? null : contestTable(stage.getCommit());
        return lock == null ? null : LockedKey.newBuilder().setCommit(lock.id()).build();
    }

    /** Whether a commit's transaction has a table lock here. */
    public boolean hasTableLock(CommitId commit) {
        return tableLock != null
                && tableLock.state() == State.STAGED
                && tableLock.id().getHigh() == commit.getHigh();
    }

    /** Makes the commit's part a table lock, unless another has one. Returns a part that it has yet to wait for. */
    @Nullable
    CommitPart lockTable(CommitId commit, long beganAt, long time) {
        CommitPart other = tableLock != null
                        && tableLock.state() == State.STAGED
                        && !tableLock.id().equals(commit)
                ? tableLock
                : null;
        if (other == null && !byId.containsKey(commit)) {
            CommitPart part = open(
                    Stage.newBuilder().setCommit(commit).setBeganAt(beganAt).build(), Long.MAX_VALUE, time);
            update(part, part.record().toBuilder().setLocksTable(true));
            tableLock = part;
        }
        List<CommitPart> rivals = other != null
                ? List.of(other)
                : byId.values().stream()
                        .filter(part -> part.id().getHigh() != commit.getHigh()
                                && (!part.isDecided() || part.commitTimestamp() > time))
                        .toList();
        rivals.forEach(CommitPart::noteWanted);
        return rivals.stream().min(Comparator.comparing(CommitPart::isDecided)).orElse(null);
    }

    /** Notes that a writer has had the key until this time, and may have left no version there. */
    void noteTraceless(long keyHash, long time) {
        if (traceless != null) {
            traceless.note(keyHash, time);
        }
    }

    /** The same for keys that are not known. */
    void noteTraceless(long time) {
        if (traceless != null) {
            traceless.noteAnyKey(time);
        }
    }

    /** As in {@link CommitState#getLastTracelessAt}. */
    long lastTracelessAt(List<Key> keys) {
        return traceless == null ? Long.MAX_VALUE : traceless.latestAmong(keys);
    }

    /** Whether one is held, committed or in doubt, so that its rows must not vanish. */
    public boolean hasPromises() {
        return byId.values().stream().anyMatch(part -> part.promisedFrom() != Long.MAX_VALUE);
    }

    /** The lowest timestamp that their rows may get, or 0 if none has promised anything. */
    public long heldFrom() {
        return byId.values().stream()
                .mapToLong(CommitPart::promisedFrom)
                .filter(earliest -> earliest != Long.MAX_VALUE)
                .min()
                .orElse(0);
    }

    /** What a tablet with these keys has of a commit at this time. */
    public CommitState.Builder state(CommitId commit, KeySpan keys, long time) {
        CommitState.Builder state = CommitState.newBuilder().setKeys(keys).setTime(time);
        CommitPart part = byId.get(commit);
        if (part != null && part.state() != State.DROPPED) {
            part.describe(state);
        }
        return state;
    }

    /** The lowest timestamp that a captured change may have which is not in the change log, or {@code Long.MAX_VALUE}. */
    long capturedFrom() {
        return capturedAfter(0, Set.of());
    }

    /** The same, but for these commits, and for those that are known to lie at or below a timestamp. */
    long capturedAfter(long timestamp, Set<CommitId> except) {
        long lowest = Long.MAX_VALUE;
        for (CommitPart part : byId.values()) {
            boolean isPast = part.state() == CommitPart.State.COMMITTED && part.commitTimestamp() <= timestamp;
            if (part.hasCapturedRows() && !isPast && !except.contains(part.id())) {
                lowest = Math.min(lowest, part.earliest());
            }
        }
        return lowest;
    }

    /** Takes a record that is saved already. */
    void load(PartRecord record) {
        add(new CommitPart(record, pages));
    }

    private void add(CommitPart part) {
        byId.put(part.id(), part);
        if (part.record().getLocksTable() && part.state() == State.STAGED) {
            tableLock = part;
        }
    }

    /** Takes a row that is saved already, after the record of its part. */
    void load(Key key, StagedRow row, Capture capture) {
        CommitPart part = byId.get(row.getCommit());
        checkState(part != null, "a staged row has no part");
        lock(part, key, key.hash(), row, capture);
    }

    private void lock(CommitPart part, Key key, long hash, StagedRow row, Capture capture) {
        int before = part.size();
        long bytesBefore = part.pageBytes();
        part.put(key, hash, PartKeys.noteOf(row), capture);
        if (part.size() > before) {
            pages.add(part.pageBytes() - bytesBefore);
            locks.add(hash, part.id());
        }
    }

    /** The commit's part, which is made at this time if there is none. */
    CommitPart open(Stage stage, long screenedVersion, long time) {
        CommitPart part = byId.get(stage.getCommit());
        if (part == null) {
            part = new CommitPart(
                    PartRecord.newBuilder()
                            .setCommit(stage.getCommit())
                            .setBeganAt(stage.getBeganAt())
                            .setMadeAt(time)
                            .addAllForeseen(stage.getForeseenList())
                            .setScreenedVersion(screenedVersion)
                            .build(),
                    pages);
            byId.put(part.id(), part);
            unsaved.add(part.id());
            traceless = traceless == null ? new TracelessWrites(time) : traceless;
        } else if (screenedVersion < part.record().getScreenedVersion()) {
            update(part, part.record().toBuilder().setScreenedVersion(screenedVersion));
        }
        return part;
    }

    void stage(CommitPart part, Key key, long hash, StagedRow row, Capture capture) {
        checkState(part.state() == State.STAGED, "only a part that is not held takes rows");
        lock(part, key, hash, row, capture);
        unsavedRows.add(new UnsavedRow(key, row));
    }

    /**
     * Holds a staged part above the tablet's time, so above every row that it has read and every frontier that the tablet has sent.
     * Only captured rows hold frontiers back, and only a running clock will reach a time ahead, so no other part gets a lead.
     */
    void hold(CommitPart part, Hold hold, long time, TabletCommand entry) {
        if (part.state() != State.STAGED) {
            return;
        }
        boolean clockRuns = entry.getProposedTimestamp() != 0 && entry.getClockBeyondMicros() == 0;
        long ahead = clockRuns && part.hasCapturedRows() ? entry.getProposedTimestamp() + hold.getLeadMicros() : 0;
        update(
                part,
                part.record().toBuilder()
                        .setHold(Formats.copy(Hold.parser(), hold))
                        .setHeldOnBranch(entry.getBranchId())
                        .setHeldAt(Math.max(ahead, Math.max(time, hold.getAfterTimestamp()) + 1)));
    }

    /** The first outcome stands. A part that was not held at or below the commit's timestamp is a late copy's, and is dropped. */
    void tell(CommitPart part, CommitOutcome outcome) {
        if (!part.isDecided()) {
            boolean commits = outcome.getKind() == CommitOutcome.Kind.COMMITTED
                    && part.earliest() <= outcome.getCommitTimestamp();

            update(part, part.record().toBuilder().setOutcome(commits ? outcome : Outcomes.ABORTED));
        }
    }

    /** As {@link #tell}, but a held part keeps the doubt of an abort. An abort that is beyond doubt ends that. */
    void tellKeepingDoubt(CommitPart part, CommitOutcome outcome) {
        if (outcome.hasDoubt() && part.state() == State.HELD && part.size() > 0) {
            update(
                    part,
                    part.record().toBuilder()
                            .setOutcome(Outcomes.ABORTED.toBuilder().setDoubt(outcome.getDoubt())));
        } else if (part.isInDoubt() && outcome.equals(Outcomes.ABORTED)) {
            endDoubt(part);
        } else {
            tell(part, outcome);
        }
    }

    void endDoubt(CommitPart part) {
        if (part.isInDoubt()) {
            update(part, part.record().toBuilder().setOutcome(Outcomes.ABORTED));
        }
    }

    /** Drops the part unless it is held, which is a promise. */
    void lapse(CommitPart part) {
        if (part.state() == State.STAGED) {
            tell(part, Outcomes.ABORTED);
        }
    }

    /** Drops the parts that are not held, but for that of the commit which the fence is raised for. */
    void fence(CommitId spared) {
        for (CommitPart part : List.copyOf(byId.values())) {
            if (part.id().equals(spared)) {
                update(part, part.record().toBuilder().setSpared(true));
            } else {
                lapse(part);
            }
        }
    }

    /** Drops the parts that are not held, and that were checked by a catalog before this one. */
    void lapseScreenedBefore(long catalogVersion) {
        List.copyOf(byId.values()).stream()
                .filter(part -> part.record().getScreenedVersion() < catalogVersion)
                .forEach(this::lapse);
    }

    /**
     * Ends the locks and the staged rows of some of the part's lowest keys, and the part with its last. Even an empty one stays until the
     * tablet's time has reached its timestamp, so whatever a late copy makes in its place is held too high to commit.
     */
    void release(CommitPart part, PartKeys keys, List<SortedKeys.Entry> first, long time) {
        checkState(part.isDecided() && part.commitTimestamp() <= time, "a part is drained before its time");
        long bytesBefore = part.pageBytes();
        keys.removeFirst(first.size());
        pages.add(part.pageBytes() - bytesBefore);
        for (SortedKeys.Entry entry : first) {
            long hash = entry.key().hash();
            locks.remove(hash, part.id());
            if (part.state() == State.COMMITTED) {
                noteTraceless(hash, part.commitTimestamp());
            }
            unsavedRows.add(new UnsavedRow(entry.key(), null));
        }
        if (part.size() == 0) {
            byId.remove(part.id());
            locks = byId.isEmpty() ? new LockIndex<>(pages) : locks;
            unsaved.add(part.id());
        } else if (part.state() == State.COMMITTED && !part.isDraining()) {
            update(part, part.record().toBuilder().setDraining(true));
        }
    }

    private void update(CommitPart part, PartRecord.Builder record) {
        part.setRecord(record.build());
        unsaved.add(part.id());
    }

    /**
     * Whether a change of the capture should wait, since sorting their keys anew would hold up all the server's tablets. The parts that
     * are made meanwhile foresee it, so it waits only for those that it has found.
     */
    public boolean areTooLargeToClassify(List<HashBand> before, List<HashBand> after) {
        return toClassify(before, after).mapToLong(CommitPart::size).sum() > MAX_CLASSIFIED_KEYS;
    }

    private Stream<CommitPart> toClassify(List<HashBand> before, List<HashBand> after) {
        return byId.values().stream().filter(part -> !part.foresees(before, after));
    }

    void classify(Capture before, Capture capture) {
        toClassify(before.bands(), capture.bands()).forEach(part -> part.classify(capture));
        unsaved.addAll(byId.keySet());
    }

    /** Removes the keys from this one on, and returns their parts, none of which is saved. Both sides keep each part. */
    Parts cutAt(Key key) {
        Parts upper = new Parts(pages.newSibling());
        upper.traceless = traceless == null ? null : traceless.copy();
        byId.values().forEach(part -> {
            CommitPart upperPart = part.cutAt(key, upper.pages);
            upper.add(upperPart);
            pages.add(-upperPart.pageBytes());
            upper.pages.add(upperPart.pageBytes());
        });
        upper.locks = byId.isEmpty() ? upper.locks : locks;
        upper.unsaved.addAll(byId.keySet());
        unsaved.addAll(byId.keySet());
        return upper;
    }

    boolean hasUnsaved() {
        return !unsaved.isEmpty() || !unsavedRows.isEmpty();
    }

    void save(Batch batch, TabletRecord tablet) {
        for (UnsavedRow unsavedRow : unsavedRows) {
            byte[] place = StagedRows.locate(tablet.getTableId(), unsavedRow.key());
            if (unsavedRow.row() == null) {
                batch.delete(Space.ROWS, place);
            } else {
                batch.put(Space.ROWS, place, unsavedRow.row().toByteArray());
            }
        }
        for (CommitId commit : unsaved) {
            CommitPart part = byId.get(commit);
            byte[] place = StateKeys.part(tablet.getTabletId(), commit);
            if (part == null) {
                batch.delete(Space.STATE, place);
            } else {
                batch.put(Space.STATE, place, part.record().toByteArray());
            }
        }
        unsavedRows.clear();
        unsaved.clear();
    }
}
