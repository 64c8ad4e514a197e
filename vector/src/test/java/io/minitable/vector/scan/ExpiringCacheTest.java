package io.minitable.vector.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.minitable.rpc.memory.CacheBudget;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiringCacheTest {
    private static final Duration LIFE = Duration.ofMinutes(12);

    private final CacheBudget budget = new CacheBudget(() -> 50_000);
    private Duration now = Duration.ZERO;

    private final ExpiringCache<Integer, byte[]> cache =
            new ExpiringCache<>(1_000_000, Duration.ofMinutes(5), value -> value.length, budget, new Ticker() {
                @Override
                public long read() {
                    return now.toNanos();
                }
            });

    @Test
    void aFlippedBitEndsWithItsValueThoughThatIsUsedAndGrows() {
        cache.get(0, LIFE, () -> new byte[1])[0] ^= 1;
        for (int minute = 1; minute <= LIFE.toMinutes(); minute++) {
            now = Duration.ofMinutes(minute);
            byte[] value = cache.get(0, LIFE, () -> new byte[1]);
            cache.replace(0, value, value.clone());
            if (minute <= 8) {
                assertThat(value).containsExactly(1);
            }
        }
        assertThat(cache.find(0)).containsExactly(0);
    }

    @Test
    void itStaysWithinTheBudgetAndCanBeEmptiedWhileAValueIsMade() {
        IntStream.range(0, 500).forEach(key -> cache.get(key, LIFE, () -> new byte[1000]));
        assertThat(cache.sizeBytes()).isBetween(40_000L, 50_000L).isEqualTo(budget.usedBytes());

        cache.get(500, LIFE, () -> {
            budget.release(Long.MAX_VALUE);
            return new byte[7];
        });
        assertThat(budget.usedBytes()).isEqualTo(7);
    }
}
