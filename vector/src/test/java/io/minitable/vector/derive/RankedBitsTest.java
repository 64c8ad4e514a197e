package io.minitable.vector.derive;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.vector.block.IntegerColumn;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankedBitsTest {
    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -70, 0, Long.MAX_VALUE - 127})
    void valuesAreNumberedInTheirOrderAndAllOthersAreAbsent(long least) {
        var random = new SplittableRandom(least);
        long[] values = LongStream.concat(LongStream.of(0, 31, 32, 127), random.longs(40, 0, 128))
                .map(offset -> least + offset)
                .toArray();
        long[] distinct = Arrays.stream(values).sorted().distinct().toArray();
        long[] asked = LongStream.concat(
                        LongStream.range(-70, 200).map(offset -> least + offset),
                        LongStream.of(
                                Long.MIN_VALUE,
                                Long.MAX_VALUE,
                                least + (1L << 32),
                                least + (1L << 37),
                                least + Long.MIN_VALUE))
                .toArray();
        var bits = new RankedBits(IntegerColumn.of(values, null, values.length));

        int[] numbers = new int[asked.length];
        bits.find(asked, asked.length, numbers, 0);

        assertThat(bits.count()).isEqualTo(distinct.length);
        assertThat(numbers)
                .isEqualTo(Arrays.stream(asked)
                        .mapToInt(value -> Math.max(0, Arrays.binarySearch(distinct, value) + 1))
                        .toArray());
    }
}
