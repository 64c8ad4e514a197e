package io.minitable.vector.heap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.rpc.memory.CacheBudget;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Claims against a model of a heap of 1,000 MB. */
class HeapRoomTest {
    private static final long MB = 1 << 20;

    private long aliveBytes;
    private long oldGarbageBytes;
    private long youngGarbageBytes;
    private long collections;
    private Runnable duringCollection = () -> {};

    private final HeapRoom room = new HeapRoom(new HeapGauge() {
        @Override
        public long maxBytes() {
            return 1000 * MB;
        }

        @Override
        public long usedBytes() {
            return oldBytes() + youngGarbageBytes;
        }

        @Override
        public long oldBytes() {
            return aliveBytes + oldGarbageBytes;
        }

        @Override
        public long collections() {
            return collections;
        }

        @Override
        public void collect() {
            duringCollection.run();
            collections++;
            oldGarbageBytes = 0;
            youngGarbageBytes = 0;
        }
    });

    /** Whether a new claimant gets so many pieces, which it keeps. */
    private boolean gets(int pieces, long bytes) {
        try {
            return Claimant.runIn(
                    room,
                    () -> {
                        for (int i = 0; i < pieces; i++) {
                            Heap.claim(bytes);
                            aliveBytes += bytes;
                        }
                        return true;
                    },
                    IllegalStateException::new);
        } catch (IllegalStateException refused) {
            return false;
        }
    }

    @Test
    void manySmallClaimsStopShortOfTheHeapAndLeaveRoomForLighterQueries() {
        assertThat(gets(1_000_000, 4096)).isFalse();
        assertThat(aliveBytes).isBetween(650 * MB, 750 * MB);

        assertThat(gets(20, MB)).isTrue();
    }

    /** Evicted bytes are garbage in the old generation. */
    private CacheBudget cachesOf(long bytes) {
        var budget = CacheBudget.unlimited();
        var share = new AtomicReference<CacheBudget.Share>();
        share.set(budget.add(keptBytes -> {
            aliveBytes -= budget.usedBytes() - keptBytes;
            oldGarbageBytes += budget.usedBytes() - keptBytes;
            share.get().resize(keptBytes);
        }));
        share.get().resize(bytes);
        aliveBytes += bytes;
        room.reclaimFrom(budget);
        return budget;
    }

    @Test
    void cachesGiveWayBeforeAClaimIsRefusedButNotInVain() {
        aliveBytes = 300 * MB;
        CacheBudget caches = cachesOf(400 * MB);

        assertThat(gets(1, 400 * MB)).isFalse();
        assertThat(caches.usedBytes()).isEqualTo(400 * MB);

        assertThat(gets(1, 100 * MB)).isTrue();
        assertThat(caches.usedBytes()).isBetween(200 * MB, 250 * MB);
    }

    @Test
    void aCollectionHoldsUpNoClaimThatFitsAndServesAllThatWait() {
        oldGarbageBytes = 750 * MB;
        var mayEnd = new CompletableFuture<Boolean>();
        duringCollection = mayEnd::join;
        var granted = new AtomicInteger();
        List<Thread> waiting = Stream.generate(() -> Thread.ofPlatform().start(() -> {
                    Claimant.runIn(
                            room,
                            () -> {
                                Heap.claim(40 * MB);
                                return granted.incrementAndGet();
                            },
                            IllegalStateException::new);
                }))
                .limit(8)
                .toList();
        try {
            await().until(() -> waiting.stream().allMatch(HeapRoomTest::waitsForACollection));
            assertThat(gets(1, 10 * MB)).isTrue();
        } finally {
            mayEnd.complete(true);
        }
        waiting.forEach(Uninterruptibles::joinUninterruptibly);
        assertThat(granted).hasValue(8);
        assertThat(collections).isOne();
    }

    private static boolean waitsForACollection(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(CompletableFuture.class.getName())
                        && frame.getMethodName().equals("join"));
    }

    @Test
    void memoryThatNobodyClaimedCountsToo() {
        aliveBytes = 900 * MB;

        assertThat(gets(1, 10 * MB)).isFalse();
        assertThat(gets(3, MB)).isTrue();
    }

    @Test
    void garbageRefusesNothingAndOnlyOldGarbageCostsACollection() {
        youngGarbageBytes = 900 * MB;
        assertThat(gets(1, 50 * MB)).isTrue();
        assertThat(collections).isZero();

        youngGarbageBytes = 0;
        oldGarbageBytes = 900 * MB;
        assertThat(gets(1, 500 * MB)).isTrue();
        assertThat(collections).isOne();
    }
}
