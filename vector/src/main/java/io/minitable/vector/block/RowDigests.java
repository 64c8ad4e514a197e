package io.minitable.vector.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.minitable.core.KeyRange;
import io.minitable.vector.heap.Claimant;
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
 * read once. After that a digest costs a search in each block, and a subtraction for each of its columns. Any thread may use it.
 */
public final class RowDigests {
    /** A block with more rows is worth a thread, and worth keeping sums for a range of its keys. */
    private static final int MANY_ROWS = 4096;

    /** The hashes of all the rows of the short blocks that were written around a timestamp, or lie partly outside the keys. */
    private final Cache<Cells, long[]> rowHashes;

    /** Of the long blocks that were written around a timestamp, the sums after each period of their {@link CommitOrder}. */
    private final Cache<KeptCells, long[]> laterSums;

    /** Of the long blocks that lie partly outside a view's keys. Those of the others are kept with the block. */
    private final Cache<Rows, BlockDigests> ofRanges;

    /** A column of the rows whose unsigned {@link Block#HASH} is at most {@code lastHash}. */
    record Column(int id, long lastHash) {
        static final long ALL_HASHES = -1;
    }

    private record Cells(long blockId, Column column) {}

    private record Rows(long blockId, long lastHash, KeyRange keys) {}

    private record KeptCells(Rows rows, int columnId, Object kept) {}

    public RowDigests(long cacheBytes) {
        this.rowHashes = newCache(cacheBytes / 2, 100);
        this.laterSums = newCache(cacheBytes / 2, 100 + Block.MAX_ROWS / Byte.SIZE);
        this.ofRanges = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(cacheBytes / BlockDigests.TYPICAL_BYTES)
                .expireAfterAccess(Duration.ofMinutes(5))
                .build();
    }

    private static <K> Cache<K, long[]> newCache(long maxBytes, int keyBytes) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((K _, long[] numbers) -> keyBytes + Long.BYTES * numbers.length)
                .expireAfterAccess(Duration.ofMinutes(1))
                .build();
    }

    /** Whether {@link #prepare} would spare queries much. */
    public static boolean isUnprepared(Block block) {
        return block.rowCount() > Block.MAX_ROWS / 4 && !block.isDigested();
    }

    /** Reads all the columns of a block, so that no query has to read one for its digest alone. */
    public static void prepare(Block block, Visibility visibility) {
        BlockDigests digests = block.digests(Column.ALL_HASHES);
        for (int id = Block.KEY_HASH; id < block.storedColumns(); id++) {
            int[] column = {id};
            long _ = digests.isCold(column) ? digests.notDeadAt(0, visibility.withoutDeaths(), column) : 0;
        }
        block.noteDigested();
    }

    /** Hashes the rows that have died in a long block, or that a fold has dropped, so that the next query need not. */
    public static void keepUp(Block block, Visibility visibility, int[] columnIds) {
        if (block.rowCount() > MANY_ROWS) {
            block.digests(Column.ALL_HASHES).keepUp(visibility, columnIds);
        }
    }

    /** As of a timestamp whose rows the view's blocks have, which may be earlier or later than its own. */
    public long of(ShardView view, List<Integer> columnIds, long at, Workers workers) {
        int[] columns = Ints.toArray(columnIds);
        long digest = 0;
        List<LongSupplier> cold = new ArrayList<>();
        KeyRange keys = view.scope().keys();
        view.bands().stream()
                .flatMap(band -> band.entries().stream().limit(1))
                .findFirst()
                .ifPresent(entry -> entry.block().shard().noteDigested(columns));
        for (BandBlocks band : view.bands()) {
            long lastHash = view.cutsHashesOf(band) ? view.scope().lastHash() : Column.ALL_HASHES;
            for (BandBlocks.Entry entry : band.entries()) {
                Block block = entry.block();
                boolean isInside = block.isWithin(keys);
                if (block.firstCommit() > at || (!isInside && !block.mayHold(keys))) {
                    continue;
                }
                boolean isLong = block.rowCount() > MANY_ROWS;
                if (!isLong && (block.lastCommit() > at || !isInside)) {
                    digest += sumOver(block, Bitmaps.rows(view.rowsAt(at, band, entry)), columns, lastHash);
                    continue;
                }
                BlockDigests sums = isInside
                        ? block.digests(lastHash)
                        : ofRanges.get(
                                new Rows(block.id(), lastHash, keys), _ -> new BlockDigests(block, lastHash, keys));
                if (isLong && sums.isCold(columns)) {
                    cold.add(() -> sums.notDeadAt(at, entry.visibility(), columns));
                } else {
                    digest += sums.notDeadAt(at, entry.visibility(), columns);
                }
                if (block.lastCommit() > at) {
                    var rows = new Rows(block.id(), lastHash, isInside ? KeyRange.ALL : keys);
                    digest -= committedAfter(at, entry, rows, sums, columns);
                }
            }
        }
        return cold.isEmpty()
                ? digest
                : workers.map(cold, LongSupplier::getAsLong).stream().reduce(digest, Long::sum);
    }

    /** The sum over the kept rows of a long block that were committed after a timestamp. */
    private long committedAfter(long at, BandBlocks.Entry entry, Rows rows, BlockDigests digests, int[] columnIds) {
        Visibility visibility = entry.visibility();
        CommitOrder order = entry.block().commitOrder();
        int[] near = order.besides(at, true);
        long sum = 0;
        for (int columnId : columnIds) {
            long[] later = laterSums.get(
                    new KeptCells(rows, columnId, visibility.keptIdentity()),
                    _ -> Claimant.withoutWaiting(() ->
                            order.sumsAfterPeriods(digests.hashesOf(allRowsOf(entry.block()), columnId, visibility))));
            sum += later[order.periodOf(at)] + BlockDigests.sumOf(digests.hashesOf(near, columnId, visibility));
        }
        return sum;
    }

    private static int[] allRowsOf(Block block) {
        return Bitmaps.rows(Bitmaps.all(block.rowCount()));
    }

    private long sumOver(Block block, int[] rows, int[] columnIds, long lastHash) {
        long sum = 0;
        for (int columnId : columnIds) {
            var cells = new Cells(block.id(), new Column(columnId, lastHash));
            long[] hashes = rowHashes.getIfPresent(cells);
            if (hashes == null && rows.length <= block.rowCount() / 8) {
                sum += BlockDigests.sumOf(CellHashes.of(block, cells.column, rows));
                continue;
            } else if (hashes == null) {
                hashes = CellHashes.of(block, cells.column, allRowsOf(block));
                rowHashes.put(cells, hashes);
            }
            for (int row : rows) {
                sum += hashes[row];
            }
        }
        return sum;
    }
}
