package io.minitable.query.execute;

import io.minitable.estimate.MissingIntervals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far an answer's figures move when the whole query is run on half of the sample. That gives an interval to those that have
 * {@linkplain MissingIntervals none by formula}.
 *
 * <p>The hash splits a sample into four parts, which make six halves. A half's figure lies about as far from the whole's as that does from the
 * source's, and a bias that depends on the rate adds to the distance. A row that some half lacks, as the last of a top list may be, gets no interval.
 */
final class HalfSamples {
    static final HalfSamples NONE = new HalfSamples(Map.of());

    /** Student's quantile for 95%. Four parts leave three degrees of freedom. */
    private static final double MARGIN_IN_ERRORS = 3.182;

    /** A summary's row has the bucket, the number of the answer's rows in it, and then the figures. */
    private static final int FIRST_FIGURE = 2;

    /** For the rows with these figures, the mean square of each one's distances. Floats match, though a sum's last digits depend on its order. */
    private final Map<List<@Nullable Float>, double[]> squaresByFigures;

    private HalfSamples(Map<List<@Nullable Float>, double[]> squaresByFigures) {
        this.squaresByFigures = squaresByFigures;
    }

    /** Takes the probe's summary in each half, and last in the whole. */
    static HalfSamples of(List<List<@Nullable Object[]>> summaries) {
        List<Map<Object, double[]>> halves = summaries.subList(0, summaries.size() - 1).stream()
                .map(HalfSamples::figuresByBucket)
                .toList();
        Map<List<@Nullable Float>, double[]> squaresByFigures = new HashMap<>();
        for (var row : summaries.getLast()) {
            double[] whole = figuresOf(row);
            double[] squares = new double[whole.length];
            for (Map<Object, double[]> half : halves) {
                double[] figures = half.get(row[0]);
                Arrays.setAll(
                        squares,
                        i -> figures == null
                                ? Double.NaN
                                : squares[i] + Math.pow(figures[i] - whole[i], 2) / halves.size());
            }
            squaresByFigures.merge(
                    keyOf(Arrays.asList(row).subList(FIRST_FIGURE, row.length)),
                    squares,
                    (one, other) -> IntStream.range(0, one.length)
                            .mapToDouble(i -> Math.max(one[i], other[i]))
                            .toArray());
        }
        return new HalfSamples(squaresByFigures);
    }

    private static Map<Object, double[]> figuresByBucket(List<@Nullable Object[]> summary) {
        Map<Object, double[]> byBucket = new HashMap<>();
        summary.forEach(row -> byBucket.put(row[0], figuresOf(row)));
        return byBucket;
    }

    /** NaN for a NULL, and for rows that their labels do not tell apart. */
    private static double[] figuresOf(@Nullable Object[] row) {
        boolean isOneRow = row[1] instanceof Number rows && rows.doubleValue() == 1;
        return Arrays.stream(row, FIRST_FIGURE, row.length)
                .mapToDouble(cell -> isOneRow && cell instanceof Number figure ? figure.doubleValue() : Double.NaN)
                .toArray();
    }

    private static List<@Nullable Float> keyOf(List<@Nullable Object> figures) {
        List<@Nullable Float> key = new ArrayList<>();
        figures.forEach(
                cell -> key.add(cell instanceof Number figure ? Float.valueOf((float) figure.doubleValue()) : null));
        return key;
    }

    /** The 95% margin of one of a row's measured figures, in a sample of this fraction. */
    OptionalDouble marginOf(List<@Nullable Object> figures, int position, double fraction) {
        double[] squares = squaresByFigures.get(keyOf(figures));
        return squares == null || Double.isNaN(squares[position])
                ? OptionalDouble.empty()
                : OptionalDouble.of(MARGIN_IN_ERRORS * Math.sqrt(squares[position] * (1 - fraction)));
    }
}
