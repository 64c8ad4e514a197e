package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.estimate.BoundExpressions;
import io.minitable.sql.estimate.Caveat;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How well a sample answers a query, judged by a <em>trial</em>: the query with the 95% bounds of its numbers beside them.
 *
 * <p>The <em>leading</em> rows are the larger half of the first 20, by the sampled rows that they rest on, and any other of those that is
 * within a fifth of the largest. Without an {@code ORDER BY}, the largest come first. So a breakdown is not held to its rarest
 * groups, nor a series to a bucket that has just begun.
 *
 * @param error the widest half of an interval among their figures, relative to the figure; infinite if a side is open
 * @param headlineError the same for the <em>headline</em>: the three largest rows' figures in the column that orders the answer, or else in its first
 *     column of estimates. It is at least a fifth of any column's median error, so no answer passes by it with a column that is mostly noise.
 * @param support the sampled rows that the least of the leading rows rests on
 * @param lacksTail whether some bounds had to do without the source's outliers
 */
record Precision(Kind kind, double error, double headlineError, long support, boolean lacksTail) {
    static final Precision EXACT = new Precision(Kind.MEASURED, 0, 0, Answer.UNKNOWN_ROWS, false);

    /** Of a query that the sample refuses. */
    static final Precision UNSETTLED =
            new Precision(Kind.MEASURED, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, 0, false);

    private static final int FIRST_ROWS = 20;
    private static final int LARGEST_TO_LEADING = 5;
    private static final int HEADLINE_ROWS = 3;
    private static final int MEDIAN_TO_HEADLINE = 5;
    private static final double Z_95 = 1.96;

    /** Intervals on fewer rows say little of those on more. */
    private static final long ROWS_TO_EXTRAPOLATE = 30;

    private static final Set<Caveat> OF_PARTIAL_ANSWERS = EnumSet.of(
            Caveat.EXTREMES, Caveat.EVERY, Caveat.LIST, Caveat.RARE_GROUPS, Caveat.TOP_ROWS, Caveat.POSITIONS);

    /** A side that is open for one of these reasons stays so on any sample. */
    private static final Set<Caveat> OF_OPEN_SIDES = EnumSet.of(Caveat.EXTREMES, Caveat.NO_TAIL, Caveat.UNKNOWN_TAIL);

    enum Kind {
        /** The error says all. */
        MEASURED,
        /** The query asks for any so many rows, and has them. */
        FILLED,
        /** It has too few rows for that, or none, and a larger sample may have more. */
        SHORT,
        /** Some of it has no interval and depends on rows that any sample lacks, as a listing or a maximum does. */
        PARTIAL
    }

    /** After the query's own columns it has the low and the high bound of each number. */
    static BoundQuery trialOf(BoundQuery query) {
        Variables variables = query.variables().copy();
        List<Binding> columns =
                new ArrayList<>(Binding.passThrough(query.relation().columns()));
        for (int position : numbersOf(query.relation())) {
            Variable number = query.relation().columns().get(position);
            columns.add(variables.bind("low", BoundExpressions.call(Side.LOW, number)));
            columns.add(variables.bind("high", BoundExpressions.call(Side.HIGH, number)));
        }
        return new BoundQuery(new Project(query.relation(), columns), query.parameterTypes(), variables);
    }

    private static int[] numbersOf(Relation query) {
        List<Variable> columns = query.columns();
        return IntStream.range(0, columns.size())
                .filter(i -> Numbers.isNumber(columns.get(i).type()))
                .toArray();
    }

