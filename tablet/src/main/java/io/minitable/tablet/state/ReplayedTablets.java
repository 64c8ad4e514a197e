package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletCommand.KnownRow;
import io.minitable.protocol.UnfinishedWrites;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.MemoryStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A table's tablets in a damaged store, taken to the ends of the logs that were kept with it. The entries are applied in memory, to
 * copies of the rows that they name.
 *
 * <p>A row that cannot be read is taken to be absent, which may give a write another outcome than it had. Its key is in
 * <em>doubt</em> until a write that depends on nothing doubtful has replaced it.
 *
 * <p>The staged rows of commits are all copied at the start, since an entry that drains them does not name them.
 */
public final class ReplayedTablets {
    private final DamagedStore damaged;
    private final long tableId;
    private final Store memory = new MemoryStore();
    private final Set<Key> copied = new HashSet<>();
    private final Set<Key> doubtful = new HashSet<>();

    /** Keys whose staged rows were made from rows in doubt. */
    private final Set<Key> stagedInDoubt = new HashSet<>();

    /** Keys of which a merge has brought all the rows, so that those in the store no longer count. */
    private final KeyRangeMap<Boolean> absorbed = new KeyRangeMap<>();

    private final Map<Long, End> ends = new TreeMap<>();
    private final Goal goal;
    private boolean isStateDamaged;
    private long heldBytes;
    private boolean wasEverUnsure;
    private boolean ended;

    /** Which tablets are replayed, and how far. */
    interface Goal {
        Goal ALL = new Goal() {};

        default boolean concerns(Tablet tablet) {
            return true;
        }

        /** Asked between entries. Once it is true, no tablet goes on. */
        default boolean endsAt(Tablet tablet) {
            return false;
        }

        /** The replay is given up once its entries and rows take more memory. */
        default long maxHeldBytes() {
            return Long.MAX_VALUE;
        }
    }

    /** How a tablet's kept log met its rows. */
    public enum Log {
        APPLIED,
        NONE_KEPT,
        HAS_A_GAP
    }

    /**
     * A tablet after its last entry, which has this timestamp.
     *
     * @param heldKeys how many keys it had held for commits whose outcomes it had not heard. They have their rows from before.
     */
    public record End(long tabletId, KeyRange keys, long timestamp, Log log, long heldKeys) {}

    private ReplayedTablets(DamagedStore damaged, long tableId, Goal goal) {
        this.goal = goal;
        this.damaged = damaged;
        this.tableId = tableId;
    }

    /** Whether the store has a tablet of the table or, if the damage hides that, whether it may have a row. */
    public static boolean holdsAnyOf(DamagedStore damaged, long tableId) {
        try {
            return StoredTablets.records(damaged).stream().anyMatch(record -> record.getTableId() == tableId);
        } catch (StoreException damage) {
            return Rows.spans(tableId, KeyRange.ALL, HashBand.ALL).stream()
                    .anyMatch(span -> mayHaveRows(damaged, span));
        }
    }

    private static boolean mayHaveRows(DamagedStore damaged, Span span) {
        try (StoreCursor rows = damaged.cursor(span)) {
            return rows.valid();
        } catch (StoreException damage) {
            return true;
        }
    }

    public static ReplayedTablets of(DamagedStore damaged, long tableId) {
        return of(damaged, tableId, Goal.ALL);
    }

    static ReplayedTablets of(DamagedStore damaged, long tableId, Goal goal) {
        ReplayedTablets replayed = new ReplayedTablets(damaged, tableId, goal);
        // From the right, so that a tablet has had its last write before its left neighbour absorbs it.
        replayed.load().stream()
                .sorted(Comparator.comparing((Tablet tablet) -> tablet.range().start())
                        .reversed())
                .forEach(replayed::replay);
        return replayed;
    }

    private List<Tablet> load() {
        try (StoreCursor state = damaged.cursor(StateKeys.ALL)) {
            for (; state.valid(); state.next()) {
                memory.write(batch -> batch.put(Space.STATE, state.key(), state.value()));
            }
        } catch (StoreException damage) {
            isStateDamaged = true;
            return List.of();
        }
        for (var record : StoredTablets.records(memory)) {
            byte[] unfinished = memory.get(Space.STATE, StateKeys.unfinished(record.getTabletId()));
            if (record.getTableId() != tableId) {
                StoredTablets.erase(memory, record);
                continue;
            }
            if (StoredTablets.hasParts(memory, record)) {
                copyStaged(StoredTablets.stagedSpan(record));
            }
            if (unfinished != null) {
                Formats.parse(UnfinishedWrites.parser(), unfinished)
                        .getWritesList()
                        .forEach(write -> copy(Key.from(write.getMutation().getKey())));
            }
        }
        return StoredTablets.load(memory);
    }

