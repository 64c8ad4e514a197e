package io.minitable.query.execute;

import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Guesses how many of a {@linkplain ShortenSources source's} rows a limit needs where no trial can tell, because that depends on an outer
 * row or on chance. The query fails if the guess leaves the limit unfilled, and then runs again with a larger one.
 *
 * <p>Running until it succeeds would favour some random numbers. So a query that draws them gets one large guess, and is refused
 * if that is too small.
 */
final class GuessedLengths {
    private static final long FIRST_ROWS = 1_000;
    private static final int GROWTH = 16;
    private static final String TOO_SHORT = "a source was cut before its LIMIT was filled";
    private static final Constant FALSE = new Constant(false, SqlType.BOOLEAN);

    private final Variables variables = Variables.forExecution();
    private long tooFewRows;

    /** With so many rows, the query has met an error in a value, perhaps in a row that the limit does not need. */
    private long tooManyRows = Long.MAX_VALUE;

    /** The most rows that a long source gives in the current run. */
    private long givenRows;

    private GuessedLengths() {}

    /** Repeats the run until its guesses hold. If it {@linkplain #areUsed uses} any, it must compute all its rows before it returns. */
    static <T> T search(Function<GuessedLengths, T> run) {
        var lengths = new GuessedLengths();
        for (MinitableException ofValue = null; ; lengths.givenRows = 0) {
            try {
                return run.apply(lengths);
            } catch (MinitableException failure) {
                if (lengths.givenRows > lengths.tooFewRows && TOO_SHORT.equals(failure.getMessage())) {
                    lengths.tooFewRows = lengths.givenRows;
                } else if (lengths.areUsed() && DeferFailures.isOfValue(failure)) {
                    lengths.tooManyRows = lengths.givenRows;
                    ofValue = failure;
                } else {
                    throw failure;
                }
            }
            if (ofValue != null && lengths.tooManyRows - lengths.tooFewRows <= 1) {
                throw ofValue;
            }
        }
    }

    boolean areUsed() {
        return givenRows > 0;
    }

    /** So many of a source's rows, and the error if they are too few. */
    record Guess(long rows, String failure) {}

    Guess next() {
        return new Guess(
                Math.min(
                        Math.max(FIRST_ROWS, LongMath.saturatedMultiply(tooFewRows, GROWTH)),
                        LongMath.mean(tooFewRows, tooManyRows)),
                TOO_SHORT);
    }

    Guess forRandomRows(long mostRows) {
        return tooManyRows < Long.MAX_VALUE
                ? new Guess(LongMath.mean(tooFewRows, tooManyRows), TOO_SHORT)
                : new Guess(
                        mostRows,
                        "beside random(), this LIMIT must be filled from the first " + mostRows
                                + " rows of its series or recursion; put a LIMIT on that itself, in a subquery");
    }

    /** Whether a source has all the rows of a guess. The counter counts up to those, and may meet an error among them. */
    boolean isReached(Guess guess, LongSupplier counter) {
        long before = givenRows;
        givenRows = Math.max(before, guess.rows);
        long rows = counter.getAsLong();
        givenRows = rows < Math.min(FIRST_ROWS, guess.rows) ? before : Math.max(before, rows);
        return rows == guess.rows;
    }

    /** Takes a limit whose source is cut at the guess. A marked row follows the others, and fails if the limit reaches it. */
    Limit failingUnlessFilled(Limit limit, Guess guess) {
        return failingUnlessFilled(limit, Values.ONE_ROW, guess);
    }

    /**
     * The same for a source that uses an outer row, and so cannot be counted beforehand. It may end by itself for some of those, so
     * the marked row is there only if the source has all the rows of the guess.
     */
    Relation failingIfCutShort(Relation cutSource, Function<Relation, Limit> limitOver, Guess guess) {
        givenRows = Math.max(givenRows, guess.rows);
        Binding count = variables.bind("rows", Scalars.aggregate("count"));
        String name = "cut_" + count.variable().id();
        var counted = new Relation.Raw(
                name,
                cutSource.columns().stream()
                        .map(column -> variables.create(column.name(), column.type()))
                        .toList());
        var whenCut = new Filter(
                new Relation.Aggregation(counted, List.of(), List.of(), List.of(count)),
                Scalars.call("=", count.variable(), new Constant(guess.rows, SqlType.BIGINT)));
        Limit limit = limitOver.apply(new Relation.Raw(name, cutSource.columns()));
        return new Relation.With(name, cutSource, failingUnlessFilled(limit, whenCut, guess));
    }

    private Limit failingUnlessFilled(Limit limit, Relation end, Guess guess) {
        List<Variable> columns = limit.columns();
        Variable isEnd = variables.create("end", SqlType.BOOLEAN);
        List<Binding> nulls = columns.stream()
                .map(column -> variables.bind(column.name(), new Constant(null, column.type())))
                .toList();
        var marked = new SetOperation(
                SetOperator.UNION,
                true,
                new Project(limit.input(), Trees.append(Binding.passThrough(columns), variables.bind("end", FALSE))),
                new Project(end, Trees.append(nulls, variables.bind("end", Constant.TRUE))),
                Trees.append(columns, isEnd));
        Binding number = variables.bind(
                "number", new Scalar.Window(Scalars.aggregate("row_number"), List.of(), List.of(), null));
        var wanted = new Constant(LongMath.saturatedAdd(limit.count(), limit.offset()), SqlType.BIGINT);
        Scalar failure = PlanFunction.FAILURE.call(
                SqlType.BOOLEAN, Constant.text(SqlState.FEATURE_NOT_SUPPORTED.code() + ": " + guess.failure));
        var passed = new Filter(
                new Windowing(marked, List.of(number)),
                Scalars.call(
                        "case", Scalars.call(">", number.variable(), wanted), FALSE, isEnd, failure, Constant.TRUE));
        return new Limit(new Project(passed, Binding.passThrough(columns)), limit.count(), limit.offset());
    }
}
