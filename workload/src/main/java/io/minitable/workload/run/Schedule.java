package io.minitable.workload.run;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.workload.history.Recorder;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** When a run began, and whether it goes on. */
final class Schedule {
    private final long startMicros = Recorder.nowMicros();
    private final CountDownLatch ended = new CountDownLatch(1);

    long startMicros() {
        return startMicros;
    }

    /** Waits until the time, and says whether the run still goes on. */
    boolean awaitTurn(long dueMicros) {
        return !Uninterruptibles.awaitUninterruptibly(ended, dueMicros - Recorder.nowMicros(), TimeUnit.MICROSECONDS);
    }

    void end() {
        ended.countDown();
    }
}
