package io.minitable.tablet.forward;

import java.time.Duration;

/**
 * How much of a snapshot or a catch-up goes in one message. Many servers may share a sample server's link, and a chunk that outlasts its call is
 * sent again, and holds up the live segments meanwhile. So chunks begin small, and are kept to about a second each.
 */
final class ChunkSize {
    private static final int FIRST_BYTES = 128 << 10;
    private static final int LEAST_BYTES = 32 << 10;
    private static final Duration AIM = Duration.ofSeconds(1);

    private final int maxBytes;
    private int bytes;

    ChunkSize(int maxBytes) {
        this.maxBytes = maxBytes;
        this.bytes = Math.min(FIRST_BYTES, maxBytes);
    }

    int bytes() {
        return bytes;
    }

    /** Takes the time after which a chunk was answered or given up. A small one that was quick says nothing of larger ones. */
    void observe(int sentBytes, Duration time) {
        if (time.compareTo(AIM) > 0) {
            bytes = Math.max(bytes / 2, Math.min(LEAST_BYTES, maxBytes));
        } else if (time.compareTo(AIM.dividedBy(2)) < 0 && sentBytes >= bytes / 2) {
            bytes = Math.min(2 * bytes, maxBytes);
        }
    }
}
