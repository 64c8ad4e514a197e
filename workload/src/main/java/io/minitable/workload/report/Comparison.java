package io.minitable.workload.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import org.HdrHistogram.Histogram;

/** Runs side by side, as one short line of CSV each. Times are in milliseconds. */
final class Comparison {
    private static final List<String> ROLES = List.of("tablet", "sample", "gateway");

    private final List<String> ageSeries;
    private final List<String> chosenOrigins;

    /** There is a column of answer ages for each sample that any of the runs read. */
    Comparison(Measurements allRuns) {
        ageSeries = allRuns.series().stream()
                .filter(series -> series.startsWith(Measurements.ANSWER_AGE))
                .toList();
        chosenOrigins = List.copyOf(allRuns.chosenPercents().keySet());
    }

    String header() {
        List<String> names = new ArrayList<>(List.of("run", "writes/s", "write p50", "write p99"));
        ageSeries.forEach(series -> names.add("age p99 " + series.substring(Measurements.ANSWER_AGE.length())));
        names.addAll(List.of("age p50", "dashboard p99", "panel p50", "misses", "refused %"));
        ROLES.forEach(role -> names.add(role + " cores"));
        chosenOrigins.forEach(origin -> names.add("% at " + origin));
        return String.join(",", names);
    }

    String line(String name, Measurements run) {
        SortedMap<Long, Histogram> active = run.bySecond("");
        // The first and the last second are cut short, so together they count as one.
        double seconds = active.isEmpty() ? Double.NaN : Math.max(1, active.lastKey() - active.firstKey());
        Histogram writes = run.total(Measurements.WRITE);
        List<String> cells = new ArrayList<>(List.of(name, rounded(run.perSecond(Measurements.WRITE), 0)));
        cells.add(rounded(Report.millis(writes, 50), 1));
        cells.add(rounded(Report.millis(writes, 99), 1));
        ageSeries.forEach(series -> cells.add(rounded(Report.millis(run.total(series), 99), 0)));
        cells.add(rounded(Report.millis(run.total(Measurements.ANSWER_AGE), 50), 0));
        cells.add(rounded(Report.millis(run.total(Measurements.DASHBOARD), 99), 0));
        cells.add(rounded(Report.millis(run.total(Measurements.PANEL), 50), 1));
        cells.add(Long.toString(run.misses()));
        cells.add(rounded(run.refusedPercent(), 2));
        ROLES.forEach(role -> cells.add(rounded(run.counted(Measurements.CPU_MILLIS + role) / 1_000.0 / seconds, 2)));
        chosenOrigins.forEach(origin -> cells.add(rounded(run.chosenPercents().getOrDefault(origin, 0.0), 1)));
        return String.join(",", cells);
    }

    private static String rounded(double value, int decimals) {
        return String.format(Locale.ROOT, "%." + decimals + "f", value);
    }
}
