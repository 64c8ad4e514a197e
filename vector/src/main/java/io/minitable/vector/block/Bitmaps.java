package io.minitable.vector.block;

import io.minitable.vector.heap.Heap;
import io.minitable.vector.simd.Packing;
import java.util.Arrays;

/** Sets of a block's rows, as bare words so that loops can take 64 rows at a time. */
public final class Bitmaps {
    private Bitmaps() {}

    public static int words(int rowCount) {
        return (rowCount + Long.SIZE - 1) / Long.SIZE;
    }

    public static long[] none(int rowCount) {
        return Heap.longs(words(rowCount));
    }

    public static long[] all(int rowCount) {
        long[] bitmap = none(rowCount);
        Arrays.fill(bitmap, -1L);
        keepBetween(bitmap, 0, rowCount);
        return bitmap;
    }

    public static boolean get(long[] bitmap, int row) {
        return (bitmap[row >>> 6] & (1L << row)) != 0;
    }

    public static void set(long[] bitmap, int row) {
        bitmap[row >>> 6] |= 1L << row;
    }

    public static void clear(long[] bitmap, int row) {
        bitmap[row >>> 6] &= ~(1L << row);
    }

    /** Clears the rows before {@code from}, and those from {@code to} on. */
    public static void keepBetween(long[] bitmap, int from, int to) {
        Arrays.fill(bitmap, 0, from >>> 6, 0);
        Arrays.fill(bitmap, words(to), bitmap.length, 0);
        if (from % Long.SIZE != 0) {
            bitmap[from >>> 6] &= -1L << from;
        }
        if (to % Long.SIZE != 0) {
            bitmap[to >>> 6] &= ~(-1L << to);
        }
    }

    public static int count(long[] bitmap) {
        int count = 0;
        for (long word : bitmap) {
            count += Long.bitCount(word);
        }
        return count;
    }

    /** A new bitmap of the rows that only the first has. */
    public static long[] without(long[] bitmap, long[] others) {
        long[] rest = Heap.longs(bitmap.length);
        for (int index = 0; index < rest.length; index++) {
            rest[index] = bitmap[index] & ~others[index];
        }
        return rest;
    }

    /** The rows of the set, in order. */
    public static int[] rows(long[] bitmap) {
        int[] rows = Heap.ints(count(bitmap));
        int found = 0;
        for (int index = 0; index < bitmap.length; index++) {
            Packing.list(bitmap[index], index * Long.SIZE, rows, found);
            found += Long.bitCount(bitmap[index]);
        }
        return rows;
    }
}
