package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Branch;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletCommandOrBuilder;
import io.minitable.protocol.TabletProgress;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Lineages;
import io.minitable.rpc.history.MergedLineages;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.Changes;
import io.minitable.tablet.api.ComingChanges;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica's state machine: it applies the entries of a tablet's log to the store. */
public final class Tablet {

    private final Store store;
    private final RetryRecords retries;
    private final ChangeTail tail;
    private final Parts parts;
    private final Outcomes outcomes;
    private TabletRecord record;
    private KeyRange range;

    /** The record's, decoded. */
    private Capture capture;

    private long appliedIndex;
    private long appliedTerm;

    /** The time of the last entry, on which all replicas agree. */
    private long last;

    /** No entry will commit at or below this time. Only the leader knows it, and nothing that is stored depends on it. */
    private long closed;

    /** While the tablet rests, a closed time that it shares with others. */
    private @Nullable LongSupplier sharedClosed;

    private long lastWrite;
    private long unchangedSince;

    /** No change has a later timestamp. It is below {@link #unchangedSince} if the last changes were a commit's, which is drained later. */
    private long latestChange;

    private ClockEra era;
    private Consumer<List<Change>> watcher = _ -> {};

    /** Null if there is no watcher. */
    private @Nullable KeyRange watchedKeys;

    /**
     * The outcome of one entry.
     *
     * @param writes one for each of its requests, or of its commits' steps
     * @param changes in order of timestamp; of a large entry only the first
     * @param changesCompleteTo none at or below this timestamp is left out
     * @param child the right half, if the entry split the tablet
     * @param commitsChanged whether it changed a part or an outcome
     */
    public record Applied(
            List<WriteResult> writes,
            List<Change> changes,
            long changesCompleteTo,
            @Nullable Tablet child,
            boolean commitsChanged) {}

    private Tablet(
            Store store,
            TabletRecord record,
            TabletProgress progress,
            RetryRecords retries,
            Parts parts,
            Outcomes outcomes,
            ChangeTail tail) {
        this.parts = parts;
        this.outcomes = outcomes;
        this.store = store;
        this.record = record;
        this.range = Messages.range(record.getKeys());
        this.capture = new Capture(record);
        this.appliedIndex = progress.getAppliedIndex();
        this.appliedTerm = progress.getAppliedTerm();
        this.last = progress.getLast();
        this.unchangedSince = progress.getUnchangedSince();
        this.latestChange = unchangedSince - progress.getDrainLag();
        this.era = progress.getEra();
        this.retries = retries;
        this.tail = tail;
    }

    /** The tablet whose rows and retry records, if it has any, are in the store. */
    static Tablet open(Store store, TabletRecord record, TabletProgress progress) {
        TabletMemory memory = TabletMemory.load(store, record, progress);
        var tail = new ChangeTail(progress.getLast());
        var stored = new RowsBefore(store, record.getTableId(), new Capture(record), List.of(), RowWidth.UNKNOWN);
        new ChangeWriter(store, record, stored, tail, _ -> {}).recover();
        return new Tablet(store, record, progress, memory.retries(), memory.parts(), memory.outcomes(), tail);
    }

    /** Differs after any change to the rows. */
    public TabletVersion version() {
        return TabletVersion.newBuilder()
                .setKeys(record.getKeys())
                .setUnchangedSince(unchangedSince)
                .setHistory(record.getHistory())
                .build();
    }

    /** Stores a tablet that has finished all its entries, and whose rows are in the store. */
    static Tablet found(Store store, TabletRecord record, TabletProgress progress, TabletMemory memory) {
        var tablet = new Tablet(
                store,
                record,
                progress,
                memory.retries(),
                memory.parts(),
                memory.outcomes(),
                new ChangeTail(progress.getLast()));
        store.write(tablet::save);
        return tablet;
    }

