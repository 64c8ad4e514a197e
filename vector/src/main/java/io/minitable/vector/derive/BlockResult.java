package io.minitable.vector.derive;

import com.google.common.primitives.Longs;
import io.minitable.core.MinitableException;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.Memory;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.scan.Computed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An expression's outcomes for the rows of one source that have been wanted so far. A row is computed once, however many
 * queries want it at a time. Strings are coded while they repeat and their dictionary has room, and are plain otherwise.
 */
final class BlockResult implements DerivedCache.Entry {
    private static final double MAX_DISTINCT_SHARE = 0.95;

    /** Fewer rows than this do not show whether values repeat. */
    private static final int MIN_ROWS_TO_JUDGE = 4096;

    private static final int BYTES_A_FAILURE = 4096;

    private static final int COPIES_FOR_A_COMPUTED_ROW = 64;
    private static final int CLEARED_ROWS_FOR_A_COPY = 16;

    record Key(long derivation, long source) {}

    private final Derivation derivation;
    private final int rowCount;
    private final long maxDictionaryBytes;
    private final IntFunction<byte[]> allocator;
    private final Lock extending = new ReentrantLock();
    private volatile @Nullable Known known;

    @SuppressWarnings("ArrayRecordComponent")
    private record Known(long[] rows, BlockColumn column, Map<Integer, MinitableException> failures) {}

    BlockResult(Derivation derivation, int rowCount, long maxDictionaryBytes, IntFunction<byte[]> allocator) {
        this.allocator = allocator;
        this.derivation = derivation;
        this.rowCount = rowCount;
        this.maxDictionaryBytes = maxDictionaryBytes;
    }

    /**
     * The outcomes of the wanted rows.
     *
     * @param extended is told if rows were computed
     */
    Computed get(List<BlockColumn> inputs, long[] wanted, Evaluator evaluator, Runnable extended) {
        Known found = known;
        if (found == null || lacksAny(found, wanted)) {
            found = extend(inputs, wanted, evaluator);
            extended.run();
        }
        return Failures.at(found.column, found.failures, wanted);
    }

    /**
     * This result, or a short-lived one with only the wanted rows if adding the few that it lacks would not pay. That copies all its rows
     * into a new column of the block's length, and a refresh wants a few rows of every block.
     */
    BlockResult orExcerpt(long[] wanted, IntFunction<byte[]> scratch) {
        Known found = known;
        if (found != null && !lacksAny(found, wanted)) {
            return this;
        }
        int copies = rowCount / CLEARED_ROWS_FOR_A_COPY + (found == null ? 0 : Bitmaps.count(found.rows));
        // Plain strings take the block's length to copy, however few they are.
        Known copied = found == null || found.column instanceof PlainColumn ? null : found;
        long[] lacking = copied == null ? wanted : Bitmaps.without(wanted, copied.rows);
        if (copies <= COPIES_FOR_A_COMPUTED_ROW * Bitmaps.count(lacking) + 4 * Bitmaps.count(wanted)) {
            return this;
        }
        var excerpt = new BlockResult(derivation, rowCount, maxDictionaryBytes, scratch);
        if (copied != null) {
            excerpt.known = new Known(Bitmaps.without(wanted, lacking), copied.column, copied.failures);
        }
        return excerpt;
    }

    private static boolean lacksAny(Known found, long[] wanted) {
        long lacking = 0;
        for (int word = 0; word < wanted.length; word++) {
            lacking |= wanted[word] & ~found.rows[word];
        }
        return lacking != 0;
    }

    private static int[] missing(@Nullable Known found, long[] wanted) {
        long[] missing = wanted.clone();
        for (int word = 0; found != null && word < missing.length; word++) {
            missing[word] &= ~found.rows[word];
        }
        return Bitmaps.rows(missing);
    }

