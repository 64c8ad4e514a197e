package io.minitable.rpc.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** How old timestamps are when they reach one stage on their way to the watermark. The stages show where time goes. */
public final class LagMeter {
    private final Timer timer;

    public LagMeter(MeterRegistry meters, String stage) {
        this.timer = Timer.builder("minitable.lag")
                .description("Age of the newest timestamp at each stage between a tick and the watermark")
                .tag("stage", stage)
                .publishPercentiles(0.5, 0.99)
                .register(meters);
    }

    public void record(long ageMicros) {
        timer.record(ageMicros, TimeUnit.MICROSECONDS);
    }
}
