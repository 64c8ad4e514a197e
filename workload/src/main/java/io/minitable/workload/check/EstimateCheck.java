package io.minitable.workload.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.estimate.statistics.Counts;
import io.minitable.estimate.statistics.Frequencies;
import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Event.Estimate;
import io.minitable.workload.history.Event.Group;
import io.minitable.workload.history.Event.Stamp;
import io.minitable.workload.history.Panel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Promise 2, for dashboards: each number is the one that the sample's rows give at its watermark. Where a write of
 * unknown outcome touches a group, the number has to lie between the two possibilities. A distinct count is estimated
 * by a method of the servers' choosing, so it only has to be at least what the sample holds. It may be NULL where the
 * bounds that those rows give are not within twofold of it. An answer that says it is rough may leave figures NULL, but not a count
 * that those rows give precisely enough, nor most of them, nor more than a fifth of a ranking's.
 */
final class EstimateCheck {
    private static final double RELATIVE_ROUNDING = 1e-9;

    /** A scaled count or sum is rounded to a whole number. */
    private static final double WHOLE_ROUNDING = 0.501;

    private final Versions versions;
    private final Verdict verdict;

    /** Servers withhold a distinct count that may be off more than so many times. */
    private static final double MOST_TIMES_OFF = 2;

    /** Most figures must be left among so many first rows, or in all. */
    private static final int FIRST_ROWS = 20;

    private static final int ROWS_TO_BLANK_IN_RANKING = 5;

    /** With up to so many rows in doubt, each choice among them is tried. */
    private static final int MOST_ROWS_TRIED = 8;

    private record Bounds(double low, double high, boolean mustExist, boolean mayBeNull) {
        Bounds(double low, double high, boolean mustExist) {
            this(low, high, mustExist, false);
        }

        boolean contains(double value) {
            return Double.isNaN(value) ? mayBeNull : low <= value && value <= high;
        }
    }

    /** The rows of one group. */
    private static final class Tally {
        final IntStream.Builder values = IntStream.builder();
        final IntStream.Builder doubtfulHosts = IntStream.builder();
        long rows;
        long bytes;
        long doubtfulRows;
        long doubtfulBytes;
    }

    EstimateCheck(Versions versions, Verdict verdict) {
        this.versions = versions;
        this.verdict = verdict;
    }

    void check(Estimate estimate) {
        if (estimate.panel().top() > 0
                && estimate.groups().size() > estimate.panel().top()) {
            wrong(estimate, "has " + estimate.groups().size() + " groups");
            return;
        }
        Map<String, Bounds> expected = expect(estimate.panel(), estimate.stamp());
        boolean mayHaveBlanks = estimate.blankAbove() > 0 && isEnoughLeft(estimate);
        for (Group group : estimate.groups()) {
            Bounds bounds = expected.remove(group.name());
            boolean isBlank = mayHaveBlanks && Double.isNaN(group.value());
            if (bounds == null || !(isBlank ? mayBeTooRough(estimate, bounds) : bounds.contains(group.value()))) {
                wrong(estimate, "has " + group + ", where the sample gives " + bounds);
                return;
            }
        }
        expected.forEach((name, bounds) -> {
            if (bounds.mustExist && !isCutOff(estimate, name, bounds)) {
                wrong(estimate, "lacks the group " + name + " with " + bounds);
            }
        });
        verdict.count("estimates", 1);
    }

    private static boolean isEnoughLeft(Estimate estimate) {
        List<Group> groups = estimate.groups();
        return (estimate.panel().top() == 0 || ROWS_TO_BLANK_IN_RANKING * blanksIn(groups) <= groups.size())
                && Stream.of(groups, groups.subList(0, Math.min(FIRST_ROWS, groups.size())))
                        .anyMatch(some -> 2 * blanksIn(some) < some.size());
    }

    private static long blanksIn(List<Group> groups) {
        return groups.stream().filter(group -> Double.isNaN(group.value())).count();
    }