    private void copyStaged(Span span) {
        try (StoreCursor staged = damaged.cursor(span)) {
            for (; staged.valid() && heldBytes <= goal.maxHeldBytes(); staged.next()) {
                heldBytes += staged.key().length + staged.value().length;
                memory.write(batch -> batch.put(Space.ROWS, staged.key(), staged.value()));
            }
            wasEverUnsure |= staged.valid();
        } catch (StoreException damage) {
            isStateDamaged = true;
            wasEverUnsure = true;
        }
    }

    private void replay(Tablet tablet) {
        if (!goal.concerns(tablet) || hasEnded(tablet)) {
            return;
        }
        long index = Math.max(1, tablet.appliedIndex());
        long term = 0;
        Log log = Log.NONE_KEPT;
        for (Iterator<List<GroupEntry>> runs = damaged.keptEntries(tablet.id()).iterator(); runs.hasNext(); ) {
            List<GroupEntry> run = runs.next();
            log = run.getFirst().getIndex() > index + 1 ? Log.HAS_A_GAP : Log.APPLIED;
            for (GroupEntry entry : run) {
                // One of an earlier term was kept before a new leader's entries took its place.
                if (entry.getIndex() == index + 1 && entry.getTerm() >= term) {
                    index++;
                    term = entry.getTerm();
                    heldBytes += entry.getCommand().size();
                    if (entry.getCommand().isEmpty()) {
                        tablet.skip(index);
                    } else {
                        apply(tablet, index, Formats.parse(TabletCommand.parser(), entry.getCommand()));
                    }
                    if (hasEnded(tablet)) {
                        return;
                    }
                }
            }
        }
        ends.values().removeIf(other -> tablet.range().encloses(other.keys()));
        long heldKeys = partsThatAre(CommitPart.State.HELD, tablet)
                .mapToLong(CommitPart::size)
                .sum();
        ends.put(tablet.id(), new End(tablet.id(), tablet.range(), tablet.lastEntry(), log, heldKeys));
        partsThatAre(CommitPart.State.COMMITTED, tablet).toList().forEach(part -> drain(tablet, part));
    }

    private static Stream<CommitPart> partsThatAre(CommitPart.State state, Tablet tablet) {
        return tablet.parts().all().stream().filter(part -> part.state() == state);
    }

    /** As the tablet's next entries would have. */
    private void drain(Tablet tablet, CommitPart part) {
        TabletCommand entry = TabletCommand.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .setCommits(TabletCommand.Commits.newBuilder()
                        .addDrains(part.id())
                        .setDrainTo(part.commitTimestamp())
                        .setDrainKeys(Integer.MAX_VALUE)
                        .setDrainBytes((int) ChangeWriter.BATCH_BYTES))
                .build();
        while (tablet.parts().get(part.id()) != null) {
            apply(tablet, tablet.appliedIndex() + 1, entry);
        }
    }

    private boolean hasEnded(Tablet tablet) {
        ended = ended || goal.endsAt(tablet) || heldBytes > goal.maxHeldBytes();
        return ended;
    }

    private void apply(Tablet tablet, long index, TabletCommand command) {
        tablet.absorption(command).map(Absorption::keys).ifPresent(this::makeRoom);
        Set<Key> unsure = prepare(command);
        List<Change> changes = new ArrayList<>();
        tablet.watch(changes::addAll);
        Tablet child =
                tablet.apply(index, command, GroupMembers::getDefaultInstance).child();
        for (Change change : changes) {
            copied.add(change.key());
            if (!command.hasCommits() || !stagedInDoubt.contains(change.key())) {
                doubtful.remove(change.key());
            }
        }
        stagedInDoubt.addAll(unsure);
        stagedInDoubt.removeIf(
                key -> tablet.range().contains(key) && tablet.parts().locking(key) == null);
        doubtful.addAll(unsure);
        wasEverUnsure |= !unsure.isEmpty();
        memory.write(batch -> batch.delete(ChangeLog.since(tableId, 0)));
        if (child != null) {
            replay(child);
        }
    }

