package io.minitable.lab.sim.history;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Sample;
import java.util.List;
import java.util.Map;

/**
 * A replica's rows for some keys and a sample, at a timestamp. A key has several versions only by a fault.
 *
 * @param lacksValues whether its shard leaves the column of the values out
 */
public record SampleRead(
        String node,
        long tableId,
        KeyRange keys,
        Sample sample,
        long at,
        long answeredNanos,
        Map<Key, List<Version>> rows,
        boolean lacksValues) {}
