package io.minitable.tablet.backup;

import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.rpc.Environment;

/** Holds all the backups and verifications on this node, together, to its pace. Any worker may use it. */
final class Pace {
    private final Settings settings;
    private final RateLimiter limiter;
    private final Counter bytesRead;

    Pace(Environment environment) {
        settings = environment.settings();
        limiter = RateLimiter.create(settings.get(LiveSettings.BACKUP_PACE).doubleValue());
        bytesRead = Counter.builder("minitable.backup.read.bytes")
                .description("Rows that this node has read to take or verify backups")
                .register(environment.meters());
    }

    void await(int bytes) {
        bytesRead.increment(bytes);
        limiter.setRate(settings.get(LiveSettings.BACKUP_PACE).doubleValue());
        limiter.acquire(bytes);
    }
}