    /** Only a count's interval follows from the sample's rows alone. The others also rest on the source's outliers. */
    private static boolean mayBeTooRough(Estimate estimate, Bounds bounds) {
        double fraction = Double.parseDouble(estimate.stamp().percentOfKeys()) / 100;
        double fewestRows = Math.rint(bounds.low * fraction);
        return fraction < 1
                && (estimate.panel().measure() != Panel.Measure.COUNT
                        || Counts.bounds(fewestRows, fraction).high() + 1
                                > (1 + estimate.blankAbove()) * fewestRows / fraction);
    }

    /** Whether a full ranking may rightly lack the group: it is below the last one, or ties with it and sorts later. */
    private static boolean isCutOff(Estimate estimate, String name, Bounds bounds) {
        if (estimate.panel().top() == 0
                || estimate.groups().size() != estimate.panel().top()) {
            return false;
        }
        Group last = estimate.groups().stream()
                .max(Comparator.comparingDouble(Group::value).reversed().thenComparing(Group::name))
                .orElseThrow();
        boolean holdsOneWholeNumber = bounds.high - bounds.low < 1.5;
        boolean tied = holdsOneWholeNumber && bounds.contains(last.value());
        return tied ? name.compareTo(last.name()) > 0 : bounds.low <= last.value();
    }

    private void wrong(Estimate estimate, String problem) {
        verdict.report(Fault.WRONG_ESTIMATE, "%s of %s %s", estimate.stamp(), estimate.panel(), problem);
    }

    private Map<String, Bounds> expect(Panel panel, Stamp stamp) {
        Versions.Labels groups = versions.labels(panel.groupBy());
        int[] hosts = versions.labels(Panel.Dimension.HOST).codes;
        Tally[] tallies = new Tally[groups.names.size()];
        versions.select(
                panel,
                stamp.percentOfKeys(),
                stamp.watermark(),
                stamp.end(),
                row -> {
                    Tally tally = tally(tallies, groups.codes[row]);
                    tally.rows++;
                    tally.bytes += versions.bytes(row);
                    if (panel.measure() == Panel.Measure.MEDIAN_BYTES) {
                        tally.values.add(versions.bytes(row));
                    } else if (panel.measure() == Panel.Measure.DISTINCT_HOSTS) {
                        tally.values.add(hosts[row]);
                    }
                },
                row -> {
                    Tally tally = tally(tallies, groups.codes[row]);
                    tally.doubtfulRows++;
                    tally.doubtfulHosts.add(hosts[row]);
                    tally.doubtfulBytes += versions.bytes(row);
                });
        double scale = 100 / Double.parseDouble(stamp.percentOfKeys());
        Map<String, Bounds> expected = new HashMap<>();
        boolean inDoubt = false;
        for (int code = 0; code < tallies.length; code++) {
            if (tallies[code] != null) {
                expected.put(groups.names.get(code), bounds(panel.measure(), tallies[code], scale));
                inDoubt |= tallies[code].doubtfulRows > 0;
            }
        }
        verdict.count("estimates checked within bounds, because of unknown writes", inDoubt ? 1 : 0);
        return expected;
    }

    private static Tally tally(Tally[] tallies, int code) {
        if (tallies[code] == null) {
            tallies[code] = new Tally();
        }
        return tallies[code];
    }

    private static Bounds bounds(Panel.Measure measure, Tally tally, double scale) {
        boolean exists = tally.rows > 0;
        long mostBytes = tally.bytes + tally.doubtfulBytes;
        long mostRows = tally.rows + tally.doubtfulRows;
        return switch (measure) {
            case COUNT -> new Bounds(tally.rows * scale - WHOLE_ROUNDING, mostRows * scale + WHOLE_ROUNDING, exists);
            case TOTAL_BYTES ->
                new Bounds(tally.bytes * scale - WHOLE_ROUNDING, mostBytes * scale + WHOLE_ROUNDING, exists);
            case MEAN_BYTES ->
                new Bounds(
                        (1 - RELATIVE_ROUNDING) * tally.bytes / mostRows,
                        (1 + RELATIVE_ROUNDING) * mostBytes / Math.max(1, tally.rows),
                        exists);
            case MEDIAN_BYTES -> medianBounds(tally);
            case DISTINCT_HOSTS -> distinctBounds(tally, scale);
        };
    }

