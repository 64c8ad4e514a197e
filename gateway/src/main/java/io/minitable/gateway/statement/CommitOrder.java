package io.minitable.gateway.statement;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The order in which a {@link HeldBlock}'s changes are sent. A commit can stop anywhere, so rows are erased in the block's own order: after
 * the writes that came before, which may be their copies, and before those to other tables that came later, which may be checkpoints.
 *
 * <ul>
 *   <li>Changes go in <em>rounds</em>, one after another. In each, the tables go in the order of their last statements in the block, and
 *       the deletes go last.
 *   <li>A write starts a round if it follows a delete, unless its table is alone in the round. So does a table's first change, since earlier statements may have
 *       copied what it overwrites. A TRUNCATE or a DROP has a round to itself.
 *   <li>A table that the block has made or emptied gets all its rows at once, at the turn of the first. If it has the last statement, they
 *       wait for that one, and the erasures in between wait for them.
 *   <li>Rows that a DELETE has returned can be copied only afterwards, and any later write may hold them. So from there on, all
 *       erasures wait for all writes. Only the last statements still follow, if their table is {@linkplain Facts#isNoCopy no copy}.
 * </ul>
 */
public final class CommitOrder {
    /** One thing for the commit to do. */
    public sealed interface Action {}

    /** To send a table's writes of one round, but for those that remove a row. */
    public record Send(long tableId, long round) implements Action {}

    /** To send those. */
    public record Remove(long tableId, long round) implements Action {}

    /** To truncate or drop a table that gets no new rows. */
    public record Erase(String table) implements Action {}

    /** Has all the rows of a table that the block has made or emptied. They are sent together. */
    public static final long FILLING_ROUND = 0;

    /** Each takes a spool and a round trip. After so many, a delete no longer ends its round, and only the last statements wait for it. */
    private static final int MAX_STEPS = 2_000;

    /** Stands for the table's id in a step that is a definition. */
    private static final long NO_ROWS = 0;

    /**
     * One table's changes of one round.
     *
     * @param place that of the last, among all the block's changes
     * @param sources the tables that their statements have queried
     */
    record Step(String table, long tableId, long round, long place, boolean removes, Set<String> sources) {
        boolean hasRows() {
            return tableId != NO_ROWS;
        }

        private Step and(Step later) {
            return new Step(
                    table,
                    tableId,
                    round,
                    later.place,
                    removes || later.removes,
                    Set.copyOf(Sets.union(sources, later.sources)));
        }
    }

    /** What the block knows of its tables. */
    interface Facts {
        /** Whether it loses all its present rows. */
        boolean isEnded(String table);

        /** Whether a DELETE has returned some of its rows. */
        boolean hasReturnedRows(String table);

        /** Whether it gets a row under a key that the block has deleted. */
        boolean replacesRows(long tableId);

        /** Whether, for each table with returned rows, this one gets fewer writes than that many, and the rest get that many new rows. */
        boolean isNoCopy(long tableId);
    }

    /** The state at a savepoint. */
    record Mark(long round, int earlierSteps, List<Step> present) {}

    private final List<Step> earlierRounds = new ArrayList<>();

    /** By table id, with the latest last. */
    private final SequencedMap<Long, Step> present = new LinkedHashMap<>();

    private long round = FILLING_ROUND + 1;
    private long changes;

    void startRound() {
        earlierRounds.addAll(present.values());
        present.clear();
        round++;
    }

    /**
     * Makes the next writes to a table wait for the others' deletes, and for the copies of its own deleted rows, which they may replace.
     *
     * @param removes whether they come in one batch with deletes
     */
    void followRemovals(long tableId, boolean removes) {
        if (earlierRounds.size() < MAX_STEPS
                && (removes || present.values().stream().anyMatch(Step::removes))
                && present.keySet().stream().anyMatch(other -> other != tableId)) {
            startRound();
        }
    }

    private boolean removesBeside(long tableId) {
        return present.values().stream().anyMatch(step -> step.removes() && step.tableId() != tableId);
    }

    boolean endsWith(long tableId) {
        return !present.isEmpty() && present.lastEntry().getKey() == tableId;
    }

    /** Whether the next writes to a table would be sent with its earlier ones, or ahead of another's deletes. */
    boolean wouldGoEarly(long tableId) {
        return present.containsKey(tableId) || removesBeside(tableId);
    }

    long roundOf(long tableId) {
        return HeldDefinitions.isHeld(tableId) ? FILLING_ROUND : round;
    }

    void addWrites(String table, long tableId, boolean removes, Set<String> sources) {
        var step = new Step(table, tableId, round, ++changes, removes, Set.copyOf(sources));
        Step earlier = present.remove(tableId);
        present.put(tableId, earlier == null ? step : earlier.and(step));
    }

    void addDefinition(String table) {
        startRound();
        addWrites(table, NO_ROWS, false, Set.of());
        startRound();
    }

    Mark mark() {
        return new Mark(round, earlierRounds.size(), List.copyOf(present.values()));
    }

    void rollBackTo(Mark mark) {
        earlierRounds.subList(mark.earlierSteps(), earlierRounds.size()).clear();
        present.clear();
        mark.present().forEach(step -> present.put(step.tableId(), step));
        round = mark.round();
    }

    /** @param written the ids of the tables whose writes are to be sent */
    List<Action> actions(Set<Long> written, Facts facts) {
        startRound();
        List<Step> due = earlierRounds.stream()
                .filter(step -> step.hasRows() ? written.contains(step.tableId()) : facts.isEnded(step.table()))
                .toList();
        return due.isEmpty() ? List.of() : new CommitPlan(due, earlierRounds.size() >= MAX_STEPS, facts).actions();
    }
}
