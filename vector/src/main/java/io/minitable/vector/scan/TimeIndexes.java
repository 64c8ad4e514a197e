package io.minitable.vector.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a window, or the few at its edge, in blocks whose times are in no order, where the bounds rule out no
 * block. An index takes two bytes a row, and serves every panel. Any thread may use this.
 */
final class TimeIndexes {

    /** A shorter block is scanned. */
    private static final int MIN_ROWS = 4096;

    /** So are this few blocks, as at the ends of a window on a log. */
    private static final int MIN_BLOCKS = 8;

    private final long maxBytes;
    private final Cache<Place, TimeIndex> indexes;

    private record Place(long blockId, Variable column) {}

    TimeIndexes(long maxBytes) {
        this.maxBytes = maxBytes;
        this.indexes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(GroupCache.IDLE_LIMIT)
                .maximumWeight(maxBytes)
                .<Place, TimeIndex>weigher((_, index) -> index.sizeBytes())
                .build();
    }

    /** Whether a block has times on both sides of an end of a set, and is worth an index. */
    private static boolean straddles(Block block, IntegerColumn times, ValueSet set) {
        return block.rowCount() >= MIN_ROWS
                && times.max() - times.min() > 0
                && set.hasAny(times.min(), times.max())
                && !set.hasAll(times.min(), times.max());
    }

    private static IntegerColumn timesOf(Block block, Variable column) {
        return (IntegerColumn) Frame.stored(block, column);
    }

    /** Whether indexes would spare enough, and would all stay in the cache beside those of other columns. */
    boolean pay(List<Slice> slices, Variable column, ValueSet set) {
        long blocks = slices.stream()
                .map(Slice::block)
                .filter(block -> straddles(block, timesOf(block, column), set))
                .count();
        return blocks >= MIN_BLOCKS && blocks * Block.MAX_ROWS * Character.BYTES <= maxBytes / 2;
    }

    /** A bitmap of the rows that have one of some times, or null if none has. */
    private long @Nullable [] rowsOf(Block block, Variable column, IntegerColumn times, ValueSet set) {
        long[] found = indexes.get(new Place(block.id(), column), _ -> new TimeIndex(times))
                .rowsOf(times, set.within(times.min(), times.max()));
        if (found != null) {
            times.nulls().removeFrom(found);
        }
        return found;
    }

    /** Some rows of a slice, among which are all that have one of these times; null if none has. */
    @Nullable
    Slice narrow(Slice slice, Variable column, ValueSet edge) {
        IntegerColumn times = timesOf(slice.block(), column);
        if (!straddles(slice.block(), times, edge)) {
            return edge.hasAny(times.min(), times.max()) ? slice : null;
        }
        long[] found = rowsOf(slice.block(), column, times, edge);
        return found == null ? null : among(slice, found);
    }

    /** Keeps the rows of a block that have one of some times, as {@code otherwise} does. */
    Condition condition(Variable column, ValueSet set, Condition otherwise) {
        return rows -> {
            Block block = rows.frame().block();
            IntegerColumn times = timesOf(block, column);
            if (straddles(block, times, set)) {
                rows.keepAmong(rowsOf(block, column, times, set));
            } else {
                otherwise.keep(rows);
            }
        };
    }

    private static Slice among(Slice slice, long[] allowed) {
        return new Slice(slice.block(), slice.maxRows(), () -> {
            long[] rows = slice.rows();
            for (int word = 0; word < rows.length; word++) {
                rows[word] &= allowed[word];
            }
            return rows;
        });
    }

    long sizeBytes() {
        return indexes.policy().eviction().orElseThrow().weightedSize().orElse(0);
    }
}
