package io.minitable.query.execute;

import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.emit.OrderedRounds;
import io.minitable.sql.emit.UnionGroups;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Lets a limit end a <em>source</em>, which is a recursion or a long series. Beside a subquery or a window its rows are numbered
 * and sorted, so the engine would wait for the last. Where rows are dropped on the way up, trials find how many are enough.
 *
 * <pre>
 * Limit[2](Filter[n NOT IN …](series))  →  Limit[2](Filter[n NOT IN …](Limit[12](series)))
 * </pre>
 *
 * @param counter runs a query and counts its rows
 * @param context puts the common tables around a part of the query
 */
record ShortenSources(ToLongFunction<Relation> counter, UnaryOperator<Relation> context) {
    /** A shorter series is sorted sooner than tried. */
    private static final double LONG_SERIES_ROWS = 100_000;

    /** A recursion with so many rows is taken for endless, where it would have to be sorted whole. */
    private static final long MOST_UNENDED_ROWS = 100_000;

    private static final int GROWTH = 4;

    /** With so many more in a trial, the chance that the real run has too few is below 10⁻⁴⁰. */
    private static final int SPARE_ROWS = 300;

    static Relation apply(Relation query, ToLongFunction<Relation> counter) {
        return Trees.contains(query, ShortenSources::isSource)
                ? Trees.rewrite(new ShortenSources(counter, part -> part).rewrite(query), ShortenSources::afterOffset)
                : query;
    }

    /** An offset cuts a round too. If no limit above it has ended the recursion, all its rows are wanted. */
    private static Relation afterOffset(Relation rows) {
        return rows instanceof Limit limit && limit.count() == Long.MAX_VALUE && limit.offset() > 0
                ? withWholeRounds(limit, _ -> {})
                : rows;
    }

    private Relation rewrite(Relation rows) {
        if (rows instanceof With table) {
            Relation definition = rewrite(table.definition());
            var within = new ShortenSources(
                    counter,
                    part -> context.apply(
                            Trees.reads(part, table.name()) ? new With(table.name(), definition, part) : part));
            return new With(table.name(), definition, within.rewrite(table.body()));
        }
        Relation rewritten = rows instanceof Recursion ? rows : Trees.mapChildren(rows, this::rewrite);
        return rewritten instanceof Limit limit && limit.count() > 0 && limit.count() < Long.MAX_VALUE
                ? withWholeRounds(shortened(limit), this::requireEnd)
                : rewritten;
    }

    /** Puts in order all the rows of each recursion with {@link OrderedRounds} that come up to the limit as they are made. */
    private static Relation withWholeRounds(Relation limit, Consumer<Relation> check) {
        return limit.map(input -> wholeRounds(input, check), scalar -> scalar);
    }

    private static Relation wholeRounds(Relation rows, Consumer<Relation> check) {
        if (isSource(rows) && OrderedRounds.areAt(rows)) {
            check.accept(rows);
            return OrderedRounds.first(OrderedRounds.ALL, rows);
        }
        boolean keepsOrder = passesRowsOn(rows)
                || rows instanceof Join
                || (rows instanceof SetOperation union && union.all() && union.operator() == SetOperator.UNION);
        return keepsOrder ? withWholeRounds(rows, check) : rows;
    }

