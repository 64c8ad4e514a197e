package io.minitable.control.placement;

import java.time.Duration;

/**
 * Says when neighbours should merge. They must together be far below every reason to split, so that the two never take turns.
 *
 * @param patience how long each must have been small and cool
 */
public record MergePolicy(SplitPolicy splits, Duration patience) {
    private static final int SHARE_OF_A_SPLIT = 4;

    /** Whether a tablet, or two together, are small and cool enough. */
    public boolean isSlight(long bytes, double writesPerSecond) {
        return bytes <= splits.maxBytes() / SHARE_OF_A_SPLIT
                && writesPerSecond <= splits.maxWritesPerSecond() / SHARE_OF_A_SPLIT;
    }

    /** The right tablet's rows are copied, so it has to be smaller still. */
    public boolean isWorthCopying(long bytes) {
        return bytes <= splits.maxBytes() / (2 * SHARE_OF_A_SPLIT);
    }
}
