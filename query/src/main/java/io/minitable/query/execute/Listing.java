package io.minitable.query.execute;

import com.google.common.collect.Lists;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A final query that only picks columns and rows. It passes them on as the reads give them, so it holds none. */
final class Listing {
    private Listing() {}

    static boolean is(Relation query) {
        return switch (query) {
            case Relation.Raw read -> Inputs.canDecode(Lists.transform(read.columns(), Variable::type));
            case Limit limit -> is(limit.input());
            case Values values -> values.scalars().stream().allMatch(Constant.class::isInstance);
            case Project project ->
                project.scalars().stream().allMatch(value -> value instanceof Variable || value instanceof Constant)
                        && is(project.input());
            default -> false;
        };
    }

    static Rows rows(Relation listing, Function<String, Rows> reads) {
        return switch (listing) {
            case Relation.Raw read -> reads.apply(read.sql());
            case Limit limit -> limited(rows(limit.input(), reads), limit);
            case Values values ->
                Rows.of(values.rows().stream()
                        .<@Nullable Object[]>map(row -> picker(row, List.of()).apply(new Object[0]))
                        .iterator());
            default -> {
                Relation input = listing.inputs().getFirst();
                yield rows(input, reads).map(picker(listing.scalars(), input.columns()));
            }
        };
    }

    private static UnaryOperator<@Nullable Object[]> picker(List<Scalar> outputs, List<Variable> inputs) {
        int[] positions = outputs.stream().mapToInt(inputs::indexOf).toArray();
        @Nullable
        Object[] constants = outputs.stream()
                .map(output -> output instanceof Constant constant ? valueOf(constant) : null)
                .toArray();
        return row -> {
            @Nullable Object[] values = new Object[positions.length];
            for (int i = 0; i < values.length; i++) {
                values[i] = positions[i] < 0 ? constants[i] : row[positions[i]];
            }
            return values;
        };
    }

    /** As DuckDB would give it. */
    private static @Nullable Object valueOf(Constant constant) {
        return constant.value() instanceof BigDecimal decimal && constant.type().isFixedNumeric()
                ? decimal.setScale(Math.max(decimal.scale(), constant.type().scale()))
                : EngineValues.toEngine(constant.value(), constant.type());
    }

    private static Rows limited(Rows rows, Limit limit) {
        return new Rows() {
            private long skipped;
            private long given;

            @Override
            public @Nullable Object @Nullable [] next() {
                while (skipped < limit.offset() && rows.next() != null) {
                    skipped++;
                }
                return given++ < limit.count() ? rows.next() : null;
            }
        };
    }
}