    private void requireEnd(Relation recursion) {
        if (count(new Limit(recursion, MOST_UNENDED_ROWS, 0)) == MOST_UNENDED_ROWS) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "this LIMIT cannot end a recursion of " + MOST_UNENDED_ROWS
                            + " rows or more and keep the order within its rounds",
                    "Put a LIMIT on the recursion itself, in a subquery, or end it by a condition and add ORDER BY.");
        }
    }

    private Relation shortened(Limit limit) {
        List<Relation> steps = new ArrayList<>();
        Relation source = limit.input();
        for (;
                !isSource(source) && passesRowsOn(source);
                source = source.inputs().getFirst()) {
            steps.add(source);
        }
        if (!isSource(source) || (steps.stream().noneMatch(ShortenSources::sorts) && !OrderedRounds.areAt(source))) {
            return limit;
        }
        long wanted = LongMath.saturatedAdd(limit.count(), limit.offset());
        Relation found = source;
        long enough = steps.stream()
                .filter(step -> !(step instanceof Project || step instanceof Windowing))
                .findFirst()
                .map(dropping -> enoughAlways(dropping, found, wanted))
                .orElse(wanted);
        return enough == Long.MAX_VALUE ? limit : withFirst(enough, limit);
    }

    /** A trial that draws random numbers says something of the real run only if each row has its own luck, and far more come through. */
    private long enoughAlways(Relation rows, Relation source, long wanted) {
        Relation whole = context.apply(rows);
        if (!Trees.outerVariables(whole).isEmpty()) {
            return Long.MAX_VALUE;
        } else if (!Trees.containsScalar(whole, Scalars::isVolatile)) {
            return enough(rows, source, wanted);
        }
        return drawsForEachRow(rows)
                ? enough(rows, source, LongMath.saturatedAdd(LongMath.saturatedMultiply(wanted, GROWTH), SPARE_ROWS))
                : Long.MAX_VALUE;
    }

    private boolean drawsForEachRow(Relation rows) {
        if (isSource(rows)) {
            return !draws(rows);
        }
        return (rows instanceof Project || rows instanceof Filter)
                && !Trees.hasScalar(rows, part -> part instanceof Subquery subquery && draws(subquery.relation()))
                && drawsForEachRow(rows.inputs().getFirst());
    }

    private boolean draws(Relation rows) {
        return Trees.containsScalar(context.apply(rows), Scalars::isVolatile);
    }

    /** How many of the source's rows give the wanted ones, or {@link Long#MAX_VALUE} for all. The last trial stops short of an error. */
    private long enough(Relation rows, Relation source, long wanted) {
        long tooFew = 0;
        long tooMany = Long.MAX_VALUE;
        for (long tried = wanted; tooFew < tried && tried < tooMany; ) {
            try {
                if (count(withFirst(tried, rows)) >= wanted) {
                    return tried;
                } else if (count(new Limit(source, tried, 0)) < tried) {
                    return tried;
                }
                tooFew = tried;
            } catch (MinitableException failure) {
                if (!DeferFailures.isOfValue(failure)) {
                    throw failure;
                }
                tooMany = tried;
            }
            tried = Math.min(LongMath.saturatedMultiply(tried, GROWTH), LongMath.mean(tooFew, tooMany));
        }
        return Long.MAX_VALUE;
    }

    private long count(Relation rows) {
        return counter.applyAsLong(context.apply(rows));
    }

    private static Relation withFirst(long count, Relation rows) {
        if (isSource(rows)) {
            return OrderedRounds.areAt(rows) ? OrderedRounds.first(count, rows) : new Limit(rows, count, 0);
        }
        return rows instanceof Join join
                ? new Join(join.kind(), withFirst(count, join.left()), join.right(), join.condition())
                : rows.map(input -> withFirst(count, input), scalar -> scalar);
    }

    private static boolean isSource(Relation rows) {
        return switch (rows) {
            case Recursion _ -> Trees.outerVariables(rows).isEmpty();
            case Unnest unnest ->
                unnest.input().equals(Values.ONE_ROW)
                        && unnest.arrays().size() == 1
                        && unnest.scalars().getFirst() instanceof Scalar.Call call
                        && call.name().equals("generate_series")
                        && call.arguments().get(0) instanceof Constant(Number start, var _)
                        && call.arguments().get(1) instanceof Constant(Number stop, var _)
                        && call.arguments().getLast() instanceof Constant(Number step, var _)
                        && (stop.doubleValue() - start.doubleValue()) / step.doubleValue() > LONG_SERIES_ROWS;
            default -> false;
        };
    }

    /** Whether its first rows depend on no later ones of its first input. */
    private static boolean passesRowsOn(Relation operator) {
        return switch (operator) {
            case Project _, Filter _, Unnest _ -> true;
            case Relation.Aggregation _ -> UnionGroups.areAt(operator);
            case Limit offset -> offset.count() == Long.MAX_VALUE;
            case Join join -> !join.kind().keepsRight() && !Trees.contains(join.right(), ShortenSources::isSource);
            case Windowing _ ->
                operator.scalars().stream().allMatch(call -> call instanceof Window window && looksOnlyBack(window));
            default -> false;
        };
    }

    private static boolean looksOnlyBack(Window window) {
        List<Scalar> arguments = window.function().arguments();
        Frame<Scalar> frame = window.frame();
        return window.partition().isEmpty()
                && window.order().isEmpty()
                && switch (window.function().name()) {
                    case "row_number" -> true;
                    case "lag" ->
                        arguments.size() == 1
                                || (arguments.get(1) instanceof Constant(Number rows, var _) && rows.longValue() >= 0);
                    case "count", "sum", "avg", "min", "max" ->
                        frame != null
                                && frame.unit() == Frame.Unit.ROWS
                                && frame.end().position() == Frame.Position.CURRENT_ROW;
                    default -> false;
                };
    }

    private static boolean sorts(Relation step) {
        return step instanceof Windowing
                || UnionGroups.areAt(step)
                || Trees.hasScalar(step, Subquery.class::isInstance)
                || (step instanceof Join join
                        && (!Trees.outerVariables(join.right()).isEmpty()
                                || Trees.contains(join, Relation.Sort.class::isInstance)));
    }
}