    private void makeRoom(KeyRange keys) {
        absorbed.put(keys, true);
        doubtful.removeIf(keys::contains);
        memory.write(batch -> Rows.spans(tableId, keys, HashBand.ALL).forEach(batch::delete));
    }

    private boolean isOnlyStored(Key key) {
        return !copied.contains(key) && absorbed.get(key) == null;
    }

    /** Copies the rows that an entry names, and gives the keys whose mutations may not come out as they did. */
    private Set<Key> prepare(TabletCommand command) {
        Map<ByteString, KnownRow> known = new HashMap<>();
        for (KnownRow row : command.getKnownRowsList()) {
            known.put(row.getKey(), row);
            learn(row);
        }
        Set<Key> unsure = new HashSet<>();
        for (WriteRequest write : command.getWritesList()) {
            boolean mayHaveStopped = false;
            for (Mutation mutation : write.getMutationsList()) {
                Key key = Key.from(mutation.getKey());
                copy(key);
                boolean isInformed = known.containsKey(mutation.getKey()) && !Mutations.isPatch(mutation);
                boolean inDoubt = unsure.contains(key) || (doubtful.contains(key) && !isInformed);
                if (mayHaveStopped || (inDoubt && !Mutations.isBlind(mutation))) {
                    unsure.add(key);
                    mayHaveStopped = write.getOrder() == WriteRequest.Order.RISING_UNTIL_MISS;
                }
            }
            if (write.getStage().getWhole()) {
                List<Key> together = write.getMutationsList().stream()
                        .map(mutation -> Key.from(mutation.getKey()))
                        .toList();
                if (together.stream().anyMatch(unsure::contains)) {
                    unsure.addAll(together);
                }
            }
        }
        return unsure;
    }

    /** Takes a doubtful row from an entry whose leader has put all of it there. */
    private void learn(KnownRow known) {
        Key key = Key.from(known.getKey());
        copy(key);
        if ((known.getCommitTimestamp() == 0 || known.hasValue()) && doubtful.remove(key)) {
            StoredRow row = known.getCommitTimestamp() == 0
                    ? null
                    : new StoredRow(
                            key, known.getCommitTimestamp(), known.getValue().toByteArray());
            memory.write(batch -> Rows.write(batch, tableId, new Change(key, key.hash(), 0, null, row)));
        }
    }

    private void copy(Key key) {
        if (isOnlyStored(key)) {
            copied.add(key);
            byte[] place = Rows.locate(tableId, key, key.hash());
            try {
                byte[] stored = damaged.get(Space.ROWS, place);
                if (stored != null) {
                    heldBytes += stored.length;
                    memory.write(batch -> batch.put(Space.ROWS, place, stored));
                }
            } catch (StoreException damage) {
                doubtful.add(key);
            }
        }
    }

    /** Whether every write so far has come out as it once did. */
    boolean isCertain() {
        return !wasEverUnsure;
    }

    /** Whether the damaged store has a key's row as it is now, if the replay {@link #isCertain}. */
    boolean isUnchanged(Key key) {
        return isOnlyStored(key) || doubtful.contains(key);
    }

    /** The rows that are not {@link #isUnchanged}. */
    StoreReader changedRows() {
        return memory;
    }

    /** By id. */
    public List<End> ends() {
        return List.copyOf(ends.values());
    }

    /** Whether the tablets' records or staged rows cannot be read, so that no log was applied, or not all of one. */
    public boolean isStateDamaged() {
        return isStateDamaged;
    }

    /** How many of these keys are in doubt. */
    public long doubts(KeyRange keys) {
        return doubtful.stream().filter(keys::contains).count();
    }

    /** Gives the rows of these keys in no useful order, and returns the number of holes among them. */
    public int scan(KeyRange keys, boolean withDoubtful, Consumer<StoredRow> reader) {
        Predicate<Key> isWanted = key -> withDoubtful || !doubtful.contains(key);
        for (Span span : Rows.spans(tableId, keys, HashBand.ALL)) {
            try (StoreCursor rows = memory.cursor(span)) {
                for (; rows.valid(); rows.next()) {
                    Key key = Rows.keyOf(rows.key());
                    if (isWanted.test(key)) {
                        reader.accept(Rows.decode(key, rows.value()));
                    }
                }
            }
        }
        return ReadableRows.scan(damaged, tableId, keys, row -> {
            if (isOnlyStored(row.key())) {
                reader.accept(row);
            }
        });
    }
}