    /** Hands its rows, time, retry records, parts and outcomes to tablets with these records, in one batch that also ends this one. */
    List<Tablet> succeededBy(List<TabletRecord> successors, List<Span> droppedRows) {
        List<Tablet> heirs = new ArrayList<>();
        for (TabletRecord successor : successors.stream()
                .sorted(Comparator.comparing(
                                (TabletRecord each) -> Key.from(each.getKeys().getStart()))
                        .reversed())
                .toList()) {
            KeyRange keys = Messages.range(successor.getKeys());
            if (keys.hasEnd()) {
                var _ = parts.cutAt(keys.end());
                var _ = outcomes.cutAt(keys.end());
            }
            heirs.addFirst(new Tablet(
                    store,
                    successor,
                    progress(0),
                    retries.copy(),
                    parts.cutAt(keys.start()),
                    outcomes.cutAt(keys.start()),
                    new ChangeTail(last)));
        }
        store.write(batch -> {
            batch.delete(StateKeys.everything(id()));
            droppedRows.forEach(batch::delete);
            heirs.forEach(heir -> heir.save(batch));
        });
        return heirs;
    }

    /** Whether the entry may change which keys the tablet serves. */
    public static boolean reshapes(TabletCommand command) {
        return command.getActionCase() != TabletCommand.ActionCase.ACTION_NOT_SET && !command.hasCapture();
    }

    public static MinitableException sealedError() {
        return SqlState.UNDEFINED_TABLE.error("the table was dropped or truncated");
    }

    /** Why it takes no writes, or null if it does. */
    public @Nullable MinitableException refusalOfWrites() {
        if (record.getSealed()) {
            return sealedError();
        }
        return record.getFencesCount() == 0 ? null : TableFences.refusal();
    }

    /**
     * Applies one entry, all or none of which survives a crash. After an exception the tablet must not be used again.
     *
     * @param members the group's members at this entry, who found the child of a split
     */
    public Applied apply(long index, TabletCommand command, Supplier<GroupMembers> members) {
        return apply(index, command, members, null);
    }

    /** The same, with the entry's {@link #drain} if its rows have been loaded. */
    public Applied apply(long index, TabletCommand command, Supplier<GroupMembers> members, @Nullable Drain prepared) {
        Formats.requireKnown(command.getFormatVersion(), "a log entry of tablet " + id());
        if (record.getFrozen()) {
            return applyFrozen(index, command);
        }
        Optional<Absorption> absorbed = absorption(command);
        absorbed.ifPresent(right -> absorb(right, index, command));
        long idleMicros = Math.max(0, command.getFloor() - last);
        last += idleMicros;
        boolean branched = enterBranch(command.getBranchId(), idleMicros);
        int mostCells = RowWidth.with(record, command);
        boolean widened = command.getCountsCells() && mostCells > record.getMostCells();
        if (widened) {
            record = record.toBuilder().setMostCells(mostCells).build();
        }
        RowsBefore stored = new RowsBefore(store, tableId(), capture, command.getKnownRowsList(), mostCells);
        EntryWrites writes = new EntryWrites(stored, range, retries, parts, last, record.getWritten(), command);
        List<WriteResult> results = new ArrayList<>(command.getWritesCount());
        for (WriteRequest write : command.getWritesList()) {
            results.add(apply(write, writes, command));
        }
        List<Change> changes = writes.changes();
        if (unchangedSince == 0 || !changes.isEmpty()) {
            unchangedSince = writes.last();
            latestChange = unchangedSince;
        }
        long next = Math.max(writes.last(), Overrun.fixedBy(command));
        if (command.hasCommits()) {
            checkState(command.getWritesCount() == 0, "an entry has both writes and steps");
            Drain drain = prepared == null ? drain(command) : prepared;
            var steps = new EntrySteps(this, command, next);
            results = steps.apply();
            next = Math.max(steps.time(), command.getCommits().getDrainTo());
            changes = drain.run(store, next);
            if (!changes.isEmpty()) {
                // Their own timestamps may lie below earlier entries, so they would not tell this state from the last.
                next = Math.max(next, last + 1);
                unchangedSince = next;
                latestChange = changes.stream().mapToLong(Change::timestamp).reduce(latestChange, Math::max);
            }
        }
        era = Overrun.eraAfter(era, command, last, next);
        last = next;
        lastWrite = !changes.isEmpty() || (parts.hasUnsaved() && parts.hasPromises()) ? last : lastWrite;
        boolean firstWritten = writes.isWritten() && !record.getWritten();
        if (firstWritten) {
            record = record.toBuilder().setWritten(true).setWrittenSince(last).build();
        }

        boolean altered =
                command.getColumns().getCatalogVersion() > record.getColumns().getCatalogVersion();
        if (altered) {
            record = LoggedExpiry.withColumns(record, command.getColumns());
            parts.lapseScreenedBefore(command.getColumns().getCatalogVersion());
        }
        if (LoggedExpiry.takesMarkOf(record, command)) {
            record = record.toBuilder().setExpiryMark(command.getExpiryMark()).build();
        }

        if (TableFences.areChangedBy(command)) {
            record = TableFences.after(record, command);
        }
        if (command.getRaisedFencesCount() > 0) {
            parts.fence(command.getSparedCommit());
        }

        TabletRecord before = record;
        Tablet child = record.getSealed() ? null : act(index, command, members);
        boolean recordChanged = branched
                || firstWritten
                || widened
                || altered
                || command.hasExpiryMark()
                || TableFences.areChangedBy(command)
                || command.getActionCase() != TabletCommand.ActionCase.ACTION_NOT_SET;
        outcomes.expire(last);
        boolean commitsChanged = parts.hasUnsaved() || outcomes.hasUnsaved();
        new ChangeWriter(store, before, stored, tail, watcher).write(changes, writes.unfinished(), batch -> {
            if (recordChanged) {
                saveRecord(batch);
            }
            saveProgress(batch, index);
            absorbed.ifPresent(right -> right.write(batch));
            if (child != null) {
                child.save(batch);
            }
        });
        appliedIndex = index;
        tail.trim(last);
        long completeTo = writes.unfinished().isEmpty()
                ? Long.MAX_VALUE
                : writes.unfinished().getFirst().getTimestamp() - 1;
        return new Applied(results, changes, completeTo, child, commitsChanged);
    }

