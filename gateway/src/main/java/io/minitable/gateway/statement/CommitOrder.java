package io.minitable.gateway.statement;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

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
 *       that were unfinished when they were made.
 * </ul>
 */
public final class CommitOrder {
    /** One thing for the commit to do. */
    public sealed interface Action {}

    /** To send a table's writes of one round, but for those that remove a row. */
    public record Send(long tableId, long round) implements Action {}

    public record Erase(String table) implements Action {}

    /** Has all the rows of a table that the block has made or emptied. They are sent at the turn of the first. */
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
        private Step and(Step later) {
            return new Step(table, tableId, round, first, later.last, Set.copyOf(Sets.union(sources, later.sources)));
        }
    }

    /** The state at a savepoint. */
    record Mark(long round, int earlierSteps, List<Step> present) {}

    private final List<Step> earlierRounds = new ArrayList<>();

    /** By table id, with the latest last. */
    private final Map<Long, Step> present = new LinkedHashMap<>();

    private long round = FILLING_ROUND + 1;
    private long changes;

    void startRound() {
        earlierRounds.addAll(present.values());
        present.clear();
        round++;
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

    /**
     * @param written the ids of the tables whose writes are to be sent
     * @param ended the names of those that lose all their present rows
     * @param mayTakeRows whether the writes to the table with this id may hold what is erased from the one with this name, even if they
     *     came later
     */
    List<Action> actions(Set<Long> written, Set<String> ended, BiPredicate<Long, String> mayTakeRows) {
        startRound();
        Map<Send, Step> due = new LinkedHashMap<>();
        Map<String, Step> spans = new LinkedHashMap<>();
        for (Step step : earlierRounds) {
            if (step.tableId() == NO_ROWS ? ended.contains(step.table()) : written.contains(step.tableId())) {
                due.merge(new Send(step.tableId(), step.round()), step, Step::and);
                spans.merge(step.table(), step, Step::and);
            }
        }
        List<Step> tables = spans.values().stream()
                .sorted(Comparator.comparingLong(Step::last))
                .toList();
        return tables.isEmpty()
                ? List.of()
                : withErasures(withClosingTableBehind(due.values(), tables), tables, mayTakeRows);
    }

    /** A write that copies from a table which the block goes on to change does not wait. */
    private static List<Step> withClosingTableBehind(Iterable<Step> steps, List<Step> tables) {
        Step closing = tables.getLast();
        List<Step> others = tables.subList(0, tables.size() - 1);
        List<Step> ordered = new ArrayList<>();
        List<Step> waiting = new ArrayList<>();
        for (Step step : steps) {
            if (!step.table().equals(closing.table())) {
                ordered.add(step);
                continue;
            }
            waiting.add(step);
            if (others.stream().noneMatch(other -> other.first() < step.last() && step.first() < other.last())
                    || others.stream().map(Step::table).anyMatch(step.sources()::contains)) {
                ordered.addAll(waiting);
                waiting.clear();
            }
        }
        ordered.addAll(waiting);
        return ordered;
    }

    private List<Action> withErasures(List<Step> steps, List<Step> tables, BiPredicate<Long, String> mayTakeRows) {
        String closing = tables.getLast().table();
        List<Step> unplaced = new ArrayList<>(tables.reversed());
        List<Action> backwards = new ArrayList<>();
        for (Step step : steps.reversed()) {
            boolean hasRows = step.tableId() != NO_ROWS;
            List<Step> behind = unplaced.stream()
                    .filter(table -> table.table().equals(step.table())
                            || (step.first() < table.last() && !step.table().equals(closing))
                            || (hasRows && mayTakeRows.test(step.tableId(), table.table())))
                    .toList();
            unplaced.removeAll(behind);
            behind.forEach(table -> backwards.add(new Erase(table.table())));
            if (hasRows) {
                backwards.add(new Send(step.tableId(), step.round()));
            }
        }
        return backwards.reversed();
    }
}
