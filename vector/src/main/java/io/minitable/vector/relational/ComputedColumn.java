package io.minitable.vector.relational;

import io.minitable.types.SqlType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Encoding;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column whose values take work, and are remembered. An array for all its rows is made only when many are asked for, and outlasts a
 * run only if many were asked for in the run before too. So a column of which a repeat needs just the changed rows holds no memory.
 */
abstract class ComputedColumn extends ColumnNode {
    private static final int FEW_ROWS = 4_096;

    /** Rows are many if they are one in so many. */
    private static final int DENSITY = 4;

    private @Nullable Dictionary dictionary;
    private ColumnStore store = new ColumnStore();
    private BitSet stored = new BitSet();

    /** Several readers mostly ask for the same rows. */
    private int[] lastRows = {};

    private @Nullable Column lastValues;

    private int rowLimit;
    private boolean wasAsked;
    private boolean isDense;
    private boolean wasDense;

    ComputedColumn(Dataflow flow, SqlType type, List<? extends Node> inputs) {
        super(flow, type, inputs);
        this.dictionary = newDictionary(type);
    }

    static @Nullable Dictionary newDictionary(SqlType type) {
        return Encoding.of(type) == Encoding.CODE ? new Dictionary(Memory.HEAP) : null;
    }

    /** During an update, the rows whose values are no longer known. */
    abstract Changes outdated();

    /** The values of some rows, which rise and are at least one. Codes may be of any dictionary. */
    abstract Column compute(int[] rows);

    @Override
    final Changes update() {
        Changes changes = outdated();
        lastValues = null;
        boolean isMostlyGarbage = dictionary != null && dictionary.size() > 2L * rowLimit + FEW_ROWS;
        if (changes.isAll() || isMostlyGarbage) {
            stored.clear();
            dictionary = newDictionary(type);
            wasDense = false;
            return Changes.ALL;
        }
        stored.andNot(changes.rows());
        return changes;
    }

    @Override
    final Column at(int[] rows) {
        if (lastValues == null || !Arrays.equals(rows, lastRows)) {
            flow.checkpoint(rows.length);
            Column values = find(rows);
            lastRows = rows;
            lastValues = values;
            account();
            return values;
        }
        return lastValues;
    }

    private Column find(int[] rows) {
        BitSet wanted = RowSets.of(rows);
        rowLimit = Math.max(rowLimit, wanted.length());
        boolean areMany = rowLimit <= FEW_ROWS || (long) DENSITY * wanted.cardinality() >= rowLimit;
        wasAsked = true;
        isDense |= areMany;
        int[] missing = RowSets.list(RowSets.without(wanted, stored));
        if (missing.length > 0) {
            Column computed = compute(missing).as(type, dictionary);
            if (areMany || !stored.isEmpty()) {
                store.set(missing, rowLimit, computed);
                stored.or(wanted);
            }
            if (Arrays.equals(missing, rows)) {
                return computed;
            } else if (stored.isEmpty()) {
                int[] places = Heap.ints(rows.length);
                Arrays.setAll(places, i -> Arrays.binarySearch(missing, rows[i]));
                return computed.take(places, places.length);
            }
        }
        return store.take(rows, type, dictionary);
    }

    /** For one that cannot compute some rows without others: remembers the values of all, and gives those of the wanted ones. */
    final Column storeAndTake(int[] all, Column values, int[] wanted) {
        BitSet rows = RowSets.of(all);
        rowLimit = Math.max(rowLimit, rows.length());
        store.set(all, rowLimit, values.as(type, dictionary));
        stored.or(rows);
        return store.take(wanted, type, dictionary);
    }

    @Override
    final @Nullable Dictionary dictionary() {
        return dictionary;
    }

    @Override
    final void trim() {
        if (wasAsked && (!isDense || !wasDense)) {
            shed();
        }
        wasDense = wasAsked ? isDense : wasDense;
        wasAsked = false;
        isDense = false;
        lastRows = new int[0];
        lastValues = null;
    }

    @Override
    final void shed() {
        store = new ColumnStore();
        stored = new BitSet();
        lastRows = new int[0];
        lastValues = null;
    }

    @Override
    long sizeBytes() {
        return store.sizeBytes()
                + RowSets.sizeBytes(stored)
                + (lastValues == null ? 0 : lastValues.sizeBytes())
                + (dictionary == null ? 0 : dictionary.sizeBytes());
    }
}
