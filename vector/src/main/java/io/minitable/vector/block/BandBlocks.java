package io.minitable.vector.block;

import io.minitable.core.HashBand;
import java.util.List;

/**
 * The blocks of a band at one moment of its store.
 *
 * @param origin differs for every band of this process, and for a band that was reopened, or dropped and added again
 * @param version rises with each change to the band
 * @param historyFrom the blocks show every change after this timestamp
 */
public record BandBlocks(long origin, long version, HashBand hashes, long historyFrom, List<Entry> entries) {
    public record Entry(Block block, Visibility visibility) {}
}
