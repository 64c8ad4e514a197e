package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.estimate.ColumnTail;
import io.minitable.estimate.Findings;
import io.minitable.estimate.KeySurvey;
import io.minitable.estimate.KeySurvey.Verdict;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.SourceExtremes;
import io.minitable.estimate.StoredColumn;
import io.minitable.estimate.Survey;
import io.minitable.estimate.TailScan;
import io.minitable.estimate.statistics.Histogram;
import io.minitable.planner.Origin;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.planner.SurveyRead;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Table;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the surveys that a query's bounds ask for, at the query's own watermark, and adds to each what the source's tails
 * have beyond its ends. It also finds out whether the argument of a distinct count has few values, and whether the key of a group is unique.
 *
 * @param rates the sample of each table that is surveyed, given the most rows that it may have; null if it has no sample of rows
 */
record Surveyor(BiFunction<Table.Stored, Long, @Nullable Rate> rates, SurveyMemory memory) {
    /** More rows would find only outliers that hardly any interval must reach, and make the first survey slow. */
    private static final long MOST_ROWS = 2_000_000;

    /** A distinct count has no limit from its table if that has more values than this. */
    private static final int FEW_VALUES = 500;

    private static final long ROWS_FOR_VALUES = 50_000;

    /** The survey of a key with few values is remembered once it has seen this many rows. */
    private static final int SETTLED_KEY_ROWS = 5_000;

    record ValueRead(long tableId, @Nullable Rate rate, HashCode fragment) {
        static ValueRead of(Read.Partial read) {
            return new ValueRead(
                    read.table().id(),
                    read.rate(),
                    Hashing.murmur3_128()
                            .hashBytes(Fragments.encode(read.fragment()).toByteArray()));
        }
    }

    Surveyor(BiFunction<Table.Stored, Long, @Nullable Rate> rates) {
        this(rates, new SurveyMemory(Ticker.systemTicker()));
    }

    static Surveyor of(WatermarkReading reading, SurveyMemory memory) {
        return new Surveyor((table, mostRows) -> rateIn(reading, table, mostRows), memory);
    }

    /** The largest ready sample, or a tenth, a hundredth or less of it if it is too large. */
    private static @Nullable Rate rateIn(WatermarkReading reading, Table.Stored table, long mostRows) {
        Rate rate = reading.catalog().table(table.id()).orElseThrow().sampleRates().stream()
                .filter(declared -> reading.isReady(table.id(), declared))
                .max(Comparator.naturalOrder())
                .orElse(null);
        while (rate != null && reading.approximateRows(table.id(), rate) > mostRows) {
            rate = new Rate(rate.percent().movePointLeft(1));
        }
        return rate;
    }

    /** The sample that each survey of outliers reads. */
    private Map<Survey, Rate> ratesOfSurveys(PreparedQuery query) {
        Map<Survey, Rate> surveyed = new LinkedHashMap<>();
        for (Survey survey : query.estimates().inquiry().surveys()) {
            if (survey.scan().table() instanceof Table.Stored table
                    && query.origins().of(survey.scan()) instanceof Origin.Sample) {
                Optional.ofNullable(rates.apply(table, MOST_ROWS)).ifPresent(rate -> surveyed.put(survey, rate));
            }
        }
        return surveyed;
    }

    Map<Survey, Read.Partial> reads(PreparedQuery query) {
        Map<Survey, Read.Partial> reads = new LinkedHashMap<>();
        ratesOfSurveys(query)
                .forEach((survey, rate) -> reads.put(survey, SurveyRead.of(survey, rate, query.variables())));
        return reads;
    }

