package io.minitable.sql.evaluate;

import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sorts rows, or selects the first of them from each part as they pass. Each key is computed once. */
final class Sorting implements Supplier<Rows> {
    /** Up to this many rows, the first of an order are selected without sorting the rest. */
    private static final int MAX_SELECTED = 10_000;

    private final Evaluator query;
    private final Supplier<Rows> input;
    private final Computation[] computedKeys;
    private final Comparator<@Nullable Object[]> order;
    private final int width;
    private final long needed;

    Sorting(Evaluator query, Sort sort, long needed) {
        ScalarCompiler scalars = query.over(sort.input());
        List<Variable> columns = new ArrayList<>(scalars.columns());
        List<Computation> computed = new ArrayList<>();
        List<SortKey> keys = SortKey.mapAll(sort.keys(), key -> {
            if (key instanceof Variable) {
                return key;
            }
            computed.add(scalars.compileSortKey(key));
            columns.add(new Variable(-computed.size(), "sort key", key.type()));
            return columns.getLast();
        });
        this.query = query;
        this.input = query.compile(sort.input());
        this.computedKeys = computed.toArray(Computation[]::new);
        this.order = new ScalarCompiler(query, columns).order(keys);
        this.width = scalars.columns().size();
        this.needed = needed;
    }

    @Override
    public Rows get() {
        Rows keyed = computedKeys.length == 0 ? input.get() : input.get().map(this::withKeys);
        List<@Nullable Object[]> rows = query.hold(needed <= MAX_SELECTED ? Parts.each(keyed, this::first) : keyed);
        rows.sort(order);
        Rows sorted = Rows.of(rows.iterator());
        return computedKeys.length == 0 ? sorted : sorted.map(row -> Arrays.copyOf(row, width));
    }

    private @Nullable Object[] withKeys(@Nullable Object[] row) {
        @Nullable Object[] wider = Arrays.copyOf(row, width + computedKeys.length);
        for (int i = 0; i < computedKeys.length; i++) {
            wider[width + i] = computedKeys[i].valueIn(row);
        }
        return wider;
    }

    /** Rows gather until there are twice enough. The last of those that are then kept is a bar for the rest. */
    private Rows first(Rows rows) {
        List<@Nullable Object[]> kept = new ArrayList<>();
        @Nullable Object[] bar = null;
        for (var row = rows.next(); row != null && needed > 0; row = rows.next()) {
            if ((bar == null || order.compare(row, bar) < 0) && kept.add(row) && kept.size() > 2 * needed) {
                kept.sort(order);
                kept.subList((int) needed, kept.size()).clear();
                bar = kept.getLast();
            }
        }
        return Rows.of(kept.iterator());
    }
}
