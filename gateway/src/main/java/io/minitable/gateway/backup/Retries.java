package io.minitable.gateway.backup;

import com.google.common.base.Stopwatch;
import io.minitable.core.MinitableException;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.function.Supplier;

/** One step's patience with failures that may pass. */
final class Retries {
    static final Duration LIMIT = Duration.ofMinutes(2);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final Cancellation cancellation;
    private final Stopwatch failing = Stopwatch.createUnstarted();

    Retries(Cancellation cancellation) {
        this.cancellation = cancellation;
    }

    <T> T get(Supplier<T> attempt) {
        while (true) {
            try {
                return attempt.get();
            } catch (MinitableException failure) {
                pauseAfter(failure);
            }
        }
    }

    void run(Runnable attempt) {
        boolean _ = get(() -> {
            attempt.run();
            return true;
        });
    }

    /** Throws the failure if it will not pass, or if the first was too long ago. */
    void pauseAfter(MinitableException failure) {
        if (!failing.isRunning()) {
            failing.start();
        }
        if (!TabletServers.mayPass(failure) || failing.elapsed().compareTo(LIMIT) > 0) {
            throw failure;
        }
        cancellation.pause(PAUSE);
    }
}
