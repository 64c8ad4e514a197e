package io.minitable.vector.pair;

import io.minitable.vector.parallel.Workers;
import java.util.List;

/**
 * The pairs of one state on a shard: the pages that a scan found, and then how each refresh changed them. A gateway that has none is sent
 * them just as they lie here. They are added up again when the changes have grown to half of the rest.
 */
public final class PairLog {
    /** Less is not worth a pass. */
    private static final long MIN_LATER_BYTES = 32 << 10;

    private final boolean isWide;
    private PairPile all;

    /** Of the first pages, which have each pair once. */
    private long summedBytes;

    public PairLog(boolean isWide) {
        this.isWide = isWide;
        this.all = new PairPile(isWide);
    }

    /** Adds pages that have each pair once. */
    public void append(List<PairPage> changes) {
        boolean isFirst = all.pairCount() == 0;
        changes.forEach(all::add);
        summedBytes = isFirst ? all.sizeBytes() : summedBytes;
    }

    /** Adds up the pages, if the later ones have outgrown their share. */
    public void compact(Workers workers) {
        if (all.sizeBytes() - summedBytes > summedBytes / 2 + MIN_LATER_BYTES) {
            all = PairPile.of(isWide, all.summed(workers));
            summedBytes = all.sizeBytes();
        }
    }

    /** In the order in which they apply. */
    public List<PairPage> pages() {
        return all.pages().toList();
    }

    /** Each pair once. */
    public PairPile summed() {
        return all.sizeBytes() == summedBytes ? all : PairPile.of(isWide, all.summed(Workers.ALONE));
    }

    public long pairCount() {
        return all.pairCount();
    }

    public long sizeBytes() {
        return all.sizeBytes();
    }
}
