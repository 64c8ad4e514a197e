package io.minitable.query.evaluate;

import io.minitable.sql.tree.Relation.Sort;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sorts rows, or selects the first of them from each part as they pass.  */
final class Sorting implements Supplier<Rows> {
    /** Up to this many rows, the first of an order are selected without sorting the rest. */
    private static final int MAX_SELECTED = 10_000;

    private final Evaluator query;
    private final Supplier<Rows> input;
    private final Order order;
    private final long needed;

    Sorting(Evaluator query, Sort sort, long needed) {
        this.query = query;
        this.input = query.compile(sort.input());
        this.order =
                new Order(sort.keys(), query.over(sort.input()), sort.columns().size());
        this.needed = needed;
    }

    @Override
    public Rows get() {
        Rows rows = input.get().map(order::keyed);
        boolean selects = needed <= MAX_SELECTED;
        List<@Nullable Object[]> held = query.hold(selects ? Parts.each(rows, this::first) : rows);
        held = selects ? first(Rows.of(held.iterator())).toList() : held;
        order.sort(held);
        return Rows.of(held.iterator()).map(order::plain);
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
