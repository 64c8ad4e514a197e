package io.minitable.vector.derive;

import io.minitable.vector.block.Nulls;

/** One thread's way to test row after row for NULL. It keeps a word of the bitmap, since reading a stored one means checking it. */
final class RowNulls {
    private final Nulls nulls;
    private int wordIndex = -1;
    private long word;

    RowNulls(Nulls nulls) {
        this.nulls = nulls;
    }

    boolean has(int row) {
        if (row >>> 6 != wordIndex) {
            word = nulls.word(row >>> 6);
            wordIndex = row >>> 6;
        }
        return (word & (1L << row)) != 0;
    }
}
