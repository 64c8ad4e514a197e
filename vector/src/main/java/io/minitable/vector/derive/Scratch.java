package io.minitable.vector.derive;

import io.minitable.vector.block.Block;
import io.minitable.vector.block.WrappedColumns;
import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.stream.IntStream;

/**
 * Memory for the columns of one block's scan. It is used again without being cleared, so a column of a few rows costs
 * only those rows. What is not released is left to the garbage collector.
 */
final class Scratch {
    private static final int MAX_IDLE_OF_A_SIZE = 32;

    /** A step can make any number of sources from one block. */
    private static final int MAX_TAKEN = 32;

    private static final int[] SIZES = IntStream.of(1, 2, 4, 8)
            .map(width -> WrappedColumns.sizeBytes(Block.MAX_ROWS, width))
            .toArray();

    private final Pool pool;
    private final List<byte[]> taken = new ArrayList<>();

    /** Any thread may use it. */
    static final class Pool {
        private final List<BlockingDeque<byte[]>> idle = IntStream.range(0, SIZES.length)
                .<BlockingDeque<byte[]>>mapToObj(_ -> new LinkedBlockingDeque<>(MAX_IDLE_OF_A_SIZE))
                .toList();
    }

    Scratch(Pool pool) {
        this.pool = pool;
    }

    private static int classOf(int bytes) {
        int sizeClass = 0;
        while (sizeClass < SIZES.length && SIZES[sizeClass] < bytes) {
            sizeClass++;
        }
        return sizeClass;
    }

    byte[] allocate(int bytes) {
        int sizeClass = classOf(bytes);
        if (sizeClass == SIZES.length || taken.size() == MAX_TAKEN) {
            return Heap.bytes(bytes);
        }
        byte[] idle = pool.idle.get(sizeClass).pollFirst();
        taken.add(idle == null ? Heap.bytes(SIZES[sizeClass]) : idle);
        return taken.getLast();
    }

    void release() {
        for (byte[] each : taken) {
            var _ = pool.idle.get(classOf(each.length)).offerFirst(each);
        }
        taken.clear();
    }
}