    private WriteResult apply(WriteRequest write, EntryWrites writes, TabletCommand command) {
        if (write.hasExpiredBy() && !LoggedExpiry.allows(record, write.getExpiredBy())) {
            return new WriteResult.Refused(SqlState.NOT_IN_PREREQUISITE_STATE.error("the table's ttl has changed"));
        }
        MinitableException refusal = refusalOfWrites();
        if (refusal != null) {
            return new WriteResult.Refused(refusal);
        }
        if (isScreenedTooEarly(write)) {
            return new WriteResult.Refused(SqlState.OVERLOADED.error(
                    "the table was altered while the write waited", "Nothing was written. Try again."));
        }
        return write.hasStage()
                ? new Staging(writes, range, capture, parts, outcomes, command).apply(write)
                : writes.apply(write);
    }

    /** What the entry would drain if it were applied next. */
    public Drain drain(TabletCommand command) {
        return new Drain(tableId(), capture, parts, command.getCommits());
    }

    /** How many results an entry has. */
    public static int resultCount(TabletCommand command) {
        return command.getWritesCount() + command.getCommits().getStepsCount();
    }

    /** Whether its leader checked it by earlier columns than the tablet has now. Its client sends it again, to be checked anew. */
    private boolean isScreenedTooEarly(WriteRequest write) {
        return write.hasScreenedVersion()
                && write.getScreenedVersion() < record.getColumns().getCatalogVersion();
    }

    /** Its rows, time and lineage may already be part of another tablet, so only a seal still counts. */
    private Applied applyFrozen(long index, TabletCommand command) {
        if (command.hasSeal()) {
            seal(index);
            store.write(this::saveRecord);
        }
        skip(index);
        return new Applied(
                Collections.nCopies(resultCount(command), new WriteResult.Elsewhere()),
                List.of(),
                Long.MAX_VALUE,
                null,
                false);
    }

    /** The neighbour that this tablet would absorb if it applied the entry now. */
    public Optional<Absorption> absorption(TabletCommand command) {
        return command.hasAbsorb()
                ? Optional.of(new Absorption(command.getAbsorb())).filter(right -> right.fits(record))
                : Optional.empty();
    }

