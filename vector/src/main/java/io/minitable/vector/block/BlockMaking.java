package io.minitable.vector.block;

import java.util.Arrays;
import java.util.concurrent.Semaphore;

/**
 * Bounds the blocks of long rows that all threads make at once. A block takes about three times its size while it is made, and defaults,
 * generated columns and dictionaries let that be far more than the rows that it is made from.
 */
final class BlockMaking {
    /** A sixteenth of the heap. A heavier block is made alone. */
    private static final int MAX_WEIGHT =
            Math.toIntExact(Runtime.getRuntime().maxMemory() / 16 / BlockWriter.WEIGHT_BYTES);

    /** A block whose rows weigh no more than this beyond their first kilobytes never waits. */
    private static final int LIGHT = 2 << 10;

    private static final Semaphore WEIGHT = new Semaphore(MAX_WEIGHT, true);

    private BlockMaking() {}

    /** Waits for room, and does the work that makes and stores a block of rows with these weights. */
    static void inTurn(long[] weights, Runnable work) {
        int weight = Math.clamp(Arrays.stream(weights).sum() - weights.length, 0, MAX_WEIGHT);
        if (weight <= LIGHT) {
            work.run();
            return;
        }
        WEIGHT.acquireUninterruptibly(weight);
        try {
            work.run();
        } finally {
            WEIGHT.release(weight);
        }
    }
}
