package io.minitable.control.agent;

import io.minitable.rpc.Environment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The start of a lease. The date counts too, because the monotonic clock stands still while a machine sleeps. */
public record Moment(Environment environment, long nanos, long dateMicros) {
    public static Moment now(Environment environment) {
        return new Moment(environment, environment.loop().nanoTime(), environment.wallClockMicros());
    }

    public static boolean isYoungerThan(@Nullable Moment moment, Duration age) {
        return moment != null
                && moment.environment.loop().nanoTime() - moment.nanos < age.toNanos()
                && moment.environment.wallClockMicros() - moment.dateMicros < TimeUnit.MICROSECONDS.convert(age);
    }

    public Moment orLater(@Nullable Moment other) {
        return other == null || nanos - other.nanos >= 0 ? this : other;
    }
}