    /** Its time becomes the later of the two, whatever the leader's clock shows. */
    private void absorb(Absorption right, long index, TabletCommand command) {
        TabletProgress theirs = right.progress();
        Lineage own = Lineages.idleUntil(lineage(record, last), Math.max(last, command.getFloor()));
        record = right.merge(record, own, index, command.getBranchId());
        watchedKeys = watchedKeys().orElse(null);
        range = Messages.range(record.getKeys());
        last = Math.max(last, theirs.getLast());
        unchangedSince = Math.max(unchangedSince, theirs.getUnchangedSince());
        latestChange = Math.max(latestChange, theirs.getUnchangedSince() - theirs.getDrainLag());
        lastWrite = right.wasWritten() ? Math.max(lastWrite, theirs.getUnchangedSince()) : lastWrite;
        era = right.era(era);
        TabletMemory memory = right.memory();
        retries.absorb(memory.clients(), theirs.getRetryHorizon());
        outcomes.absorb(memory.outcomes());
        parts.noteTraceless(last);
        tail.beginAfter(theirs.getUnchangedSince());
    }

    private void seal(long index) {
        record = record.toBuilder().setSealed(true).setShapeIndex(index).build();
    }

    /** Moves the time without an entry. Every entry that is not applied yet must have a floor as high. */
    public void close(long time) {
        closed = record.getFrozen() ? closed : Math.max(closed, time);
    }

    /** Follows a closed time until it is given another, or null. That must happen before the next entry is proposed. */
    public void followClosed(@Nullable LongSupplier time) {
        closed = last();
        sharedClosed = time;
    }

    /** Lets go of the changes that live forwarding no longer needs at this time, as an entry would. */
    public void trimTail(long time) {
        tail.trim(time);
    }

    /** Whether an entry at this time would let it forget a client or an outcome. */
    public boolean hasExpiredClients(long time) {
        return retries.hasExpired(time) || outcomes.hasExpired(time);
    }

    public boolean isOnBranch(long branchId) {
        int count = record.getBranchesCount();
        return count > 0 && record.getBranches(count - 1).getId() == branchId;
    }

    /** Says whether the entry begins a branch. */
    private boolean enterBranch(long branchId, long idleMicros) {
        if (branchId == 0 || isOnBranch(branchId)) {
            return false;
        }
        Branch next = Branch.newBuilder()
                .setId(branchId)
                .setFrom(last)
                .setIdleMicros(idleMicros)
                .setHeldFrom(parts.heldFrom())
                .build();
        record = withLineage(record, MergedLineages.branch(range, lineage(), way -> Lineages.branch(way, next)));
        return true;
    }

    private @Nullable Tablet act(long index, TabletCommand command, Supplier<GroupMembers> members) {
        switch (command.getActionCase()) {
            case SPLIT -> {
                return split(index, command.getSplit(), members.get());
            }
            case CAPTURE -> {
                record = capture.change(record, command.getCapture(), last);
                Capture before = capture;
                capture = new Capture(record);
                parts.classify(before, capture);
            }
            case SEAL -> seal(index);
            case FREEZE -> {
                if (parts.isEmpty()) {
                    record = record.toBuilder()
                            .setFrozen(true)
                            .setShapeIndex(index)
                            .build();
                }
            }
            case NEW_HISTORY ->
                record = record.toBuilder()
                        .setHistory(command.getNewHistory().getId())
                        .setEpochBase(Math.max(
                                record.getEpochBase(), command.getNewHistory().getAboveEpoch()))
                        .setShapeIndex(index)
                        .setLogFrom(last)
                        .build();
            case ABSORB, ACTION_NOT_SET -> {}
        }
        return null;
    }

    /** Does nothing unless the key is inside the range, so a split that is repeated cannot touch its child. */
    private @Nullable Tablet split(long index, TabletCommand.Split split, GroupMembers members) {
        Key key = Key.from(split.getKey());
        if (!canSplitAt(key) || split.getVersion() < record.getGrownVersion()) {
            return null;
        }
        List<KeyRange> halves = range.splitAt(key);
        TabletRecord right = record.toBuilder()
                .setTabletId(split.getChildId())
                .setKeys(Messages.of(halves.getLast()))
                .setEpochBase(record.getEpochBase() + index)
                .setShapeIndex(0)
                .clearLastChildId()
                .setFounders(members.toBuilder().clearIndex())
                .build();
        range = halves.getFirst();
        record = record.toBuilder()
                .setKeys(Messages.of(range))
                .setLastChildId(split.getChildId())
                .setEndVersion(right.getEpochBase())
                .setShapeIndex(index)
                .build();
        var child = new Tablet(
                store,
                right,
                TabletProgress.newBuilder()
                        .setLast(last)
                        .setUnchangedSince(unchangedSince)
                        .setDrainLag(unchangedSince - latestChange)
                        .setEra(era)
                        .build(),
                retries.copy(),
                parts.cutAt(key),
                outcomes.cutAt(key),
                tail.copy());
        child.watcher = watcher;
        child.watchedKeys = watchedKeys;
        return child;
    }