    /**
     * The query with the bounds that the source's extremes and its surveys give.
     *
     * @param local runs a query that reads no stored table, with the function for its reads
     */
    PreparedQuery inform(
            PreparedQuery query,
            SourceExtremes source,
            Function<Read.Partial, Feed> fetcher,
            BiFunction<Plan, Function<Read.Virtual, Feed>, List<@Nullable Object[]>> local) {
        Findings findings = source.asFindings();
        Function<Read.Virtual, Feed> virtualRows = read -> read.table().rows() instanceof TailScan.Source(var columns)
                ? memory.tableOf(columns, tailsOf(columns, source)).feed(read, plan -> local.apply(plan, Feed::of))
                : Feed.of(read);
        ratesOfSurveys(query).forEach((survey, rate) -> {
            try {
                if (source.tails().keySet().containsAll(survey.tails())) {
                    Histogram histogram = memory.histogram(survey, rate, tailsOf(survey.tails(), source), () -> {
                        Histogram sampled = histogramOf(fetcher.apply(SurveyRead.of(survey, rate, query.variables())));
                        double fraction = rate.fraction().doubleValue();
                        return survey.overTails(findings, query.variables())
                                .map(rows -> weighted(local.apply(plan(rows, query), virtualRows)))
                                .map(values -> sampled.extendedBy(Histogram.ofTail(values, fraction)))
                                .orElse(sampled);
                    });
                    findings.histograms().put(survey, histogram);
                }
            } catch (MinitableException failure) {
                throwUnlessOfSurvey(failure);
            }
        });
        valueReads(query).forEach((survey, read) -> {
            try {
                fewValuesIn(read, fetcher)
                        .ifPresent(values -> findings.fewValues().put(survey, values));
            } catch (MinitableException failure) {
                throwUnlessOfSurvey(failure);
            }
        });
        for (Table.Stored table : query.estimates().inquiry().siteTables()) {
            findings.rowSamples().computeIfAbsent(table, _ -> rates.apply(table, MOST_ROWS));
        }
        boolean isNothingFound = findings.tails().isEmpty()
                && findings.rowSamples().isEmpty()
                && findings.fewValues().isEmpty()
                && query.estimates().inquiry().limitedColumns().isEmpty();
        return (isNothingFound ? query : query.withFindings().apply(findings)).withVirtualRows(virtualRows);
    }

    private static List<ColumnTail> tailsOf(Collection<StoredColumn> columns, SourceExtremes source) {
        return columns.stream()
                .sorted(Comparator.comparingInt(StoredColumn::position))
                .map(column -> requireNonNull(source.tails().get(column)))
                .toList();
    }

    /** The expression may fail on rows that the query leaves out, and a new sample lacks old watermarks. */
    private static void throwUnlessOfSurvey(MinitableException failure) {
        if (!failure.state().isDataException() && !failure.is(SqlState.TOO_STALE)) {
            throw failure;
        }
    }

    Map<Survey, Read.Partial> valueReads(PreparedQuery query) {
        Map<Survey, Read.Partial> reads = new LinkedHashMap<>();
        for (Survey survey : query.estimates().inquiry().valueSurveys()) {
            Rate rate = rateForValues(query, survey.scan());
            Read.Partial all = SurveyRead.ofValues(survey, rate, query.variables());
            reads.put(survey, all.with(all.fragment().withTop(new Fragment.Top(List.of(), List.of(), FEW_VALUES + 1))));
        }
        return reads;
    }

    /** A larger sample than the query's own may be out of reach. */
    private Rate rateForValues(PreparedQuery query, Scan scan) {
        return Collections.min(List.of(
                requireNonNull(rates.apply((Table.Stored) scan.table(), ROWS_FOR_VALUES)), ownRate(query, scan)));
    }

    private static Rate ownRate(PreparedQuery query, Scan scan) {
        return ((Origin.Sample) query.origins().of(scan)).rate();
    }

    /** If a value was seen only once, the table may have many more, and one group all of those. */
    private OptionalLong fewValuesIn(Read.Partial read, Function<Read.Partial, Feed> fetcher) {
        ValueRead key = ValueRead.of(read);
        if (memory.withManyValues().contains(key)) {
            return OptionalLong.empty();
        }
        Map<Object, Long> rows = rowsByValue(fetcher.apply(read), FEW_VALUES);
        if (rows.size() > FEW_VALUES) {
            memory.withManyValues().add(key);
        }
        return rows.isEmpty() || rows.size() > FEW_VALUES || rows.containsValue(1L)
                ? OptionalLong.empty()
                : OptionalLong.of(rows.size());
    }

