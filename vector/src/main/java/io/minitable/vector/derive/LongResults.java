package io.minitable.vector.derive;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Bounds the strings that all a server's queries derive. Few threads at a time make a long column, which takes several times its size
 * while it is made. And the dictionaries that queries hold are counted together, since the cache may have let go of them.
 */
final class LongResults {
    private static final int AT_ONCE = 2;
    private static final int SHORT_BYTES = 8 << 20;
    private static final Duration BETWEEN_CHECKS = Duration.ofMillis(50);

    private final Map<Object, Collection<Derivation>> held =
            new MapMaker().weakKeys().makeMap();
    private final Semaphore turns = new Semaphore(AT_ONCE, true);

    /** Whether the dictionaries of one query's expressions, a view that may grow, are short or fit with those of the others. */
    boolean hasRoomFor(Object query, Collection<Derivation> derivations, long maxBytes) {
        if (bytesOf(derivations.stream()) <= SHORT_BYTES) {
            return true;
        }
        held.put(query, derivations);
        return bytesOf(held.values().stream().flatMap(Collection::stream).distinct()) <= maxBytes;
    }

    void forget(Object query) {
        held.remove(query);
    }

    private static long bytesOf(Stream<Derivation> derivations) {
        return derivations.mapToLong(Derivation::sizeBytes).sum();
    }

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
