package io.minitable.sample.derive;

import io.minitable.sample.block.BlockColumn;
import io.minitable.sample.block.CodedColumn;
import io.minitable.sample.block.IntegerColumn;
import io.minitable.sample.block.Nulls;

/** Copies chosen rows of a column to other rows. Codes stay codes. */
final class Gather {
    private Gather() {}

    /** A bound on the words of integers or codes. */
    static long least(BlockColumn column) {
        return column instanceof CodedColumn coded
                ? coded.codes().min()
                : column instanceof IntegerColumn numbers ? numbers.min() : 0;
    }

    static long greatest(BlockColumn column) {
        return column instanceof CodedColumn coded
                ? coded.codes().max()
                : column instanceof IntegerColumn numbers ? numbers.max() : 0;
    }

    /** Writes each of the first {@code count} rows of {@code to} as the row at the same place in {@code from}. */
    static void copyWords(BlockColumn source, int[] from, int[] to, int count, ColumnWriter out) {
        Nulls nulls = source.nulls();
        long[] words = new long[Math.min(count, Words.BATCH)];
        for (int start = 0; start < count; start += words.length) {
            int batch = Math.min(words.length, count - start);
            Words.read(source, from, start, batch, words);
            for (int i = 0; nulls.any() && i < batch; i++) {
                if (nulls.get(from[start + i])) {
                    words[i] = out.nullAt(to[start + i]);
                }
            }
            out.write(to, start, batch, words);
        }
    }
}
