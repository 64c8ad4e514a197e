package io.minitable.vector.derive;

import com.google.common.math.LongMath;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Unsupported;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of one key of a join's small side, numbered from 1. NULL has a number if it matches itself. A value
 * that the side lacks has 0. Any thread may use it.
 */
final class SideKey {
    /** Integers that lie this close together, or fill a quarter of their range, are looked up by their value. */
    private static final int MAX_DIRECT_SPAN = 1 << 18;

    private final BlockColumn column;
    private final int nullId;
    private final @Nullable LongIds byHash;

    /** From the least value on, with a 0 at the end for all values outside. */
    private final int[] byOffset;

    private final int count;

    SideKey(BlockColumn column, boolean matchesNull) {
        this.column = column;
        long span = Gather.greatest(column) - Gather.least(column);
        if (column instanceof IntegerColumn numbers) {

            boolean isDirect = span >= 0 && span < Math.max(MAX_DIRECT_SPAN, 4L * numbers.rowCount());
            this.byOffset = Heap.ints(isDirect ? (int) span + 2 : 0);
            this.byHash = isDirect ? null : new LongIds(numbers.rowCount());
            int lastId = 0;
            for (int row = 0; row < numbers.rowCount(); row++) {
                if (numbers.nulls().get(row)) {
                    continue;
                }
                long number = numbers.get(row);
                if (byHash != null) {
                    lastId = Math.max(lastId, byHash.add(number));
                } else if (byOffset[(int) (number - numbers.min())] == 0) {
                    byOffset[(int) (number - numbers.min())] = ++lastId;
                }
            }
            this.count = lastId + 1;
        } else if (column instanceof CodedColumn coded) {
            this.byOffset = new int[0];
            this.byHash = null;
            this.count = coded.dictionary().size() + 1;
        } else {
            throw new Unsupported("a join on floats");
        }
        this.nullId = matchesNull ? count : 0;
    }

    /** The greatest number. */
    int count() {
        return count;
    }

    long sizeBytes() {
        return (long) Integer.BYTES * byOffset.length + (byHash == null ? 0 : byHash.sizeBytes());
    }

    /** The number of the value at each of the side's own rows. */
    int[] ownIds(int rowCount) {
        int[] rows = IntStream.range(0, rowCount).toArray();
        int[] ids = Heap.ints(rowCount);
        if (column instanceof CodedColumn coded) {
            Arrays.setAll(ids, row -> (int) coded.codes().get(row) + 1);
        } else {
            findWords(column, rows, ids, byOffset, Gather.least(column), byHash);
        }
        Arrays.setAll(ids, row -> column.nulls().get(row) ? nullId : ids[row]);
        return ids;
    }

    /** The number of the value at each of the selected rows, of which those not wanted may be nonsense. */
    int[] idsOf(BlockColumn values, Selection selection, DerivedCache cache) {
        int[] rows = selection.rows;
        int[] ids = Heap.ints(selection.count);
        if (values instanceof IntegerColumn && column instanceof IntegerColumn side) {
            findWords(values, rows, ids, byOffset, side.min(), byHash);
        } else if (values instanceof CodedColumn coded && column instanceof CodedColumn side) {
            findWords(values, rows, ids, CodeTranslation.of(coded.dictionary(), side.dictionary(), cache), 0, null);
        } else if (values instanceof PlainColumn plain && column instanceof CodedColumn side) {
            findPlain(plain, rows, ids, side.dictionary());
        } else {
            throw new Unsupported("a numeric of many digits");
        }
        selection.fillNulls(values.nulls(), ids, nullId);
        return ids;
    }

    private static void findWords(
            BlockColumn values, int[] rows, int[] ids, int[] direct, long first, @Nullable LongIds hashed) {
        long[] words = Heap.longs(Math.min(ids.length, Words.BATCH));
        int outside = direct.length - 1;
        boolean isNear = hashed == null
                && Gather.least(values) >= first
                && LongMath.saturatedSubtract(Gather.greatest(values), first) < Integer.MAX_VALUE;
        for (int from = 0; from < ids.length; from += words.length) {
            int batch = Math.min(words.length, ids.length - from);
            Words.read(values, rows, from, batch, words);
            if (isNear) {
                findNear(words, batch, direct, first, ids, from);
            } else if (hashed != null) {
                for (int i = 0; i < batch; i++) {
                    ids[from + i] = hashed.find(words[i]);
                }
            } else {
                for (int i = 0; i < batch; i++) {
                    long offset = words[i] - first;
                    ids[from + i] = direct[Long.compareUnsigned(offset, outside) < 0 ? (int) offset : outside];
                }
            }
        }
    }

    /** For wanted words that lie at most an {@code int} after the first. Those beyond the array get its last entry. */
    private static void findNear(long[] words, int count, int[] direct, long first, int[] ids, int at) {
        for (int i = 0; i < count; i++) {
            ids[at + i] = direct[Math.min((int) (words[i] - first) & Integer.MAX_VALUE, direct.length - 1)];
        }
    }

    private static void findPlain(PlainColumn values, int[] rows, int[] ids, Dictionary side) {
        BytesColumn.Reader cells = values.reader();
        for (int i = 0; i < ids.length; i++) {
            if (!values.nulls().get(rows[i])) {
                cells.seek(rows[i]);
                ids[i] = side.find(Arrays.copyOfRange(cells.bytes(), cells.offset(), cells.offset() + cells.length()))
                        + 1;
            }
        }
    }
}
