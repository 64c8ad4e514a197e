package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows of a column that are NULL. */
public final class Nulls {
    private final Bytes words;
    private final int count;
    private volatile long @Nullable [] bitmap;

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
        return count == 0 ? 0 : bitmap()[index];
    }

    /** Their bitmap, which must not be changed, if there are {@link #any}. It is copied to the heap at its first use. */
    public long[] bitmap() {
        long[] known = bitmap;
        if (known == null) {
            known = Heap.longs(words.size() / Long.BYTES);
            Unpacker.read(words, Long.BYTES, 0, 0, known.length, known);
            bitmap = known;
        }
        return known;
    }

    /** Writes 1 for each of {@code count} of some rows, from position {@code from}, that is NULL, and 0 for the others. */
    public void flags(int[] rows, int from, int count, byte[] out) {
        if (!any()) {
            Arrays.fill(out, 0, count, (byte) 0);
            return;
        }
        long[] stored = bitmap();
        for (int i = 0; i < count; i++) {
            out[i] = (byte) (stored[rows[from + i] >>> 6] >>> rows[from + i] & 1);
        }
    }

    /** Takes them out of a bitmap of the block's rows. */
    public void removeFrom(long[] rows) {
        for (int index = 0; count > 0 && index < rows.length; index++) {
            rows[index] &= ~word(index);
        }
    }
}
