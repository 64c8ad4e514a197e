package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import io.minitable.vector.block.Nulls;
import io.minitable.vector.heap.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a frame, as those words of a bitmap that had any, so that few rows take little time. A <i>batch</i> is a
 * selection of up to {@link #BATCH_ROWS} rows. A <i>mask</i> has a bit for each row of a batch, in order and with no gaps.
 */
final class Selection {
    static final int BATCH_ROWS = 1024;
    static final int MASK_WORDS = BATCH_ROWS / Long.SIZE;

    /** The places in the bitmap of the first {@link #size} {@link #bits}. They rise. */
    int[] words = {};

    /** Whoever changes these calls {@link #changed}. */
    long[] bits = {};

    int size;

    private @Nullable Frame frame;
    private int count;
    private int[] rows = {};
    private boolean listed;

    Frame frame() {
        return requireNonNull(frame);
    }

    void load(Frame from, long[] bitmap) {
        reset(from, bitmap.length);
        int used = 0;
        for (int word = 0; word < bitmap.length; word++) {
            if (bitmap[word] != 0) {
                words[used] = word;
                bits[used++] = bitmap[word];
            }
        }
        size = used;
    }

    void store(long[] bitmap) {
        Arrays.fill(bitmap, 0);
        for (int i = 0; i < size; i++) {
            bitmap[words[i]] = bits[i];
        }
    }

    /** Drops the words without rows. Copies no longer line up with it afterwards. */
    void compact() {
        int used = 0;
        for (int i = 0; i < size; i++) {
            long word = bits[i];
            words[used] = words[i];
            bits[used] = word;
            used += word == 0 ? 0 : 1;
        }
        size = used;
    }

    void copy(Selection other) {
        copy(other, 0, other.size);
        count = other.count;
    }

    void copy(Selection other, int from, int to) {
        reset(other.frame(), to - from);
        System.arraycopy(other.words, from, words, 0, size);
        System.arraycopy(other.bits, from, bits, 0, size);
    }

    private void reset(Frame next, int wordCount) {
        if (words.length < wordCount) {
            words = Heap.ints(Math.max(wordCount, words.length * 2));
            bits = Heap.longs(words.length);
        }
        frame = next;
        size = wordCount;
        changed();
    }

    /** Where the largest batch ends that starts at a word. */
    int batchEnd(int from) {
        int to = from;
        for (int taken = 0; to < size && (taken += Long.bitCount(bits[to])) <= BATCH_ROWS; ) {
            to++;
        }
        return to;
    }

    /** Where the largest batch starts that ends before a word. */
    int batchStart(int to) {
        int from = to;
        for (int taken = 0; from > 0 && (taken += Long.bitCount(bits[from - 1])) <= BATCH_ROWS; ) {
            from--;
        }
        return from;
    }

    /** Whether it has the very rows of another. */
    boolean isSameAs(Selection other) {
        return frame == other.frame
                && Arrays.equals(words, 0, size, other.words, 0, other.size)
                && Arrays.equals(bits, 0, size, other.bits, 0, size);
    }

    void changed() {
        count = -1;
        listed = false;
    }

    void clear() {
        Arrays.fill(bits, 0, size, 0);
        changed();
    }

    /** Takes away the rows of a copy of this. */
    void remove(Selection subset) {
        for (int i = 0; i < size; i++) {
            bits[i] &= ~subset.bits[i];
        }
        changed();
    }

    /** Adds the rows of a selection that lines up with this. */
    void add(Selection other) {
        for (int i = 0; i < size; i++) {
            bits[i] |= other.bits[i];
        }
        changed();
    }

    /** Keeps the rows of a bitmap, or none. */
    void keepAmong(long @Nullable [] bitmap) {
        for (int i = 0; i < size; i++) {
            bits[i] &= bitmap == null ? 0 : bitmap[words[i]];
        }
        changed();
    }

    /** Keeps the rows that are NULL, or those that are not. */
    void keepNulls(Nulls nulls, boolean isNull) {
        if (nulls.any() || isNull) {
            long flip = isNull ? 0 : -1;
            for (int i = 0; i < size; i++) {
                bits[i] = bits[i] == 0 ? 0 : bits[i] & (nulls.word(words[i]) ^ flip);
            }
            changed();
        }
    }

    int count() {
        if (count < 0) {
            int total = 0;
            for (int i = 0; i < size; i++) {
                total += Long.bitCount(bits[i]);
            }
            count = total;
        }
        return count;
    }

    /** The numbers of a batch's rows, in the first {@link #count} places. */
    int[] rows() {
        if (!listed) {
            if (rows.length < count() + 8) {
                rows = Heap.ints(roomFor(count()) + 8);
            }
            list(rows);
            listed = true;
        }
        return rows;
    }

    /** It writes eight at a time, and so up to seven past the last. */
    private void list(int[] out) {
        int found = 0;
        for (int i = 0; i < size; i++) {
            int first = words[i] * Long.SIZE;
            long word = bits[i];
            int at = found;
            found += Long.bitCount(word);
            while (word != 0) {
                word = listFour(word, first, out, at);
                word = listFour(word, first, out, at + 4);
                at += 8;
            }
        }
    }

    private static long listFour(long word, int first, int[] out, int at) {
        long second = word & (word - 1);
        long third = second & (second - 1);
        long fourth = third & (third - 1);
        out[at] = first + Long.numberOfTrailingZeros(word);
        out[at + 1] = first + Long.numberOfTrailingZeros(second);
        out[at + 2] = first + Long.numberOfTrailingZeros(third);
        out[at + 3] = first + Long.numberOfTrailingZeros(fourth);
        return fourth & (fourth - 1);
    }

    /** The rows of the words from its first to its last, whether it has them or not. */
    int span() {
        return size == 0 ? 0 : (words[size - 1] - words[0] + 1) * Long.SIZE;
    }

    /** Whether it has every row of its span. */
    boolean isUnbroken() {
        return size > 0 && count() == span();
    }

    /** Where its span starts. */
    int firstRow() {
        return words[0] * Long.SIZE;
    }

    /** The mask of the rows that a copy of this batch still has. */
    void maskOf(Selection subset, long[] mask) {
        Arrays.fill(mask, 0);
        for (int i = 0, position = 0; i < size; i++) {
            position = append(mask, position, subset.bits[i], bits[i]);
        }
    }

    /** The mask of the rows that are NULL. */
    void maskOf(Nulls nulls, long[] mask) {
        Arrays.fill(mask, 0);
        for (int i = 0, position = 0; i < size; i++) {
            position = append(mask, position, nulls.word(words[i]), bits[i]);
        }
    }

    /** The mask of the rows that a bitmap has. */
    void maskOf(long[] bitmap, long[] mask) {
        Arrays.fill(mask, 0);
        for (int i = 0, position = 0; i < size; i++) {
            position = append(mask, position, bitmap[words[i]], bits[i]);
        }
    }

    private static int append(long[] mask, int position, long marked, long among) {
        long packed = Long.compress(marked, among);
        mask[position >>> 6] |= packed << position;
        mask[(position >>> 6) + 1] |= packed >>> 1 >>> ~position;
        return position + Long.bitCount(among);
    }

    /** Keeps the rows of this batch that a mask has. */
    void keep(long[] mask) {
        for (int i = 0, position = 0; i < size; i++) {
            long packed = bitsAt(mask, position);
            position += Long.bitCount(bits[i]);
            bits[i] = Long.expand(packed, bits[i]);
        }
        changed();
    }

    static long bitsAt(long[] mask, int position) {
        return mask[position >>> 6] >>> position | mask[(position >>> 6) + 1] << 1 << ~position;
    }

    /** The length of a buffer for so many rows of a batch. */
    static int roomFor(int rowCount) {
        return rowCount <= Long.SIZE ? Long.SIZE : rowCount <= BATCH_ROWS / 4 ? BATCH_ROWS / 4 : BATCH_ROWS;
    }

    /** It has spare words, so that bits can be moved across the last boundary without a test. */
    static long[] newMask() {
        return new long[MASK_WORDS + 2];
    }
}
