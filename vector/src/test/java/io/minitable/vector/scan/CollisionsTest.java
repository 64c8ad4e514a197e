package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The tables keep 32 bits of a hash. Of half a million random keys, about 29 pairs agree in those. */
class CollisionsTest {
    private static final int KEYS = 500_000;

    @Test
    void keysWithOneHashAreGroupsOfTheirOwn() {
        var table = new GroupTable(1);
        var random = new SplittableRandom(1);
        long[] tuples = new long[KEYS * table.stride()];
        for (int i = 0; i < KEYS; i++) {
            tuples[i * table.stride()] = random.nextLong();
        }
        int[] groups = new int[KEYS];
        for (int pass = 0; pass < 2; pass++) {
            table.findAll(tuples, KEYS, groups);
            assertThat(groups).isEqualTo(IntStream.range(0, KEYS).toArray());
        }
    }

    @Test
    void stringsWithOneHashAreEntriesOfTheirOwn() {
        Map<Integer, byte[]> byHash = new HashMap<>();
        byte[] one = null;
        byte[] other = null;
        for (long i = 0; one == null; i++) {
            other = Longs.toByteArray(i);
            one = byHash.put(Dictionary.hash(other, 0, other.length), other);
        }
        var dictionary = new Dictionary(Memory.HEAP);
        assertThat(dictionary.add(one, 0, one.length)).isZero();
        assertThat(dictionary.find(other)).isEqualTo(-1);
        assertThat(dictionary.add(other, 0, other.length)).isOne();
        assertThat(List.of(dictionary.find(one), dictionary.find(other))).containsExactly(0, 1);
    }
}
