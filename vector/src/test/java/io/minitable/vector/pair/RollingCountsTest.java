package io.minitable.vector.pair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.vector.parallel.SpareCores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The moves at the edges add up to the figures of each window, counted by itself, as rows come and go. */
class RollingCountsTest {
    private static final int[] SUBSETS = {0b11, 0b10};
    private static final long[] WINDOWS = {1, 4, Long.MAX_VALUE};
    private static final int SCOPES = 12;

    private record Row(int scope, int part, long value) {}

    /** The largest case has values that share a hash. */
    @ParameterizedTest
    @CsvSource({"false, 30, 200", "true, 30, 200", "true, 4000, 5000", "false, 200000, 150000"})
    void everyWindowHasTheFiguresOfItsRows(boolean isWide, int values, int firstRows) {
        var random = new Random(values);
        List<Integer> places = new ArrayList<>(IntStream.range(0, 20).boxed().toList());
        Collections.shuffle(places, random);
        int[] series =
                places.stream().limit(SCOPES).mapToInt(place -> place % 2).toArray();
        long[] steps =
                places.stream().limit(SCOPES).mapToLong(place -> place / 2 - 3).toArray();
        var counts = new RollingCounts(isWide, 1, SUBSETS, 2, WINDOWS);
        List<Row> rows = new ArrayList<>();
        for (int round = 0; round < (firstRows > 10_000 ? 3 : 9); round++) {
            int known = Math.min(SCOPES, 8 + round);
            counts.setScopes(Arrays.copyOf(series, known), Arrays.copyOf(steps, known));
            var changes = new PairList(isWide);
            for (int i = 0; i < (round == 0 ? firstRows : firstRows / 25); i++) {
                boolean removes = round > 0 && random.nextBoolean();
                Row row = removes
                        ? rows.removeLast()
                        : new Row(random.nextInt(known), random.nextInt(2), random.nextLong(values));
                changes.add(2 * row.scope + row.part, isWide ? row.value % 3 : row.value, row.value, removes ? -1 : 1);
                if (!removes) {
                    rows.add(row);
                    Collections.swap(rows, rows.size() - 1, random.nextInt(rows.size()));
                }
            }
            counts.add(
                    PairPile.of(isWide, List.of(PairPage.of(changes))), SpareCores.forRows(changes.size()), () -> {});

            for (int check = 0; check < 12; check++) {
                int window = check % WINDOWS.length;
                int subset = random.nextInt(SUBSETS.length);
                int label = random.nextInt(2);
                long day = random.nextLong(-4, 12);
                Multiset<Long> inside = rows.stream()
                        .filter(row -> series[row.scope] == label && (SUBSETS[subset] >> row.part & 1) == 1)
                        .filter(row -> steps[row.scope] <= day && day - steps[row.scope] < WINDOWS[window])
                        .map(Row::value)
                        .collect(Collectors.toCollection(HashMultiset::create));
                for (int times : List.of(0, 1, 2)) {
                    long moves = IntStream.range(0, known)
                            .filter(scope -> series[scope] == label && steps[scope] <= day)
                            .mapToLong(scope -> counts.change(scope, window, false, subset, times)
                                    + (day - steps[scope] < WINDOWS[window]
                                            ? 0
                                            : counts.change(scope, window, true, subset, times)))
                            .sum();
                    assertThat(moves)
                            .isEqualTo(inside.entrySet().stream()
                                    .filter(value -> times == 0 || value.getCount() == times)
                                    .count());
                }
            }
        }
    }
}
