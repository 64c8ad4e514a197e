package io.minitable.workload.run;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.workload.report.CpuMeter;
import io.minitable.workload.report.Measurements;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** Load that is running. */
public final class Run implements AutoCloseable {
    private final Target target;
    private final Path historyDir;
    private final Measurements measurements;
    private final Crew crew = new Crew();
    private final Closer resources = Closer.create();
    private final Schedule schedule;
    private CpuMeter cpu;

    /** Waits for the date, if it has not passed. */
    Run(Target target, Path historyDir, Measurements measurements, Instant date) {
        this.target = target;
        this.historyDir = historyDir;
        this.measurements = measurements;
        Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), date));
        this.cpu = new CpuMeter(target.localNodes());
        this.schedule = new Schedule();
    }

    Schedule schedule() {
        return schedule;
    }

    /** The job goes on until the schedule ends. */
    void start(Thread.Builder thread, Crew.Job job) {
        crew.start(thread, job);
    }

    /** Closes it once all jobs have ended. */
    void closeLast(Closeable resource) {
        resources.register(resource);
    }

    /** What has been measured so far. */
    public Measurements measurements() {
        return measurements;
    }

    /** Forgets what has been measured so far, as after a warm-up. The history keeps everything. */
    public void restartMeasurements() {
        measurements.clear();
        cpu = new CpuMeter(target.localNodes());
    }

    /** Stops the load, waits for what is in flight, and saves the measurements. */
    @Override
    public void close() throws IOException {
        schedule.end();
        try (resources) {
            crew.await();
            cpu.addTo(measurements);
        }
        measurements.save(historyDir);
    }
}
