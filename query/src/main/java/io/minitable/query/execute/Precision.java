package io.minitable.query.execute;

import io.minitable.core.Rate;
import io.minitable.estimate.Caveat;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.GaugedQuery;
import io.minitable.estimate.GaugedQuery.PlacedGauge;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.MissingIntervals;
import io.minitable.estimate.Refusal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How well a sample has answered a query, by the intervals of that very answer's figures. {@link FigureErrors} defines the errors, of
 * which each is the worst of all the gauges, and infinite if an interval is open.
 *
 * @param isJudged false if the rows themselves are in doubt. Then all the errors are infinite
 * @param restsOnHalves whether some interval is from {@link HalfSamples}. Those see no outliers, so only the last resort of {@code best} takes them
 * @param obstacle why there may be no interval, if that is known
 */
record Precision(
        List<FigureErrors> gauges,
        boolean isJudged,
        boolean restsOnHalves,
        @Nullable String obstacle) {
    static final Precision EXACT = new Precision(List.of(), true, false, null);

    private static Precision unjudged(String obstacle) {
        return new Precision(List.of(), false, false, obstacle);
    }

    /** Reads the gauges of an answer, and leaves it all its rows. Groups without any figure are a list, and are refused. */
    static Precision of(GaugedQuery gauged, Answer answer, Rate rate) {
        Estimates estimates = answer.estimates();
        // Bounds lift this refusal, but only those that the analyst sees should.
        if (!gauged.showsBounds()
                && gauged.gauges().stream().anyMatch(PlacedGauge::isTotal)
                && showsLoneGroups(answer)) {
            throw Refusal.LONE_ROWS.error();
        }
        List<FigureErrors> gauges = new ArrayList<>();
        boolean restsOnHalves = false;
        for (PlacedGauge gauge : gauged.gauges()) {
            if (!estimates.estimatedColumns().contains(gauge.value())) {
                continue;
            } else if (answer.rowsAhead() == 0) {
                return unjudged("the answer is empty, and a sample cannot tell that the source's is");
            } else if (!answer.computeAll()) {
                return unjudged("the answer has too many rows to be judged; add a LIMIT");
            }
            restsOnHalves |= closeByHalves(gauge, answer, rate);
            var errors = new FigureErrors(gauge);
            List<@Nullable Object> values = answer.columnAhead(gauge.value());
            List<@Nullable Object> margins = answer.columnAhead(gauge.margin());
            for (int row = 0; row < values.size(); row++) {
                errors.add(row, values.get(row), margins.get(row));
            }
            if (!errors.isEmpty()) {
                gauges.add(errors);
            }
        }
        if (gauges.isEmpty() && estimates.mayLackRows()) {
            throw Refusal.PARTIAL_LIST.error();
        }
        return new Precision(
                gauges,
                true,
                restsOnHalves,
                Stream.of(Caveat.UNKNOWN_TAIL, Caveat.NO_ROW_SAMPLE, Caveat.REPEATED_ELEMENTS)
                        .filter(estimates.caveats()::contains)
                        .map(Caveat::notice)
                        .findFirst()
                        .orElse(null));
    }

    /** Writes the halves' margins over those that are open for want of a formula, and says whether the gauge has such. The halves of a few rows may agree by chance. */
    private static boolean closeByHalves(PlacedGauge gauge, Answer answer, Rate rate) {
        MissingIntervals.Columns byHalves = answer.estimates().byHalves();
        int position = byHalves.measured().indexOf(gauge.value());
        if (position < 0 || !byHalves.open().contains(gauge.margin())) {
            return false;
        }
        List<List<@Nullable Object>> measured =
                byHalves.measured().stream().map(answer::columnAhead).toList();
        List<@Nullable Object> margins = answer.columnAhead(gauge.margin());
        long[] supports = answer.supports();
        double[] closed = new double[supports.length];
        double[] errors = new double[supports.length];
        var rows = new BitSet();
        for (int row = 0; row < supports.length; row++) {
            List<@Nullable Object> figures = new ArrayList<>();
            for (List<@Nullable Object> column : measured) {
                figures.add(column.get(row));
            }
            OptionalDouble margin =
                    answer.halves().marginOf(figures, position, rate.fraction().doubleValue());
            if (margin.isPresent()
                    && margins.get(row) instanceof Double open
                    && open.isInfinite()
                    && figures.get(position) instanceof Number figure
                    && supports[row] >= Answer.FEW_ROWS) {
                rows.set(row);
                closed[row] = margin.getAsDouble();
                errors[row] = closed[row] == 0 ? 0 : closed[row] / Math.abs(figure.doubleValue());
            }
        }
        answer.replaceAhead(gauge.margin(), rows, row -> closed[row]);
        gauge.errorIn()
                .forEach(column ->
                        answer.replaceAhead(column, rows, row -> Double.isFinite(errors[row]) ? errors[row] : null));
        return !rows.isEmpty();
    }

    /** Whether nearly each of the answer's groups has one sampled row, so that the source has many times as many groups. */
    static boolean showsLoneGroups(Answer answer) {
        if (!answer.estimates().hasSupport() || !answer.estimates().mayLackRows()) {
            return false;
        }
        LoneGroups shown = answer.shownGroups();
        return shown.misleadAmong(shown);
    }

    double errorOfAll() {
        return worst(FigureErrors::ofAll);
    }

    double error() {
        return restsOnHalves ? Double.POSITIVE_INFINITY : worst(FigureErrors::ofLarge);
    }

    double headlineError() {
        return worst(FigureErrors::ofHeadline);
    }

    double medianError() {
        return worst(FigureErrors::median);
    }

    private double worst(ToDoubleFunction<FigureErrors> error) {
        return isJudged ? gauges.stream().mapToDouble(error).max().orElse(0) : Double.POSITIVE_INFINITY;
    }

    /** For each column, the rows in which it must be {@linkplain FigureErrors#blanks left blank}. Empty if the answer is not worth showing without them. */
    Optional<Map<Integer, BitSet>> blanks(double maxError, double roughest) {
        Map<Integer, BitSet> byColumn = new HashMap<>();
        for (FigureErrors errors : gauges) {
            Optional<BitSet> rows = errors.blanks(maxError, roughest);
            if (rows.isEmpty()) {
                return Optional.empty();
            } else if (!rows.get().isEmpty()) {
                errors.gauge()
                        .shownIn()
                        .forEach(column -> byColumn.computeIfAbsent(column, _ -> new BitSet())
                                .or(rows.get()));
            }
        }
        return Optional.of(byColumn).filter(_ -> isJudged);
    }

    /** The gauge to name in a refusal: the roughest of those that leave too little, or else of all. */
    Optional<FigureErrors> culprit(double maxError, double roughest) {
        return gauges.stream()
                .max(Comparator.comparing((FigureErrors errors) ->
                                errors.blanks(maxError, roughest).isEmpty())
                        .thenComparingDouble(FigureErrors::ofHeadline));
    }
}
