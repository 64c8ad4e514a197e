package io.minitable.control.leader;

import io.minitable.control.clock.Suspensions;
import io.minitable.control.clock.Timeline;
import io.minitable.core.SqlState;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.rpc.NotLeaderException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster's time during one leadership: its ceiling, its breaks and its leaps. */
final class Timekeeper {
    private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);
    private static final long MAX_MICROS_BEHIND_DATE = 1_000_000;

    /** Room for the writes that a tablet takes until it has heard of a leap. */
    private static final long LEAP_MARGIN_MICROS = 500_000;

    private static final Duration BETWEEN_ASKING_DATES = Duration.ofSeconds(1);

    private final Term term;
    private final Supplier<CompletableFuture<OptionalLong>> agreedDate;
    private final Suspensions suspensions;
    private final Deadline nextAsking = new Deadline();
    private final DateKeeper date;
    private Timeline timeline;
    private boolean leaping;

    /** {@code agreedDate} asks for the date on which most controllers agree. */
    Timekeeper(Term term, Timeline timeline, Supplier<CompletableFuture<OptionalLong>> agreedDate) {
        this.term = term;
        this.timeline = timeline;
        this.agreedDate = agreedDate;
        this.suspensions = new Suspensions(term.environment());
        this.date = new DateKeeper(term, this::nowMicros);
    }

    private Timeline timeline() {
        if (suspensions.takeMicros() > 0) {
            LOG.warn("This machine was suspended, or its date was set forward, so earlier watermarks are stale");
            timeline = timeline.brokenAt(timeline.nowMicros(term.nowNanos()) + 1);
        }
        return timeline;
    }

    long nowMicros() {
        return timeline().nowMicros(term.nowNanos());
    }

    ClockReading read() {
        long measuredMicros = date.nowMicros();
        ClockReading reading =
                timeline().read(term.nowNanos(), term.state().clock().getCeilingMicros());
        return reading.toBuilder()
                .setUnmeasuredMicros(reading.getNowMicros() - measuredMicros)
                .build();
    }

    ClockReading readFor(HeartbeatRequest heartbeat) {
        return date.isNews() || heartbeat.getUnansweredMicros() > 0 || isOfAnotherEpoch(heartbeat.getClock())
                ? read()
                : read().toBuilder().clearUnmeasuredMicros().build();
    }

    private boolean isOfAnotherEpoch(ClockReading followed) {
        return followed.getRun() != timeline.run() || followed.getEpoch() != timeline.epoch();
    }

    DateKeeper date() {
        return date;
    }

    /** Carries out {@code accept_date}. It also takes a wrong date back that was accepted before. */
    CompletableFuture<Operation> acceptDate() {
        return agreedDate.get().thenCompose(agreed -> {
            long dateMicros = agreed.orElseThrow(() -> SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "the controllers do not agree on the date", "Set their machines' dates, and call it again."));
            date.set(dateMicros);
            return raiseCeiling()
                    .thenApply(_ -> () -> Operation.done("expiry goes by the date " + DateKeeper.shown(dateMicros)));
        });
    }

    CompletableFuture<ControlResult> raiseCeiling() {
        return term.log()
                .propose(ControlCommand.newBuilder()
                        .setMeasuredDateMicros(date.nowMicros())
                        .setRaiseCeilingMicros(timeline().state(term.nowNanos()).getCeilingMicros()));
    }

    /** Commits a break that this leader has noticed, and catches up with the date after a suspension. */
    void tick() {
        if (leaping) {
            return;
        }
        if (timeline().unbrokenSinceMicros() > term.state().clock().getUnbrokenSinceMicros()) {
            commit(timeline.inEpochAfter(timeline.epoch()));
        } else if (isFarBehind(term.environment().wallClockMicros())
                && nextAsking.tryRenew(term.nowNanos(), BETWEEN_ASKING_DATES)) {
            agreedDate.get().thenAccept(agreed -> {
                if (agreed.isPresent() && isFarBehind(agreed.getAsLong()) && !leaping) {
                    LOG.warn("The clock is behind the controllers' date, and leaps to it");
                    commitPastLostHistory(timeline().leapOver(agreed.getAsLong(), term.nowNanos()));
                }
            });
        }
    }

    private boolean isFarBehind(long date) {
        return date - nowMicros() > MAX_MICROS_BEHIND_DATE;
    }

    /**
     * Spares watermarks the wait for a timestamp that a tablet gave out too early. One that this clock has reached needs no
     * leap: its server has only had the last leap from its peers' floors first, and each new one would do the same.
     */
    void leapOver(long timestamp) {
        if (timestamp > nowMicros() && !leaping) {
            LOG.warn("A tablet has timestamps that the clock had not reached, so the clock leaps over them");
            commit(timeline().leapOver(timestamp + LEAP_MARGIN_MICROS, term.nowNanos()));
        }
    }

    /**
     * Turns a node away if it has followed a clock that the controllers have forgotten or fallen behind, and moves past that clock.
     * A deposed leader fails to. A node that comes from another epoch has also measured the time between the two.
     */
    void requireRemembered(ClockReading followed) {
        if (followed.hasUnmeasuredMicros() && isOfAnotherEpoch(followed)) {
            date.raise(followed.getNowMicros() - followed.getUnmeasuredMicros());
        }
        if (timeline().hasForgotten(followed, term.state().clock().getCeilingMicros())
                || timeline.hasLostTimeOn(followed, term.nowNanos())) {
            throw outrank(followed.getEpoch(), followed.getCeilingMicros());
        }
    }

    /** The same for a time that a caller's clock had reached. */
    void requireRemembered(long reachedMicros) {
        if (reachedMicros > term.state().clock().getCeilingMicros()) {
            throw outrank(timeline.epoch(), reachedMicros);
        }
    }

    private NotLeaderException outrank(long epoch, long ceilingMicros) {
        if (!leaping) {
            LOG.warn("A node has followed a clock that the controllers have forgotten, so the clock leaps past it");
            commitPastLostHistory(timeline()
                    .leapOver(Math.max(ceilingMicros, nowMicros()), term.nowNanos())
                    .inEpochAfter(Math.max(epoch, timeline.epoch())));
        }
        return term.tryAgain();
    }

    /** Controllers that are restored with their memory never start again, so only their clock shows that they went back. */
    private void commitPastLostHistory(Timeline next) {
        commit(
                next,
                term.state().skipTarget(next.startMicros(), term.environment().random()));
    }

    private void commit(Timeline next) {
        commit(next, 0);
    }

    private void commit(Timeline next, long skipTo) {
        leaping = true;
        term.log()
                .propose(ControlCommand.newBuilder()
                        .setTakeOver(ControlCommand.TakeOver.newBuilder()
                                .setClock(next.state(term.nowNanos()))
                                .setSkipTo(skipTo)))
                .whenComplete((_, failure) -> {
                    leaping = false;
                    timeline = failure == null ? next.brokenAt(timeline.unbrokenSinceMicros()) : timeline;
                });
    }
}