    private Known extend(List<BlockColumn> inputs, long[] wanted, Evaluator evaluator) {
        evaluator.lock(extending);
        try (LongResults.Making making = evaluator.making()) {
            Known old = known;
            int[] added = missing(old, wanted);
            if (old != null && added.length == 0) {
                return old;
            }
            // Threads would queue for the shared dictionary at every row.
            var distinct = new Dictionary(Memory.HEAP);
            ByteValues unique = derivation.givesUniqueStrings && added.length >= MIN_ROWS_TO_JUDGE
                    ? new ByteValues(rowCount)
                    : null;
            Outcomes outcomes = evaluator.evaluate(derivation, inputs, added, distinct, unique, making::add);
            if (added.length >= Block.MAX_ROWS / 2 && distinct.size() > MAX_DISTINCT_SHARE * added.length) {
                derivation.givesUniqueStrings = true;
            }
            long[] rows = wanted.clone();
            for (int word = 0; old != null && word < rows.length; word++) {
                rows[word] |= old.rows[word];
            }
            Map<Integer, MinitableException> failures = new HashMap<>(old == null ? Map.of() : old.failures);
            outcomes.failures.forEach((position, failure) -> failures.put(added[position], failure));
            BlockColumn column = unique != null || isPlain(old, added.length, distinct)
                    ? plain(old, added, outcomes, distinct, unique != null ? unique : new ByteValues(rowCount))
                    : ofWords(old, added, outcomes, distinct);
            Known extended = new Known(rows, column, failures);
            known = extended;
            return extended;
        } finally {
            extending.unlock();
        }
    }

    private boolean isPlain(@Nullable Known old, int addedRows, Dictionary distinct) {
        return derivation.result.form() == Form.BYTES
                && ((old != null && old.column instanceof PlainColumn)
                        || (addedRows >= MIN_ROWS_TO_JUDGE && distinct.size() > MAX_DISTINCT_SHARE * addedRows)
                        || derivation.sizeBytes() + distinct.valueBytes() > maxDictionaryBytes);
    }

    private BlockColumn plain(
            @Nullable Known old, int[] added, Outcomes outcomes, Dictionary distinct, ByteValues values) {
        if (old != null) {
            BytesColumn.Reader cells = ((BytesColumn) old.column).reader();
            for (int row : Bitmaps.rows(old.rows)) {
                if (!old.column.nulls().get(row)) {
                    cells.seek(row);
                    values.set(row, cells.bytes(), cells.offset(), cells.length());
                }
            }
        }
        for (int i = 0; i < added.length; i++) {
            if (!outcomes.isNull(i) && outcomes.words[i] != Outcomes.NO_CODE) {
                values.set(added[i], distinct.get((int) outcomes.words[i]));
            }
        }
        return PlainColumn.of(values, false);
    }

    private BlockColumn ofWords(@Nullable Known old, int[] added, Outcomes outcomes, Dictionary distinct) {
        long[] codes = derivation.strings.addAll(distinct);
        long[] words = outcomes.words;
        int[] nullPositions = Bitmaps.rows(outcomes.nulls);
        boolean hasValues = outcomes.fillNulls(nullPositions);
        if (hasValues && codes.length > 0) {
            translate(words, codes);
        }
        long min = hasValues ? Longs.min(words) : Long.MAX_VALUE;
        long max = hasValues ? Longs.max(words) : Long.MIN_VALUE;
        if (old != null) {
            min = Math.min(min, Gather.least(old.column));
            max = Math.max(max, Gather.greatest(old.column));
        }
        var column = new ColumnWriter(derivation.result.form(), rowCount, min, max, allocator);
        if (old != null) {
            int[] kept = Bitmaps.rows(old.rows);
            Gather.copyWords(old.column, kept, kept, kept.length, column);
        }
        for (int position : nullPositions) {
            words[position] = column.nullAt(added[position]);
        }
        column.write(added, 0, added.length, words);
        return column.finish(derivation.strings);
    }

    private static void translate(long[] words, long[] codes) {
        for (int i = 0; i < words.length; i++) {
            words[i] = codes[(int) words[i]];
        }
    }

    @Override
    public long sizeBytes() {
        Known found = known;
        return found == null
                ? 0
                : found.column.sizeBytes()
                        + (long) Long.BYTES * found.rows.length
                        + (long) BYTES_A_FAILURE * found.failures.size();
    }
}
