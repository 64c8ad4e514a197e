package io.minitable.tablet.replica;

import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A mutation can take a microsecond of its own, so large batches carry a tablet past its clock. A leader answers them no sooner
 * than the clock has caught up, which keeps their timestamps honest. As a rule it takes longer to commit them.
 */
final class CountedTime {
    private final Loop loop;

    /** When the clock will have passed all that the entries so far can count. */
    private long passedNanos;

    CountedTime(Loop loop) {
        this.loop = loop;
        this.passedNanos = loop.nanoTime();
    }

    /** Notes the wait in an entry that has just been stamped. */
    void hold(TabletCommand.Builder entry) {
        long nowNanos = loop.nanoTime();
        long heldMicros = TimeUnit.NANOSECONDS.toMicros(Math.max(0, passedNanos - nowNanos));
        for (WriteRequest write : entry.getWritesList()) {
            heldMicros += write.getMutationsCount();
        }
        entry.setHeldMicros(heldMicros);
        passedNanos = nowNanos + TimeUnit.MICROSECONDS.toNanos(heldMicros);
    }

    /** The instant at which the latest entry may be answered. */
    long answerNanos() {
        return passedNanos;
    }

    void at(long answerNanos, Runnable answer) {
        long waitNanos = answerNanos - loop.nanoTime();
        if (waitNanos > 0) {
            loop.schedule(Duration.ofNanos(waitNanos), answer);
        } else {
            answer.run();
        }
    }
}
