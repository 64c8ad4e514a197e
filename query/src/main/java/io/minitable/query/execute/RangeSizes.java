package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.ShardWork;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells from a sample that ranges of keys hold many rows. The source could only tell by reading them, and every new panel of a large tenant
 * would have it do so.
 */
record RangeSizes(WatermarkReader watermarks, WatermarkOffers offers, SampleFetcher samples, QueryContext context) {
    private static final Fragment COUNT = new Fragment(
            List.of(),
            List.of(),
            List.of(),
            true,
            List.of(new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null)),
            List.of(),
            null);

    /** Each is a round trip. */
    private static final int RANGES_COUNTED = 4;

    /** The sample that is asked has at least this many for the limit, if any has. */
    private static final int SAMPLED_ROWS = 50;

    /** False if the sample leaves a doubt, or cannot be read. */
    boolean surelyExceed(Table.Stored table, List<KeyRange> ranges, long maxRows) {
        try {
            // No row of it is shown, so an offer needs no confirmation.
            WatermarkReading reading = offers.latest(List.of(table.id()))
                    .map(WatermarkOffers.Offer::reading)
                    .orElseGet(() -> context.cancellation()
                            .await(watermarks.read(
                                    List.of(table.id()), WatermarkChoice.patienceOf(context.settings()))));
            List<Rate> rates = reading.catalog().table(table.id()).stream()
                    .flatMap(known -> known.sampleRates().stream())
                    .filter(rate -> reading.isReady(table.id(), rate))
                    .sorted()
                    .toList();
            if (rates.isEmpty()) {
                return false;
            }
            Rate rate = rates.stream()
                    .filter(each -> sampled(maxRows, each) >= SAMPLED_ROWS)
                    .findFirst()
                    .orElse(rates.getLast());
            SampleView view = new WatermarkChoice(watermarks, Map.of(table, rate), context)
                    .viewAt(
                            new WatermarkChoice.Chosen(reading, reading.watermark(table.id())),
                            new ShardWork(
                                    new ShardWork.Terms(true, Duration.ZERO, Duration.ZERO), new AtomicBoolean()));
            // Five standard deviations of a Poisson count, on the scale of its root.
            double left = Math.pow(Math.sqrt(sampled(maxRows, rate)) + 2.5, 2);
            for (int i = 0; i < Math.min(ranges.size(), RANGES_COUNTED) && left >= 0; i++) {
                left -= count(
                        new Read.Partial("size", table, rate, List.of(ranges.get(i)), COUNT, Read.Enough.ALL, null),
                        view);
            }
            return left < 0;
        } catch (MinitableException unreadable) {
            context.cancellation().check();
            return false;
        }
    }

    private static double sampled(long rows, Rate rate) {
        return (double) rows * rate.fraction().doubleValue();
    }

    private double count(Read.Partial read, SampleView view) {
        double rows = 0;
        try (Feed feed = samples.fetch(read, view, context.cancellation())) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                for (var ofShard : chunk.rows()) {
                    rows += ((Number) requireNonNull(ofShard[0])).doubleValue();
                }
            }
        }
        return rows;
    }
}