    /** What the tables say of the keys of a query's groups, given the recent surveys and how many rows each sample has. */
    static Verdict ofKeys(
            PreparedQuery query,
            Map<ValueRead, LoneGroups> recent,
            ToLongBiFunction<Table.Stored, Rate> sampleRows,
            Function<Read.Partial, Feed> fetcher) {
        Verdict verdict = Verdict.UNKNOWN;
        for (KeySurvey key : query.estimates().keySurveys()) {
            Scan scan = key.values().scan();
            Rate own = ownRate(query, scan);
            // One digit keeps the read the same while the sample changes.
            var share = new BigDecimal(
                    KeySurvey.shareOf(sampleRows.applyAsLong((Table.Stored) scan.table(), own)), new MathContext(1));
            var rate = new Rate(own.percent().multiply(share));
            try {
                Read.Partial read = SurveyRead.ofValues(key.values(), rate, query.variables());
                ValueRead name = ValueRead.of(read);
                LoneGroups groups = recent.get(name);
                if (groups == null) {
                    groups = LoneGroups.of(
                            rowsByValue(fetcher.apply(read), Integer.MAX_VALUE).values());
                    if (groups.groups() > FEW_VALUES || groups.keys() >= SETTLED_KEY_ROWS) {
                        recent.put(name, groups);
                    }
                }
                verdict = Comparators.min(verdict, key.judge(groups, share.doubleValue()));
            } catch (MinitableException failure) {
                throwUnlessOfSurvey(failure);
            }
        }
        return verdict;
    }

    /** It stops once it has more than so many values. */
    private static Map<Object, Long> rowsByValue(Feed feed, int most) {
        Map<Object, Long> rows = new HashMap<>();
        try (feed) {
            for (Feed.Chunk chunk = feed.next(); chunk != null && rows.size() <= most; chunk = feed.next()) {
                chunk.rows()
                        .forEach(row -> rows.merge(
                                row[0] instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : requireNonNull(row[0]),
                                ((Number) requireNonNull(row[1])).longValue(),
                                Long::sum));
            }
        }
        return rows;
    }

    private static Plan plan(Relation rows, PreparedQuery query) {
        return Plan.of(rows, query.variables(), query.origins()::of);
    }

    private static List<Histogram.Weighted> weighted(List<@Nullable Object[]> rows) {
        return rows.stream()
                .map(row -> new Histogram.Weighted(
                        row[0] instanceof Double value && Double.isFinite(value) ? value : 0,
                        (Double) requireNonNull(row[1])))
                .toList();
    }

    /** All the rows of a plan that reads only virtual tables. It closes the execution. */
    static List<@Nullable Object[]> run(Plan plan, Execution execution) {
        return runOver(plan, execution, Feed::of);
    }

    static List<@Nullable Object[]> runOver(Plan plan, Execution execution, Function<Read.Virtual, Feed> virtualRows) {
        return run(plan, execution, read -> virtualRows.apply((Read.Virtual) read));
    }

    static List<@Nullable Object[]> run(Plan plan, Execution execution, Function<Read, Feed> fetcher) {
        try (execution) {
            plan.reads().forEach(read -> execution.add(read, fetcher.apply(read)));
            Rows rows = execution.start(plan.finalQuery());
            return Stream.generate(rows::next).takeWhile(Objects::nonNull).toList();
        }
    }

    private static Histogram histogramOf(Feed feed) {
        List<Histogram.Bin> bins = new ArrayList<>();
        try (feed) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                chunk.rows().forEach(row -> bins.add(SurveyRead.bin(row)));
            }
        }
        return new Histogram(bins);
    }
}
