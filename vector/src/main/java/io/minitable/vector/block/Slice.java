package io.minitable.vector.block;

import java.util.function.Supplier;

/** Some rows of a block. */
public final class Slice {
    private final Block block;
    private final int maxRows;
    private final Supplier<long[]> rows;

    public Slice(Block block, int maxRows, Supplier<long[]> rows) {
        this.block = block;
        this.maxRows = maxRows;
        this.rows = rows;
    }

    public Block block() {
        return block;
    }

    /** A bound on the number of its rows, which costs nothing. */
    public int maxRows() {
        return maxRows;
    }

    /** A new bitmap of its rows, which may be none. Each call works it out, so let the thread that scans them ask. */
    public long[] rows() {
        return rows.get();
    }
}
