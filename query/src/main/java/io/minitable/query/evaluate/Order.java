package io.minitable.query.evaluate;

import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares rows by some keys. Those that are not columns are computed once for each row, into places after its own. */
final class Order implements Comparator<@Nullable Object[]> {
    /** The engine sorts more rows than this faster, since it has threads and no objects. */
    private static final int MAX_SORTED = 150_000;

    private final SortKey[] keys;
    private final int[] places;
    private final List<Computation> computed = new ArrayList<>();
    private final int width;

    /** The rows have so many places before the first key's. */
    Order(List<SortKey> keys, ScalarCompiler scalars, int width) {
        this.keys = keys.toArray(SortKey[]::new);
        this.width = width;
        this.places = new int[keys.size()];
        for (int i = 0; i < places.length; i++) {
            places[i] = scalars.columns().indexOf(keys.get(i).value());
            if (places[i] < 0) {
                places[i] = width + computed.size();
                computed.add(scalars.compileSortKey(keys.get(i).value()));
            }
        }
    }

    /** The row as it can be compared. */
    @Nullable
    Object[] keyed(@Nullable Object[] row) {
        @Nullable Object[] keyed = computed.isEmpty() ? row : Arrays.copyOf(row, width + computed.size());
        for (int i = 0; i < computed.size(); i++) {
            keyed[width + i] = computed.get(i).valueIn(row);
        }
        return keyed;
    }

    /** The row as it was before. */
    @Nullable
    Object[] plain(@Nullable Object[] row) {
        return computed.isEmpty() ? row : Arrays.copyOf(row, width);
    }

    void sort(List<@Nullable Object[]> keyed) {
        LeftToEngine.unless(keys.length == 0 || keyed.size() <= MAX_SORTED);
        keyed.sort(this);
    }

    @Override
    public int compare(@Nullable Object[] one, @Nullable Object[] other) {
        int order = 0;
        for (int i = 0; order == 0 && i < keys.length; i++) {
            order = compare(one[places[i]], other[places[i]], keys[i]);
        }
        return order;
    }

    private static int compare(@Nullable Object one, @Nullable Object other, SortKey key) {
        if (one == null || other == null) {
            return Boolean.compare((one == null) != key.nullsFirst(), (other == null) != key.nullsFirst());
        }
        return key.descending() ? Operands.compare(other, one) : Operands.compare(one, other);
    }
}
