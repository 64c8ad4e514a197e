package io.minitable.vector.derive;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.Nulls;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Unsupported;
import java.util.Arrays;

/** Copies chosen rows of a column to other rows. Codes stay codes. */
final class Gather {
    /** A repeated row repeats its bytes. */
    private static final int MAX_PLAIN_BYTES = 64 << 20;

    private Gather() {}

    /** A column whose selected rows are the source's rows in {@code from}, which has one for each position. */
    static BlockColumn of(BlockColumn source, int[] from, Selection to, Scratch memory) {
        if (source instanceof PlainColumn plain) {
            return ofPlain(plain, from, to);
        }
        var out = new ColumnWriter(formOf(source), to.rowCount, least(source), greatest(source), memory::allocate);
        copyWords(source, from, to.rows, to.count, out);
        return finish(out, source);
    }

    /** The same for a source of words, if a bitmap has the rows that are NULL in the result. */
    static BlockColumn withNulls(BlockColumn source, int[] from, Selection to, long[] nulls, Scratch memory) {
        var out = new ColumnWriter(formOf(source), to.rowCount, least(source), greatest(source), memory::allocate);
        copyWords(source, false, from, to.rows, to.count, out);
        out.addNulls(nulls);
        return finish(out, source);
    }

    /** One row of a source of words, so many times. Integers and codes then take no memory. */
    static BlockColumn repeated(BlockColumn source, int row, int rowCount) {
        long[] words = Heap.longs(source instanceof FloatColumn ? rowCount : 1);
        Words.read(source, new int[] {row}, 0, 1, words);
        Arrays.fill(words, words[0]);
        var out = new ColumnWriter(formOf(source), rowCount, words[0], words[0], Heap::bytes);
        out.write(Selection.ALL_ROWS, 0, words.length, words);
        if (source.nulls().get(row)) {
            out.addNulls(Bitmaps.all(rowCount));
        }
        return finish(out, source);
    }

    private static BlockColumn finish(ColumnWriter out, BlockColumn source) {
        return out.finish(source instanceof CodedColumn coded ? coded.dictionary() : null);
    }

    private static BlockColumn ofPlain(PlainColumn source, int[] from, Selection to) {
        var values = new ByteValues(to.rowCount);
        BytesColumn.Reader cells = source.reader();
        long bytes = 0;
        for (int i = 0; i < to.count; i++) {
            if (to.wants(i) && !source.nulls().get(from[i])) {
                cells.seek(from[i]);
                values.set(to.rows[i], cells.bytes(), cells.offset(), cells.length());
                bytes += cells.length();
                if (bytes > MAX_PLAIN_BYTES) {
                    throw new Unsupported("long results");
                }
            }
        }
        return PlainColumn.of(values, false);
    }

    private static Form formOf(BlockColumn column) {
        return switch (column) {
            case IntegerColumn _ -> Form.INTEGER;
            case FloatColumn floats -> floats.width() == Float.BYTES ? Form.REAL : Form.DOUBLE;
            case BytesColumn _ -> Form.BYTES;
        };
    }

    /** The entries of an array at the selected rows. */
    static int[] at(int[] byRow, Selection selection) {
        if (selection.isDense) {
            return byRow;
        }
        int[] chosen = Heap.ints(selection.count);
        for (int i = 0; i < chosen.length; i++) {
            chosen[i] = byRow[selection.rows[i]];
        }
        return chosen;
    }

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
        copyWords(source, source.nulls().any(), from, to, count, out);
    }

    private static void copyWords(
            BlockColumn source, boolean withNulls, int[] from, int[] to, int count, ColumnWriter out) {
        if (!withNulls
                && (source instanceof CodedColumn coded ? coded.codes() : source) instanceof IntegerColumn numbers
                && out.copy(numbers, from, to, count)) {
            return;
        }
        Nulls nulls = source.nulls();
        long[] words = Heap.longs(Math.min(count, Words.BATCH));
        byte[] isNull = new byte[Words.BATCH];
        for (int start = 0; start < count; start += words.length) {
            int batch = Math.min(words.length, count - start);
            Words.read(source, from, start, batch, words);
            if (withNulls) {
                nulls.flags(from, start, batch, isNull);
                out.setNulls(to, start, batch, isNull, words);
            }
            out.write(to, start, batch, words);
        }
    }
}