    /** Reads the answer to a query's trial. The answer to the query itself will do too, and is judged by its sampled rows alone. */
    static Precision of(Relation query, Answer trial, Rate rate) {
        long[] supports = trial.supports();
        List<@Nullable Object[]> rows = new ArrayList<>();
        while (rows.size() < supports.length) {
            rows.add(requireNonNull(trial.next()));
        }
        OptionalLong wanted = anyRowsWanted(query);
        if (wanted.isPresent() || rows.isEmpty()) {
            return new Precision(rows.size() >= wanted.orElse(1) ? Kind.FILLED : Kind.SHORT, 0, 0, 0, false);
        }

        int[] leading = leading(query, supports);
        int[] numbers = numbersOf(query);
        boolean isOneSideEnough = !Collections.disjoint(trial.caveats(), OF_OPEN_SIDES);
        List<Figures> estimates = IntStream.range(0, numbers.length)
                .mapToObj(number -> new Figures(
                        numbers[number],
                        row -> Figure.in(
                                rows.get(row), numbers[number], query.columns().size() + 2 * number, supports[row]),
                        isOneSideEnough,
                        rate))
                .filter(column -> column.worstError(leading) > 0)
                .toList();
        double error = estimates.stream()
                .mapToDouble(column -> column.worstError(leading))
                .max()
                .orElse(0);
        double headlineError = estimates.stream()
                .mapToDouble(column -> column.errors(leading)[(leading.length - 1) / 2] / MEDIAN_TO_HEADLINE)
                .reduce(headlineError(query, estimates, leading, supports), Math::max);
        long support = supportOf(query, supports);
        boolean isPartial = (error == 0 && support == Answer.UNKNOWN_ROWS)
                || !Collections.disjoint(trial.caveats(), OF_PARTIAL_ANSWERS);
        return new Precision(
                isPartial ? Kind.PARTIAL : Kind.MEASURED,
                error,
                Math.min(error, headlineError),
                support,
                trial.caveats().contains(Caveat.NO_TAIL));
    }

    /** A series is ordered by its keys, so its largest rows may be anywhere. */
    private static double headlineError(Relation query, List<Figures> estimates, int[] leading, long[] supports) {
        Optional<Figures> ranking = estimates.stream()
                .filter(column -> isOrderedBy(query, query.columns().get(column.position)))
                .findFirst();
        int[] largest = largestOf(
                ranking.isPresent()
                        ? IntStream.of(leading)
                        : IntStream.range(0, supports.length).filter(row -> supports[row] != Answer.UNKNOWN_ROWS),
                supports,
                HEADLINE_ROWS);
        int[] headline = IntStream.of(largest)
                .filter(row -> supports[row] >= supports[largest[0]] / LARGEST_TO_LEADING)
                .toArray();
        return ranking.or(() -> estimates.stream()
                        .filter(column -> column.byRow.apply(leading[0]).hasInterval())
                        .findFirst())
                .or(() -> estimates.stream().findFirst())
                .map(column -> column.worstError(headline.length == 0 ? leading : headline))
                .orElse(0.0);
    }

    /** One column of a trial. */
    private record Figures(int position, IntFunction<Figure> byRow, boolean isOneSideEnough, Rate rate) {
        /** From the least up. A difference or a rare count can be near zero in some rows, so those are held to the rows' median. */
        double[] errors(int[] rows) {
            List<Figure> figures = IntStream.of(rows).mapToObj(byRow).toList();
            double median = figures.stream().mapToDouble(Figure::size).sorted().toArray()[figures.size() / 2];
            return figures.stream()
                    .mapToDouble(figure -> figure.error(median, isOneSideEnough, rate))
                    .sorted()
                    .toArray();
        }

        double worstError(int[] rows) {
            return errors(rows)[rows.length - 1];
        }
    }

    /** NaN stands for NULL. */
    private record Figure(double value, double low, double high, long support) {
        static Figure in(@Nullable Object[] row, int column, int bounds, long support) {
            return new Figure(at(row, column), at(row, bounds), at(row, bounds + 1), support);
        }

        private static double at(@Nullable Object[] row, int column) {
            return column < row.length && row[column] instanceof Number number && Double.isFinite(number.doubleValue())
                    ? number.doubleValue()
                    : Double.NaN;
        }

        boolean hasInterval() {
            return !Double.isNaN(low) || !Double.isNaN(high);
        }

        double size() {
            return Double.isNaN(value) ? 0 : Math.abs(value);
        }

