package io.minitable.sql.fragment;

import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.function.Literals;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.batch.CellCursor;
import io.minitable.types.batch.CellType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a fragment's result depends on a move of its {@linkplain Shape parameters}. A row that is in none of the crossings
 * passes the same filters, joins the same rows and lands in the same groups, before and after.
 *
 * @param crossings they use only the table's columns, and may name more rows than they must
 * @param shifts for each aggregate, by how much its arguments grow in all other rows, in the units of {@link Affine}
 */
public record Drift(List<Crossing> crossings, List<List<BigDecimal>> shifts) {
    /** Between two shapes of one form. It is null if nearly every row may count differently, as with the key {@code now - ts}. */
    public static @Nullable Drift between(Shape from, Shape to) {
        Fragment before = from.fragment();
        Fragment after = to.fragment();
        var scalars = new ScalarDrift();
        if (!scalars.stayPut(
                before.withAggregates(List.of()).scalars(),
                after.withAggregates(List.of()).scalars())) {
            return null;
        }
        List<List<BigDecimal>> shifts = new ArrayList<>();
        for (int i = 0; i < before.aggregates().size(); i++) {
            List<BigDecimal> ofArguments =
                    shifts(before.aggregates().get(i), after.aggregates().get(i), scalars);
            if (ofArguments == null) {
                return null;
            }
            shifts.add(ofArguments);
        }
        List<@Nullable Crossing> crossings = new ArrayList<>();
        scalars.crossings().forEach(crossing -> crossings.add(onTable(crossing, from)));
        for (int i = 0; i < from.sides().size(); i++) {
            if (!from.sides().get(i).equals(to.sides().get(i))) {
                crossings.add(joining(
                        from, i, from.sides().get(i).differingFrom(to.sides().get(i))));
            }
        }
        return crossings.contains(null)
                ? null
                : new Drift(crossings.stream().filter(Objects::nonNull).toList(), shifts);
    }

    private static @Nullable List<BigDecimal> shifts(PartialAggregate from, PartialAggregate to, ScalarDrift scalars) {
        List<BigDecimal> shifts = new ArrayList<>();
        for (int i = 0; i < from.arguments().size(); i++) {
            BigDecimal shift =
                    scalars.shift(from.arguments().get(i), to.arguments().get(i));
            if (shift == null) {
                return null;
            }
            shifts.add(shift);
        }
        return from.filter() == null || scalars.staysPut(from.filter(), Objects.requireNonNull(to.filter()))
                ? shifts
                : null;
    }

    /** A crossing of a side's column becomes one of the keys that lead to such rows. */
    private static @Nullable Crossing onTable(Crossing crossing, Shape shape) {
        if (isOnTable(crossing.value(), shape)) {
            return crossing;
        }
        Affine rough = Affine.roughly(crossing.value());
        List<Step.Join> joins = shape.fragment().joins();
        for (int i = 0; i < joins.size(); i++) {
            int position = rough.base() instanceof Variable base
                    ? joins.get(i).columns().indexOf(base)
                    : -1;
            if (position >= 0 && !(crossing instanceof Crossing.Where)) {
                SqlType type = joins.get(i).columns().get(position).type();
                return joining(shape, i, shape.sides().get(i).where(position, testOfCells(crossing, rough, type)));
            }
        }
        return null;
    }

    /** A side may have a million rows, so integers and times are compared with a span as they are. An infinite one always passes. */
    private static Predicate<CellCursor> testOfCells(Crossing crossing, Affine rough, SqlType type) {
        CellType cell = CellType.of(Literals.type(type));
        if (crossing instanceof Crossing.Between between && cell.isWhole()) {
            Affine.Span span = rough.baseWhere(between.span());
            long low = Math.round(Math.ceil(Math.nextDown(span.low().doubleValue())));
            long high = Math.round(Math.floor(Math.nextUp(span.high().doubleValue())));
            long infinite = cell == CellType.DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
            return cursor -> {
                long base = cursor.readLong();
                return (low <= base && base <= high) || Math.abs(base) == infinite;
            };
        }
        Predicate<BigDecimal> crosses = test(crossing, rough);
        return cursor -> {
            BigDecimal base = Affine.valueOf(EngineValues.exactConstant(cursor.readObject(cell), type));
            return base == null || crosses.test(base);
        };
    }

    /** Whether a row can be in a crossing, given the base of its value. */
    private static Predicate<BigDecimal> test(Crossing crossing, Affine rough) {
        if (crossing instanceof Crossing.Periodic periodic) {
            Affine.Span span = rough.baseWhere(periodic.span());
            BigDecimal period = periodic.period().divide(rough.slope().abs(), MathContext.DECIMAL128);
            BigDecimal length = span.high().subtract(span.low());
            return base -> base.subtract(span.low())
                            .remainder(period)
                            .add(period)
                            .remainder(period)
                            .compareTo(length)
                    <= 0;
        }
        Affine.Span span = rough.baseWhere(((Crossing.Between) crossing).span());
        return base -> span.low().compareTo(base) <= 0 && base.compareTo(span.high()) <= 0;
    }

    private static boolean isOnTable(Scalar scalar, Shape shape) {
        return shape.fragment().steps().stream()
                .allMatch(step -> Collections.disjoint(step.columns(), Trees.variables(scalar)));
    }

    /** The table's rows that have the first key of one of some rows of a side. */
    private static @Nullable Crossing joining(Shape shape, int side, List<@Nullable Object[]> rows) {
        List<Step.Join.Key> keys = shape.fragment().joins().get(side).keys();
        return keys.isEmpty() || !isOnTable(keys.getFirst().value(), shape)
                ? null
                : new Crossing.Where(keys.getFirst().isAmong(rows));
    }
}
