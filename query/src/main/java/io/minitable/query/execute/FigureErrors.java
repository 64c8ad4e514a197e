package io.minitable.query.execute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
    private static final Figure UNBOUNDED = new Figure(0, Double.POSITIVE_INFINITY);

    private final boolean areTotals;
    private final List<Figure> figures = new ArrayList<>();

    /** Whether a total is blank because the sample lacks its group. The other groups' margins allow for that one, if there are any. */
    private boolean hasBlank;

    private record Figure(double size, double margin) {
        double error(double leastSize) {
            return margin <= 0 ? 0 : margin / Math.max(size, leastSize);
        }
    }

    FigureErrors(boolean areTotals) {
        this.areTotals = areTotals;
    }

    /** Takes the two cells of a {@link io.minitable.estimate.GaugedQuery.Gauge}. */
    void add(@Nullable Object value, @Nullable Object margin) {
        double reach = margin instanceof Number known ? known.doubleValue() : Double.NaN;
        switch (value) {
            case null -> {
                if (reach != 0 && !(margin instanceof List<?>)) {
                    addBlank(reach);
                }
            }
            case List<?> values
            when margin instanceof List<?> margins -> {
                for (int i = 0; i < values.size(); i++) {
                    add(values.get(i), margins.get(i));
                }
            }
            case Number number
            when Double.isFinite(number.doubleValue()) && !Double.isNaN(reach) ->
                figures.add(new Figure(Math.abs(number.doubleValue()), reach));
            default -> figures.add(UNBOUNDED);
        }
    }

    /** A mean of rows that the sample lacks may have any size. */
    private void addBlank(double margin) {
        if (!areTotals) {
            figures.add(UNBOUNDED);
        } else if (Double.isNaN(margin)) {
            hasBlank = true;
        } else {
            figures.add(new Figure(0, margin));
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
        return worstAmong(Math.max(nearLargest(), leaders));
    }

    /** The worst if only the three largest are, as far as they are a fifth of the first. It is at least a fifth of the median error, so no column passes that is mostly noise. */
    double ofHeadline() {
        return Math.max(worstAmong(Math.min(nearLargest(), HEADLINE_FIGURES)), median() / MEDIAN_TO_HEADLINE);
    }

    /** Among the larger half of the figures, up to ten, each by its own size. */
    private double median() {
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

    private double worstAmong(int large) {
        double[] sizes = sizes();
        return worst(areTotals && large > 0 ? sizes[sizes.length - large] : 0);
    }

    private double worst(double leastSize) {
        return figures.stream()
                .mapToDouble(figure -> figure.error(leastSize))
                .max()
                .orElse(hasBlank ? Double.POSITIVE_INFINITY : 0);
    }
}
