package io.minitable.sql.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.estimate.Survey;
import io.minitable.sql.fetch.Feed;
import io.minitable.sql.plan.Origin;
import io.minitable.sql.plan.Read;
import io.minitable.sql.plan.SurveyRead;
import io.minitable.sql.statistics.Histogram;
import io.minitable.sql.tree.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Runs the surveys that a query's bounds ask for, at the query's own watermark. The gateway keeps nothing between
 * queries, so every gateway gives the same bounds.
 *
 * @param rates the sample of each table that is surveyed
 */
record Surveyor(Function<Table.Stored, Rate> rates) {
    /** More rows would find only outliers that hardly any interval must reach, and make the first survey slow. */
    private static final long MOST_ROWS = 2_000_000;

    static Surveyor of(WatermarkReading reading) {
        return new Surveyor(table -> rateIn(reading, table));
    }

    /** The largest ready sample, or a tenth, a hundredth or less of it if it is too large. */
    private static Rate rateIn(WatermarkReading reading, Table.Stored table) {
        Rate rate = reading.catalog().table(table.id()).orElseThrow().sampleRates().stream()
                .filter(declared -> reading.isReady(table.id(), declared))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        while (reading.approximateRows(table.id(), rate) > MOST_ROWS) {
            rate = new Rate(rate.percent().movePointLeft(1));
        }
        return rate;
    }

    Map<Survey, Read.Partial> reads(PreparedQuery query) {
        Map<Survey, Read.Partial> reads = new LinkedHashMap<>();
        for (Survey survey : query.estimates().surveys()) {
            if (survey.scan().table() instanceof Table.Stored table
                    && query.origins().of(survey.scan()) instanceof Origin.Sample) {
                reads.put(survey, SurveyRead.of(survey, rates.apply(table), query.variables()));
            }
        }
        return reads;
    }

    /** The query with the bounds that its surveys give. Those that get no answer are told of in a notice. */
    PreparedQuery inform(PreparedQuery query, Function<Read.Partial, Feed> fetcher) {
        Map<Survey, Histogram> histograms = new HashMap<>();
        reads(query).forEach((survey, read) -> {
            try {
                histograms.put(survey, histogramOf(fetcher.apply(read)));
            } catch (MinitableException failure) {
                // The expression may fail on rows that the query leaves out, and a new sample lacks old watermarks.
                if (!failure.state().isDataException() && !failure.is(SqlState.TOO_STALE)) {
                    throw failure;
                }
            }
        });
        return histograms.isEmpty() ? query : query.withHistograms().apply(histograms);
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
