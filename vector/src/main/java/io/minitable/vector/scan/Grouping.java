package io.minitable.vector.scan;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.value.PgType;
import io.minitable.vector.heap.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the group of each row of a batch, for one thread. */
final class Grouping {
    private static final long MIN_CELLS = 1 << 12;
    private static final long MAX_CELLS = 1 << 23;
    private static final long MAX_COLUMN_CELLS = 1 << 17;

    private final GroupTable table;
    private final List<Scalar> scalars;
    private final List<StringPool> pools;
    private final Expression[] keys;

    private final long[] tuples;

    /** Each is used until its numbers spread too far. After the last, every row is hashed. */
    private final Deque<GroupIndex> ways = new ArrayDeque<>();

    /** Clearing an index must take no longer than the rows would without it, so it is bounded by {@code expectedRows}. */
    Grouping(Compiler compiler, List<Scalar> scalars, List<StringPool> pools, GroupTable table, long expectedRows) {
        this.table = table;
        this.scalars = scalars;
        this.pools = pools;
        this.keys = new Expression[scalars.size()];
        Arrays.setAll(keys, key -> compiler.key(scalars.get(key), pools.get(key)));

        this.tuples = Heap.longs(keys.length == 0 ? 0 : Selection.BATCH_ROWS * table.stride());
        long cells = Math.clamp(2 * expectedRows, MIN_CELLS, MAX_CELLS);
        List<Expression> indexes = Arrays.stream(keys).map(Expression::index).toList();
        List<Expression> columns = new ArrayList<>(indexes);
        for (int key = 0; key < keys.length; key++) {
            Variable column = onlyColumn(scalars.get(key));
            if (column != null) {
                columns.set(key, compiler.number(column));
            }
        }
        if (!columns.equals(indexes)) {
            ways.add(new GroupIndex(columns, Math.clamp(expectedRows / 32, MIN_CELLS, MAX_COLUMN_CELLS), this::hash));
        }
        ways.add(new GroupIndex(indexes, cells, this::hash));
    }

    /** The one column that a key is computed from, if that may have few values. The key is then computed once for each. */
    private static @Nullable Variable onlyColumn(Scalar key) {
        Set<Variable> variables = Trees.variables(key);
        if (key instanceof Variable || variables.size() != 1) {
            return null;
        }
        Variable only = variables.iterator().next();
        return only.type().isInteger()
                        || only.type().is(PgType.BOOL)
                        || only.type().is(PgType.DATE)
                ? only
                : null;
    }

    void assign(Selection batch, Updates out) {
        int count = batch.count();
        if (keys.length == 0) {
            out.allIn(0, count);
            return;
        }
        for (; !ways.isEmpty(); ways.remove()) {
            if (ways.element().assign(batch, out)) {
                return;
            }
        }
        hash(batch, out.several(count));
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
        long bytes = ways.isEmpty() ? 0 : ways.element().sizeBytes();
        for (StringPool pool : pools) {
            bytes += pool.sizeBytes(this);
        }
        return bytes;
    }
}