        double error(double leastSize, boolean isOneSideEnough, Rate rate) {
            if (!hasInterval()) {
                // It is of a kind that has no interval, such as a deviation, and is taken to err as a count of its rows
                // would.
                return support == Answer.UNKNOWN_ROWS
                        ? 0
                        : Z_95 * Math.sqrt((1 - rate.fraction().doubleValue()) / (double) support);
            }
            double half = (high - low) / 2;
            if (Double.isNaN(half) && isOneSideEnough) {
                half = Math.abs(value - (Double.isNaN(low) ? high : low));
            }
            if (Double.isNaN(half) || Double.isNaN(value)) {
                return Double.POSITIVE_INFINITY;
            }
            return half == 0 ? 0 : half / Math.max(size(), leastSize);
        }
    }

    /** The {@link #support} of an answer whose first rows have these. */
    static long supportOf(Relation query, long[] supports) {
        return IntStream.of(leading(query, supports))
                .mapToLong(row -> supports[row])
                .min()
                .orElse(0);
    }

    private static int[] leading(Relation query, long[] supports) {
        int[] first = largestOf(
                IntStream.range(0, isOrdered(query) ? Math.min(FIRST_ROWS, supports.length) : supports.length),
                supports,
                FIRST_ROWS);
        return IntStream.of(first)
                .filter(row -> supports[row]
                        >= Math.min(supports[first[(first.length - 1) / 2]], supports[first[0]] / LARGEST_TO_LEADING))
                .toArray();
    }

    private static int[] largestOf(IntStream rows, long[] supports, int most) {
        return rows.boxed()
                .sorted(Comparator.comparingLong(row -> -supports[row]))
                .limit(most)
                .mapToInt(row -> row)
                .toArray();
    }

    private static boolean isOrderedBy(Relation query, Scalar value) {
        return switch (query) {
            case Limit limit -> isOrderedBy(limit.input(), value);
            case Project(Relation input, List<Binding> columns) ->
                columns.stream()
                        .anyMatch(column -> column.variable().equals(value) && isOrderedBy(input, column.value()));
            case Relation.Sort sort ->
                sort.keys().stream().limit(1).anyMatch(key -> key.value().equals(value));
            default -> false;
        };
    }

    private static boolean isOrdered(Relation query) {
        return (query instanceof Project || query instanceof Limit)
                ? isOrdered(query.inputs().getFirst())
                : query instanceof Relation.Sort;
    }

    /** The {@code n} of {@code SELECT … FROM t WHERE … LIMIT n}. */
    private static OptionalLong anyRowsWanted(Relation query) {
        return switch (query) {
            case Project project -> anyRowsWanted(project.input());
            case Limit(Relation rows, long count, long offset)
            when offset == 0
                    && Trees.scans(rows).size() == 1
                    && !Trees.contains(
                            rows,
                            operator -> !(operator instanceof Project
                                    || operator instanceof Relation.Filter
                                    || operator instanceof Relation.Scan)) -> OptionalLong.of(count);
            default -> OptionalLong.empty();
        };
    }

    /** What another sample should give, if this one has enough rows to tell. */
    Optional<Precision> extrapolated(Rate own, Rate other) {
        double factor = other.fraction().doubleValue() / own.fraction().doubleValue();
        return support < ROWS_TO_EXTRAPOLATE
                ? Optional.empty()
                : Optional.of(scaled(factor, (long) ((double) support * factor)));
    }

    /** What it should be when the least of the leading rows rests on so many. */
    Precision at(long rows) {
        return (rows == support || rows == 0 || support == 0) ? this : scaled((double) rows / (double) support, rows);
    }

    Precision withSupport(long rows) {
        return scaled(1, rows);
    }

    /** Errors fall with the root of the rows. */
    private Precision scaled(double growth, long rows) {
        return new Precision(kind, error / Math.sqrt(growth), headlineError / Math.sqrt(growth), rows, lacksTail);
    }

    /** The error that must meet the limit. Where nothing better can be read, the headline's is enough. */
    double errorThatCounts(boolean isLastResort) {
        return isLastResort ? headlineError : error;
    }
}
