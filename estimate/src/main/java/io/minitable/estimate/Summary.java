package io.minitable.estimate;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the columns of a {@link Probe} come to in one variant, for each bucket of its rows. NULL counts as zero. */
record Summary(Map<Long, List<Double>> byBucket) {
    /** Each row has its bucket, and then the columns. */
    static Summary of(List<@Nullable Object[]> rows) {
        Map<Long, List<Double>> byBucket = LinkedHashMap.newLinkedHashMap(rows.size());
        rows.stream()
                .map(Summary::numbersOf)
                .sorted(Comparator.comparingDouble(numbers -> numbers[0]))
                .forEach(numbers ->
                        byBucket.put((long) numbers[0], Doubles.asList(numbers).subList(1, numbers.length)));
        return new Summary(byBucket);
    }

    private static double[] numbersOf(@Nullable Object[] row) {
        double[] numbers = new double[row.length];
        Arrays.setAll(numbers, i -> row[i] instanceof Number number ? number.doubleValue() : 0);
        return numbers;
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
