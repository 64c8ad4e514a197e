package io.minitable.vector.block;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.KeyRange;
import io.minitable.vector.parallel.Workers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Computes the <i>digest</i> of some columns of a view's rows: the sum of the {@linkplain CellHashes hashes} of their cells. Replicas with
 * the same rows have the same digest, and the digests of two ranges of keys add up to that of both. A row that is missing, extra or
 * different changes it, except by a collision of 64 bits, or of the CRC-32 of a string.
 *
 * <p>It is taken from the blocks that the view reads, so it also shows a row that went wrong after it had arrived. A column of a block is
 * read once. After that a digest costs an addition for each change since its timestamp. Any thread may use it.
 */
public final class RowDigests {
    /** The hashes of all the rows of the few blocks that lie only partly within a view: at the ends of its keys, and in its last minutes. */
    private final Cache<BlockColumnId, long[]> rowHashes;

    /** A column of the rows whose unsigned {@link Block#HASH} is at most {@code lastHash}. */
    record Column(int id, long lastHash) {
        static final long ALL_HASHES = -1;
    }

    private record BlockColumnId(long blockId, Column column) {}

    public RowDigests(long cacheBytes) {
        this.rowHashes = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(cacheBytes)
                .weigher((BlockColumnId _, long[] hashes) -> 100 + Long.BYTES * hashes.length)
                .expireAfterAccess(Duration.ofMinutes(1))
                .build();
    }

    /** As of a timestamp whose rows the view's blocks have, which may be earlier or later than its own. */
    public long of(ShardView view, List<Integer> columnIds, long at, Workers workers) {
        long digest = 0;
        List<LongSupplier> cold = new ArrayList<>();
        KeyRange keys = view.scope().keys();
        for (BandBlocks band : view.bands()) {
            long lastHash = view.cutsHashesOf(band) ? view.scope().lastHash() : Column.ALL_HASHES;
            List<Column> columns =
                    columnIds.stream().map(id -> new Column(id, lastHash)).toList();
            for (BandBlocks.Entry entry : band.entries()) {
                Block block = entry.block();
                if (block.lastCommit() <= at && keys.contains(block.firstKey()) && keys.contains(block.lastKey())) {
                    for (Column column : columns) {
                        BlockDigest sums = block.digest(column);
                        if (sums.isCold() && block.rowCount() > Block.FENCE_ROWS) {
                            cold.add(() -> sums.at(entry.visibility(), at));
                        } else {
                            digest += sums.at(entry.visibility(), at);
                        }
                    }
                } else if (block.firstCommit() <= at && block.mayHold(keys)) {
                    digest += sumOver(block, Bitmaps.rows(view.rowsAt(at, band, entry)), columns);
                }
            }
        }
        return cold.isEmpty()
                ? digest
                : workers.map(cold, LongSupplier::getAsLong).stream().reduce(digest, Long::sum);
    }

    private long sumOver(Block block, int[] rows, List<Column> columns) {
        long sum = 0;
        for (Column column : columns) {
            var id = new BlockColumnId(block.id(), column);
            long[] hashes = rowHashes.getIfPresent(id);
            if (hashes == null && rows.length < block.rowCount() / 16) {
                sum += BlockDigest.sumOf(CellHashes.of(block, column, rows));
                continue;
            } else if (hashes == null) {
                hashes = CellHashes.of(block, column, Bitmaps.rows(Bitmaps.all(block.rowCount())));
                rowHashes.put(id, hashes);
            }
            for (int row : rows) {
                sum += hashes[row];
            }
        }
        return sum;
    }
}
