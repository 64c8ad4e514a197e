package io.minitable.vector.standing;

import io.minitable.vector.scan.DenseCounts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The counts of one scope's whole numbers where they lie close together, as ids do: a byte for each number of some <i>tiles</i> of their
 * range, with no hashing. Shards send such numbers in order, which shows how full a tile would be before it is made.
 */
final class DenseValues {
    private static final int TILE_BITS = 12;

    /** A tile with so many values takes about as much memory as their slots in a hash table would. */
    private static final int MIN_TILE_VALUES = 128;

    private static final int TILE_OVERHEAD_BYTES = 150;

    private final Map<Long, DenseCounts> tiles = new HashMap<>();
    private long lastNumber = Long.MIN_VALUE;
    private @Nullable DenseCounts last;
    private long valueCount;
    private long sizeBytes;

    /** Once a value has been left to the hash table, no tile is made any more, since that one might belong in it. */
    private boolean isClosed;

    /** Whether the pairs from a place on are of one scope, and would fill its tiles. */
    static boolean startAt(CountedValues.Pairs pairs, int place) {
        int later = place + MIN_TILE_VALUES;
        if (later >= pairs.scopes().length) {
            return false;
        }
        long[] codes = pairs.codes();
        for (int i = later; i > place; i--) {
            if (pairs.scopes()[i] != pairs.scopes()[place] || (codes[i] - codes[place]) >>> TILE_BITS != 0) {
                return false;
            }
        }
        return true;
    }

    /** Adds to a value's count, and gives what that was before; or -1 if the value belongs in the hash table. */
    long add(long code, long more) {
        if (code >> TILE_BITS != lastNumber) {
            lastNumber = code >> TILE_BITS;
            last = tiles.computeIfAbsent(lastNumber, _ -> newTile());
        }
        if (last == null) {
            return -1;
        }
        int place = (int) code & ((1 << TILE_BITS) - 1);
        long before = last.get(place);
        sizeBytes -= last.sizeBytes();
        last.add(place, more);
        sizeBytes += last.sizeBytes();
        valueCount += Long.signum(before + more) - Long.signum(before);
        return before;
    }

    /** The first tile may have only the end of its range filled. */
    private @Nullable DenseCounts newTile() {
        isClosed |= valueCount < (tiles.size() - 1L) * MIN_TILE_VALUES / 2;
        if (isClosed) {
            return null;
        }
        var tile = new DenseCounts(1 << TILE_BITS);
        sizeBytes += TILE_OVERHEAD_BYTES + tile.sizeBytes();
        return tile;
    }

    long sizeBytes() {
        return sizeBytes;
    }
}
