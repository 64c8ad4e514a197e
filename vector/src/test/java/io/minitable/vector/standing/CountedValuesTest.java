package io.minitable.vector.standing;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.vector.page.Page;
import io.minitable.vector.pair.DistinctCounts;
import io.minitable.vector.pair.PairList;
import io.minitable.vector.pair.PairPage;
import io.minitable.vector.pair.PairPile;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merged states agree with a plain list of rows, as those come and go. */
class CountedValuesTest {
    private static final int SCOPES = 3;
    private static final int PART_BITS = 2;
    private static final int[] SUBSETS = {0b1111, 0b0011, 0b1010};

    private record Row(int scope, int part, long code, long secondHalf) {}

    /** With few values, counts outgrow a byte. With many, there are several cells. */
    @ParameterizedTest
    @ValueSource(ints = {2, 300, 1_000_000})
    void distinctCountsAndRanksAreThoseOfTheRows(int values) {
        var random = new Random(values);
        var distinct = new DistinctCounts(true, PART_BITS, SUBSETS, 2);
        var ranked = new RankedValues(Resolution.exact(true), PART_BITS);
        List<CountedValues> states = List.of(new CountedValues.Distinct(distinct), ranked);
        states.forEach(state -> state.addScopes(SCOPES, new Page(0, List.of()), row -> row));
        List<Row> rows = new ArrayList<>();
        for (int step = 0; step < 24; step++) {
            long drift = (long) values * (step / 4 - 3);
            List<Row> added = Stream.generate(() -> new Row(
                            random.nextInt(SCOPES),
                            random.nextInt(1 << PART_BITS),
                            (drift + random.nextInt(values)) << 40,
                            random.nextInt(2)))
                    .limit(step % 8 == 0 ? 30_000 : random.nextInt(500))
                    .toList();
            rows.addAll(added);
            states.forEach(state -> state.add(pairsOf(added, 1, true, PART_BITS), () -> {}));
            Collections.shuffle(rows, random);
            List<Row> removed = rows.subList(0, step == 14 ? rows.size() : random.nextInt(rows.size() / 2 + 1));
            states.forEach(state -> state.add(pairsOf(removed, -1, true, PART_BITS), () -> {}));
            removed.clear();
            check(rows, random.nextInt(SCOPES), random.nextInt(SUBSETS.length), distinct, ranked);
        }
    }

    /** One scope's ids come in order and thin out, another's come shuffled, and some ids occur hundreds of times. */
    @ParameterizedTest
    @ValueSource(ints = {40_000, 140_000})
    void idsThatLieCloseTogetherTakeLittleMemoryAndAreCountedAlike(int rowCount) {
        var random = new Random(1);
        var distinct = new DistinctCounts(false, 0, new int[] {1}, 2);
        var state = new CountedValues.Distinct(distinct);
        distinct.makeRoom(SCOPES);
        List<Row> rows = new ArrayList<>();
        random.longs(rowCount, -30_000, 90_000).sorted().forEach(id -> rows.add(new Row(0, 0, id, 0)));
        state.add(pairsOf(rows, 1, false, 0), () -> {});
        assertThat(distinct.sizeBytes()).isLessThan(4L * rows.size());
        for (int step = 0; step < 12; step++) {
            List<Row> added = Stream.generate(
                            () -> new Row(random.nextInt(2), 0, random.nextLong(2L << (random.nextInt(3) * 15)), 0))
                    .limit(9_000)
                    .toList();
            rows.addAll(added);
            state.add(pairsOf(added, 1, false, 0), () -> {});
            Collections.shuffle(rows, random);
            List<Row> removed = rows.subList(0, rows.size() / (step == 7 ? 1 : 4));
            state.add(pairsOf(removed, -1, false, 0), () -> {});
            removed.clear();
            for (int scope : List.of(0, 1)) {
                checkDistinct(rows.stream().filter(row -> row.scope == scope).toList(), scope, 0, distinct);
            }
        }
    }

    private static PairPile pairsOf(List<Row> rows, long count, boolean isWide, int partBits) {
        var pairs = new PairList(isWide);
        rows.forEach(row -> pairs.add((row.scope << partBits) | row.part, row.code, row.secondHalf, count));
        return PairPile.of(isWide, List.of(PairPage.of(pairs)));
    }

    private static void checkDistinct(List<Row> rows, int scope, int subset, DistinctCounts distinct) {
        Collection<Long> counts = rows.stream()
                .collect(Collectors.groupingBy(row -> row.code + row.secondHalf, Collectors.counting()))
                .values();
        assertThat(IntStream.rangeClosed(0, 2).map(times -> (int) distinct.valuesSeen(scope, subset, times)))
                .containsExactly(counts.size(), Collections.frequency(counts, 1L), Collections.frequency(counts, 2L));
    }

    private static void check(List<Row> all, int scope, int subset, DistinctCounts distinct, RankedValues ranked) {
        List<Row> rows = all.stream()
                .filter(row -> row.scope == scope && ((SUBSETS[subset] >> row.part) & 1) != 0)
                .toList();
        checkDistinct(rows, scope, subset, distinct);
        long[] sorted = rows.stream().mapToLong(Row::code).sorted().toArray();
        RankedCounts ranks = ranked.scopes().get(scope);
        assertThat(ranks.total(SUBSETS[subset])).isEqualTo(sorted.length);
        for (int eighth = 0; eighth <= 8 && sorted.length > 0; eighth++) {
            int place = (sorted.length - 1) * eighth / 8;
            assertThat(ranks.codeAt(place + 1L, SUBSETS[subset])).isEqualTo(sorted[place]);
        }
    }
}
