package io.minitable.control;

import io.minitable.core.Rate;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.protocol.TableWatermark;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;

/**
 * How far one sample is from being readable.
 *
 * @param fraction that of its slowest band, from 0 to 1
 */
public record SampleProgress(boolean ready, double fraction) {
    public static SampleProgress of(Catalog.Table table, Rate rate, TableSampleStatus status) {
        TableWatermark watermark = status.getWatermark();
        if (watermark.hasReady() && Messages.band(watermark.getReady()).encloses(rate.hashes())) {
            return new SampleProgress(true, 1);
        }
        double fraction = table.descriptor().getBandsList().stream()
                .filter(band -> Messages.band(band.getHashes()).overlaps(rate.hashes()))
                .mapToDouble(band -> band.getReady() ? 1 : status.getProgressOrDefault(band.getId(), 0))
                .min()
                .orElse(0);
        return new SampleProgress(false, fraction);
    }
}
