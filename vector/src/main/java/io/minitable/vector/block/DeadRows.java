package io.minitable.vector.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import io.minitable.vector.heap.Heap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps copies of the rows that have died in a shard's old blocks, in a few blocks of their own. A minute's deaths are about a hundred rows in each of
 * hundreds of blocks. Every repeated panel reads them, and would pay for each block, and a miss of the cache for each cell.
 *
 * <p>Time is cut into <i>spans</i> of a few lengths. The deaths of one that has passed never change, so its copy serves every later query. A column
 * is copied when it is first read. A copy is found only by a view that has the very blocks it was made from, so it says nothing that those do not.
 * Any thread may use it.
 */
public final class DeadRows {
    /** In microseconds, about 8 s, 1 s and an eighth. Each divides the one before it. */
    private static final List<Long> SPAN_LENGTHS = List.of(1L << 23, 1L << 20, 1L << 17);

    /** Deaths in fewer blocks are read where they lie. So are those of over one row in {@link #MIN_GAP}. */
    private static final int MIN_BLOCKS = 8;

    private static final int MIN_GAP = 16;

    /** Rows of a greater {@linkplain Block#weight weight} on average are not worth the memory. */
    private static final int MAX_ROW_WEIGHT = 2;

    /** About what the copies of a dead row take, in the columns that panels read. */
    private static final int TYPICAL_ROW_BYTES = 100;

    /** The spans of a longer time would be more blocks than they spare. */
    private static final int MAX_SPANS = 128;

    private final long maxBytes;
    private final Cache<Span, Copy> copies;

    /** The deaths after {@code from} and up to {@code to}, in the blocks whose visibilities have these {@linkplain Visibility#lineage lineages}. */
    private record Span(ImmutableLongArray sources, int columnCount, long from, long to) {}

    /** A block of dead rows, and when each of them died. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Piece(Block block, long[] deaths) {}

    private record Copy(List<Piece> pieces, AtomicLong sizeBytes) {}

    public DeadRows(long maxBytes) {
        this.maxBytes = maxBytes;
        this.copies = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((Span _, Copy copy) -> Ints.saturatedCast(copy.sizeBytes.get()))
                .expireAfterAccess(Duration.ofSeconds(30))
                .build();
    }

    /** Whether a block's deaths may be copied. No read is before its last commit, and it is seldom replaced. */
    static boolean isOld(Block block, BandBlocks band) {
        return block.lastCommit() <= band.historyFrom() && block.weight() <= (long) MAX_ROW_WEIGHT * block.rowCount();
    }

    /** Whether copies of these blocks' deaths are quicker to read than the blocks. */
    boolean pay(List<BandBlocks.Entry> old, long from, long to) {
        long rows = 0;
        long deaths = 0;
        int blocks = 0;
        for (BandBlocks.Entry entry : old) {
            rows += entry.visibility().keptCount();
            deaths += entry.visibility().deathCount();
            blocks += entry.visibility().latestDeath() > from ? 1 : 0;
        }
        return blocks >= MIN_BLOCKS
                && deaths * MIN_GAP <= rows
                && deaths * TYPICAL_ROW_BYTES <= maxBytes / 2
                && (to - from) / SPAN_LENGTHS.getFirst() <= MAX_SPANS;
    }

    /** The rows of some old blocks that died after {@code from} and up to {@code to}. The band must show every such death. */
    List<Slice> between(long from, long to, BandBlocks band, List<BandBlocks.Entry> old, int columnCount) {
        var lineages = ImmutableLongArray.builder(old.size());
        old.forEach(entry -> lineages.add(entry.visibility().lineage()));
        ImmutableLongArray sources = lineages.build();
        List<Slice> slices = new ArrayList<>();
        long reached = from;
        for (long length : SPAN_LENGTHS) {
            for (long end = (Math.floorDiv(reached, length) + 1) * length; end <= to; end += length) {
                // A fold may have taken a span's first deaths, which an older view would miss.
                var span = new Span(sources, columnCount, Math.max(end - length, band.historyFrom()), end);
                addAfter(reached, copies.get(span, _ -> copy(span, old)), slices);
                reached = end;
            }
        }
        addAfter(reached, copy(new Span(sources, columnCount, reached, to), old), slices);
        return slices;
    }

    private static void addAfter(long from, Copy copy, List<Slice> slices) {
        for (Piece piece : copy.pieces) {
            slices.add(new Slice(piece.block, piece.deaths.length, () -> {
                long[] rows = Bitmaps.none(piece.deaths.length);
                for (int row = 0; row < piece.deaths.length; row++) {
                    rows[row >>> 6] |= (piece.deaths[row] > from ? 1L : 0L) << row;
                }
                return rows;
            }));
        }
    }

    private Copy copy(Span span, List<BandBlocks.Entry> old) {
        var copy = new Copy(new ArrayList<>(), new AtomicLong((long) Long.BYTES * old.size()));
        List<GatheredRows.Part> parts = new ArrayList<>();
        long[] deaths = {};
        int count = 0;
        for (BandBlocks.Entry entry : old) {
            Visibility visibility = entry.visibility();
            int[] found = visibility.deathsBetween(span.from, span.to);
            if (count + found.length > Block.MAX_ROWS) {
                add(List.copyOf(parts), Heap.copyOf(deaths, count), span, copy);
                parts.clear();
                count = 0;
            }
            if (found.length > 0) {
                int[] rows = Heap.ints(found.length);
                Arrays.setAll(rows, i -> visibility.deadRow(found[i]));
                parts.add(new GatheredRows.Part(entry.block(), rows));
                deaths = Heap.ensureCapacity(deaths, count + found.length, count);
                for (int death : found) {
                    deaths[count++] = visibility.deathTime(death);
                }
            }
        }
        if (count > 0) {
            add(parts, Heap.copyOf(deaths, count), span, copy);
        }
        return copy;
    }

    private void add(List<GatheredRows.Part> parts, long[] deaths, Span span, Copy copy) {
        var rows = new GatheredRows(parts);
        Block block = parts.getFirst().block().sibling(rows.rowCount(), span.columnCount, columnId -> {
            BlockColumn column = rows.column(columnId);
            copy.sizeBytes.addAndGet(column.sizeBytes());
            copies.asMap().replace(span, copy, copy);
            return column;
        });
        copy.pieces.add(new Piece(block, deaths));
        copy.sizeBytes.addAndGet(50L * parts.size() + (long) (Long.BYTES + Integer.BYTES) * deaths.length);
    }

    public long sizeBytes() {
        return copies.policy().eviction().orElseThrow().weightedSize().orElse(0);
    }
}
