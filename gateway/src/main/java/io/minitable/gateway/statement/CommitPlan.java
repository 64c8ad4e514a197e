package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.minitable.gateway.statement.CommitOrder.Action;
import io.minitable.gateway.statement.CommitOrder.Erase;
import io.minitable.gateway.statement.CommitOrder.Facts;
import io.minitable.gateway.statement.CommitOrder.Remove;
import io.minitable.gateway.statement.CommitOrder.Send;
import io.minitable.gateway.statement.CommitOrder.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns the steps of a whole block into actions, by the rules of {@link CommitOrder}. */
final class CommitPlan {
    private record Turn(Step step, Action action) {}

    private final Facts facts;

    /** Whether a round may have a row's copy, its delete and its replacement. */
    private final boolean hasMixedRounds;

    /** By table, its steps in their order. */
    private final Map<String, List<Step>> tables;

    private final Step last;
    private final List<Turn> turns = new ArrayList<>();

    /** The first round that has rows for the table of the last step, if they all wait for that step. */
    private long delayedSinceRound = Long.MAX_VALUE;

    CommitPlan(List<Step> steps, boolean hasMixedRounds, Facts facts) {
        this.hasMixedRounds = hasMixedRounds;
        this.facts = facts;
        this.tables = steps.stream().collect(Collectors.groupingBy(Step::table));
        this.last = Collections.max(steps, Comparator.comparingLong(Step::place));
    }

    List<Action> actions() {
        tables.values().forEach(this::addTurns);
        turns.sort(Comparator.comparingLong((Turn turn) -> turn.step().round())
                .thenComparing(turn -> turn.action() instanceof Remove)
                .thenComparing(turn -> turn.step().table().equals(last.table()))
                .thenComparing(turn -> hasMixedRounds && turn.step().removes())
                .thenComparingLong(turn -> requireNonNull(tables.get(turn.step().table()))
                        .getLast()
                        .place()));
        Map<String, Integer> lastCopies = new HashMap<>();
        int lastTurn = turns.stream().map(Turn::step).toList().indexOf(last);
        List<Action> actions = new ArrayList<>();
        Map<Integer, List<Action>> waiting = new HashMap<>();
        for (int i = 0; i < turns.size(); i++) {
            Step step = turns.get(i).step();
            int after = i;
            if (turns.get(i).action() instanceof Remove || facts.isEnded(step.table())) {
                after = Math.max(after, lastCopies.computeIfAbsent(step.table(), this::lastCopyOf));
                after = Math.max(after, step.round() >= delayedSinceRound ? lastTurn : i);
            }
            (after == i ? actions : waiting.computeIfAbsent(after, _ -> new ArrayList<>()))
                    .add(turns.get(i).action());
            actions.addAll(waiting.getOrDefault(i, List.of()));
        }
        return actions;
    }

    private void addTurns(List<Step> ofTable) {
        List<Step> writes = ofTable.stream().filter(Step::hasRows).toList();
        if (writes.isEmpty()) {
            turns.add(new Turn(ofTable.getLast(), new Erase(ofTable.getLast().table())));
        } else if (HeldDefinitions.isHeld(writes.getFirst().tableId())) {
            addFilling(writes);
        } else {
            for (Step step : writes) {
                turns.add(new Turn(step, new Send(step.tableId(), step.round())));
                if (step.removes()) {
                    turns.add(new Turn(step, new Remove(step.tableId(), step.round())));
                }
            }
        }
    }

    private void addFilling(List<Step> writes) {
        Step turn = writes.getFirst();
        if (!turn.equals(last)
                && writes.getLast().equals(last)
                && writes.stream().noneMatch(this::readsChangedTable)) {
            delayedSinceRound = turn.round();
            turn = last;
        }
        turns.add(new Turn(turn, new Send(turn.tableId(), CommitOrder.FILLING_ROUND)));
    }

    private boolean readsChangedTable(Step step) {
        return step.sources().stream().anyMatch(source -> !source.equals(step.table()) && tables.containsKey(source));
    }

    /** The last turn that may store copies of rows that a DELETE has returned from this table, or -1. */
    private int lastCopyOf(String table) {
        return IntStream.range(0, turns.size())
                .filter(i -> turns.get(i).action() instanceof Send send
                        && (turns.get(i).step().equals(last)
                                ? facts.getsCopies(send.tableId(), table)
                                : facts.mayGetCopies(send.tableId(), table)))
                .max()
                .orElse(-1);
    }
}
