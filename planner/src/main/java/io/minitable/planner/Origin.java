package io.minitable.planner;

import io.minitable.core.Rate;
import io.minitable.sql.rewrite.KeySelection;

/** Where the rows of a stored table come from. */
public sealed interface Origin {
    /**
     * The tablets.
     *
     * @param wanted the rows of other keys cannot change the query's result, as its joins show
     */
    record Source(KeySelection wanted) implements Origin {
        public Source() {
            this(KeySelection.ALL);
        }
    }

    /** The tablets of a table that has no sample, in a query on samples. It is read whole, and must be small. */
    record SmallTable() implements Origin {}

    /**
     * The shards of a sample.
     *
     * @param parts into how many hash parts each read is split, so that the gateway can leave some out; a power of two
     * @param hasRoom false once the query's {@linkplain Summary summaries} have proved too large for memory
     */
    record Sample(Rate rate, int parts, boolean hasRoom) implements Origin {
        public Sample(Rate rate) {
            this(rate, 1, true);
        }
    }
}