    /**
     * Hands all later changes to the watcher, in order, in place of the last one. It must be quick. The child of a split
     * inherits it.
     */
    public void watch(Consumer<List<Change>> replacement) {
        watcher = replacement;
        watchedKeys = range;
    }

    public void unwatch() {
        watcher = _ -> {};
        watchedKeys = null;
    }

    public boolean isWatched() {
        return watchedKeys != null;
    }

    /** The keys of which the watcher has seen every change. Those are all the tablet's, but for any that it has absorbed since. */
    public Optional<KeyRange> watchedKeys() {
        return Optional.ofNullable(watchedKeys).flatMap(range::intersection);
    }

    public Consumer<List<Change>> watcher() {
        return watcher;
    }

    public boolean canSplitAt(Key key) {
        return range.contains(key) && !key.equals(range.start());
    }

    /** Records an entry that has no command. */
    public void skip(long index) {
        store.write(batch -> saveProgress(batch, index));
        appliedIndex = index;
    }

    /** Notes, in the batch that drops them, that the changes below the timestamp are gone. */
    public void forgetChangesBefore(Batch batch, long timestamp) {
        record = record.toBuilder()
                .setLogFrom(Math.max(record.getLogFrom(), Math.min(timestamp - 1, last)))
                .build();
        saveRecord(batch);
    }

    private void save(Batch batch) {
        saveRecord(batch);
        saveProgress(batch, appliedIndex);
    }

    private void saveRecord(Batch batch) {
        batch.put(Space.STATE, StateKeys.record(id()), record.toByteArray());
    }

    private void saveProgress(Batch batch, long index) {
        retries.save(batch, id(), last);
        if (parts.hasUnsaved() || outcomes.hasUnsaved()) {
            parts.save(batch, record);
            outcomes.save(batch, id());
        }
        batch.put(Space.STATE, StateKeys.progress(id()), progress(index).toByteArray());
    }

    private TabletProgress progress(long index) {
        return TabletProgress.newBuilder()
                .setAppliedIndex(index)
                .setAppliedTerm(index == 0 ? 0 : appliedTerm)
                .setLast(last)
                .setUnchangedSince(unchangedSince)
                .setDrainLag(unchangedSince - latestChange)
                .setRetryHorizon(retries.horizon())
                .setOutcomeHorizon(outcomes.horizon())
                .setEra(era)
                .build();
    }

    public long id() {
        return record.getTabletId();
    }

    public long tableId() {
        return record.getTableId();
    }

    public TabletRecord record() {
        return record;
    }

    public KeyRange range() {
        return range;
    }

    public long appliedIndex() {
        return appliedIndex;
    }

    public long appliedTerm() {
        return appliedTerm;
    }

    /** Takes the term of the next entry, to store it with that entry's index. */
    public void enterTerm(long term) {
        appliedTerm = term;
    }

    /** Every write at or below this time has been applied. */
    public long last() {
        return Math.max(Math.max(last, closed), sharedClosed == null ? 0 : sharedClosed.getAsLong());
    }

    /** Every captured change at or below this time is in the change log. It is {@link #last}, unless a commit holds it back. */
    public long settled() {
        return parts.isEmpty() ? last() : Math.min(last(), parts.capturedFrom() - 1);
    }

    /** As {@link io.minitable.tablet.api.LocalTablet#settledAfter}. */
    public long settledAfter(long from, Set<CommitId> except) {
        return parts.isEmpty() ? last() : Math.min(last(), Math.max(from, parts.capturedAfter(from, except) - 1));
    }

    /** The first of the changes that a committed part has yet to make to these keys, in the band. */
    public ComingChanges comingChanges(CommitId commit, KeyRange keys, HashBand band, int maxBytes) {
        return new UndrainedChanges(
                store, tableId(), capture, Objects.requireNonNull(parts.get(commit)), keys, band, maxBytes);
    }

