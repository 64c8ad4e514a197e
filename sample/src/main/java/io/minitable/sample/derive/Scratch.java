package io.minitable.sample.derive;

import io.minitable.sample.block.Block;
import io.minitable.sample.block.WrappedColumns;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.stream.IntStream;

/**
 * Memory for the columns of one block's scan. It is used again without being cleared, so a column of a few rows costs
 * only those rows. What is not released is left to the garbage collector.
 */
final class Scratch implements SegmentAllocator {
    private static final int MAX_IDLE_OF_A_SIZE = 64;

    /** A step can make any number of sources from one block. */
    private static final int MAX_TAKEN = 32;

    private static final long[] SIZES = IntStream.of(1, 2, 4, 8)
            .mapToLong(width -> WrappedColumns.sizeBytes(Block.MAX_ROWS, width))
            .toArray();

    private final Pool pool;
    private final List<MemorySegment> taken = new ArrayList<>();

    /** Any thread may use it. */
    static final class Pool {
        private final List<BlockingDeque<MemorySegment>> idle = IntStream.range(0, SIZES.length)
                .<BlockingDeque<MemorySegment>>mapToObj(_ -> new LinkedBlockingDeque<>(MAX_IDLE_OF_A_SIZE))
                .toList();
    }

    Scratch(Pool pool) {
        this.pool = pool;
    }

    private static int classOf(long bytes) {
        int sizeClass = 0;
        while (sizeClass < SIZES.length && SIZES[sizeClass] < bytes) {
            sizeClass++;
        }
        return sizeClass;
    }

    @Override
    public MemorySegment allocate(long bytes, long alignment) {
        int sizeClass = classOf(bytes);
        if (sizeClass == SIZES.length || taken.size() == MAX_TAKEN) {
            return Arena.ofAuto().allocate(bytes, alignment);
        }
        MemorySegment idle = pool.idle.get(sizeClass).pollFirst();
        taken.add(idle == null ? Arena.ofAuto().allocate(SIZES[sizeClass], Long.BYTES) : idle);
        return taken.getLast().asSlice(0, bytes);
    }

    void release() {
        for (MemorySegment segment : taken) {
            var _ = pool.idle.get(classOf(segment.byteSize())).offerFirst(segment);
        }
        taken.clear();
    }
}
