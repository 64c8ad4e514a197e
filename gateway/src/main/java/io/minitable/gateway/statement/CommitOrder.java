package io.minitable.gateway.statement;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The order in which a {@link HeldBlock}'s changes are sent. A commit can stop anywhere, so it follows the block's own order as far as it
 * can without a round trip for each statement. A copy is then stored before its original is erased, and a loader's checkpoint after the
 * work that it vouches for.
 *
 * <ul>
 *   <li>A table's first change starts a <em>round</em>. No later statement can read that table. Rounds go one after another, and in each,
 *       the tables go in the order of their last statements.
 *   <li>A table is <em>erased</em>, which is to send its deletes or to truncate or drop it, after all its own writes, and after those to
 *       other tables that came before its last statement.
 *   <li>The table of the block's last statement may hold a checkpoint that was moved again and again, so its writes wait for the tables
 *       that were unfinished when they were made, unless they may be copies of those.
 * </ul>
 */
public final class CommitOrder {
    /** One thing for the commit to do. */
    public sealed interface Action {}

    /** To send a table's writes of one round, but for those that remove a row. */
    public record Send(long tableId, long round) implements Action {}

    public record Erase(String table) implements Action {}

    /** Has all the rows of a table that the block has made or emptied. They are sent together. */
    public static final long FILLING_ROUND = 0;

    /** Stands for the table's id in a step that is a definition. */
    private static final long NO_ROWS = 0;

    /**
     * One table's changes of one round.
     *
     * @param first with {@code last}, their places among all the block's changes
     * @param sources the tables that their statements have queried
     */
    record Step(String table, long tableId, long round, long first, long last, Set<String> sources) {
        boolean hasRows() {
            return tableId != NO_ROWS;
        }

        Send send() {
            return new Send(tableId, round);
        }

        private Step and(Step later) {
            return new Step(table, tableId, round, first, later.last, Set.copyOf(Sets.union(sources, later.sources)));
        }
    }

    /** What the block knows of its tables. */
    interface Facts {
        /** Whether it loses all its present rows. */
        boolean isEnded(String table);

        boolean losesRows(String table);

        /** Whether the client has seen some of its rows. */
        boolean isQueried(String table);

        boolean getsNewRows(long tableId);

        /** Whether the writes to one may hold what is erased from the other, even if they came later. */
        boolean mayTakeRows(long tableId, String source);

        /** Whether they can wait for that all the same: no rival makes them miss, and rows that a DELETE returned have a copy elsewhere. */
        boolean canFollowErasure(long tableId, String source);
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

    boolean endsWith(long tableId) {
        return !present.isEmpty() && present.lastEntry().getKey() == tableId;
    }

    boolean isInPresentRound(long tableId) {
        return present.containsKey(tableId);
    }

    long roundOf(long tableId) {
        return HeldDefinitions.isHeld(tableId) ? FILLING_ROUND : round;
    }

    void addWrites(String table, long tableId, Set<String> sources) {
        changes++;
        var step = new Step(table, tableId, roundOf(tableId), changes, changes, Set.copyOf(sources));
        Step earlier = present.remove(tableId);
        present.put(tableId, earlier == null ? step : earlier.and(step));
    }

    void addDefinition(String table) {
        startRound();
        addWrites(table, NO_ROWS, Set.of());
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
        Map<Send, Step> due = new LinkedHashMap<>();
        Map<String, Step> spans = new LinkedHashMap<>();
        for (Step step : earlierRounds) {
            if (step.hasRows() ? written.contains(step.tableId()) : facts.isEnded(step.table())) {
                due.merge(step.send(), step, Step::and);
                spans.merge(step.table(), step, Step::and);
            }
        }
        return spans.isEmpty() ? List.of() : new CommitPlan(due.values(), spans.values(), facts).actions();
    }
}
