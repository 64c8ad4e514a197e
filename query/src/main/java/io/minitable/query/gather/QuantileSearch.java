package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.minitable.core.SqlState;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.plan.Summary;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.statistics.Bounds;
import io.minitable.sql.statistics.Quantiles;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the exact quantiles of one state, in all the groups at once. Shards first count their values by bucket, which
 * shows the bucket that holds each wanted rank. They then send only the values in the stretches around those buckets,
 * after further rounds with finer buckets if one is crowded.
 *
 * <p>A bucket is the {@linkplain ValueCounts#code code} of a value as a double, without its last bits.
 */
final class QuantileSearch {
    /** These leave 128 and 16 buckets for each doubling. Many groups with many buckets would cost more than they save. */
    private static final int FIRST_SHIFT = 45;

    private static final int FIRST_SHIFT_OF_GROUPS = 48;
    private static final int FINER_BITS = 10;
    private static final int MAX_STRETCHES = 8;

    /** As shifts: one bucket for all the values, and the values themselves. */
    private static final int ONE_BUCKET = Long.SIZE;

    private static final int VALUES = -1;

    private final PartialAggregate state;
    private final Scalar value;
    private final Map<Integer, Summary.Quantile> quantiles;
    private final long crowdedRows;
    private final Map<Scope, List<Target>> targets = new ConcurrentHashMap<>();
    private int knownShift = ONE_BUCKET;
    private int askedShift;
    private boolean isDone;

    /** A value that is looked for. Its rank counts from 1 within its bucket, which has so many rows. */
    private static final class Target {
        final int summary;
        final double weight;
        long bucket;
        long rank;
        long rows;

        Target(int summary, long rank, double weight) {
            this.summary = summary;
            this.rank = rank;
            this.weight = weight;
        }
    }

    /**
     * Starts a search for summaries, by their positions.
     *
     * @param crowdedRows how many rows of one bucket are worth another round; empty to ask for all the values at once
     */
    QuantileSearch(
            PartialAggregate state,
            Map<Integer, Summary.Quantile> quantiles,
            boolean hasGroups,
            OptionalLong crowdedRows) {
        this.state = state;
        this.value = state.arguments().getFirst();
        this.quantiles = quantiles;
        this.crowdedRows = crowdedRows.orElse(0);
        this.askedShift = crowdedRows.isEmpty() ? VALUES : hasGroups ? FIRST_SHIFT_OF_GROUPS : FIRST_SHIFT;
    }

    boolean isDone() {
        return isDone;
    }

    /** What the next round asks for. */
    PartialAggregate request() {
        List<Scalar> conditions =
                new ArrayList<>(Stream.ofNullable(state.filter()).toList());
        if (knownShift != ONE_BUCKET) {
            List<Scalar> stretches = stretches();
            conditions.add(stretches.size() == 1 ? stretches.getFirst() : new Call("or", stretches, SqlType.BOOLEAN));
        }
        return new PartialAggregate(
                state.function(),
                List.of(
                        askedShift == VALUES
                                ? value
                                : PlanFunction.VALUE_BUCKET.call(SqlType.BIGINT, value, Scalars.integer(askedShift))),
                conditions.isEmpty() ? null : Scalars.and(conditions));
    }

    /** Takes in a scope's answer to the request. Several threads may, each for scopes of its own. */
    void accept(Scope scope, List<byte[]> states, CodeCounts counts) {
        if (knownShift == ONE_BUCKET) {
            long[] codes = merge(states, 0, counts);
            List<Target> wanted =
                    targetsAmong(Arrays.stream(codes).map(counts::countOf).sum(), scope.subset.share());
            wanted.forEach(target -> locate(target, codes, counts));
            targets.put(scope, wanted);
            return;
        }
        targets.getOrDefault(scope, List.of()).stream()
                .collect(Collectors.groupingBy(target -> target.bucket))
                .forEach((bucket, inside) -> {
                    long[] codes = merge(states, bucket, counts);
                    inside.forEach(target -> locate(target, codes, counts));
                });
    }

    /** The codes that lie in a known bucket, in order. */
    private long[] merge(List<byte[]> states, long bucket, CodeCounts counts) {
        counts.reset(0);
        for (byte[] each : states) {
            ValueCounts.decode(each, (code, count) -> {
                if (knownShift == ONE_BUCKET || knownBucketOf(code) == bucket) {
                    counts.add(code, count);
                }
            });
        }
        return counts.sortedCodes();
    }

    private long knownBucketOf(long code) {
        if (askedShift != VALUES) {
            return code >> (knownShift - askedShift);
        }
        return (value.type().isInteger() ? ValueCounts.code((double) code) : code) >> knownShift;
    }

    private static void locate(Target target, long[] codes, CodeCounts counts) {
        for (long code : codes) {
            target.bucket = code;
            target.rows = counts.countOf(code);
            if (target.rank <= target.rows) {
                return;
            }
            target.rank -= target.rows;
        }
        throw SqlState.INTERNAL_ERROR.error("two rounds of a query saw different rows");
    }

    /** A continuous percentile has two targets, and the second's weight says how far towards it the result lies. */
    private List<Target> targetsAmong(long rows, double share) {
        List<Target> wanted = new ArrayList<>();
        quantiles.forEach((summary, quantile) -> {
            double fraction = quantile.fraction();
            double place = fraction * (double) (rows - 1);
            Supplier<Bounds> bounds = () -> Quantiles.ranks((double) rows, fraction, quantile.sampled() * share);
            double[] ranks = switch (quantile.kind()) {
                case DISCRETE -> new double[] {Math.max(1, Math.ceil(fraction * (double) rows))};
                case CONTINUOUS -> new double[] {Math.floor(place) + 1, Math.ceil(place) + 1};
                case LOW_BOUND -> new double[] {bounds.get().low()};
                case HIGH_BOUND -> new double[] {bounds.get().high()};
            };
            for (double rank : ranks) {
                if (rank >= 1 && rank <= (double) rows) {
                    wanted.add(new Target(
                            summary,
                            quantile.descending() ? rows + 1 - (long) rank : (long) rank,
                            place - Math.floor(place)));
                }
            }
        });
        return wanted;
    }

    /** Decides what to ask next, once every scope's answer is in, or fills in the scopes' values. */
    void endRound() {
        knownShift = askedShift;
        if (knownShift == VALUES || allTargets().allMatch(this::isOneInteger)) {
            isDone = true;
            targets.forEach((scope, found) -> found.forEach(target -> fill(scope, target)));
        } else {
            boolean isCrowded = allTargets().anyMatch(target -> mostValues(target) > crowdedRows);
            askedShift = isCrowded && knownShift > FIRST_SHIFT - 2 * FINER_BITS ? knownShift - FINER_BITS : VALUES;
        }
    }

    private Stream<Target> allTargets() {
        return targets.values().stream().flatMap(List::stream);
    }

    private boolean isOneInteger(Target target) {
        return value.type().isInteger() && integersIn(target) == 1;
    }

    private long mostValues(Target target) {
        return value.type().isInteger() ? Math.min(target.rows, integersIn(target)) : target.rows;
    }

    private long integersIn(Target target) {
        long end = leastInteger(target.bucket + 1);
        return end - leastInteger(target.bucket) + (end == Long.MAX_VALUE ? 1 : 0);
    }

    private void fill(Scope scope, Target target) {
        long code = knownShift == VALUES ? target.bucket : leastInteger(target.bucket);
        if (requireNonNull(quantiles.get(target.summary)).type().isInteger()) {
            scope.values[target.summary] = code;
            return;
        }
        double found = value.type().isInteger() ? (double) code : ValueCounts.doubleOf(code);
        scope.values[target.summary] = scope.values[target.summary] instanceof Double first
                        && Double.compare(first, found) != 0
                ? first + (found - first) * target.weight
                : found;
    }

    /** Conditions of which the values in the targets' buckets meet one. The buckets are parted at the widest gaps. */
    private List<Scalar> stretches() {
        long[] buckets = allTargets()
                .mapToLong(target -> target.bucket)
                .distinct()
                .sorted()
                .toArray();
        int[] starts = IntStream.concat(
                        IntStream.of(0, buckets.length),
                        IntStream.range(1, buckets.length)
                                .filter(i -> buckets[i] - buckets[i - 1] > 1)
                                .boxed()
                                .sorted(Comparator.comparingLong(i -> buckets[i - 1] - buckets[i]))
                                .limit(MAX_STRETCHES - 1)
                                .mapToInt(Integer::intValue))
                .sorted()
                .toArray();
        return IntStream.range(1, starts.length)
                .mapToObj(i -> Scalars.and(List.of(
                        compared(">=", buckets[starts[i - 1]]), compared("<", buckets[starts[i] - 1] + 1))))
                .toList();
    }

    /** Compares the value with the start of a bucket. Beyond the ends of its type, any value will do. */
    private Scalar compared(String operator, long bucket) {
        if (value.type().isInteger()) {
            long edge = leastInteger(bucket);
            return edge == Long.MAX_VALUE && operator.equals("<")
                    ? Constant.TRUE
                    : Scalars.call(operator, value, new Constant(edge, SqlType.BIGINT));
        }
        double edge = ValueCounts.doubleOf(bucket << knownShift);
        return Double.isNaN(edge) ? Constant.TRUE : Scalars.call(operator, value, Numbers.real(edge));
    }

    /** The least integer that is in the bucket or a later one; the largest if there is none. */
    private long leastInteger(long bucket) {
        long low = Long.MIN_VALUE;
        long high = Long.MAX_VALUE;
        while (low < high) {
            long middle = LongMath.mean(low, high);
            if (ValueCounts.code((double) middle) >> knownShift >= bucket) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
