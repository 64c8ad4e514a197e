package io.minitable.control.leader;

import io.minitable.protocol.ClockReading;
import io.minitable.protocol.Permit;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a request that lay in a socket, or whose caller has died, from being carried out behind what users did next. The
 * leader acts only on one whose caller has just been in touch.
 */
public final class Permits {
    public static final Duration LIFE = Duration.ofSeconds(3);

    private final Term term;
    private final Timekeeper time;

    Permits(Term term, Timekeeper time) {
        this.term = term;
        this.time = time;
    }

    Permit give() {
        ClockReading clock = time.read();
        return Permit.newBuilder()
                .setEpoch(clock.getEpoch())
                .setGivenMicros(clock.getNowMicros())
                .setLastRequestId(term.state().lastRequestId())
                .build();
    }

    boolean isValid(Permit permit) {
        ClockReading clock = time.read();
        return permit.getEpoch() == clock.getEpoch()
                && permit.getGivenMicros() >= clock.getUnbrokenSinceMicros()
                && clock.getNowMicros() - permit.getGivenMicros() < TimeUnit.MICROSECONDS.convert(LIFE)
                && (!permit.hasLastRequestId()
                        || permit.getLastRequestId() == term.state().lastRequestId());
    }
}
