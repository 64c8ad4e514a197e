package io.minitable.vector.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Claims against a model of a heap of 1,000 MB. */
class HeapRoomTest {
    private static final long MB = 1 << 20;

    private long aliveBytes;
    private long oldGarbageBytes;
    private long youngGarbageBytes;
    private long collections;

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
