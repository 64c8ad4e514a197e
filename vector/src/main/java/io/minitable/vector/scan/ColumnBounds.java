package io.minitable.vector.scan;

import io.minitable.sql.fragment.Headroom;
import io.minitable.sql.fragment.Headroom.Bounds;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.block.ShardView;
import java.util.HashMap;
import java.util.Map;

/** The least and greatest value of each column of a shard, as its blocks note them. Rows that are not visible count too. */
final class ColumnBounds {
    private ColumnBounds() {}

    static Headroom headroomOf(ShardView view) {
        Map<Variable, Bounds> known = new HashMap<>();
        return new Headroom(column -> known.computeIfAbsent(column, _ -> of(view, column)));
    }

    private static Bounds of(ShardView view, Variable column) {
        if (!Frame.isStored(column)) {
            return Bounds.UNKNOWN;
        }
        double unit =
                column.type().isFixedNumeric() ? Math.pow(10, -column.type().scale()) : 1;
        return view.slices().stream()
                .map(slice -> of(Source.stored(slice.block(), column), unit))
                .reduce(Bounds::with)
                .orElse(Bounds.UNKNOWN);
    }

    private static Bounds of(BlockColumn values, double unit) {
        return switch (values) {
            case IntegerColumn numbers -> new Bounds(numbers.min() * unit, numbers.max() * unit);
            // Such a column has only NULLs and infinities.
            case FloatColumn numbers when numbers.max() == Double.NEGATIVE_INFINITY -> new Bounds(0, 0);
            case FloatColumn numbers -> new Bounds(numbers.min(), numbers.max());
            default -> Bounds.UNKNOWN;
        };
    }
}
