package io.minitable.rpc.cluster;

import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.protocol.ReadySites;
import io.minitable.protocol.TableWatermark;
import io.minitable.rpc.Messages;
import java.util.Optional;

/** Which of a table's samples can be read at its watermark, and how large they are. */
public record ReadyBands(TableWatermark table) {
    /** Whether no sample is ready, so that the watermark means nothing. */
    public boolean isEmpty() {
        return !table.hasReady() && table.getReadySitesCount() == 0;
    }

    public boolean cover(Sample sample) {
        return of(sample.by())
                .filter(ready -> Messages.band(ready.getHashes()).encloses(sample.hashes()))
                .isPresent();
    }

    /** The sample's share of the rows in its sampling's ready bands, or 0 if there are none. */
    public long approximateRows(Sample sample) {
        return of(sample.by())
                .map(ready -> (long) (ready.getRows()
                        * (((sample.rate().lastHash() >>> 1) + 1.0)
                                / ((ready.getHashes().getLast() >>> 1) + 1.0))))
                .orElse(0L);
    }

    private Optional<ReadySites> of(Sampling by) {
        if (by.isRows() && table.hasReady()) {
            return Optional.of(ReadySites.newBuilder()
                    .setHashes(table.getReady())
                    .setRows(table.getRows())
                    .build());
        }
        return table.getReadySitesList().stream()
                .filter(ready -> Messages.sampling(ready.getHashes().getBy()).equals(by))
                .findAny();
    }
}
