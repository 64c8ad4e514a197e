package io.minitable.sample.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.minitable.sample.block.Bitmaps;
import io.minitable.sample.block.Block;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sample.block.Slice;
import io.minitable.sql.tree.Scalar.Variable;
import org.jspecify.annotations.Nullable;

/**
 * Finds the few rows at the edge of a window in blocks whose times are in no order, where the bounds rule out no block. An
 * index is made when a block's edge is first wanted, takes two bytes a row, and serves every panel. Any thread may use this.
 */
final class TimeIndexes {
    private static final int BUCKET_BITS = 12;

    /** A shorter block is scanned, and so is an edge that has more than this share of a block's rows. */
    private static final int MIN_ROWS = 4096;

    private static final int MAX_SHARE = 16;

    private final Cache<Place, Index> indexes;

    private record Place(long blockId, Variable column) {}

    /** A block's rows in order of their times' buckets, which divide its range evenly. */
    private static final class Index {
        private final long min;
        private final int shift;
        private final char[] starts = new char[(1 << BUCKET_BITS) + 2];
        private final char[] rows;

        Index(IntegerColumn times) {
            min = times.min();
            shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(times.max() - min) - BUCKET_BITS);
            rows = new char[times.rowCount()];
            long[] values = new long[rows.length];
            times.read(0, values.length, values);
            for (int row = 0; row < rows.length; row++) {
                starts[bucket(values[row]) + 2]++;
            }
            for (int bucket = 1; bucket < starts.length; bucket++) {
                starts[bucket] = (char) (starts[bucket] + starts[bucket - 1]);
            }
            for (int row = 0; row < rows.length; row++) {
                rows[starts[bucket(values[row]) + 1]++] = (char) row;
            }
        }

        int bucket(long time) {
            return (int) ((time - min) >>> shift);
        }
    }

    TimeIndexes(long maxBytes) {
        this.indexes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(GroupCache.IDLE_LIMIT)
                .maximumWeight(maxBytes)
                .<Place, Index>weigher((_, index) -> Character.BYTES * (index.starts.length + index.rows.length))
                .build();
    }

    /** Some rows of a slice, among which are all that have one of these times; null if none has. */
    @Nullable
    Slice narrow(Slice slice, Variable column, ValueSet edge) {
        Block block = slice.block();
        var times = (IntegerColumn) Frame.stored(block, column);
        ValueSet present = edge.within(times.min(), times.max());
        if (present.isEmpty() || block.rowCount() < MIN_ROWS) {
            return present.isEmpty() ? null : slice;
        }
        double span = (double) times.max() - (double) times.min();
        for (int run = 0; run < present.runs(); run++) {
            if (MAX_SHARE * ((double) present.last(run) - (double) present.first(run)) >= span) {
                return slice;
            }
        }
        Index index = indexes.get(new Place(block.id(), column), _ -> new Index(times));
        long[] found = null;
        for (int run = 0; run < present.runs(); run++) {
            int from = index.starts[index.bucket(present.first(run))];
            int to = index.starts[index.bucket(present.last(run)) + 1];
            if (MAX_SHARE * (to - from) > block.rowCount()) {
                return slice;
            }
            for (int i = from; i < to; i++) {
                long time = times.get(index.rows[i]);
                if (present.first(run) <= time && time <= present.last(run)) {
                    found = found == null ? Bitmaps.none(block.rowCount()) : found;
                    Bitmaps.set(found, index.rows[i]);
                }
            }
        }
        return found == null ? null : among(slice, found);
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
