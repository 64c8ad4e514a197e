package io.minitable.sample.scan;

import io.minitable.sample.block.Bitmaps;
import io.minitable.sql.tree.Scalar;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the group of each row of a batch, for one thread. */
final class Grouping {
    private static final long MIN_CELLS = 1 << 12;
    private static final long MAX_CELLS = 1 << 23;

    private final GroupTable table;
    private final List<Scalar> scalars;
    private final List<StringPool> pools;
    private final Expression[] keys;
    private final Expression[] numbers;
    private final Vector[] vectors;
    private final long[] tuples;
    private final int[] places = new int[Selection.BATCH_ROWS];
    private final int[] found = new int[Selection.BATCH_ROWS];
    private final long[] mask = Selection.newMask();
    private final Selection missed = new Selection();
    private @Nullable GroupIndex index;

    /** Clearing an index must take no longer than the rows would without it, so it is bounded by {@code expectedRows}. */
    Grouping(Compiler compiler, List<Scalar> scalars, List<StringPool> pools, GroupTable table, long expectedRows) {
        this.table = table;
        this.scalars = scalars;
        this.pools = pools;
        this.keys = new Expression[scalars.size()];
        Arrays.setAll(keys, key -> compiler.key(scalars.get(key), pools.get(key)));
        this.numbers = Arrays.stream(keys).map(Expression::index).toArray(Expression[]::new);
        this.vectors = new Vector[keys.length];
        this.tuples = new long[keys.length == 0 ? 0 : Selection.BATCH_ROWS * table.stride()];
        this.index = new GroupIndex(keys.length, Math.clamp(2 * expectedRows, MIN_CELLS, MAX_CELLS));
    }

    void assign(Selection batch, Updates out) {
        int count = batch.count();
        if (keys.length == 0) {
            out.allIn(0, count);
        } else if (index == null || !assignByIndex(index, batch, out)) {
            index = null;
            hash(batch, out.several(count));
        }
    }

    private boolean assignByIndex(GroupIndex cells, Selection batch, Updates out) {
        boolean alike = true;
        for (int key = 0; key < keys.length; key++) {
            Vector vector = numbers[key].evaluate(batch);
            vector.tighten();
            alike &= vector.min == vector.max && !vector.hasNulls;
            vectors[key] = vector;
        }
        if (!cells.cover(vectors)) {
            return false;
        }
        int count = alike ? 1 : batch.count();
        int[] groups = out.several(count);
        cells.locate(vectors, count, places);
        if (!cells.lookUp(places, count, groups)) {
            fill(cells, batch, count, groups);
        }
        if (alike) {
            out.allIn(groups[0], batch.count());
        }
        return true;
    }

    private void fill(GroupIndex cells, Selection batch, int count, int[] groups) {
        Arrays.fill(mask, 0);
        for (int i = 0; i < count; i++) {
            if (groups[i] < 0 && cells.claim(places[i])) {
                Bitmaps.set(mask, i);
            }
        }
        missed.copy(batch);
        missed.keep(mask);
        hash(missed, found);
        for (int word = 0, next = 0; word < Selection.MASK_WORDS; word++) {
            for (long left = mask[word]; left != 0; left &= left - 1) {
                cells.remember(places[word * Long.SIZE + Long.numberOfTrailingZeros(left)], found[next++]);
            }
        }
        cells.lookUp(places, count, groups);
    }

    private void hash(Selection batch, int[] groups) {
        Arrays.fill(tuples, 0, batch.count() * table.stride(), 0);
        for (int key = 0; key < keys.length; key++) {
            table.write(keys[key].evaluate(batch), key, Domain.of(scalars.get(key)) == Domain.FLOAT, tuples);
        }
        table.findAll(tuples, batch.count(), groups);
    }

    /** With the pools that no other thread has counted. */
    long sizeBytes() {
        long bytes = index == null ? 0 : index.sizeBytes();
        for (StringPool pool : pools) {
            bytes += pool.sizeBytes(this);
        }
        return bytes;
    }
}
