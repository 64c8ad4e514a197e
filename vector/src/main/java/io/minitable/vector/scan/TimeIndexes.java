package io.minitable.vector.scan;

import com.google.common.base.Ticker;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a window, or the few at its edge, in blocks that their bounds do not rule out. An index takes
 * two bytes a row, or next to nothing where the times follow the keys, and serves every panel. Any thread may use this.
 */
final class TimeIndexes {

    /** A shorter block is scanned. */
    private static final int MIN_ROWS = 4096;

    /** So are this few blocks, as at the ends of a window on a log. */
    private static final int MIN_BLOCKS = 8;

    private final long maxBytes;
    private final ExpiringCache<Place, Finder> indexes;

    private record Place(long blockId, Variable column, long period) {}

    /** What is kept for one column of one block. */
    sealed interface Finder permits StretchBounds, TimeIndex {
        /** Keeps the rows whose time is in a set, and perhaps those that are NULL. {@code scanned} does that by reading them. */
        void keep(Selection rows, IntegerColumn times, ValueSet set, Condition scanned);

        int sizeBytes();
    }

    TimeIndexes(long maxBytes, CacheBudget budget, Ticker clock) {
        this.maxBytes = maxBytes;
        this.indexes = new ExpiringCache<>(maxBytes, Lifetime.OF_DERIVED, Finder::sizeBytes, budget, clock);
    }

    /** Whether a block has times on both sides of an end of a set, and is worth an index. */
    private static boolean straddles(Block block, IntegerColumn times, ValueSet set) {
        return block.rowCount() >= MIN_ROWS
                && times.max() - times.min() > 0
                && set.hasAny(times.min(), times.max())
                && !set.hasAll(times.min(), times.max());
    }

    private static IntegerColumn timesOf(Block block, Variable column) {
        return (IntegerColumn) Source.stored(block, column);
    }

    /** Whether indexes would spare enough, and would all stay in the cache beside those of other columns. Dates are as narrow as an index, and are scanned. */
    boolean pay(List<Slice> slices, Variable column, ValueSet set) {
        long blocks = slices.stream()
                .map(Slice::block)
                .filter(block -> timesOf(block, column).width() > Character.BYTES)
                .filter(block -> straddles(block, timesOf(block, column), set))
                .count();
        return blocks >= MIN_BLOCKS && blocks * Block.MAX_ROWS * Character.BYTES <= maxBytes / 2;
    }

    /** Whether every block has the expression as a column of whole numbers. */
    static boolean canIndex(Scalar value) {
        return Frame.isStored(value) && Domain.of(value) == Domain.INTEGER && !Limits.isWide(value.type());
    }

    /** Keeps the rows of a block whose time is in a set. With a period other than 0, the set has times modulo that. */
    Condition condition(Variable column, long period, ValueSet set) {
        Expression times = new ColumnValues(column);
        var scanned = new Membership(period == 0 ? times : new Division.Remainder(times, period), false, set);
        return new Condition() {
            @Override
            public boolean mayKeep(Block block) {
                return !set.isEmpty() && scanned.mayKeep(block);
            }

            @Override
            public void keep(Selection rows) {
                Block block = rows.frame().block();
                IntegerColumn stored = timesOf(block, column);
                boolean isWorthIndex = period == 0
                        ? straddles(block, stored, set)
                        : block.rowCount() >= MIN_ROWS && !set.hasAll(0, period - 1);
                Finder index = isWorthIndex ? indexOf(new Place(block.id(), column, period), stored) : null;
                if (index == null) {
                    scanned.keep(rows);
                } else {
                    index.keep(rows, stored, set, scanned);
                    rows.keepNulls(stored.nulls(), false);
                }
            }
        };
    }

    /** Null if there is no room. Making an index costs many scans of its block, so none is made only to push out another. */
    private @Nullable Finder indexOf(Place place, IntegerColumn times) {
        Finder known = indexes.find(place);
        return known != null || sizeBytes() > maxBytes - maxBytes / 16
                ? known
                : indexes.get(place, Lifetime.OF_DERIVED, () -> finderOf(times, place.period));
    }

    private static Finder finderOf(IntegerColumn times, long period) {
        StretchBounds bounds = period == 0 ? StretchBounds.of(times) : null;
        return bounds == null ? new TimeIndex(times, period) : bounds;
    }

    long sizeBytes() {
        return indexes.sizeBytes();
    }
}
