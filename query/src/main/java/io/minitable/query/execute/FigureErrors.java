package io.minitable.query.execute;

import io.minitable.estimate.GaugedQuery.PlacedGauge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The figures that one gauge has measured in all the rows of an answer. A figure's error is its margin, relative to its own size.
 *
 * <p>Nearly every breakdown has groups too rare for that. So a small total is held to the size of the smallest <em>large</em> one, where a
 * chart of them could not show the difference. A mean or a ratio does not shrink with its group, and has no such allowance.
 */
final class FigureErrors {
    private static final int LARGEST_TO_LARGE = 5;
    private static final int MOST_LEADERS = 5;
    private static final int FIGURES_TO_LEADERS = 4;
    private static final int HEADLINE_FIGURES = 3;
    private static final int MOST_FOR_MEDIAN = 10;
    private static final int MEDIAN_TO_HEADLINE = 5;

    /** About as many rows as a chart shows without scrolling. */
    private static final int FIRST_ROWS = 20;

    /** A row that was picked by a blank figure may not belong in the answer. One in so many may be like that. */
    private static final int ROWS_TO_DOUBTFUL = 5;

    private final PlacedGauge gauge;
    private final List<Figure> figures = new ArrayList<>();

    /** Whether a total is blank because the sample lacks its group. The other groups' margins allow for that one, if there are any. */
    private boolean hasBlank;

    record Figure(int row, double size, double margin) {
        boolean misses(double maxError, double leastSize, double roughest) {
            return !(error(leastSize) <= maxError || error(0) <= roughest);
        }

        double error(double leastSize) {
            return margin <= 0 ? 0 : margin / Math.max(size, leastSize);
        }
    }

    FigureErrors(PlacedGauge gauge) {
        this.gauge = gauge;
    }

    PlacedGauge gauge() {
        return gauge;
    }

    /** Takes the gauge's two cells. The rows must come in their order. */
    void add(int row, @Nullable Object value, @Nullable Object margin) {
        double reach = margin instanceof Number known ? known.doubleValue() : Double.NaN;
        switch (value) {
            case null -> {
                if (reach != 0 && !(margin instanceof List<?>)) {
                    addBlank(row, reach);
                }
            }
            case List<?> values
            when margin instanceof List<?> margins -> {
                for (int i = 0; i < values.size(); i++) {
                    add(row, values.get(i), margins.get(i));
                }
            }
            case Number number
            when Double.isFinite(number.doubleValue()) && !Double.isNaN(reach) ->
                figures.add(new Figure(row, Math.abs(number.doubleValue()), reach));
            default -> figures.add(new Figure(row, 0, Double.POSITIVE_INFINITY));
        }
    }

    /** A mean of rows that the sample lacks may have any size. */
    private void addBlank(int row, double margin) {
        if (!gauge.isTotal()) {
            figures.add(new Figure(row, 0, Double.POSITIVE_INFINITY));
        } else if (Double.isNaN(margin)) {
            hasBlank = true;
        } else {
            figures.add(new Figure(row, 0, margin));
        }
    }

    boolean isEmpty() {
        return figures.isEmpty() && !hasBlank;
    }

    /** The worst error if no figure has an allowance. */
    double ofAll() {
        return worst(0);
    }

    /** The worst if those are large that are a fifth of the largest, and also the largest quarter of all, up to five. */
    double ofLarge() {
        int leaders = Math.min(MOST_LEADERS, Math.ceilDiv(sizes().length, FIGURES_TO_LEADERS));
        return worst(leastOf(Math.max(nearLargest(), leaders)));
    }

    /** The worst if only the three largest are, as far as they are a fifth of the first. It is at least a fifth of the median error, so no column passes that is mostly noise. */
    double ofHeadline() {
        return Math.max(worst(leastOfHeadline()), median() / MEDIAN_TO_HEADLINE);
    }

    /** The figure that has the worst error beside the headline, among those that would be left blank if there are any. */
    Optional<Figure> worstMiss(double maxError, double roughest) {
        double leastSize = leastOfHeadline();
        return figures.stream()
                .max(Comparator.comparing((Figure figure) -> figure.misses(maxError, leastSize, roughest))
                        .thenComparingDouble(figure -> figure.error(leastSize)));
    }

    /**
     * The rows whose figures must be left blank, since they miss {@code maxError} even with the headline's allowance, and are rougher than {@code roughest} by their own size.
     *
     * <p>It is empty if too little would be left. More than half of the figures must be, in the first rows or in all, and of totals more than half of
     * their sum: a pie without its largest slice is no rough picture but a wrong one. Nor may the choice of rows be in doubt. Unless rough figures are wanted, a column
     * of small totals that are mostly noise is too little as well.
     */
    Optional<BitSet> blanks(double maxError, double roughest) {
        double leastSize = leastOfHeadline();
        var rows = new BitSet();
        figures.stream()
                .filter(figure -> figure.misses(maxError, leastSize, roughest))
                .forEach(figure -> rows.set(figure.row));
        List<Figure> blank =
                figures.stream().filter(figure -> rows.get(figure.row)).toList();
        List<Figure> first = figures.subList(0, Math.min(FIRST_ROWS, figures.size()));
        long blankAmongFirst =
                first.stream().filter(figure -> rows.get(figure.row)).count();
        boolean isMostLeft = (2 * blank.size() < figures.size() || 2 * blankAmongFirst < first.size())
                && (!gauge.isTotal() || 2 * sumOf(blank) <= sumOf(figures))
                && (roughest > 0 || median() <= MEDIAN_TO_HEADLINE * maxError);
        boolean areRowsSure = gauge.isHidden()
                ? blank.isEmpty()
                : !gauge.picksRows() || ROWS_TO_DOUBTFUL * blank.size() <= figures.size();
        return Optional.of(rows).filter(_ -> isMostLeft && areRowsSure);
    }

    private static double sumOf(List<Figure> some) {
        return some.stream().mapToDouble(Figure::size).sum();
    }

    /** The median error among the larger half of the figures, up to ten, each by its own size. */
    double median() {
        double[] errors = figures.stream()
                .sorted(Comparator.comparingDouble(Figure::size).reversed())
                .limit(Math.min(MOST_FOR_MEDIAN, Math.ceilDiv(sizes().length, 2)))
                .mapToDouble(figure -> figure.error(0))
                .sorted()
                .toArray();
        return errors.length == 0 ? 0 : errors[(errors.length - 1) / 2];
    }

    /** Those above zero, from the least up. */
    private double[] sizes() {
        return figures.stream()
                .mapToDouble(Figure::size)
                .filter(size -> size > 0)
                .sorted()
                .toArray();
    }

    private int nearLargest() {
        double largest = figures.stream().mapToDouble(Figure::size).max().orElse(0);
        return (int) figures.stream()
                .filter(figure -> figure.size > 0 && figure.size >= largest / LARGEST_TO_LARGE)
                .count();
    }

    private double leastOfHeadline() {
        return leastOf(Math.min(nearLargest(), HEADLINE_FIGURES));
    }

    /** The size to which smaller figures are held, if so many are large. */
    private double leastOf(int large) {
        double[] sizes = sizes();
        return gauge.isTotal() && large > 0 ? sizes[sizes.length - large] : 0;
    }

    private double worst(double leastSize) {
        return figures.stream()
                .mapToDouble(figure -> figure.error(leastSize))
                .max()
                .orElse(hasBlank ? Double.POSITIVE_INFINITY : 0);
    }
}
