package io.minitable.vector.standing;

import com.google.common.math.LongMath;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How finely shards count the values of a quantile. Twenty million different floats are too many to send, so shards first count them
 * by <i>bucket</i>, which is a double's {@linkplain ValueCounts#code code} without its last bits. That shows the <i>stretches</i> in
 * which the wanted ranks lie. From then on values are told apart only there, and all those in a <i>gap</i> between them count as one.
 *
 * <p>With the stretch 40 to 60, the values 3, 7, 41, 55, 90 are counted as 39, 39, 41, 55, 61. Their order stays, so the third is still
 * 41. The median stays exact as rows change, until it falls into a gap.
 *
 * @param shift how many bits a bucket lacks, or 0 for the values themselves
 * @param stretches of values' codes, in order, with a gap between any two
 * @param misses how often a rank has moved into a gap
 */
public record Resolution(boolean isInteger, int shift, List<Stretch> stretches, int misses) {
    /** These leave 128 and 64 buckets for each doubling. Many groups with many buckets would cost more than they save. */
    private static final int FIRST_SHIFT = 45;

    private static final int FIRST_SHIFT_OF_GROUPS = 46;
    private static final int FINER_BITS = 10;
    private static final int MAX_STRETCHES = 8;
    private static final long LEAST_FLOAT = ValueCounts.code(Double.NEGATIVE_INFINITY);
    private static final long INFINITY = ValueCounts.code(Double.POSITIVE_INFINITY);
    private static final List<Stretch> EVERYTHING = List.of(new Stretch(Long.MIN_VALUE, Long.MAX_VALUE));

    /** Both ends are inside. */
    public record Stretch(long first, long last) {
        /** How many codes it has, or more if that overflows. */
        long length() {
            return LongMath.saturatedAdd(LongMath.saturatedSubtract(last, first), 1);
        }
    }

    /** Every value is itself. */
    public static Resolution exact(boolean isInteger) {
        return new Resolution(isInteger, 0, EVERYTHING, 0);
    }

    public static Resolution coarse(boolean isInteger, boolean hasGroups) {
        return new Resolution(isInteger, hasGroups ? FIRST_SHIFT_OF_GROUPS : FIRST_SHIFT, EVERYTHING, 0);
    }

    /** Starts the search again. */
    Resolution afterMiss(boolean hasGroups) {
        return new Resolution(isInteger, coarse(isInteger, hasGroups).shift, EVERYTHING, misses + 1);
    }

    public boolean hasBuckets() {
        return shift > 0;
    }

    boolean hasFinerBuckets() {
        return shift > FIRST_SHIFT_OF_GROUPS - 2 * FINER_BITS;
    }

    /** Tells values or finer buckets apart in some of its own buckets, and in the narrowest gaps between them. */
    Resolution narrowed(List<Stretch> wanted, boolean toValues) {
        List<Stretch> joined = new ArrayList<>();
        for (Stretch next : wanted.stream()
                .map(this::outward)
                .sorted(Comparator.comparingLong(Stretch::first))
                .toList()) {
            if (!joined.isEmpty() && next.first <= LongMath.saturatedAdd(joined.getLast().last, 1)) {
                Stretch last = joined.removeLast();
                joined.add(new Stretch(last.first, Math.max(last.last, next.last)));
            } else {
                joined.add(next);
            }
        }
        int[] starts = IntStream.concat(
                        IntStream.of(0, joined.size()),
                        IntStream.range(1, joined.size())
                                .boxed()
                                .sorted(Comparator.comparingLong(
                                        i -> bucketOf(joined.get(i - 1).last) - bucketOf(joined.get(i).first)))
                                .limit(MAX_STRETCHES - 1)
                                .mapToInt(Integer::intValue))
                .sorted()
                .toArray();
        List<Stretch> few = IntStream.range(1, starts.length)
                .mapToObj(i -> new Stretch(joined.get(starts[i - 1]).first, joined.get(starts[i] - 1).last))
                .toList();
        return new Resolution(isInteger, toValues ? 0 : shift - FINER_BITS, few, misses);
    }

    /** No gap lies beyond an infinity, where no number could stand for it. */
    private Stretch outward(Stretch stretch) {
        return isInteger
                ? stretch
                : new Stretch(
                        stretch.first <= LEAST_FLOAT ? Long.MIN_VALUE : Math.min(stretch.first, INFINITY),
                        stretch.last >= INFINITY ? Long.MAX_VALUE : stretch.last);
    }

    /** What shards count in place of a value. */
    public Scalar apply(Scalar value) {
        Scalar counted = stretches.equals(EVERYTHING)
                ? value
                : withGaps(isInteger ? Scalars.cast(value, SqlType.BIGINT) : value);
        return shift == 0 ? counted : PlanFunction.VALUE_BUCKET.call(SqlType.BIGINT, counted, Scalars.integer(shift));
    }

    /** The outer gaps come first, since they have most of the rows. */
    private Scalar withGaps(Scalar value) {
        List<Scalar> branches = new ArrayList<>();
        long first = stretches.getFirst().first;
        long last = stretches.getLast().last;
        if (first != Long.MIN_VALUE) {
            // The float just below 0 is -0, which would count as 0.
            branches.addAll(
                    List.of(Scalars.call("<", value, constant(first)), constant(isInteger ? first - 1 : LEAST_FLOAT)));
        }
        if (last != Long.MAX_VALUE) {
            branches.addAll(List.of(Scalars.call(">=", value, constant(last + 1)), constant(last + 1)));
        }
        for (int i = 1; i < stretches.size(); i++) {
            Scalar start = constant(stretches.get(i - 1).last + 1);
            branches.add(Scalars.and(List.of(
                    Scalars.call(">=", value, start), Scalars.call("<", value, constant(stretches.get(i).first)))));
            branches.add(start);
        }
        return new Call("case", Trees.append(branches, value), value.type());
    }

    private Scalar constant(long code) {
        return isInteger ? new Constant(code, SqlType.BIGINT) : Numbers.real(ValueCounts.doubleOf(code));
    }

    /** The values that are counted under a code, unless it stands for a gap. */
    Stretch valuesOf(long counted) {
        if (shift == 0) {
            return new Stretch(counted, counted);
        } else if (!isInteger) {
            return new Stretch(counted << shift, ((counted + 1) << shift) - 1);
        }
        return new Stretch(
                leastInteger(counted),
                counted == bucketOf(Long.MAX_VALUE) ? Long.MAX_VALUE : leastInteger(counted + 1) - 1);
    }

    /** Null if the value is in a gap. */
    @Nullable
    Stretch stretchOf(long value) {
        for (Stretch stretch : stretches) {
            if (stretch.first <= value && value <= stretch.last) {
                return stretch;
            }
        }
        return null;
    }

    private long bucketOf(long value) {
        return (isInteger ? ValueCounts.code((double) value) : value) >> shift;
    }

    /** The least integer that is in the bucket or a later one. */
    private long leastInteger(long bucket) {
        double edge = ValueCounts.doubleOf(bucket << shift);
        if (Math.abs(edge) < 0x1p53) {
            return (long) Math.ceil(edge);
        }
        // Several integers are rounded to each double here.
        long low = Long.MIN_VALUE;
        long high = Long.MAX_VALUE;
        while (low < high) {
            long middle = LongMath.mean(low, high);
            if (bucketOf(middle) >= bucket) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
