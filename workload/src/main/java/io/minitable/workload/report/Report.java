package io.minitable.workload.report;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import org.HdrHistogram.Histogram;

/** Puts measurements into words and tables. */
public final class Report {
    private static final Histogram NOTHING = new Histogram(2);

    private Report() {}

    public static String summary(Measurements run) {
        StringBuilder text =
                new StringBuilder(format("%-44s %12s %9s %9s %9s", "milliseconds", "count", "p50", "p99", "max"));
        for (String series : run.series()) {
            Histogram all = run.total(series);
            text.append(format(
                    "%-44s %,12d %9.1f %9.1f %9.1f",
                    series, all.getTotalCount(), millis(all, 50), millis(all, 99), millis(all, 100)));
        }
        text.append('\n');
        run.counts().forEach((what, count) -> text.append(format("%-44s %,12d", what, count)));
        run.chosenPercents()
                .forEach((origin, percent) ->
                        text.append(format("%-44s %12.1f", "percent of automatic answers, " + origin, percent)));
        long writes = run.total(Measurements.WRITE).getTotalCount();
        if (writes > 0) {
            text.append(format("%-44s %,12.0f", "writes a second", run.perSecond(Measurements.WRITE)));
        }
        long cpuMillis = run.counts().entrySet().stream()
                .filter(count -> count.getKey().startsWith(Measurements.CPU_MILLIS))
                .mapToLong(Map.Entry::getValue)
                .sum();
        long tabletMillis = run.counted(Measurements.CPU_MILLIS + "tablet");
        if (tabletMillis > 0) {
            text.append(format("%-44s %,12d", "writes a CPU-second, tablet servers", writes * 1_000 / tabletMillis));
            text.append(
                    format("%-44s %,12d", "writes a CPU-second, all servers and queries", writes * 1_000 / cpuMillis));
        }
        return text.toString();
    }

    /** One line of CSV for each second. */
    static String timeline(Measurements run) {
        SortedMap<Long, Histogram> writes = run.bySecond(Measurements.WRITE);
        SortedMap<Long, Histogram> ages = run.bySecond(Measurements.ANSWER_AGE);
        SortedMap<Long, Histogram> any = run.bySecond("");
        StringBuilder text = new StringBuilder("second,writes,write_p99_ms,write_max_ms,answers,answer_age_max_ms\n");
        for (long second = any.firstKey(); second <= any.lastKey(); second++) {
            Histogram write = writes.getOrDefault(second, NOTHING);
            Histogram age = ages.getOrDefault(second, NOTHING);
            text.append(format(
                    "%d,%d,%.1f,%.1f,%d,%.1f",
                    second,
                    write.getTotalCount(),
                    millis(write, 99),
                    millis(write, 100),
                    age.getTotalCount(),
                    millis(age, 100)));
        }
        return text.toString();
    }

    public static double millis(Histogram histogram, double percentile) {
        return histogram.getValueAtPercentile(percentile) / 1_000.0;
    }

    @FormatMethod
    private static String format(String line, Object... values) {
        return String.format(Locale.ROOT, line, values) + "\n";
    }
}
