package io.minitable.vector.derive;

import static java.util.Objects.requireNonNull;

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
 * The distinct values of one key of a join's small side, numbered from 1. NULL has a number if the side has it and it matches itself. A
 * value that the side lacks has 0. Any thread may use it.
 */
final class SideKey {
    // Exactly one of these three is not null.
    private final @Nullable RankedBits byRank;
    private final @Nullable LongIds byHash;
    private final @Nullable Dictionary byCode;

    private final int nullId;
    private final int count;

    SideKey(BlockColumn column, boolean matchesNull) {
        this.byRank =
                column instanceof IntegerColumn numbers && RankedBits.suits(numbers) ? new RankedBits(numbers) : null;
        this.byHash = column instanceof IntegerColumn numbers && byRank == null ? hashed(numbers) : null;
        this.byCode = column instanceof CodedColumn coded ? coded.dictionary() : null;
        if (byRank == null && byHash == null && byCode == null) {
            throw new Unsupported("a join on floats");
        }
        int values = byRank != null
                ? byRank.count()
                : byHash != null ? byHash.count() : requireNonNull(byCode).size();
        this.nullId = matchesNull && column.nulls().any() ? values + 1 : 0;
        this.count = Math.max(values, nullId);
    }

    private static LongIds hashed(IntegerColumn numbers) {
        var ids = new LongIds(numbers.rowCount());
        for (int row = 0; row < numbers.rowCount(); row++) {
            if (!numbers.nulls().get(row)) {
                int _ = ids.add(numbers.get(row));
            }
        }
        return ids;
    }

    /** The greatest number. Some row has each. */
    int count() {
        return count;
    }

    /** Without a dictionary, which is its column's. */
    long sizeBytes() {
        return byRank != null ? byRank.sizeBytes() : byHash != null ? byHash.sizeBytes() : 0;
    }

    /** The number of the value at each row of the column that it was made of. */
    int[] ownIds(BlockColumn column) {
        int[] ids = Heap.ints(column.rowCount());
        inBatches(
                column,
                IntStream.range(0, ids.length).toArray(),
                ids,
                byCode == null
                        ? this::findIntegers
                        : (codes, count, into, at) -> {
                            for (int i = 0; i < count; i++) {
                                into[at + i] = (int) codes[i] + 1;
                            }
                        });
        for (int row = 0; column.nulls().any() && row < ids.length; row++) {
            ids[row] = column.nulls().get(row) ? nullId : ids[row];
        }
        return ids;
    }

    /** The number of the value at each of the selected rows. A row that is not wanted has some number too. */
    int[] idsOf(BlockColumn values, Selection selection, DerivedCache cache) {
        int[] ids = Heap.ints(selection.count);
        if (values instanceof IntegerColumn && byCode == null) {
            inBatches(values, selection.rows, ids, this::findIntegers);
        } else if (values instanceof CodedColumn coded && byCode != null) {
            int[] translation = CodeTranslation.of(coded.dictionary(), byCode, cache);
            inBatches(values, selection.rows, ids, (codes, count, into, at) -> {
                for (int i = 0; i < count; i++) {
                    into[at + i] = translation[Math.min((int) codes[i] & Integer.MAX_VALUE, translation.length - 1)];
                }
            });
        } else if (values instanceof PlainColumn plain && byCode != null) {
            findPlain(plain, selection.rows, ids, byCode);
        } else {
            throw new Unsupported("a numeric of many digits");
        }
        selection.fillNulls(values.nulls(), ids, nullId);
        return ids;
    }

    /** Writes the numbers of so many words from a position on. */
    private interface Finder {
        void find(long[] words, int count, int[] ids, int at);
    }

    private static void inBatches(BlockColumn values, int[] rows, int[] ids, Finder finder) {
        long[] words = Heap.longs(Math.min(ids.length, Words.BATCH));
        for (int from = 0; from < ids.length; from += words.length) {
            int batch = Math.min(words.length, ids.length - from);
            Words.read(values, rows, from, batch, words);
            finder.find(words, batch, ids, from);
        }
    }

    private void findIntegers(long[] words, int count, int[] ids, int at) {
        if (byRank != null) {
            byRank.find(words, count, ids, at);
            return;
        }
        LongIds table = requireNonNull(byHash);
        for (int i = 0; i < count; i++) {
            ids[at + i] = table.find(words[i]);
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
