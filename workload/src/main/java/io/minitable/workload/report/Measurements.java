package io.minitable.workload.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A run's counts, and its durations second by second. Those of several processes add up. Any thread may record. */
public final class Measurements {
    public static final String WRITE = "write";
    public static final String POINT_READ = "point read";
    public static final String LATENESS = "generator lateness";
    public static final String GENERATOR_CPU_MILLIS = "generators' CPU ms";
    public static final String ANSWER_AGE = "answer age, ";
    public static final String PANEL = "panel time, ";
    public static final String DASHBOARD = "dashboard time";

    public static final String MISSED_ANSWERS = "answers refused, failed or stale";
    public static final String BIASED_ANSWERS = "answers refused as biased";
    public static final String CHOSEN = "answers at the automatic rate, ";
    public static final String FAILED_WRITES = "writes failed or unknown";
    public static final String CPU_MILLIS = "CPU ms, ";

    static final String SUFFIX = ".measurements.json";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Map<String, Map<Long, Histogram>> durations = new ConcurrentHashMap<>();
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

    record Stored(Map<String, Long> counts, Map<String, Map<Long, byte[]>> durations) {}

    /** Files the duration under the second in which it ended. */
    public void record(String series, long endMicros, long durationMicros) {
        Histogram histogram = histogram(series, endMicros / 1_000_000);
        synchronized (histogram) {
            histogram.recordValue(Math.max(0, durationMicros));
        }
    }

    private Histogram histogram(String series, long second) {
        return durations
                .computeIfAbsent(series, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(second, _ -> new Histogram(SIGNIFICANT_DIGITS));
    }

    public void count(String what, long amount) {
        counts.computeIfAbsent(what, _ -> new LongAdder()).add(amount);
    }

    public void clear() {
        durations.clear();
        counts.clear();
    }

    /** Forgets the durations that ended outside these seconds since the Unix epoch. */
    void keepOnly(long fromSecond, long untilSecond) {
        durations
                .values()
                .forEach(seconds -> seconds.keySet().removeIf(second -> second < fromSecond || second >= untilSecond));
    }

    public long counted(String what) {
        return counts().getOrDefault(what, 0L);
    }

    public SortedMap<String, Long> counts() {
        SortedMap<String, Long> sums = new TreeMap<>();
        counts.forEach((what, count) -> sums.put(what, count.sum()));
        return sums;
    }

    /** The durations, in microseconds, of all the series whose names start this way, by second since the Unix epoch. */
    public SortedMap<Long, Histogram> bySecond(String seriesPrefix) {
        SortedMap<Long, Histogram> merged = new TreeMap<>();
        durations.forEach((series, seconds) -> {
            if (series.startsWith(seriesPrefix)) {
                seconds.forEach((second, histogram) -> {
                    synchronized (histogram) {
                        merged.computeIfAbsent(second, _ -> new Histogram(SIGNIFICANT_DIGITS))
                                .add(histogram);
                    }
                });
            }
        });
        return merged;
    }

    /** Those of all the seconds together. */
    public Histogram total(String seriesPrefix) {
        Histogram total = new Histogram(SIGNIFICANT_DIGITS);
        bySecond(seriesPrefix).values().forEach(total::add);
        return total;
    }

    /** Leaves out the first and the last second, which may be cut short, unless there is no other. */
    double perSecond(String seriesPrefix) {
        SortedMap<Long, Histogram> seconds = bySecond(seriesPrefix);
        if (seconds.isEmpty()) {
            return 0;
        }
        int edge = seconds.lastKey() - seconds.firstKey() > 1 ? 1 : 0;
        long from = seconds.firstKey() + edge;
        long until = seconds.lastKey() + 1 - edge;
        long count = seconds.subMap(from, until).values().stream()
                .mapToLong(Histogram::getTotalCount)
                .sum();
        return (double) count / (until - from);
    }

    /** Answers that failed or were stale, and writes that failed or have no known outcome. */
    public long misses() {
        return counted(MISSED_ANSWERS) + counted(FAILED_WRITES);
    }

    /** Of the panels that were answered or refused as biased, the share that was refused. */
    double refusedPercent() {
        long refused = counted(BIASED_ANSWERS);
        return refused == 0 ? 0 : 100.0 * refused / (refused + total(PANEL).getTotalCount());
    }

    /** For each sample, and for the source, its percentage of the answers at the automatic rate. */
    SortedMap<String, Double> chosenPercents() {
        SortedMap<String, Long> chosen = Maps.filterKeys(counts(), what -> what.startsWith(CHOSEN));
        long all = chosen.values().stream().mapToLong(Long::longValue).sum();
        SortedMap<String, Double> percents = new TreeMap<>();
        chosen.forEach((what, count) -> percents.put(what.substring(CHOSEN.length()), 100.0 * count / all));
        return percents;
    }

    List<String> series() {
        return durations.keySet().stream().sorted().toList();
    }

    public void save(Path dir) throws IOException {
        Map<String, Map<Long, byte[]>> encoded = new HashMap<>();
        for (String series : series()) {
            Map<Long, byte[]> seconds = encoded.computeIfAbsent(series, _ -> new HashMap<>());
            bySecond(series).forEach((second, histogram) -> {
                ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
                int length = histogram.encodeIntoCompressedByteBuffer(buffer);
                seconds.put(second, Arrays.copyOf(buffer.array(), length));
            });
        }
        JSON.writeValue(Files.createTempFile(dir, "run-", SUFFIX).toFile(), new Stored(counts(), encoded));
    }

    /** Adds what one process saved. */
    void load(Path file) throws IOException, DataFormatException {
        Stored stored = JSON.readValue(file.toFile(), Stored.class);
        stored.counts.forEach(this::count);
        for (var series : stored.durations.entrySet()) {
            for (var second : series.getValue().entrySet()) {
                histogram(series.getKey(), second.getKey())
                        .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(second.getValue()), 0));
            }
        }
    }
}
