package io.minitable.rpc;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/** The times that users feel. They share their buckets, so that the counts of many nodes can be added. */
public enum Histogram {
    ANSWER_AGE("gateway.answer.age", "Age of a sample's watermark when its answer is ready"),
    PANEL_TIME("gateway.panel.time", "Time to answer a query on samples, or to fail it"),
    WRITE_LATENCY("gateway.write.latency", "Time to carry out an INSERT, UPDATE or DELETE, or to fail it");

    public static final List<Duration> BOUNDS = LongStream.of(
                    1, 2, 5, 10, 25, 50, 100, 150, 250, 500, 1000, 2500, 5000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toList();

    private final String meter;
    private final String description;

    Histogram(String meter, String description) {
        this.meter = meter;
        this.description = description;
    }

    public Timer in(MeterRegistry meters) {
        return timer(meter, description).register(meters);
    }

    /** Any other time that is to have the same buckets. */
    public static Timer.Builder timer(String meter, String description) {
        return Timer.builder("minitable." + meter)
                .description(description)
                .serviceLevelObjectives(BOUNDS.toArray(Duration[]::new));
    }
}
