package io.minitable.tablet.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.tablet.storage.LockPages;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockIndexTest {
    private final LockIndex<Integer> index = new LockIndex<>(LockPages.onHeap().newAccount());
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(longs = {-1L, 0xfL, 0xffff_fff0L})
    void itAgreesWithAMapAsItGrowsAndShrinksWhateverTheHashesShare(long usedBits) {
        long[] hashes = random.longs(2000).map(hash -> hash & usedBits).toArray();
        Map<Integer, Integer> ownerByKey = new HashMap<>();
        for (int step = 0; step < 80_000; step++) {
            boolean isGrowing = step / 20_000 % 2 == 0;
            int key = random.nextInt(hashes.length);
            Integer owner = ownerByKey.get(key);
            assertThat(index.find(hashes[key], offered -> offered.equals(owner)))
                    .isEqualTo(owner);
            if (owner == null && isGrowing) {
                ownerByKey.put(key, random.nextInt(50));
                index.add(hashes[key], ownerByKey.get(key));
            } else if (owner != null && (!isGrowing || random.nextInt(4) == 0)) {
                index.remove(hashes[key], ownerByKey.remove(key));
            }
        }
    }

    @Test
    void aKeyThatNobodyHasLockedCostsNoOwnerASearch() {
        for (int key = 0; key < 100_000; key++) {
            index.add(random.nextLong(), key % 2000);
        }
        var offers = new AtomicInteger();
        random.longs(10_000).forEach(hash -> index.find(hash, _ -> offers.incrementAndGet() < 0));

        assertThat(offers).hasValueLessThan(5);
    }
}
