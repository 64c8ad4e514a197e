package io.minitable.sample.memory;

import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A band's base, the changes since, and the frontiers of its last checkpoint. */
record MemoryBand(MemoryBase base, List<RowChange> changes, KeyRangeMap<Long> savedFrontiers) {
    MemoryBand copy(KeyRangeMap<Long> frontiers) {
        return new MemoryBand(base.copy(), new ArrayList<>(changes), frontiers);
    }

    static SortedMap<Long, MemoryBand> copies(SortedMap<Long, MemoryBand> bands) {
        SortedMap<Long, MemoryBand> copies = new TreeMap<>(bands);
        copies.replaceAll((_, band) -> band.copy(band.savedFrontiers));
        return copies;
    }
}
