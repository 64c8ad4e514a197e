package io.minitable.vector.scan;

import io.minitable.vector.block.Block;

/** Where one thread puts the rows that have passed a fragment's filter and steps. */
interface Sink {
    /** Takes some rows, and says whether it will read their frame again later. */
    boolean accept(Selection rows);

    /** A condition on a block's rows that those which can still matter meet. */
    default Condition demand(Block block) {
        return Condition.ALWAYS;
    }

    /** The memory that it holds. */
    long sizeBytes();
}
