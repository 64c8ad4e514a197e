package io.minitable.gateway.statement;

import io.minitable.gateway.statement.CommitOrder.Action;
import io.minitable.gateway.statement.CommitOrder.Erase;
import io.minitable.gateway.statement.CommitOrder.Facts;
import io.minitable.gateway.statement.CommitOrder.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns the steps of a whole block into actions, by the rules of {@link CommitOrder}. */
final class CommitPlan {
    private final Collection<Step> steps;
    private final Facts facts;

    /** Each table's steps as one, in the order of their last statements. */
    private final List<Step> tables;

    private final Step closing;
    private final Step last;

    /** By table, the rows that replace its old ones. Sending them is its erasure. */
    private final Map<String, Step> reloads = new HashMap<>();

    private final Set<Step> unerased;
    private final List<Action> backwards = new ArrayList<>();

    CommitPlan(Collection<Step> steps, Collection<Step> spans, Facts facts) {
        this.steps = steps;
        this.facts = facts;
        this.tables =
                spans.stream().sorted(Comparator.comparingLong(Step::last)).toList();
        this.closing = tables.getLast();
        this.last = Collections.max(steps, Comparator.comparingLong(Step::last));
        this.unerased = new LinkedHashSet<>(tables.reversed());
    }

    List<Action> actions() {
        steps.stream()
                .filter(step -> step.hasRows() && facts.isEnded(step.table()) && !readsChangedTable(step))
                .forEach(step -> reloads.put(step.table(), step));
        for (Step step : withClosingTableBehind().reversed()) {
            eraseBehind(step);
            if (step.hasRows() && !reloads.containsKey(step.table())) {
                backwards.add(step.send());
            }
        }
        return backwards.reversed();
    }

    private List<Step> withClosingTableBehind() {
        List<Step> others = tables.subList(0, tables.size() - 1);
        List<Step> ordered = new ArrayList<>();
        List<Step> waiting = new ArrayList<>();
        for (Step step : steps) {
            if (!isClosing(step)) {
                ordered.add(step);
                continue;
            }
            waiting.add(step);
            if (others.stream().noneMatch(other -> other.first() < step.last() && step.first() < other.last())
                    || readsChangedTable(step)
                    || others.stream().anyMatch(other -> precedesErasure(step, other))) {
                ordered.addAll(waiting);
                waiting.clear();
            }
        }
        ordered.addAll(waiting);
        return ordered;
    }

    /** Places the erasures that wait for this step, and for no later one. */
    private void eraseBehind(Step step) {
        List<Step> behind = unerased.stream()
                .filter(table -> table.table().equals(step.table())
                        || precedesErasure(step, table)
                        || overtakesErasure(step, table))
                .toList();
        for (Step table : behind) {
            if (unerased.remove(table)) {
                Step reload = reloads.get(table.table());
                if (reload != null) {
                    eraseBehind(reload);
                }
                backwards.add(reload == null ? new Erase(table.table()) : reload.send());
            }
        }
    }

    /** The closing table's new rows pass for copies if the client has read the other table, or came to this one first. */
    private boolean precedesErasure(Step step, Step table) {
        return step.first() < table.last()
                && (!isClosing(step)
                        || (step.hasRows()
                                && facts.losesRows(table.table())
                                && (facts.isQueried(table.table()) || closing.first() < table.first())
                                && facts.getsNewRows(step.tableId())));
    }

    /** If the last step may hold a table's rows, and yet follows their erasure, nothing else comes between the two. */
    private boolean overtakesErasure(Step step, Step table) {
        return step.equals(last)
                ? mayTakeRows(last, table) && !facts.canFollowErasure(last.tableId(), table.table())
                : mayTakeRows(step, table) || mayTakeRows(last, table);
    }

    private boolean mayTakeRows(Step step, Step table) {
        return step.hasRows() && facts.mayTakeRows(step.tableId(), table.table());
    }

    private boolean isClosing(Step step) {
        return step.table().equals(closing.table());
    }

    private boolean readsChangedTable(Step step) {
        return tables.stream()
                .map(Step::table)
                .anyMatch(other -> !other.equals(step.table()) && step.sources().contains(other));
    }
}
