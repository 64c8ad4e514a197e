package io.minitable.workload.check;

import io.minitable.workload.check.KeyHistory.Observation;
import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Event.Operation;
import io.minitable.workload.history.Event.Seen;
import io.minitable.workload.history.Event.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Promise 1, for one key: its writes and reads are linearizable in the order of its commit timestamps, so no
 * acknowledged write is lost. Operations are taken by their start, and each is given the earliest state that those
 * which had ended by then allow.
 */
final class SourceCheck {
    private final KeyHistory history;
    private final Verdict verdict;

    /** A write that made the state {@code made}, or else, with {@code made} 0, a look at the row. */
    private record Step(
            long start, long end, int made, @Nullable Seen row) {}

    private record Ended(long end, int state) {}

    SourceCheck(KeyHistory history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
    }

    void run() {
        List<Step> steps = new ArrayList<>();
        for (int state = 1; state <= history.applied.size(); state++) {
            Write write = history.applied.get(state - 1);
            steps.add(new Step(write.start(), write.end(), state, null));
            checkAgainstPrevious(write, state);
        }
        for (Observation look : history.observations) {
            steps.add(new Step(look.start(), look.end(), 0, look.row()));
        }
        steps.sort(Comparator.comparingLong(Step::start));

        PriorityQueue<Ended> running = new PriorityQueue<>(Comparator.comparingLong(Ended::end));
        int reached = 0;
        for (Step step : steps) {
            while (!running.isEmpty() && running.element().end < step.start) {
                reached = Math.max(reached, running.remove().state);
            }
            running.add(new Ended(step.end, place(step, reached)));
        }
    }

    private void checkAgainstPrevious(Write write, int state) {
        if (state > 1 && history.applied.get(state - 2).timestamp() == write.timestamp()) {
            verdict.report(Fault.WRITES_OUT_OF_ORDER, "%s shares its timestamp with another write", write);
        }
        if (write.operation() != Operation.PUT
                && history.pageIn(state - 1) == null
                && !history.mayHaveUnknown(false, write.end())) {
            verdict.report(Fault.WRONG_WRITE_OUTCOME, "%s was applied, but there was no row", write);
        }
    }

    private int place(Step step, int reached) {
        if (step.made > 0) {
            if (step.made <= reached) {
                verdict.report(
                        Fault.WRITES_OUT_OF_ORDER,
                        "%s started after %s had been seen",
                        history.applied.get(step.made - 1),
                        history.applied.get(reached - 1));
            }
            return step.made;
        }
        return step.row == null ? placeAbsence(step, reached) : placeRow(step, step.row, reached);
    }

    private int placeRow(Step step, Seen row, int reached) {
        int state = history.stateOf(row);
        if (state < reached || (state > 0 && history.applied.get(state - 1).start() > step.end)) {
            verdict.report(history.faultOf(state, reached), "at %d the source returned %s", step.start, row);
            return reached;
        }
        return state;
    }

    private int placeAbsence(Step step, int reached) {
        if (history.mayHaveUnknown(true, step.end)) {
            return reached;
        }
        for (int state = reached; state <= history.applied.size(); state++) {
            if (state > reached && history.applied.get(state - 1).start() > step.end) {
                break;
            }
            if (history.pageIn(state) == null) {
                return state;
            }
        }
        verdict.report(Fault.MISSING_ROW, "at %d the source had lost %s", step.start, history.applied.get(reached - 1));
        return reached;
    }
}
