package io.minitable.query.evaluate;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rows that fall into parts, which can be computed side by side. Read as one, they come part after part. */
final class Parts implements Rows {
    private final List<Rows> parts;
    private int current;

    private Parts(List<Rows> parts) {
        this.parts = parts;
    }

    static Rows of(List<Rows> parts) {
        return parts.size() == 1 ? parts.getFirst() : new Parts(parts);
    }

    static List<Rows> in(Rows rows) {
        return rows instanceof Parts split ? split.parts : List.of(rows);
    }

    /** The rows that an operator makes of each part. It is applied only when its part is first read, on that thread. */
    static Rows each(Rows rows, UnaryOperator<Rows> operator) {
        return rows instanceof Parts split
                ? new Parts(split.parts.stream()
                        .map(part -> Rows.later(() -> operator.apply(part)))
                        .toList())
                : operator.apply(rows);
    }

    /** What each part comes to, in order. */
    static <T> List<T> reduce(Rows rows, Function<Rows, T> reducer) {
        return Cores.map(in(rows), reducer);
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        for (; current < parts.size(); current++) {
            var row = parts.get(current).next();
            if (row != null) {
                return row;
            }
        }
        return null;
    }

    @Override
    public Rows map(UnaryOperator<@Nullable Object[]> mapper) {
        return each(this, part -> part.map(mapper));
    }
}
