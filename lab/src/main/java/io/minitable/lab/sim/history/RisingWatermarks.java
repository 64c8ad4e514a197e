package io.minitable.lab.sim.history;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A read that starts after another has returned gets the same watermark or a later one, through any gateway. */
final class RisingWatermarks {
    private RisingWatermarks() {}

    /** The reads are of one table, in the order of their answers. */
    static void check(List<WatermarkRead> reads) {
        NavigableMap<Long, Long> highestByNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, Long.MIN_VALUE));
        long latestForce = 0;
        for (WatermarkRead read : reads) {
            // Controllers that a force has given up cannot know it, nor can a gateway that is cut off with them.
            if (read.forcedAt() < latestForce) {
                continue;
            }
            latestForce = read.forcedAt();
            long earlier =
                    highestByNanos.lowerEntry(read.interval().invokedNanos()).getValue();
            if (read.watermark() < earlier) {
                throw new BrokenPromise("the watermark went back from " + earlier + " to " + read);
            }
            highestByNanos.put(
                    read.interval().answeredNanos(),
                    Math.max(read.watermark(), highestByNanos.lastEntry().getValue()));
        }
    }
}
