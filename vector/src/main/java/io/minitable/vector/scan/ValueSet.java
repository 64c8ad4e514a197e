package io.minitable.vector.scan;

import com.google.common.math.LongMath;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.Comparisons;
import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.heap.Heap;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A set of {@code long}s, as runs in order with gaps between them. It is immutable. */
final class ValueSet {
    static final ValueSet NONE = new ValueSet(new long[0]);
    static final ValueSet ALL = between(Long.MIN_VALUE, Long.MAX_VALUE);

    /** The first and the last value of each run. */
    private final long[] ends;

    private ValueSet(long[] ends) {
        this.ends = ends;
    }

    static ValueSet between(long first, long last) {
        return first > last ? NONE : new ValueSet(new long[] {first, last});
    }

    static ValueSet of(LongStream members) {
        long[] sorted = members.sorted().distinct().toArray();
        long[] ends = Heap.longs(2 * sorted.length);
        int used = 0;
        for (long member : sorted) {
            if (used == 0 || ends[used - 1] != member - 1) {
                ends[used] = member;
                used += 2;
            }
            ends[used - 1] = member;
        }
        return new ValueSet(Heap.copyOf(ends, used));
    }

    /** The values {@code v} for which {@code v operator constant} holds. */
    static ValueSet comparing(String operator, long constant) {
        return switch (operator) {
            case "=" -> between(constant, constant);
            case "<=" -> between(Long.MIN_VALUE, constant);
            case ">=" -> between(constant, Long.MAX_VALUE);
            default -> comparing(Comparisons.opposite(operator), constant).complement();
        };
    }

    /** Whether a {@link Affine.Span} can name the values of an expression. */
    static boolean canSpan(Scalar value) {
        return Numbers.isNumber(value.type()) || TimeCompiler.isTime(value.type());
    }

    /** The numbers by which an expression's values in a span are held. For floats it is their order, and NaN is endless. */
    static ValueSet of(Affine.Span span, Scalar value) {
        if (Domain.of(value) == Domain.FLOAT) {
            double high = Math.nextUp(span.high().doubleValue());
            return between(
                    ValueCounts.code(Math.nextDown(span.low().doubleValue())),
                    high == Double.POSITIVE_INFINITY ? Long.MAX_VALUE : ValueCounts.code(high));
        }
        return between(units(span.low(), value, RoundingMode.CEILING), units(span.high(), value, RoundingMode.FLOOR));
    }

    private static long units(BigDecimal number, Scalar value, RoundingMode rounding) {
        BigDecimal units = number.scaleByPowerOfTen(value.type().scale());
        return units.max(BigDecimal.valueOf(Long.MIN_VALUE))
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .setScale(0, rounding)
                .longValue();
    }

    /** What is left of the values of one run over multiples of a period. */
    ValueSet modulo(long period) {
        if (isEmpty() || LongMath.saturatedSubtract(last(0), first(0)) >= period - 1) {
            return isEmpty() ? NONE : between(0, period - 1);
        }
        long first = Math.floorMod(first(0), period);
        long last = Math.floorMod(last(0), period);
        return first <= last ? between(first, last) : between(0, last).union(between(first, period - 1));
    }

    ValueSet union(ValueSet other) {
        return complement().intersection(other.complement()).complement();
    }

    int runs() {
        return ends.length / 2;
    }

    boolean isEmpty() {
        return ends.length == 0;
    }

    long first(int run) {
        return ends[2 * run];
    }

    long last(int run) {
        return ends[2 * run + 1];
    }

    ValueSet complement() {
        LongStream.Builder gaps = LongStream.builder();
        long next = Long.MIN_VALUE;
        for (int run = 0; run < runs(); run++) {
            if (first(run) > next) {
                gaps.add(next).add(first(run) - 1);
            }
            next = last(run) + 1;
        }
        if (isEmpty() || last(runs() - 1) != Long.MAX_VALUE) {
            gaps.add(next).add(Long.MAX_VALUE);
        }
        return new ValueSet(gaps.build().toArray());
    }

    ValueSet intersection(ValueSet other) {
        LongStream.Builder common = LongStream.builder();
        for (int run = 0; run < runs(); run++) {
            Arrays.stream(other.within(first(run), last(run)).ends).forEach(common);
        }
        return new ValueSet(common.build().toArray());
    }

    ValueSet within(long low, long high) {
        int from = runReaching(low);
        int to = runReaching(high);
        to += to < runs() && first(to) <= high ? 1 : 0;
        if (from >= to) {
            return NONE;
        }
        long[] part = Arrays.copyOfRange(ends, 2 * from, 2 * to);
        part[0] = Math.max(part[0], low);
        part[part.length - 1] = Math.min(part[part.length - 1], high);
        return new ValueSet(part);
    }

    boolean hasAny(long low, long high) {
        int run = runReaching(low);
        return run < runs() && first(run) <= high;
    }

    boolean hasAll(long low, long high) {
        int run = runReaching(low);
        return run < runs() && first(run) <= low && last(run) >= high;
    }

    /** The first run that does not end before a value. */
    private int runReaching(long value) {
        int found = Arrays.binarySearch(ends, value);
        return (found < 0 ? -found - 1 : found) / 2;
    }
}
