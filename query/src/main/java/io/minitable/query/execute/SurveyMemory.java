package io.minitable.query.execute;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import io.minitable.core.Rate;
import io.minitable.estimate.ColumnTail;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.StoredColumn;
import io.minitable.estimate.Survey;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.query.execute.Surveyor.ValueRead;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What a {@link Surveyor} has lately found of whole tables. It says nothing of any one panel, so all of a gateway's queries of the present share
 * one. Any thread may call.
 */
final class SurveyMemory {
    /** Most distinct counts are of many values, and their surveys would cost each of them a round trip. A finding of few is never kept. */
    private static final Duration MANY_VALUES_LAST = Duration.ofSeconds(20);

    /** A survey of a key with many values sends them all, and how often they repeat changes slowly. */
    private static final Duration SURVEYED_KEYS_LAST = Duration.ofMinutes(5);

    /** Only values that are too small for the tail can have changed meanwhile. */
    private static final Duration HISTOGRAMS_LAST = Duration.ofSeconds(5);

    /** A histogram's own bins are 9% wide, and its largest values are a handful of sampled rows. */
    private static final double NEGLIGIBLE_CHANGE = 0.01;

    private static final int MAX_READS = 10_000;
    private static final int MAX_HISTOGRAMS = 1_000;
    private static final int MAX_TAIL_TABLES = 64;

    private final Ticker ticker;
    private final Set<ValueRead> withManyValues = Collections.newSetFromMap(expiring(MANY_VALUES_LAST));
    private final Map<ValueRead, LoneGroups> keys = expiring(SURVEYED_KEYS_LAST);
    private final Map<Question, Found> histograms = bounded(MAX_HISTOGRAMS);
    private final Map<List<StoredColumn>, TailTable> tailTables = bounded(MAX_TAIL_TABLES);

    private record Question(Survey survey, Rate rate) {}

    /** @param tails their {@linkplain ColumnTail#identity identities} when it was last confirmed */
    private record Found(Histogram histogram, List<Object> tails, long confirmedNanos) {}

    SurveyMemory(Ticker ticker) {
        this.ticker = ticker;
    }

    private static <K, V> Map<K, V> expiring(Duration life) {
        return CacheBuilder.newBuilder()
                .maximumSize(MAX_READS)
                .expireAfterWrite(life)
                .<K, V>build()
                .asMap();
    }

    private static <K, V> Map<K, V> bounded(int size) {
        return CacheBuilder.newBuilder().maximumSize(size).<K, V>build().asMap();
    }

    /** The reads that have found too many values to limit a count, and so are not made again. */
    Set<ValueRead> withManyValues() {
        return withManyValues;
    }

    Map<ValueRead, LoneGroups> keys() {
        return keys;
    }

    /**
     * The survey's histogram. A tail is a fair sample of its column's large values, so the survey is not run again for a few seconds unless one of
     * its tails has changed. And one that differs negligibly from the last gives the last, so that the plans which hold its numbers stay in use.
     */
    Histogram histogram(Survey survey, Rate rate, List<ColumnTail> tails, Supplier<Histogram> surveyor) {
        var question = new Question(survey, rate);
        List<Object> identities = tails.stream().map(ColumnTail::identity).toList();
        Found last = histograms.get(question);
        long nowNanos = ticker.read();
        if (last != null
                && last.tails.equals(identities)
                && nowNanos - last.confirmedNanos < HISTOGRAMS_LAST.toNanos()) {
            return last.histogram;
        }
        Histogram fresh = surveyor.get();
        Histogram kept = last != null && last.histogram.endsAs(fresh, NEGLIGIBLE_CHANGE) ? last.histogram : fresh;
        histograms.put(question, new Found(kept, identities, nowNanos));
        return kept;
    }

    /** The table of exactly these tails of the columns. */
    TailTable tableOf(List<StoredColumn> columns, List<ColumnTail> tails) {
        TailTable table = tailTables.get(columns);
        if (table == null || !table.isOf(tails)) {
            table = new TailTable(tails);
            tailTables.put(columns, table);
        }
        return table;
    }
}