    public Parts parts() {
        return parts;
    }

    public Outcomes outcomes() {
        return outcomes;
    }

    /** No row has changed after this timestamp. */
    public long unchangedSince() {
        return unchangedSince;
    }

    /** No entry after this time has changed a row, or has held a part that is still here. A copy from then has lost nothing. */
    public long promisedUntil() {
        return parts.hasPromises() ? last : unchangedSince;
    }

    public long lastEntry() {
        return last;
    }

    public Lineage lineage() {
        return Lineages.idleUntil(lineage(record, last), last());
    }

    public static Lineage lineage(TabletRecord record, long last) {
        Lineage own = Lineages.of(record.getBranchesList(), last);
        return record.getInheritedCount() == 0
                ? own
                : own.toBuilder().addAllInherited(record.getInheritedList()).build();
    }

    static TabletRecord withLineage(TabletRecord record, Lineage lineage) {
        return record.toBuilder()
                .clearBranches()
                .addAllBranches(lineage.getBranchesList())
                .clearInherited()
                .addAllInherited(lineage.getInheritedList())
                .build();
    }

    /** The page of deletes that was applied under the request's client id and sequence, if that is still remembered. */
    public Optional<LoggedPage> loggedPage(WriteRequest write) {
        return retries.loggedPage(write);
    }

    /** What its retry records and outcomes take in a message. */
    public long retryBytes() {
        return retries.bytes() + outcomes.bytes();
    }

    /** The timestamp of the latest entry with writes or holds that this object has applied, or 0. */
    public long lastWrite() {
        return lastWrite;
    }

    public ClockEra era() {
        return era;
    }

    /** Rises with every split, merge, seal and change of members, and goes on rising in a split's child. */
    public long epoch(long membersIndex) {
        return record.getEpochBase() + Math.max(record.getShapeIndex(), membersIndex);
    }

    /** The captured hashes of each sampling that has any, in their order. */
    public List<HashBand> capturedBands() {
        return capture.bands();
    }

    /** Empty also while a part may still add a change at or below that time. */
    public OptionalLong completeFrom(HashBand band) {
        OptionalLong from = capture.completeFrom(record, band);
        return parts.isEmpty() || from.orElse(0) < parts.capturedFrom() ? from : OptionalLong.empty();
    }

    /** As {@link io.minitable.tablet.api.LocalTablet#completeFrom(HashBand, CellSet)}. */
    public OptionalLong completeFrom(HashBand band, CellSet unneeded) {
        OptionalLong from = completeFrom(band);
        long wholeFrom = Capture.wholeFrom(record, unneeded);
        if (from.isEmpty() || wholeFrom <= from.getAsLong()) {
            return from;
        }
        return wholeFrom <= last() ? OptionalLong.of(wholeFrom) : OptionalLong.empty();
    }

    /** The cells that the change log now leaves out. */
    public CellSet unsampledCells() {
        return capture.unsampledCells();
    }

    public long tailFrom() {
        return tail.from();
    }

    public Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes) {
        ChangeCollector collector = capture.collector(record, last(), keys, band, from, to, maxBytes);
        return from >= tail.from() ? tail.read(collector) : ChangeLog.read(store, record, collector);
    }

    public @Nullable StoredRow get(Key key) {
        return Rows.get(store, tableId(), key, key.hash());
    }

    /** What the entry's mutations would need of the stored rows, if it were applied next. */
    public RowsBefore rowsBefore(TabletCommandOrBuilder entry) {
        return new RowsBefore(
                store,
                tableId(),
                capture,
                entry.getKnownRowsList(),
                entry.getCountsCells() ? RowWidth.of(record) : RowWidth.UNKNOWN);
    }

    /** The store's keys of the rows that a new request would read if it were applied next. */
    public List<byte[]> rowsToRead(WriteRequest write) {
        return new RowsBefore(store, tableId(), capture, List.of(), RowWidth.of(record)).toRead(List.of(write));
    }

    public FrozenTablet freeze() {
        return new FrozenTablet(store.snapshot(), record, capture, progress(appliedIndex), last());
    }
}
