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
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns the steps of a whole block into actions, by the rules of {@link CommitOrder}. */
final class CommitPlan {
    private static final long NEVER = Long.MAX_VALUE;

    /** The order of the turns from the first erasure on whose rows a later write may hold. */
    private enum Phase {
        IN_ORDER,
        /** Writes that take the place of erased rows. */
        REPLACEMENTS,
        /** Those, from the first on that replaces returned rows. Each may be a copy of what the next erases, so none overtakes it. */
        LATE_REPLACEMENTS,
        ERASURES,
        CHECKPOINT
    }

    private record Turn(Step step, Action action) {}

    private final Facts facts;

    /** Whether a round may have a row's copy, its delete and its replacement. */
    private final boolean hasMixedRounds;

    /** By table, its steps in their order. */
    private final Map<String, List<Step>> tables;

    private final Step last;
    private final List<Turn> turns = new ArrayList<>();

    /** The tables that were read for writes that have been put off. Their own writes may overwrite what those have copied. */
    private final Set<String> copiedLate = new HashSet<>();

    /** The first round that has rows for the table of the last step, if they all wait for that step. */
    private long delayedSinceRound = NEVER;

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
        long sinceRound = turns.stream()
                .map(Turn::step)
                .filter(step -> facts.hasReturnedRows(step.table()) && (step.removes() || facts.isEnded(step.table())))
                .mapToLong(Step::round)
                .reduce(delayedSinceRound, Math::min);
        boolean endsWithCheckpoint =
                sinceRound != NEVER && delayedSinceRound == NEVER && last.hasRows() && facts.isNoCopy(last.tableId());
        Map<Phase, List<Action>> phases = new EnumMap<>(Phase.class);
        for (Turn turn : turns) {
            Phase phase = turn.step().round() < sinceRound
                    ? Phase.IN_ORDER
                    : phaseOf(turn, endsWithCheckpoint, phases.containsKey(Phase.LATE_REPLACEMENTS));
            phases.computeIfAbsent(phase, _ -> new ArrayList<>()).add(turn.action());
        }
        return phases.values().stream().flatMap(List::stream).toList();
    }

    private Phase phaseOf(Turn turn, boolean endsWithCheckpoint, boolean isLate) {
        Step step = turn.step();
        if (step.equals(last) && endsWithCheckpoint) {
            return Phase.CHECKPOINT;
        }
        if (!(turn.action() instanceof Send)) {
            return Phase.ERASURES;
        }
        if (step.equals(last) && delayedSinceRound != NEVER) {
            return Phase.IN_ORDER;
        }
        if (!facts.isEnded(step.table()) && !facts.replacesRows(step.tableId()) && !copiedLate.contains(step.table())) {
            return Phase.IN_ORDER;
        }
        requireNonNull(tables.get(step.table())).forEach(each -> copiedLate.addAll(each.sources()));
        return isLate || facts.hasReturnedRows(step.table()) ? Phase.LATE_REPLACEMENTS : Phase.REPLACEMENTS;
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
}
