package io.minitable.vector.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
    /** A block with more rows is worth a thread, and worth keeping sums for a range of its keys. */
    private static final int MANY_ROWS = 4096;

    /** The hashes of all the rows of the few blocks that were written around a timestamp, or are short and lie partly outside the keys. */
    private final Cache<Cells, long[]> rowHashes;

    /** Of the long blocks that lie partly outside a view's keys. Those of the others are kept with the block. */
    private final Cache<Cells, BlockDigest> ofRanges;

    /** A column of the rows whose unsigned {@link Block#HASH} is at most {@code lastHash}. */
    record Column(int id, long lastHash) {
        static final long ALL_HASHES = -1;
    }

    private record Cells(long blockId, Column column, KeyRange keys) {}

    public RowDigests(long cacheBytes) {
        this.rowHashes = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((Cells _, long[] hashes) -> 100 + Long.BYTES * hashes.length)
                .expireAfterAccess(Duration.ofMinutes(1))
                .build();
        this.ofRanges = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(cacheBytes / BlockDigest.TYPICAL_BYTES)
                .expireAfterAccess(Duration.ofMinutes(5))
                .build();
    }

    /** Whether {@link #prepare} would spare queries much. */
    public static boolean isUnprepared(Block block) {
        return block.rowCount() > Block.MAX_ROWS / 4 && !block.isDigested();
    }

    /** Reads all the columns of a block, so that no query has to read one for its digest alone. */
    public static void prepare(Block block, Visibility visibility) {
        Visibility withoutDeaths = Visibility.of(visibility.kept());
        for (int id = Block.KEY_HASH; id < block.storedColumns(); id++) {
            BlockDigest sums = block.digest(new Column(id, Column.ALL_HASHES));
            long _ = sums.isCold() ? sums.at(withoutDeaths, 0) : 0;
        }
        block.noteDigested();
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
                if (block.firstCommit() > at || !block.mayHold(keys)) {
                    continue;
                }
                boolean isInside = keys.contains(block.firstKey()) && keys.contains(block.lastKey());
                boolean isLong = block.rowCount() > MANY_ROWS;
                if (block.lastCommit() > at || (!isInside && !isLong)) {
                    digest += sumOver(block, Bitmaps.rows(view.rowsAt(at, band, entry)), columns);
                    continue;
                }
                for (Column column : columns) {
                    BlockDigest sums = isInside
                            ? block.digest(column)
                            : ofRanges.get(
                                    new Cells(block.id(), column, keys), _ -> new BlockDigest(block, column, keys));
                    if (isLong && sums.isCold()) {
                        cold.add(() -> sums.at(entry.visibility(), at));
                    } else {
                        digest += sums.at(entry.visibility(), at);
                    }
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
            var cells = new Cells(block.id(), column, KeyRange.ALL);
            long[] hashes = rowHashes.getIfPresent(cells);
            if (hashes == null && rows.length <= block.rowCount() / 8) {
                sum += BlockDigest.sumOf(CellHashes.of(block, column, rows));
                continue;
            } else if (hashes == null) {
                hashes = CellHashes.of(block, column, Bitmaps.rows(Bitmaps.all(block.rowCount())));
                rowHashes.put(cells, hashes);
            }
            for (int row : rows) {
                sum += hashes[row];
            }
        }
        return sum;
    }
}
