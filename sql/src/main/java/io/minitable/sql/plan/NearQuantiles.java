package io.minitable.sql.plan;

import io.minitable.protocol.Leaders;
import io.minitable.protocol.PartialAggregate;
import io.minitable.protocol.PartialQuery;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart only the values that lie near a wanted quantile. A coarse histogram shows where those are, and every other
 * value is then moved to the edge of such a stretch. That keeps the order of the values, so the quantiles stay exact.
 * While the stretches stay the same, shards can refresh both rounds from their changes.
 *
 * @param type of the value, which is the last of the query's groups
 * @param withBounds whether the values that bound the quantiles are wanted too
 */
record NearQuantiles(SqlType type, List<Double> quantiles, boolean withBounds) implements Narrowing {
    private static final int BUCKETS_A_DOUBLING = 16;

    /** Makes the bucket of every positive double positive. */
    private static final int BUCKET_OFFSET = 20_000;

    private static final int NOT_FINITE = 50_000;
    private static final int MAX_HISTOGRAM_ROWS = 20_000;
    private static final int MAX_STRETCHES = 8;

    /** A row that is sent to the gateway costs about this many that are finished on their shard. */
    private static final int SENT_TO_FINISHED_COST = 5;

    /** Covers the rounding of logarithms. */
    private static final double MARGIN = 1e-9;

    /** Buckets from the first to the last. */
    private record Stretch(int first, int last) {}

    @Override
    public PartialQuery narrow(PartialQuery query, long fewRows, Function<PartialQuery, Round> shards) {
        int keyCount = query.getOutputsCount() - 1;
        String value = "(" + query.getOutputs(keyCount) + ")";
        List<@Nullable Object[]> histogram = shards.apply(query.toBuilder()
                        .setOutputs(keyCount, bucketOf("CAST(" + value + " AS DOUBLE)"))
                        .clearAggregates()
                        .addAggregates(PartialAggregate.newBuilder().setFunction(PartialAggregate.Function.COUNT))
                        .clearFinish()
                        .setLeaders(Leaders.newBuilder().setColumn(keyCount + 1).setCount(MAX_HISTOGRAM_ROWS))
                        .build())
                .rows();
        List<@Nullable Object[]> buckets =
                histogram.stream().filter(row -> row[keyCount] != null).toList();
        // Stretches move from one refresh to the next, and each move is a scan, where the plain query is refreshed.
        double rows = histogram.stream()
                .mapToDouble(row -> Narrowing.number(row[keyCount + 1]))
                .sum();
        boolean areFew = rows < (double) fewRows * (query.getFinish().isEmpty() ? 1 : SENT_TO_FINISHED_COST);
        if (areFew || buckets.isEmpty() || histogram.size() >= MAX_HISTOGRAM_ROWS) {
            return query;
        }
        List<Stretch> stretches = stretches(wantedBuckets(buckets, keyCount));
        if (stretches.getFirst().first() == -NOT_FINITE || stretches.getLast().last() == NOT_FINITE) {
            return query;
        }
        return query.toBuilder()
                .setOutputs(keyCount, movedInto(stretches, value))
                .build();
    }

    @Override
    public String purpose() {
        return "finds roughly where the quantiles lie";
    }

    private static String bucketOf(String real) {
        return ("CAST(CASE WHEN %1$s = 0 THEN 0 WHEN abs(%1$s) > 1e300 THEN CASE WHEN %1$s < 0 THEN -%2$d ELSE %2$d END"
                        + " ELSE sign(%1$s) * (floor(%3$d * log2(abs(%1$s))) + %4$d) END AS INTEGER)")
                .formatted(real, NOT_FINITE, BUCKETS_A_DOUBLING, BUCKET_OFFSET);
    }

    private NavigableSet<Integer> wantedBuckets(List<@Nullable Object[]> histogram, int keyCount) {
        Map<List<@Nullable Object>, TreeMap<Integer, Double>> groups = new HashMap<>();
        for (var row : histogram) {
            groups.computeIfAbsent(Narrowing.group(row, keyCount), _ -> new TreeMap<>())
                    .merge((int) Narrowing.number(row[keyCount]), Narrowing.number(row[keyCount + 1]), Double::sum);
        }
        NavigableSet<Integer> wanted = new TreeSet<>();
        for (TreeMap<Integer, Double> counts : groups.values()) {
            double total =
                    counts.values().stream().mapToDouble(Double::doubleValue).sum();
            for (double quantile : quantiles) {
                double slack = 2 + (withBounds ? 2 + 2 * Math.sqrt(total * quantile * (1 - quantile)) : 0);
                double below = 0;
                for (var bucket : counts.entrySet()) {
                    if (below <= total * quantile + slack && below + bucket.getValue() >= total * quantile - slack) {
                        wanted.add(bucket.getKey());
                    }
                    below += bucket.getValue();
                }
            }
        }
        return wanted;
    }

    /** Joins buckets across ever wider gaps, until few stretches are left. */
    private static List<Stretch> stretches(NavigableSet<Integer> buckets) {
        for (int gap = 1; ; gap *= 2) {
            List<Stretch> stretches = new ArrayList<>();
            for (int bucket : buckets) {
                boolean joins =
                        !stretches.isEmpty() && bucket - stretches.getLast().last() <= gap;
                stretches.add(new Stretch(joins ? stretches.removeLast().first() : bucket, bucket));
            }
            if (stretches.size() <= MAX_STRETCHES) {
                return stretches;
            }
        }
    }

    private String movedInto(List<Stretch> stretches, String value) {
        var cases = new StringBuilder("CAST(CASE WHEN " + value + " IS NULL THEN NULL");
        String edge = edge(stretches.getFirst().first(), -1);
        for (Stretch stretch : stretches) {
            cases.append(" WHEN %s < %s THEN %s".formatted(value, edge(stretch.first(), -1), edge));
            edge = edge(stretch.last(), 1);
            cases.append(" WHEN %s <= %s THEN %1$s".formatted(value, edge));
        }
        return cases + " ELSE " + edge + " END AS " + DuckDbSql.type(type) + ")";
    }

    /** A constant just below (-1) or above (1) all the values of a bucket. */
    private String edge(int bucket, int side) {
        int sign = Integer.signum(bucket);
        double exponent = Math.abs(bucket) - BUCKET_OFFSET + (side == sign ? 1 : 0);
        double edge = sign * Math.pow(2, exponent / BUCKETS_A_DOUBLING) * (1 + side * sign * MARGIN);
        return type.isInteger()
                ? "(" + (long) (side < 0 ? Math.floor(edge) : Math.ceil(edge)) + ")"
                : "CAST('" + edge + "' AS DOUBLE)";
    }
}
