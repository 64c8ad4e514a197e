package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.value.PgType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Halves;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The order of a top list, for one thread. Strings are read only when the keys before them tie. */
final class Ranking implements Comparator<Ranking.Row> {
    private final List<SortKey> keys;

    /** The first key has a number even if it is a string. */
    private final @Nullable Expression[] numbers;

    private final @Nullable Strings[] strings;
    private final Vector[] vectors;
    private long stringBytes;

    /** A row, with the ranks of those keys that have numbers. */
    static final class Row {
        final Frame frame;
        final int row;
        private final long[] ranks;
        private final long nulls;
        /** The strings that have been read, by key. */
        private Map<Integer, byte[]> strings = Map.of();

        /** By key, the numbers that lie beyond a {@code long}. */
        private Map<Integer, BigInteger> beyond = Map.of();

        private Row(Frame frame, int row, long[] ranks, long nulls) {
            this.frame = frame;
            this.row = row;
            this.ranks = ranks;
            this.nulls = nulls;
        }

        long firstRank() {
            return ranks[0];
        }
    }

    /** There is at least one key. */
    Ranking(Compiler compiler, List<SortKey> keys) {
        if (keys.size() > Long.SIZE) {
            throw new Unsupported("size");
        }
        this.keys = keys;
        this.numbers = new Expression[keys.size()];
        this.strings = new Strings[keys.size()];
        this.vectors = new Vector[keys.size()];
        for (int key = 0; key < keys.size(); key++) {
            Scalar value = Compiler.unrelabelled(keys.get(key).value());
            if (value.type().is(PgType.INTERVAL) && key + 1 < keys.size() && !TimeCompiler.isElapsed(value)) {
                // A day and 24 hours must tie, so that the next key decides.
                throw Domain.unsupported();
            } else if (Domain.hasOrderedCells(value.type())) {
                strings[key] = new Strings(value);
                numbers[key] = key == 0 ? new Strings.Prefixes(new Strings(value)) : null;
            } else {
                numbers[key] = Limits.isWide(value.type()) ? compiler.value(value) : compiler.number(value);
            }
        }
    }

    /** A number for each row. Of two rows, the one with the lower number comes first. Equal ones say nothing. */
    Vector firstRanks(Selection batch) {
        return ranks(0, requireNonNull(numbers[0]), batch);
    }

    private Vector ranks(int key, Expression number, Selection batch) {
        SortKey order = keys.get(key);
        Vector vector = number.evaluate(batch);
        if (Domain.of(order.value()) == Domain.FLOAT) {
            vector.toOrder();
        } else if (vector.isWide) {
            saturate(vector);
        }
        long[] values = vector.values;
        for (int i = 0, count = order.descending() ? vector.count : 0; i < count; i++) {
            values[i] = ~values[i];
        }
        vector.replaceNulls(order.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE);
        return vector;
    }

    /** A number beyond a {@code long} takes the rank of the nearest one, and is kept whole among the objects. */
    private static void saturate(Vector vector) {
        vector.box();
        for (int i = 0; i < vector.count; i++) {
            if (vector.highs[i] != 0) {
                vector.objects[i] = Halves.joined(vector.values[i], vector.highs[i]);
                vector.values[i] = vector.highs[i] > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
            }
        }
    }

    /** Computes the keys of a batch, for {@link #row}. */
    void load(Selection batch) {
        for (int key = 0; key < keys.size(); key++) {
            Expression number = numbers[key];
            if (number != null) {
                vectors[key] = ranks(key, number, batch);
            }
        }
    }

    long firstRank(int position) {
        return vectors[0].values[position];
    }

    Row row(Selection batch, int position) {
        long[] ranks = Heap.longs(keys.size());
        long nulls = 0;
        for (int key = 0; key < ranks.length; key++) {
            if (strings[key] != null) {
                strings[key].countIn(batch.frame());
            }
            if (numbers[key] != null) {
                ranks[key] = vectors[key].values[position];
                nulls |= (vectors[key].isNull(position) ? 1L : 0L) << key;
            }
        }
        var row = new Row(batch.frame(), batch.rows()[position], ranks, nulls);
        for (int key = 0; key < ranks.length; key++) {
            if (numbers[key] != null
                    && vectors[key].isWide
                    && vectors[key].highs[position] != 0
                    && !vectors[key].isNull(position)) {
                row.beyond = new HashMap<>(row.beyond);
                row.beyond.put(key, (BigInteger) requireNonNull(vectors[key].objects[position]));
            }
        }
        return row;
    }

    @Override
    public int compare(Row one, Row other) {
        for (int key = 0; key < one.ranks.length; key++) {
            int order = Long.compare(one.ranks[key], other.ranks[key]);
            Strings column = strings[key];
            if (order == 0 && column != null) {
                byte[] first = string(one, key, column);
                byte[] second = string(other, key, column);
                order = first == null || second == null
                        ? compareNulls(key, first == null, second == null)
                        : Arrays.compareUnsigned(first, second) * (keys.get(key).descending() ? -1 : 1);
            } else if (order == 0) {
                order = compareNulls(key, (one.nulls >>> key & 1) != 0, (other.nulls >>> key & 1) != 0);
            }
            if (order == 0 && one.beyond.size() + other.beyond.size() > 0) {
                order = one.beyond
                        .getOrDefault(key, BigInteger.ZERO)
                        .compareTo(other.beyond.getOrDefault(key, BigInteger.ZERO));
                order = keys.get(key).descending() ? -order : order;
            }
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    private int compareNulls(int key, boolean one, boolean other) {
        return keys.get(key).nullsFirst() ? Boolean.compare(other, one) : Boolean.compare(one, other);
    }

    private byte @Nullable [] string(Row row, int key, Strings column) {
        byte[] known = row.strings.get(key);
        byte[] string = known == null ? column.copy(row.frame, row.row) : known;
        if (known == null && string != null) {
            row.strings = row.strings.isEmpty()
                    ? Map.of(key, string)
                    : ImmutableMap.<Integer, byte[]>builder()
                            .putAll(row.strings)
                            .put(key, string)
                            .buildOrThrow();
            stringBytes = Math.max(stringBytes, string.length);
        }
        return string;
    }

    /** About the most memory that one of its rows takes. */
    long rowBytes() {
        return 64 + 16L * keys.size() + stringBytes;
    }
}
