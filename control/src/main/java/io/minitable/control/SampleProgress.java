package io.minitable.control;

import io.minitable.core.Sample;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ReadyBands;

/**
 * How far one sample is from being readable.
 *
 * @param fraction that of its slowest band, from 0 to 1
 */
public record SampleProgress(boolean ready, double fraction) {
    public static SampleProgress of(Catalog.Table table, Sample sample, TableSampleStatus status) {
        if (new ReadyBands(status.getWatermark()).cover(sample)) {
            return new SampleProgress(true, 1);
        }
        double fraction = table.descriptor().getBandsList().stream()
                .filter(band -> Messages.band(band.getHashes()).overlaps(sample.hashes()))
                .mapToDouble(band -> band.getReady() ? 1 : status.getProgressOrDefault(band.getId(), 0))
                .min()
                .orElse(0);
        return new SampleProgress(false, fraction);
    }
}
