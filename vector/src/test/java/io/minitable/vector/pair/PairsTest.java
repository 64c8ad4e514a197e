package io.minitable.vector.pair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.minitable.vector.parallel.Workers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pairs that are counted, logged and merged agree with a plain multiset. */
class PairsTest {
    private record Pair(int owner, long code, long secondHalf) {}

    /** Values that lie close together get runs, and the others pages, which are added up early if they repeat. */
    @ParameterizedTest
    @CsvSource({"3, 50, 1", "3, 200000, 1", "2, 30000, 1000003", "20000, 40, 1", "400, 900, 1", "1, 2000000000, 77"})
    void theLogHasThePresentRowsAndLittleElse(int owners, int values, long spacing) {
        var random = new Random(values);
        var log = new PairLog(false);
        List<Pair> rows = new ArrayList<>();
        for (int step = 0; step < 9; step++) {
            long drift = (long) step * (values / 7) - values / 2;
            List<Pair> added = Stream.generate(
                            () -> new Pair(random.nextInt(owners), (drift + random.nextInt(values)) * spacing, 0))
                    .limit(step == 0 ? 400_000 : 80_000)
                    .toList();
            rows.addAll(added);
            Collections.shuffle(rows, random);
            var counter = new PairCounter(null);
            var otherThread = new PairCounter(null);
            int[] reversed = IntStream.range(0, owners).map(i -> owners - 1 - i).toArray();
            int[] same = IntStream.range(0, owners).toArray();
            count(counter, added.subList(0, 60_000), 1, same);
            count(otherThread, added.subList(60_000, added.size()), 1, reversed);
            counter.merge(otherThread, reversed);
            List<Pair> removed = rows.subList(0, rows.size() * 2 / 3);
            count(counter, removed, -1, same);
            removed.clear();
            log.append(counter.summed(Workers.ALONE));
            log.compact(Workers.ALONE);

            Multiset<Pair> copy = HashMultiset.create();
            replay(log.pages(), copy);
            assertThat(copy.equals(HashMultiset.create(rows))).isTrue();
            assertThat(log.sizeBytes()).isLessThan(4 * log.summed().sizeBytes() + (64 << 10));
        }
    }

    /** A shard gives up a large read by this guess, so it must come early, and not for values that only repeat. */
    @ParameterizedTest
    @CsvSource({"1000000000000, 1, true", "30000000, 1, true", "100000, 1, false", "30000, 1000003, false"})
    void manyValuesAreNoticedWithinHalfAMillionRows(long distinct, long stride, boolean areMany) {
        var random = new SplittableRandom(distinct);
        var counter = new PairCounter(null);
        for (int batch = 0; batch < 500; batch++) {
            long[] values = random.longs(PairPile.BATCH_PAIRS, 0, distinct)
                    .map(value -> value * stride)
                    .toArray();
            counter.add(new int[values.length], values, values.length, 1, 1);
        }
        assertThat(counter.fewestPairs() > 125_000).isEqualTo(areMany);
    }

    private static void count(PairCounter counter, List<Pair> rows, int sign, int[] numbers) {
        for (List<Pair> batch : Lists.partition(rows, PairPile.BATCH_PAIRS)) {
            int[] owners = batch.stream().mapToInt(pair -> numbers[pair.owner]).toArray();
            counter.add(owners, batch.stream().mapToLong(Pair::code).toArray(), owners.length, sign, numbers.length);
        }
    }

    private static void replay(List<PairPage> pages, Multiset<Pair> copy) {
        PairPile.of(false, Lists.transform(pages, page -> PairPage.decode(page.encoded())))
                .forEach(batch -> {
                    for (int i = 0; i < batch.size(); i++) {
                        var pair = new Pair(batch.owner(i), batch.code(i), 0);
                        copy.setCount(pair, copy.count(pair) + (int) batch.count(i));
                    }
                });
    }

    /** Seeds of 0 give all pairs one home. They differ in just their scope, their part, or one half of their code. */
    @Test
    void pairsThatShareTheirHashAreToldApart() {
        var random = new Random(1);
        var distinct = new DistinctCounts(true, 1, new int[] {0b11, 0b10}, 1, () -> 0);
        distinct.makeRoom(2);
        Multiset<Pair> rows = HashMultiset.create();
        for (int step = 0; step < 60; step++) {
            var changes = new PairList(true);
            for (int i = 0; i < (step == 0 ? 600 : 20); i++) {
                var pair = new Pair(random.nextInt(4), random.nextInt(16), random.nextInt(16));
                int count = rows.contains(pair) && random.nextBoolean() ? -1 : 1;
                rows.setCount(pair, rows.count(pair) + count);
                changes.add(pair.owner, pair.code, pair.secondHalf, count);
            }
            distinct.add(PairPile.of(true, List.of(PairPage.of(changes))), Workers.ALONE, () -> {});

            for (int subset = 0; subset < 2; subset++) {
                Multiset<Pair> values = HashMultiset.create();
                for (Pair row : rows) {
                    values.add(new Pair(0, row.code, row.secondHalf), row.owner >= 2 + subset ? 1 : 0);
                }
                assertThat(distinct.valuesSeen(1, subset, 0))
                        .isEqualTo(values.elementSet().size());
                assertThat(distinct.valuesSeen(1, subset, 1))
                        .isEqualTo(values.entrySet().stream()
                                .filter(value -> value.getCount() == 1)
                                .count());
            }
        }
    }
}
