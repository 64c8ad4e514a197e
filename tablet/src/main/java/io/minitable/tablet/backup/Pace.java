package io.minitable.tablet.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.query.fetch.Cancellation;

/** Holds all the backups and verifications on this node, together, to its pace. Any worker may use it. */
final class Pace {
    private static final int STEPS_A_SECOND = 20;

    private final Settings settings;
    private final RateLimiter limiter;
    private final Counter bytesRead;

    Pace(Settings settings, MeterRegistry meters) {
        this.settings = settings;
        limiter = RateLimiter.create(settings.get(LiveSettings.BACKUP_PACE).doubleValue());
        bytesRead = Counter.builder("minitable.backup.read.bytes")
                .description("Rows that this node has read to take or verify backups")
                .register(meters);
    }

    /** The limiter keeps its debt when the rate changes, and cannot be interrupted, so the bytes are paid for in brief steps. */
    void await(int bytes, Cancellation cancellation) {
        for (int left = bytes; left > 0; ) {
            cancellation.check();
            long rate = settings.get(LiveSettings.BACKUP_PACE);
            int step = Math.clamp(rate / STEPS_A_SECOND, 1, left);
            limiter.setRate((double) rate);
            limiter.acquire(step);
            bytesRead.increment(step);
            left -= step;
        }
    }
}
