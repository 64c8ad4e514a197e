package io.minitable.tablet.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.tablet.storage.LockPages;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SortedKeysTest {
    @Property(tries = 40)
    void itBehavesAsATreeMap(@ForAll long seed) {
        Random random = new Random(seed);
        LockPages.Account pages = LockPages.onHeap().newAccount();
        SortedKeys keys = new SortedKeys(pages);
        TreeMap<Key, Integer> twin = new TreeMap<>();
        int rising = 0;
        for (int step = 0; step < 3000; step++) {
            Key key = random.nextInt(3) == 0 ? keyOf(rising++) : keyOf(random.nextInt(2000));
            switch (random.nextInt(400)) {
                case 0 -> {
                    SortedKeys upper = keys.cutAt(key, pages);
                    var twinUpper = new TreeMap<>(twin.tailMap(key));
                    twin.tailMap(key).clear();
                    assertSame(keys, twin);
                    assertSame(upper, twinUpper);
                    if (random.nextBoolean()) {
                        keys = upper;
                        twin = twinUpper;
                    }
                }
                case 1 -> {
                    int count = random.nextInt(twin.size() + 1);
                    keys.removeFirst(count);
                    for (int i = 0; i < count; i++) {
                        twin.pollFirstEntry();
                    }
                }
                default -> {
                    assertThat(keys.put(key, key.hash(), step)).isEqualTo(twin.getOrDefault(key, SortedKeys.ABSENT));
                    twin.put(key, step);
                }
            }
            int from = random.nextInt(2000);
            KeyRange range = new KeyRange(keyOf(from), keyOf(from + 1 + random.nextInt(4)));
            assertThat(keys.get(range.start())).isEqualTo(twin.getOrDefault(range.start(), SortedKeys.ABSENT));
            assertThat(keys.overlaps(range))
                    .isEqualTo(!twin.subMap(range.start(), range.end()).isEmpty());
        }
        assertSame(keys, twin);
    }

    private static Key keyOf(long number) {
        return Key.of(number, "x".repeat((int) number % 7 * 40));
    }

    private static void assertSame(SortedKeys keys, Map<Key, Integer> twin) {
        var totals = new KeyTotals();
        twin.forEach((key, note) -> totals.count(1, key, key.hash(), note));
        assertThat(keys.totals()).usingRecursiveComparison().isEqualTo(totals);
        assertThat(keys.size()).isEqualTo(twin.size());
        assertThat(ImmutableList.copyOf(keys))
                .isEqualTo(twin.entrySet().stream()
                        .map(entry -> new SortedKeys.Entry(entry.getKey(), entry.getValue()))
                        .toList());
    }
}
