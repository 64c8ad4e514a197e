package io.minitable.sample.block;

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

    /** Takes them out of a bitmap of the block's rows. */
    public void removeFrom(long[] bitmap) {
        for (int index = 0; count > 0 && index < bitmap.length; index++) {
            bitmap[index] &= ~words.getLong(index * Long.BYTES);
        }
    }
}
