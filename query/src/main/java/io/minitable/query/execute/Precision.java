package io.minitable.query.execute;

import io.minitable.estimate.Caveat;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.GaugedQuery;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How well a sample has answered a query, by the intervals of that very answer's figures. {@link FigureErrors} defines the three errors, of
 * which each is the worst of all the columns, and infinite if an interval is open.
 *
 * @param obstacle why there may be no interval, if that is known
 */
record Precision(
        double errorOfAll,
        double error,
        double headlineError,
        @Nullable String obstacle) {
    static final Precision EXACT = new Precision(0, 0, 0, null);

    private static Precision unbounded(String obstacle) {
        return new Precision(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, obstacle);
    }

    /** Reads the gauges of an answer, and leaves it all its rows. Groups without any figure are a list, and are refused. */
    static Precision of(GaugedQuery gauged, Answer answer) {
        Estimates estimates = answer.estimates();
        // Bounds lift this refusal, but only those that the analyst sees should.
        if (estimates.hasSupport()
                && estimates.mayLackRows()
                && !gauged.showsBounds()
                && gauged.gauges().stream().anyMatch(GaugedQuery.Gauge::isTotal)) {
            LoneGroups shown = answer.shownGroups();
            if (shown.misleadAmong(shown)) {
                throw Refusal.LONE_ROWS.error();
            }
        }
        List<FigureErrors> columns = new ArrayList<>();
        for (GaugedQuery.Gauge gauge : gauged.gauges()) {
            if (!estimates.estimatedColumns().contains(gauged.positionOf(gauge.value()))) {
                continue;
            } else if (answer.rowsAhead() == 0) {
                return unbounded("the answer is empty, and a sample cannot tell that the source's is");
            } else if (!answer.computeAll()) {
                return unbounded("the answer has too many rows to be judged; add a LIMIT");
            }
            var errors = new FigureErrors(gauge.isTotal());
            answer.forEachAhead(gauged.positionOf(gauge.value()), gauged.positionOf(gauge.margin()), errors::add);
            if (!errors.isEmpty()) {
                columns.add(errors);
            }
        }
        if (columns.isEmpty() && estimates.mayLackRows()) {
            throw Refusal.PARTIAL_LIST.error();
        }
        return new Precision(
                worst(columns, FigureErrors::ofAll),
                worst(columns, FigureErrors::ofLarge),
                worst(columns, FigureErrors::ofHeadline),
                Stream.of(Caveat.NO_TAIL, Caveat.UNKNOWN_TAIL, Caveat.NO_ROW_SAMPLE, Caveat.REPEATED_ELEMENTS)
                        .filter(estimates.caveats()::contains)
                        .map(Caveat::notice)
                        .findFirst()
                        .orElse(null));
    }

    private static double worst(List<FigureErrors> columns, ToDoubleFunction<FigureErrors> error) {
        return columns.stream().mapToDouble(error).max().orElse(0);
    }
}
