package io.minitable.sample.refresh;

import io.minitable.core.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The totals of some groups, in Java's heap. A count is a Long, and a sum is a BigInteger or a BigDecimal, or a Long zero
 * until it has had a value. A group whose totals are all zero is left out.
 */
final class GroupTotals {
    private static final int GROUP_BYTES = 80;
    private static final int VALUE_BYTES = 40;
    private static final int BIG_NUMBER_BYTES = 72;
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final int MAX_HUGEINT_BITS = 127;

    private final Map<List<@Nullable Object>, Number[]> groups = new HashMap<>();
    private long bytes;

    /** Adds totals, or takes them away. It keeps no hold on the array. Returns by how much {@link #bytes} grew. */
    long add(List<@Nullable Object> group, Number[] totals, boolean takeAway) {
        long before = bytes;
        Number[] sums = groups.get(group);
        if (sums == null) {
            sums = Collections.nCopies(totals.length, 0L).toArray(Number[]::new);
            groups.put(group, sums);
            bytes += bytesOf(group, sums);
        }
        boolean allZero = true;
        for (int i = 0; i < sums.length; i++) {
            sums[i] = plus(sums[i], totals[i], takeAway);
            allZero = allZero && sums[i].doubleValue() == 0;
        }
        if (allZero) {
            groups.remove(group);
            bytes -= bytesOf(group, sums);
        }
        return bytes - before;
    }

    void addAll(GroupTotals other, boolean takeAway) {
        for (Map.Entry<List<@Nullable Object>, Number[]> group : other.groups.entrySet()) {
            add(group.getKey(), group.getValue(), takeAway);
        }
    }

    private static Number plus(Number sum, Number term, boolean takeAway) {
        return switch (term) {
            case BigDecimal decimal -> {
                BigDecimal before = sum instanceof BigDecimal known ? known : BigDecimal.ZERO;
                BigDecimal after = takeAway ? before.subtract(decimal) : before.add(decimal);
                yield unlessOverflown(after, after.precision() > MAX_DECIMAL_DIGITS);
            }
            case BigInteger whole -> {
                BigInteger before = sum instanceof BigInteger known ? known : BigInteger.ZERO;
                BigInteger after = takeAway ? before.subtract(whole) : before.add(whole);
                yield unlessOverflown(after, after.bitLength() > MAX_HUGEINT_BITS);
            }
            default ->
                term.longValue() == 0 ? sum : (Number) (sum.longValue() + (takeAway ? -1 : 1) * term.longValue());
        };
    }

    private static Number unlessOverflown(Number sum, boolean overflown) {
        if (overflown) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("a sum is out of range");
        }
        return sum;
    }

    /** About how much memory a group takes. The first total is a small count, and any other may be a big number. */
    static long bytesOf(List<@Nullable Object> group, Number[] totals) {
        long size = GROUP_BYTES + (long) VALUE_BYTES * (group.size() + 1) + BIG_NUMBER_BYTES * (totals.length - 1L);
        for (Object value : group) {
            size += value instanceof String text ? (long) Character.BYTES * text.length() : 0;
        }
        return size;
    }

    Map<List<@Nullable Object>, Number[]> groups() {
        return Collections.unmodifiableMap(groups);
    }

    long bytes() {
        return bytes;
    }
}
