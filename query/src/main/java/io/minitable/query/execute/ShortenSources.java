package io.minitable.query.execute;

import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.execute.GuessedLengths.Guess;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.lower.OrderedRounds;
import io.minitable.sql.lower.UnionGroups;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Relation.With;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/**
 * Lets a limit end a {@linkplain Sources source}. Beside a subquery or a window, or under an outer row,
 * its rows are numbered and sorted, so the engine would wait for the last. Where rows are dropped on the way up, trials find how many are enough.
 *
 * <pre>
 * Limit[2](Filter[n NOT IN …](series))  →  Limit[2](Filter[n NOT IN …](Limit[12](series)))
 * </pre>
 *
 * @param counter runs a query and counts its rows
 * @param context puts the common tables around a part of the query
 * @param guesses for the limits about which trials prove nothing
 * @param isRandom whether any part of the query calls {@code random()}
 */
record ShortenSources(
        ToLongFunction<Relation> counter, UnaryOperator<Relation> context, GuessedLengths guesses, boolean isRandom) {
    /** A recursion with so many rows is taken for endless, where it would have to be sorted whole. */
    private static final long MOST_UNENDED_ROWS = 100_000;

    /** The same for a series, whose rows cost far less. */
    private static final long MOST_UNENDED_SERIES_ROWS = 10_000_000;

    private static final int GROWTH = 4;

    /** With so many more in a trial, the chance that the real run has too few is below 10⁻⁴⁰. */
    private static final int SPARE_ROWS = 300;

    static Relation apply(Relation query, ToLongFunction<Relation> counter, GuessedLengths guesses) {
        if (!Trees.contains(query, Sources::isAt)) {
            return query;
        }
        boolean isRandom = Trees.containsScalar(
                query, part -> part instanceof Scalar.Call call && call.name().equals("random"));
        return Trees.rewrite(
                new ShortenSources(counter, part -> part, guesses, isRandom).rewrite(query),
                ShortenSources::afterOffset);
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
                            Trees.reads(part, table.name()) ? new With(table.name(), definition, part) : part),
                    guesses,
                    isRandom);
            return new With(table.name(), definition, within.rewrite(table.body()));
        }
        Relation rewritten = rows instanceof Recursion ? rows : Trees.mapChildren(rows, this::rewrite);
        return rewritten instanceof Limit limit && limit.count() > 0 && limit.count() < Long.MAX_VALUE
                ? ended(limit, isCorrelated(limit))
                : rewritten;
    }

    /** With {@code isSorted}, the engine may sort the limit's input, whatever that is. */
    private Relation ended(Limit limit, boolean isSorted) {
        return withWholeRounds(shortened(limit, isSorted), this::requireEnd);
    }

    /** Puts in order all the rows of each recursion with {@link OrderedRounds} that come up to the limit as they are made. The check sees each recursion that is read to its end. */
    private static Relation withWholeRounds(Relation limit, Consumer<Relation> check) {
        return limit.map(input -> wholeRounds(input, check), scalar -> scalar);
    }

    private static Relation wholeRounds(Relation rows, Consumer<Relation> check) {
        if (Sources.isPlain(rows) && OrderedRounds.areAt(rows)) {
            check.accept(rows);
            return OrderedRounds.first(OrderedRounds.ALL, rows);
        } else if (Sources.isPlain(rows) && UnionGroups.needsGroups(rows)) {
            check.accept(rows);
        }
        boolean keepsOrder = Sources.passesRowsOn(rows) || rows instanceof Join || Sources.isUnionAll(rows);
        return keepsOrder ? withWholeRounds(rows, check) : rows;
    }

    private void requireEnd(Relation recursion) {
        if (count(new Limit(recursion, MOST_UNENDED_ROWS, 0)) == MOST_UNENDED_ROWS) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "this LIMIT cannot end a recursion of " + MOST_UNENDED_ROWS + " rows or more and keep its order",
                    "Put a LIMIT on the recursion itself, in a subquery, or end it by a condition and add ORDER BY.");
        }
    }

    private Relation shortened(Limit limit, boolean isSorted) {
        Sources.Path path = Sources.below(limit.input()).orElse(null);
        if (path == null || !(isSorted || path.waitsForTheLastRow())) {
            return limit;
        }
        long wanted = LongMath.saturatedAdd(limit.count(), limit.offset());
        Relation dropping = path.steps().stream()
                .filter(step -> !(step instanceof Project || step instanceof Windowing))
                .findFirst()
                .orElse(null);
        long enough = dropping == null ? wanted : enoughAlways(dropping, path.source(), wanted);
        if (enough < Long.MAX_VALUE) {
            return overFirst(enough, limit);
        } else if (isCertain(limit)) {
            return limit;
        }
        Guess guess = isRandom || draws(limit) ? guesses.forRandomRows(mostRowsOf(path.source())) : guesses.next();
        if (isCorrelated(path.source())) {
            // The groups of a UNION must stay right above their recursion, so that is computed twice.
            return guesses.failingIfCutShort(
                    withFirst(guess.rows(), path.source()),
                    cut -> UnionGroups.needsGroups(path.source())
                            ? overFirst(guess.rows(), limit)
                            : new Limit(withSource(limit.input(), _ -> cut), limit.count(), limit.offset()),
                    guess);
        }
        return guesses.isReached(guess, () -> count(withFirst(guess.rows(), path.source())))
                ? guesses.failingUnlessFilled(overFirst(guess.rows(), limit), guess)
                : limit;
    }

    private Limit overFirst(long count, Limit limit) {
        return new Limit(withFirst(count, limit.input()), limit.count(), limit.offset());
    }

    private static long mostRowsOf(Relation source) {
        return Trees.contains(source, Recursion.class::isInstance) ? MOST_UNENDED_ROWS : MOST_UNENDED_SERIES_ROWS;
    }

    private boolean isCorrelated(Relation rows) {
        return !Trees.outerVariables(context.apply(rows)).isEmpty();
    }

    /** Whether a trial gives the rows of the real run. */
    private boolean isCertain(Relation rows) {
        return !isCorrelated(rows) && !draws(rows);
    }

    /** A trial that draws random numbers says something of the real run only if each row has its own luck, and far more come through. */
    private long enoughAlways(Relation rows, Relation source, long wanted) {
        if (isCertain(rows)) {
            return enough(rows, source, wanted, Long.MAX_VALUE);
        }
        return !isCorrelated(rows) && drawsForEachRow(rows)
                ? enough(
                        rows,
                        source,
                        LongMath.saturatedAdd(LongMath.saturatedMultiply(wanted, GROWTH), SPARE_ROWS),
                        mostRowsOf(source))
                : Long.MAX_VALUE;
    }

    private boolean drawsForEachRow(Relation rows) {
        if (Sources.isAt(rows)) {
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
    private long enough(Relation rows, Relation source, long wanted, long mostTried) {
        long tooFew = 0;
        long tooMany = Long.MAX_VALUE;
        for (long tried = wanted; tooFew < tried && tried < tooMany && tried <= mostTried; ) {
            try {
                if (count(withFirst(tried, rows)) >= wanted) {
                    return tried;
                } else if (count(Sources.isPlain(source) ? new Limit(source, tried, 0) : withFirst(tried, source))
                        < tried) {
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

    private Relation withFirst(long count, Relation rows) {
        return withSource(rows, source -> first(count, source));
    }

    private Relation first(long count, Relation source) {
        if (source instanceof SetOperation union) {
            Relation left = ended(new Limit(union.left(), count, 0), true);
            Relation right = isCertain(left) && count(left) == count
                    ? new Limit(union.right(), 0, 0)
                    : ended(new Limit(union.right(), count, 0), true);
            return new Limit(new SetOperation(union.operator(), union.all(), left, right, union.columns()), count, 0);
        }
        return Sources.isPlain(source) && !OrderedRounds.areAt(source)
                ? new Limit(source, count, 0)
                : OrderedRounds.first(count, source);
    }

    private static Relation withSource(Relation rows, UnaryOperator<Relation> change) {
        if (Sources.isAt(rows)) {
            return change.apply(rows);
        }
        return rows instanceof Join join
                ? new Join(join.kind(), withSource(join.left(), change), join.right(), join.condition())
                : rows.map(input -> withSource(input, change), scalar -> scalar);
    }
}
