package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.types.SqlType;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.IndirectColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.pair.PairList;

/** Keeps the {@linkplain ValueCounts wide codes} of dictionaries' entries, for all queries. Any thread may use it. */
final class WideCodes {
    private static final int FETCHED = 128;

    /** By the id of the dictionary. */
    private final ExpiringCache<Long, long[]> known;

    private final long maxBytes;

    WideCodes(long maxBytes, CacheBudget budget, Ticker clock) {
        this.maxBytes = maxBytes;
        this.known = new ExpiringCache<>(
                maxBytes, Lifetime.OF_DERIVED, halves -> (long) Long.BYTES * halves.length, budget, clock);
    }

    /** The code of each string of a batch, as its two halves. */
    static Vector of(Strings strings, Selection batch, SqlType type) {
        Vector codes = strings.evaluate(batch).widen();
        var coder = new ValueCounts.WideCoder(type);
        for (int i = 0; i < codes.count; i++) {
            if (!codes.isNull(i)) {
                BytesColumn.Reader cell = strings.at(codes.values[i]);
                coder.read(cell.bytes(), cell.offset(), cell.length());
                codes.values[i] = coder.code();
                codes.highs[i] = coder.secondHalf();
            }
        }
        return codes;
    }

    /** The pairs with the codes of their strings in place of the numbers. Threads may race to fill a code in, as they write the same. */
    PairList widen(PairList numbers, IndirectColumn.Codes strings, SqlType type) {
        long[] halves = strings.first() == null ? new long[0] : tableOf(strings.first());
        int limit = Math.min(strings.firstCount(), halves.length / 2);
        long[] found = Heap.longs(2 * numbers.size());
        for (int i = 0; i < numbers.size(); i++) {
            if (numbers.code(i) < limit) {
                found[2 * i] = halves[2 * (int) numbers.code(i)];
                found[2 * i + 1] = halves[2 * (int) numbers.code(i) + 1];
            }
        }
        var wide = new PairList(true);
        var coder = new ValueCounts.WideCoder(type);
        for (int i = 0; i < numbers.size(); i++) {
            if (i % FETCHED == 0 && strings.first() != null) {
                prefetchMissing(numbers, found, i, strings.first());
            }
            if (found[2 * i] == 0 || found[2 * i + 1] == 0) {
                int number = (int) numbers.code(i);
                byte[] cell = number < strings.firstCount()
                        ? requireNonNull(strings.first()).get(number)
                        : requireNonNull(strings.rest()).get(number - strings.firstCount());
                coder.read(cell, 0, cell.length);
                found[2 * i] = coder.code();
                found[2 * i + 1] = coder.secondHalf();
                if (number < limit) {
                    System.arraycopy(found, 2 * i, halves, 2 * number, 2);
                }
            }
            wide.add(numbers.owner(i), found[2 * i], found[2 * i + 1], numbers.count(i));
        }
        return wide;
    }

    private static void prefetchMissing(PairList numbers, long[] found, int from, Dictionary dictionary) {
        long[] missing = new long[FETCHED];
        int count = 0;
        for (int i = from; i < Math.min(numbers.size(), from + FETCHED); i++) {
            missing[count] = numbers.code(i);
            count += found[2 * i] == 0 ? 1 : 0;
        }
        dictionary.prefetch(missing, count);
    }

    /** Two places for each entry, which are 0 until it is needed. A dictionary that is too large to keep has none. */
    private long[] tableOf(Dictionary dictionary) {
        int size = dictionary.size();
        int length = 2 * (size + size / 8);
        if ((long) Long.BYTES * length > maxBytes / 2) {
            return new long[0];
        }
        long[] table = known.get(dictionary.id(), Lifetime.OF_DERIVED, () -> Heap.longs(length));
        if (table.length >= 2 * size) {
            return table;
        }
        long[] grown = Heap.copyOf(table, length);
        known.replace(dictionary.id(), table, grown);
        return grown;
    }

    long sizeBytes() {
        return known.sizeBytes();
    }
}
