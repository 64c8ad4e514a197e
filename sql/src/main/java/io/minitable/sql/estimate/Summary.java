package io.minitable.sql.estimate;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the columns of a {@link Probe} come to in one variant, for each bucket of its rows. NULL counts as zero. */
record Summary(Map<Long, List<Double>> byBucket) {
    /** Each row has the name of its variant, its bucket, and then the columns. */
    static Summary of(List<@Nullable Object[]> rows, Variant variant) {
        Map<Long, List<Double>> byBucket = new TreeMap<>();
        for (var row : rows) {
            List<Double> numbers = Arrays.stream(row)
                    .map(value -> value instanceof Number number ? number.doubleValue() : 0.0)
                    .toList();
            if (variant.name().equals(row[0])) {
                byBucket.put(numbers.get(1).longValue(), numbers.subList(2, numbers.size()));
            }
        }
        return new Summary(byBucket);
    }

    Set<Long> buckets() {
        return byBucket.keySet();
    }

    double value(long bucket, int column) {
        List<Double> values = byBucket.get(bucket);
        return values == null ? 0 : values.get(column);
    }

    double total(int column) {
        return buckets().stream().mapToDouble(bucket -> value(bucket, column)).sum();
    }
}
