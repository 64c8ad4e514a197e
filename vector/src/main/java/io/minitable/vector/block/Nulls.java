package io.minitable.vector.block;

import java.util.Arrays;

/** The rows of a column that are NULL. */
public final class Nulls {
    private final Bytes words;
    private final int count;

    Nulls(Bytes words, int count) {
        this.words = words;
        this.count = count;
    }

    public int count() {
        return count;
    }

    public boolean any() {
        return count > 0;
    }

    public boolean get(int row) {
        return (word(row >>> 6) & (1L << row)) != 0;
    }

    /** A word of their bitmap. */
    public long word(int index) {
        return count == 0 ? 0 : words.getLong(index * Long.BYTES);
    }

    /** Writes 1 for each of {@code count} of some rows, from position {@code from}, that is NULL, and 0 for the others. */
    public void flags(int[] rows, int from, int count, byte[] out) {
        if (!any()) {
            Arrays.fill(out, 0, count, (byte) 0);
            return;
        }
        byte[] stored = words.array();
        int start = words.start();
        if (stored == null && count * Long.SIZE < words.size()) {
            for (int i = 0; i < count; i++) {
                out[i] = (byte) (word(rows[from + i] >>> 6) >>> rows[from + i] & 1);
            }
            return;
        }
        stored = stored == null ? words.window(0, words.size()) : stored;
        for (int i = 0; i < count; i++) {
            int row = rows[from + i];
            out[i] = (byte) (stored[start + (row >>> 3)] >> (row & 7) & 1);
        }
    }

    /** Takes them out of a bitmap of the block's rows. */
    public void removeFrom(long[] bitmap) {
        for (int index = 0; count > 0 && index < bitmap.length; index++) {
            bitmap[index] &= ~words.getLong(index * Long.BYTES);
        }
    }
}
