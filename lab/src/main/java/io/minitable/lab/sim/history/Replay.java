package io.minitable.lab.sim.history;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.minitable.core.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A name has its meaning for an interval of the rows' own timestamps. So if all the writes and changes of definitions are replayed in the order
 * of their timestamps, each by the names that it gave, every read finds under its names just what the replay has there.
 *
 * <p>A write whose answer was lost counts once a read has shown it. Any other was overwritten or erased unseen, and makes no difference.
 */
public final class Replay {
    /** What comes first among the events of one timestamp. A block's rows bear the names from before its steps. */
    private enum Phase {
        WRITE,
        CHANGE,
        READ
    }

    private record Event(long timestamp, Phase phase, Consumer<NamedState> action) {}

    private record NamedWrite(String name, Key key, Attempt attempt) {}

    private record Use(String name, long tableId, long at, long beganNanos) {}

    /** A change of definitions. It is left out unless it is found to have been made. */
    public static final class Change {
        private final Consumer<NamedState> steps;
        private final List<Attempt> rows;
        private final boolean mayLag;
        private long start;
        private long returnedNanos = Long.MAX_VALUE;

        private Change(Consumer<NamedState> steps, List<Attempt> rows, boolean mayLag) {
            this.steps = steps;
            this.rows = rows;
            this.mayLag = mayLag;
        }

        public void madeAt(long timestamp) {
            start = timestamp;
        }

        public void returned(long nowNanos) {
            returnedNanos = nowNanos;
        }

        /** That of its rows, if it is known. Only otherwise is the catalog taken at its word. */
        private long timestamp() {
            return rows.stream()
                    .filter(row -> row.outcome == Attempt.Outcome.APPLIED)
                    .map(row -> row.timestamp)
                    .findFirst()
                    .orElse(start);
        }
    }

    private final List<NamedWrite> writes = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<Use> uses = new ArrayList<>();

    public void noteWrite(String name, Key key, Attempt put) {
        writes.add(new NamedWrite(name, key, put));
    }

    /**
     * Records a change that is about to be asked for.
     *
     * @param rows those that are committed with it
     * @param mayLag whether it stops no reads. One that begins before it has returned may then still find the old meanings.
     */
    public Change noteChange(Consumer<NamedState> steps, List<Attempt> rows, boolean mayLag) {
        changes.add(new Change(steps, rows, mayLag));
        return changes.getLast();
    }

    /** Records that a query has answered for the name with this table's rows at the timestamp. */
    public void noteUse(String name, long tableId, long at, long beganNanos) {
        uses.add(new Use(name, tableId, at, beganNanos));
    }

    /** Call it once all reads have been taken as proof of the writes that they show. It tells the counter of each comparison. */
    void check(List<SampleRead> reads, Consumer<String> counter) {
        List<Event> events = new ArrayList<>();
        writes.stream()
                .filter(write -> write.attempt.outcome == Attempt.Outcome.APPLIED)
                .forEach(write -> events.add(new Event(
                        write.attempt.timestamp,
                        Phase.WRITE,
                        state -> state.rowsOf(write.name).put(write.key, write.attempt.result()))));
        changes.stream()
                .filter(change -> change.timestamp() != 0)
                .forEach(change -> events.add(new Event(change.timestamp(), Phase.CHANGE, change.steps)));
        ListMultimap<Long, SampleRead> byTimestamp = Multimaps.index(reads, SampleRead::at);
        for (Use use : uses) {
            for (SampleRead read : byTimestamp.get(use.at)) {
                if (read.tableId() == use.tableId && !mayLag(use)) {
                    events.add(new Event(use.at, Phase.READ, state -> compare(use, read, state)));
                    counter.accept(use.name);
                }
            }
        }
        events.sort(Comparator.comparingLong(Event::timestamp).thenComparing(Event::phase));
        var state = new NamedState();
        events.forEach(event -> event.action.accept(state));
    }

    /** Whether the use came beside a change that stops no reads, and which it would have seen by its timestamp. */
    private boolean mayLag(Use use) {
        return changes.stream()
                .anyMatch(change -> change.mayLag
                        && change.start != 0
                        && change.start <= use.at
                        && use.beganNanos < change.returnedNanos);
    }

    private static void compare(Use use, SampleRead read, NamedState state) {
        Map<Key, List<Version>> expected = new TreeMap<>();
        state.rowsOf(use.name).forEach((key, version) -> {
            if (read.keys().contains(key)) {
                expected.put(key, List.of(version));
            }
        });
        if (!expected.equals(read.rows())) {
            throw new BrokenPromise("at %d, %s has %s by the replay, but %s answered for it with table %d: %s"
                    .formatted(use.at, use.name, expected, read.node(), use.tableId, read.rows()));
        }
    }
}
