package io.minitable.query.gather;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.sql.fragment.ValueCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctValuesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 1_000, 200_000})
    void theFrequenciesAreThoseOfAPlainMap(int draws) {
        var random = new SplittableRandom(draws);
        Map<Long, Long> all = new HashMap<>();
        List<byte[]> states = new ArrayList<>();
        for (int shard = 0; shard < 7; shard++) {
            // Round numbers, and some that occur too often for one byte.
            long[] codes = random.longs(draws, -3L * draws - 1, 3L * draws + 1)
                    .distinct()
                    .map(code -> code << 20)
                    .toArray();
            long[] counts = Arrays.stream(codes)
                    .map(_ -> random.nextInt(9) == 0 ? 254 + random.nextInt(5) : 1)
                    .toArray();
            IntStream.range(0, codes.length).forEach(i -> all.merge(codes[i], counts[i], Long::sum));
            states.add(ValueCounts.encode(codes, false, counts, 0, codes.length));
        }

        assertThat(DistinctValues.frequencies(states, false, 3, new CodeCounts()))
                .containsExactly(
                        all.size(),
                        Collections.frequency(all.values(), 1L),
                        Collections.frequency(all.values(), 2L),
                        Collections.frequency(all.values(), 3L));
    }

    /** Codes with one first half, codes with one second half, and codes with one hash, which all fall into one slot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void wideCodesThatCollideAreToldApart(int shards) {
        int each = 500;
        long spread = 0xd1342543de82ef95L;
        long[] codes = LongStream.rangeClosed(1, each)
                .flatMap(i -> LongStream.of(-7, i, i, -7, -i * spread, i))
                .toArray();
        assertThat(CodeCounts.hash(-spread, 1)).isEqualTo(CodeCounts.hash(-2 * spread, 2));
        long[] counts = new long[3 * each];
        Arrays.fill(counts, 1);
        List<byte[]> states =
                new ArrayList<>(Collections.nCopies(shards, ValueCounts.encode(codes, true, counts, 1, counts.length)));
        states.add(ValueCounts.encode(codes, true, counts, 0, counts.length));

        assertThat(DistinctValues.frequencies(states, true, 1, new CodeCounts()))
                .containsExactly(3L * each, 1);
    }
}
