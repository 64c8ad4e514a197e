package io.minitable.workload.check;

import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Coverage;
import io.minitable.workload.history.Event.Outcome;
import io.minitable.workload.history.Event.Page;
import io.minitable.workload.history.Event.Seen;
import io.minitable.workload.history.Event.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of one key. Its state n is what the first n applied writes leave, so state 0 has no row.
 *
 * <p>A write of unknown outcome counts as applied once any read shows its row. Until then it may have been applied at
 * any time after its start, or never.
 */
final class KeyHistory {
    final String key;
    final long hash;
    final List<Write> applied = new ArrayList<>(1);
    final List<Write> unknown = new ArrayList<>(0);
    final List<Observation> observations = new ArrayList<>(0);

    /** A look at the source: a read, or a write that found no row. */
    record Observation(@Nullable Seen row, long start, long end) {}

    KeyHistory(String key) {
        this.key = key;
        this.hash = Coverage.hash(key);
    }

    synchronized void add(Write write) {
        switch (write.outcome()) {
            case APPLIED -> applied.add(write);
            case UNKNOWN -> unknown.add(write);
            case SKIPPED -> observations.add(new Observation(null, write.start(), write.end()));
            case FAILED -> {}
        }
    }

    synchronized void observe(Observation observation) {
        observations.add(observation);
    }

    /** Settles the unknown write that wrote this row, if one did. */
    synchronized void reveal(Seen row) {
        for (Write write : List.copyOf(unknown)) {
            if (row.page().equals(write.page())) {
                unknown.remove(write);
                applied.add(new Write(
                        key,
                        write.operation(),
                        write.page(),
                        Outcome.APPLIED,
                        row.timestamp(),
                        write.start(),
                        Long.MAX_VALUE));
            }
        }
    }

    /** To be called once all writes are in, and before any of the methods below. */
    void sort() {
        applied.sort(Comparator.comparingLong(Write::timestamp));
    }

    @Nullable
    Page pageIn(int state) {
        return state == 0 ? null : applied.get(state - 1).page();
    }

    /** The state after all the writes with timestamps up to this one. */
    int stateAt(long timestamp) {
        int low = 0;
        int high = applied.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (applied.get(middle).timestamp() <= timestamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The state that has exactly this row, or -1 if no write made it. */
    int stateOf(Seen row) {
        int state = stateAt(row.timestamp());
        return state > 0
                        && applied.get(state - 1).timestamp() == row.timestamp()
                        && Objects.equals(pageIn(state), row.page())
                ? state
                : -1;
    }

    /** Whether an unknown write that started by then could have removed the row, or else made one. */
    boolean mayHaveUnknown(boolean delete, long by) {
        return !unknown.isEmpty()
                && unknown.stream().anyMatch(write -> write.start() <= by && (write.page() == null) == delete);
    }

    /** Names the fault of showing one state, as from {@link #stateOf}, where another was due. */
    Fault faultOf(int shown, int due) {
        if (shown < 0) {
            return Fault.EXTRA_ROW;
        }
        if (shown > due) {
            return Fault.FUTURE_VERSION;
        }
        return pageIn(due) == null ? Fault.RESURRECTED_ROW : Fault.STALE_VERSION;
    }
}
