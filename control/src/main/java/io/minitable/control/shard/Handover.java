package io.minitable.control.shard;

import io.minitable.control.keeper.Reports;
import io.minitable.control.keeper.Span;
import io.minitable.core.Micros;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ShardDescriptor;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Judges whether a replica is ready to take over from others.
 *
 * @param readyBands the bands that can be read
 * @param unsampledChangedMicros as in the table's descriptor
 */
record Handover(
        Reports reports,
        List<BandDescriptor> readyBands,
        long watermark,
        long retentionMicros,
        long unsampledChangedMicros) {
    private static final long CURRENT_MICROS = Micros.PER_SECOND / 2;

    /**
     * Shards that have their new columns this soon after the change take over at once, and reads cannot go back across it. Later ones wait
     * for the retention, since nobody would expect a read to fail then.
     */
    private static final long QUICK_CHANGE_MICROS = 30 * Micros.PER_SECOND;

    /** In each sample it must be current, and reach back over the retention or else as far as any replica of the old shard does. */
    boolean canTakeOver(ShardDescriptor shard, NodeRef replica, ShardDescriptor old) {
        return readyBands.stream()
                .collect(Collectors.groupingBy(band -> band.getHashes().getBy()))
                .values()
                .stream()
                .allMatch(ofSampling -> IntStream.rangeClosed(1, ofSampling.size())
                        .allMatch(count -> canTakeOver(shard, replica, old, ofSampling.subList(0, count))));
    }

    private boolean canTakeOver(
            ShardDescriptor shard, NodeRef replica, ShardDescriptor old, List<BandDescriptor> bands) {
        long oldFloor =
                reports.spans(old, bands).stream().mapToLong(Span::floor).min().orElse(Long.MAX_VALUE);
        long retained = Math.max(watermark - retentionMicros, oldFloor);
        if (!shard.getUnsampledCells().equals(old.getUnsampledCells())) {
            retained = Math.max(
                    retained, Math.min(unsampledChangedMicros + QUICK_CHANGE_MICROS, watermark - CURRENT_MICROS));
        }
        long neededFloor = retained;
        return reports.span(shard, replica, bands)
                .filter(span -> span.floor() <= neededFloor && span.frontier() >= watermark - CURRENT_MICROS)
                .isPresent();
    }
}
