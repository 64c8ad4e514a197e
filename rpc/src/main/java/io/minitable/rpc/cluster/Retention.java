package io.minitable.rpc.cluster;

import io.minitable.core.Settings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** How far below the watermark samples stay readable. Sample servers and controllers must agree on it. */
public final class Retention {
    private Retention() {}

    public static long micros(Settings settings) {
        return TimeUnit.MICROSECONDS.convert(settings.duration("sample.retention", Duration.ofMinutes(2)));
    }
}
