package io.minitable.vector.scan;

import io.minitable.sql.fragment.Step;
import io.minitable.vector.block.Block;
import java.time.Duration;
import java.util.function.BiConsumer;

/**
 * Computes for one query what the executor has no kernel for. Several threads call it at once, each for its own blocks.
 * It, and its sources, may throw {@link Unsupported}.
 */
public interface Deriver {
    /** The block's rows, with its own columns and any expression of them. */
    Source source(Block block);

    /** Does some work, which a cancel meanwhile stops only if it has not ended within a grace period. */
    default void finishing(Duration grace, Runnable work) {
        work.run();
    }

    /**
     * Applies an unnest or a join to some rows of a source that this made.
     *
     * @param rows a bitmap, which may be changed and passed on
     * @param output takes each source that results, with a bitmap of its rows that it may change. Such a source has the
     *     input's variables and the step's. A join that repeats no row can keep the input's numbering
     */
    void apply(Step step, Source input, long[] rows, BiConsumer<Source, long[]> output);
}
