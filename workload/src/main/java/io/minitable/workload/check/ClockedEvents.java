package io.minitable.workload.check;

import io.minitable.workload.history.Event.Stamp;
import io.minitable.workload.history.Event.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * Sample reads and acknowledged writes whose times can be compared.
 *
 * @param marginMicros by how much two of the times may be off from each other; 0 within one process
 */
record ClockedEvents(List<Stamp> reads, List<Write> writes, long marginMicros) {
    ClockedEvents(long marginMicros) {
        this(new ArrayList<>(), new ArrayList<>(), marginMicros);
    }
}