    /** The lower middle value, as {@code percentile_disc(0.5)} has it. Each doubtful row can shift it by one place. */
    private static Bounds medianBounds(Tally tally) {
        int[] sorted = tally.values.build().sorted().toArray();
        long middle = (tally.rows - 1) / 2;
        long low = middle - tally.doubtfulRows;
        long high = middle + tally.doubtfulRows;
        return new Bounds(
                low < 0 ? 0 : sorted[(int) low],
                high >= sorted.length ? Double.MAX_VALUE : sorted[(int) high],
                tally.rows > 0);
    }

    /** Each value that was seen once may stand for as many as a row does, and by chance there may have been too few of them. */
    private static Bounds distinctBounds(Tally tally, double scale) {
        Multiset<Integer> rowsByValue = HashMultiset.create();
        tally.values.build().forEach(rowsByValue::add);
        Frequencies sure = frequencies(rowsByValue);
        double values = sure.distinct();
        double doubtful = (double) tally.doubtfulRows;
        double once = sure.once() + doubtful;
        double surelyOnce = Math.max(0, sure.once() - doubtful);
        double twice = sure.twice() + doubtful;
        double most = values + doubtful + (once + byChance(once)) * scale;
        double least = values + missed(surelyOnce - byChance(surelyOnce), twice + byChance(twice) + 1, scale);
        boolean mayBeTooWide = tally.doubtfulRows <= MOST_ROWS_TRIED
                ? mayBeTooWide(rowsByValue, tally.doubtfulHosts.build().toArray(), 0, 1 / scale)
                : Math.ceil(most) > MOST_TIMES_OFF * Math.floor(least);
        double ifUnique = values - sure.once() + once * scale;
        return new Bounds(values, Math.ceil(ifUnique), tally.rows > 0, scale > 1 && once > 0 && mayBeTooWide);
    }

    private static Frequencies frequencies(Multiset<Integer> rowsByValue) {
        Multiset<Integer> valuesByRows = HashMultiset.create();
        rowsByValue.forEachEntry((_, rows) -> valuesByRows.add(rows));
        return new Frequencies(
                valuesByRows.size(), valuesByRows.count(1), valuesByRows.count(2), valuesByRows.count(3));
    }

    /** Whether the count is withheld for some choice among the doubtful rows from that one on. */
    private static boolean mayBeTooWide(Multiset<Integer> rowsByValue, int[] doubtful, int from, double fraction) {
        if (from == doubtful.length) {
            return isTooWide(frequencies(rowsByValue), fraction);
        }
        Multiset<Integer> withIt = HashMultiset.create(rowsByValue);
        withIt.add(doubtful[from]);
        return mayBeTooWide(rowsByValue, doubtful, from + 1, fraction)
                || mayBeTooWide(withIt, doubtful, from + 1, fraction);
    }

    /** The count may have been rounded either way. */
    private static boolean isTooWide(Frequencies seen, double fraction) {
        double count = seen.estimate(fraction);
        var bounds = seen.bounds(fraction);
        return seen.once() > 0
                && (bounds.low() * MOST_TIMES_OFF < count + 1 || bounds.high() > MOST_TIMES_OFF * (count - 1));
    }

    private static double byChance(double count) {
        return 2 * Math.sqrt(count) + 3;
    }

    /** How many values the sample lacks if the rare ones are all equally frequent, which is the fewest. */
    private static double missed(double once, double twice, double scale) {
        return once <= 0 ? 0 : once * once / (2 * twice + once / (scale - 1));
    }
}
