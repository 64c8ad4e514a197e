package io.minitable.rpc.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Caches that may each take a quarter of a heap of 1,000 MB. A value is its own size. */
class CacheBudgetTest {
    private static final long MB = 1 << 20;
    private static final Duration LIFE = Duration.ofMinutes(10);

    private final MemoryAccount account = new MemoryAccount(1000 * MB);
    private Duration now = Duration.ZERO;

    private LruCache<Integer, Long> newCache(Duration grace) {
        return new LruCache<>(
                new LruCache.Limits(250 * MB, LIFE, grace), size -> size, account.caches(), () -> now.toNanos());
    }

    private LruCache<Integer, Long> filledWith(int megabytes) {
        LruCache<Integer, Long> cache = newCache(Duration.ZERO);
        IntStream.range(0, megabytes).forEach(key -> cache.put(key, MB));
        return cache;
    }

    @Test
    void fullCachesShareOneLimitAndPushOutNoSmallOne() {
        LruCache<Integer, Long> small = filledWith(20);
        var large = IntStream.range(0, 3).mapToObj(_ -> filledWith(1000)).toList();

        assertThat(account.caches().usedBytes()).isBetween(380 * MB, 400 * MB);
        assertThat(small.sizeBytes()).isEqualTo(20 * MB);
        assertThat(large).allSatisfy(cache -> {
            assertThat(cache.sizeBytes()).isBetween(100 * MB, 150 * MB);
            assertThat(cache.find(999)).isEqualTo(MB);
        });
    }

    @Test
    void cachesGiveWayToWhatRequestsHold() {
        filledWith(200);
        filledWith(200);

        assertThat(account.claim(Use.SPARE).tryResize(250 * MB)).isTrue();
        assertThat(account.claim(Use.STATEMENTS).requestInFull(250 * MB)).isCompleted();

        assertThat(account.caches().usedBytes()).isBetween(100 * MB, 125 * MB);
    }

    @Test
    void aValueIsSparedUntilItsRequestHasComeOrIsOverdue() {
        LruCache<Integer, Long> cache = newCache(Duration.ofSeconds(10));
        cache.put(1, 100 * MB);
        cache.put(2, 50 * MB);
        LruCache<Integer, Long> other = filledWith(10);
        assertThat(cache.find(1)).isNotNull();

        account.caches().release(Long.MAX_VALUE);
        assertThat(cache.sizeBytes()).isEqualTo(50 * MB);
        assertThat(other.sizeBytes()).isZero();

        now = Duration.ofSeconds(10);
        account.caches().release(Long.MAX_VALUE);
        assertThat(account.caches().usedBytes()).isZero();
    }

    @Test
    void useDoesNotProlongALife() {
        LruCache<Integer, Long> cache = filledWith(1);
        now = LIFE.minusSeconds(1);
        assertThat(cache.find(0)).isNotNull();

        now = LIFE;
        assertThat(cache.find(0)).isNull();
        assertThat(account.caches().usedBytes()).isZero();
    }
}
