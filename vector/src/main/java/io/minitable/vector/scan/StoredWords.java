package io.minitable.vector.scan;

import io.minitable.vector.block.Bytes;
import io.minitable.vector.simd.Packing;
import io.minitable.vector.simd.Ranges;

/** Works on the stored values of some rows at their own width, 64 rows at a time, on copies that stay in the first cache. */
final class StoredWords {
    private static final int WINDOW_BYTES = 10 << 10;

    /** The rows that a minute or two replaces are further apart than this. Fetched one by one, their values are found in a cache. */
    private static final int SCATTERED_GAP = 160;

    private static final int THIN_ROWS_A_WORD = 14;

    private StoredWords() {}

    /** Takes the words of a selection from one index up to another. The values of its word {@code w} lie at {@code origin + w * 64 * width}. */
    private interface Visitor {
        void visit(byte[] window, int origin, int from, int to);
    }

    /** Whether some rows are so few that their values are better fetched one by one. */
    static boolean areScattered(Selection rows) {
        return rows.count() * SCATTERED_GAP < rows.span() || rows.count() <= 2;
    }

    /** What lies in a window beyond the column's end belongs to no row. */
    private static void forEachWindow(Bytes stored, int width, Selection rows, Visitor visitor) {
        int wordBytes = Long.SIZE * width;
        for (int from = 0; from < rows.size; ) {
            int start = rows.words[from] * wordBytes;
            int to = from + 1;
            if (rows.bits[from] != 0) {
                while (to < rows.size && rows.words[to] * wordBytes - start < WINDOW_BYTES) {
                    to++;
                }
                int end = Math.min(stored.size(), (rows.words[to - 1] + 1) * wordBytes);
                visitor.visit(stored.window(start, end - start), -start, from, to);
            }
            from = to;
        }
    }

    /** Puts {@code base} plus the stored value of each row of a batch at the start of {@code out}. */
    static void read(Bytes stored, int width, long base, Selection batch, long[] out) {
        // A loop over the few bits of a word ends where the processor does not expect it. One list of the rows serves
        // every column.
        boolean isThin = batch.count() < THIN_ROWS_A_WORD * batch.size;
        forEachWindow(stored, width, batch, new Visitor() {
            private int done;

            @Override
            public void visit(byte[] window, int origin, int from, int to) {
                int at = done;
                for (int i = from; i < to; i++) {
                    if (!isThin) {
                        Packing.unpack(
                                window,
                                origin + batch.words[i] * Long.SIZE * width,
                                width,
                                base,
                                batch.bits[i],
                                out,
                                at);
                    }
                    at += Long.bitCount(batch.bits[i]);
                }
                if (isThin) {
                    readListed(window, origin, width, base, batch.rows(), done, at, out);
                }
                done = at;
            }
        });
    }

    private static void readListed(
            byte[] window, int origin, int width, long base, int[] rows, int from, int to, long[] out) {
        long bits = -1L >>> (Long.SIZE - width * Byte.SIZE);
        for (int i = from; i < to; i++) {
            out[i] = base + (Bytes.longAt(window, origin + rows[i] * width) & bits);
        }
    }

    /** With more runs than this, it is quicker to look each value up. */
    static int maxRuns(int width) {
        return Math.max(3, 12 / width);
    }

    /** Keeps the rows whose value, {@code base} plus what is stored, is in the set; or else those whose value is not. */
    static void keep(Bytes stored, int width, long base, ValueSet set, boolean inside, Selection rows) {
        forEachWindow(stored, width, rows, (window, origin, from, to) -> {
            for (int i = from; i < to; i++) {
                int offset = origin + rows.words[i] * Long.SIZE * width;
                long found = 0;
                for (int run = 0; run < set.runs(); run++) {
                    found |= Ranges.ofStored(
                            window, offset, width, set.first(run) - base, set.last(run) - set.first(run));
                }
                rows.bits[i] &= inside ? found : ~found;
            }
        });
        rows.changed();
    }

    /** Keeps the rows for whose stored value, of one or two bytes, a table has a 1 from {@code start} on. */
    static void keep(Bytes stored, int width, byte[] table, int start, Selection rows) {
        forEachWindow(stored, width, rows, (window, origin, from, to) -> {
            for (int i = from; i < to; i++) {
                int offset = origin + rows.words[i] * Long.SIZE * width;
                rows.bits[i] &= width == 1
                        ? listedBytes(window, offset, table, start)
                        : listedChars(window, offset, table, start);
            }
        });
        rows.changed();
    }

    private static long listedBytes(byte[] stored, int offset, byte[] table, int start) {
        long found = 0;
        for (int at = offset + 62; at >= offset; at -= 2) {
            found = 4 * found + (table[start + (stored[at] & 0xFF)] + 2L * table[start + (stored[at + 1] & 0xFF)]);
        }
        return found;
    }

    private static long listedChars(byte[] stored, int offset, byte[] table, int start) {
        long found = 0;
        for (int at = offset + 62 * Character.BYTES; at >= offset; at -= 2 * Character.BYTES) {
            found = 4 * found
                    + (table[start + Bytes.charAt(stored, at)]
                            + 2L * table[start + Bytes.charAt(stored, at + Character.BYTES)]);
        }
        return found;
    }
}
