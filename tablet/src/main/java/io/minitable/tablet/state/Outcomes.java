package io.minitable.tablet.state;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.core.Key;
import io.minitable.core.Micros;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.OutcomeRecord;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.Space;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the commits whose home key a tablet has. One that is stored never changes its kind or its timestamp, and stays until
 * every part has been told.
 *
 * <p>The <em>horizon</em> is the highest deadline of an outcome that was dropped. A commit with a deadline up to there and no record
 * is forgotten, and can never commit. Any other commit without a record has had no decision.
 *
 * <p>The bounds are constants, not settings: replicas that forgot different outcomes would diverge.
 */
public final class Outcomes {
    static final int MAX_TOLD = 32_768;

    /** So long after its deadline, a coordinator that is in doubt can still learn an outcome. */
    static final long KEEP_MICROS = 60 * Micros.PER_SECOND;

    static final CommitOutcome ABORTED =
            CommitOutcome.newBuilder().setKind(CommitOutcome.Kind.ABORTED).build();
    private static final CommitOutcome FORGOTTEN =
            CommitOutcome.newBuilder().setKind(CommitOutcome.Kind.FORGOTTEN).build();

    private final TreeMap<CommitId, OutcomeRecord> byId = new TreeMap<>(Parts.ORDER);
    private final TreeMap<CommitId, OutcomeRecord> untold = new TreeMap<>(Parts.ORDER);
    private final TreeSet<OutcomeRecord> told = new TreeSet<>(
            Comparator.comparingLong(OutcomeRecord::getDeadline).thenComparing(OutcomeRecord::getCommit, Parts.ORDER));
    private final Set<CommitId> unsaved = new TreeSet<>(Parts.ORDER);
    private long horizon;

    Outcomes(long horizon) {
        this.horizon = horizon;
    }

    static CommitOutcome committedAt(long timestamp) {
        return CommitOutcome.newBuilder()
                .setKind(CommitOutcome.Kind.COMMITTED)
                .setCommitTimestamp(timestamp)
                .build();
    }

    public @Nullable OutcomeRecord get(CommitId commit) {
        return byId.get(commit);
    }

    /** The commits of which some part may not have been told. It changes with the next entry. */
    public Collection<OutcomeRecord> untold() {
        return Collections.unmodifiableCollection(untold.values());
    }

    public int size() {
        return byId.size();
    }

    long horizon() {
        return horizon;
    }

    /** What they take in a message. */
    long bytes() {
        return byId.values().stream()
                .mapToLong(OutcomeRecord::getSerializedSize)
                .sum();
    }

    /** The outcome that stands at this time, or null if the commit can still be decided. */
    @Nullable
    CommitOutcome standing(CommitId commit, long deadline, long time) {
        OutcomeRecord record = byId.get(commit);
        if (record != null) {
            return record.getOutcome();
        }
        if (deadline <= horizon) {
            return FORGOTTEN;
        }
        return time >= deadline ? ABORTED : null;
    }

    /** Takes a record that is saved already. */
    void load(OutcomeRecord record) {
        checkState(byId.putIfAbsent(record.getCommit(), record) == null, "a commit was decided twice");
        if (record.getUntoldCount() > 0) {
            untold.put(record.getCommit(), record);
        } else {
            told.add(record);
        }
    }

    void add(OutcomeRecord record) {
        load(Formats.copy(OutcomeRecord.parser(), record));
        unsaved.add(record.getCommit());
    }

    void noteAllTold(CommitId commit) {
        OutcomeRecord record = untold.get(commit);
        if (record != null) {
            remove(record);
            add(record.toBuilder().clearUntold().build());
        }
    }

    private void remove(OutcomeRecord record) {
        byId.remove(record.getCommit());
        untold.remove(record.getCommit());
        told.remove(record);
        unsaved.add(record.getCommit());
    }

    /** Removes those whose home keys are from this one on, and returns them, none of them saved. */
    Outcomes cutAt(Key key) {
        Outcomes upper = new Outcomes(horizon);
        for (OutcomeRecord record : List.copyOf(byId.values())) {
            if (Key.from(record.getHomeKey()).compareTo(key) >= 0) {
                remove(record);
                upper.add(record);
            }
        }
        return upper;
    }

    void absorb(Outcomes right) {
        horizon = Math.max(horizon, right.horizon);
        // Only a coordinator that has named two homes leaves a record on both sides.
        right.byId.values().stream()
                .filter(record -> !byId.containsKey(record.getCommit()))
                .forEach(this::add);
    }

    boolean hasExpired(long time) {
        return !told.isEmpty() && told.first().getDeadline() < time - KEEP_MICROS;
    }

    /** Forgets those that are past a bound. */
    void expire(long time) {
        while (told.size() > MAX_TOLD || hasExpired(time)) {
            horizon = Math.max(horizon, told.first().getDeadline());
            remove(told.first());
        }
    }

    boolean hasUnsaved() {
        return !unsaved.isEmpty();
    }

    void save(Batch batch, long tabletId) {
        for (CommitId commit : unsaved) {
            OutcomeRecord record = byId.get(commit);
            if (record == null) {
                batch.delete(Space.STATE, StateKeys.outcome(tabletId, commit));
            } else {
                batch.put(Space.STATE, StateKeys.outcome(tabletId, commit), record.toByteArray());
            }
        }
        unsaved.clear();
    }
}
