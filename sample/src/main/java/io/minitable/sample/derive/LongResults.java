package io.minitable.sample.derive;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Lets few threads of a server at a time make a long column of strings, which takes several times its size while it is made. */
final class LongResults {
    private static final int AT_ONCE = 2;
    private static final int SHORT_BYTES = 8 << 20;
    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(50);

    private final Semaphore turns = new Semaphore(AT_ONCE, true);

    /** The making of one column, on one thread. */
    final class Making implements AutoCloseable {
        private final Runnable checkpoint;
        private long bytes;
        private boolean hasTurn;

        Making(Runnable checkpoint) {
            this.checkpoint = checkpoint;
        }

        /** Notes more bytes of results, and waits for a turn once they are many. */
        void add(int moreBytes) {
            bytes += moreBytes;
            while (bytes > SHORT_BYTES && !hasTurn) {
                checkpoint.run();
                hasTurn = Uninterruptibles.tryAcquireUninterruptibly(turns, BETWEEN_CHECKS);
            }
        }

        @Override
        public void close() {
            if (hasTurn) {
                hasTurn = false;
                turns.release();
            }
        }
    }
}
