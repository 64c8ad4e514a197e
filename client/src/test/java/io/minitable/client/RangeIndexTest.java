package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class RangeIndexTest {
    private final RandomGenerator random = new SplittableRandom(1);

    /** Short, so that keys often equal a start or are its prefix. */
    private Key anyKey() {
        byte[] bytes = new byte[random.nextInt(4)];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (random.nextInt(6) * 51);
        }
        return Key.wrap(bytes);
    }

    @Test
    void itAgreesWithAMapThroughAnyChanges() {
        var index = new RangeIndex<>(0);
        var map = new KeyRangeMap<Integer>();
        map.put(KeyRange.ALL, 0);
        for (int change = 1; change < 500; change++) {
            Key start = anyKey();
            Key end = anyKey();
            if (start.compareTo(end) < 0) {
                index.put(new KeyRange(start, end), change);
                map.put(new KeyRange(start, end), change);
            }
            for (int search = random.nextInt(40); search > 0; search--) {
                Key key = anyKey();
                assertThat(index.get(key)).isEqualTo(map.get(key));
            }
        }
    }
}
