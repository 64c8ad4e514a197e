package io.minitable.sql.gather;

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
            states.add(ValueCounts.encode(codes, counts, 0, codes.length));
        }

        assertThat(DistinctValues.frequencies(states, 3, new CodeCounts()))
                .containsExactly(
                        all.size(),
                        Collections.frequency(all.values(), 1L),
                        Collections.frequency(all.values(), 2L),
                        Collections.frequency(all.values(), 3L));
    }
}
