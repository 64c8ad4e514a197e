package io.minitable.control.clock;

import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ReachedTime;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.ClusterClock;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's bounds on the cluster's time: the leader's readings, carried forward on the monotonic clock. */
public final class NodeClock implements ClusterClock {
    private final LongSupplier nanoTime;
    private volatile @Nullable ClockEstimate estimate;

    /** The last estimate whose reading tells the measured date. */
    private volatile @Nullable ClockEstimate dated;

    private final Suspensions suspensions;
    /** The time that the monotonic clock may have missed, until a reading that was asked for after {@link #wokeNanos}. */
    private long missedMicros;

    private long wokeNanos;

    public NodeClock(Environment environment) {
        this.nanoTime = environment.loop()::nanoTime;
        this.suspensions = new Suspensions(environment);
    }

    private synchronized long missedMicros() {
        long suspended = suspensions.takeMicros();
        if (suspended > 0) {
            missedMicros += suspended;
            wokeNanos = nanoTime.getAsLong();
        }
        return missedMicros;
    }

    @Override
    public synchronized void observe(ClockReading reading, long sentNanos) {
        ClockEstimate fresh = ClockEstimate.of(reading, sentNanos, nanoTime.getAsLong());
        ClockEstimate known = estimate;
        estimate = known == null ? fresh : known.refinedBy(fresh);
        if (missedMicros() > 0
                && sentNanos - wokeNanos > 0
                && fresh.latest().getEpoch() >= estimate.latest().getEpoch()) {
            estimate = fresh;
            missedMicros = 0;
        }
        dated = estimate.latest().hasUnmeasuredMicros() ? estimate : dated;
    }

    @Override
    public synchronized void observe(ReachedTime reached) {
        ClockEstimate known = estimate;
        if (known != null) {
            estimate = known.raisedBy(reached, nanoTime.getAsLong());
        }
    }

    @Override
    public ReachedTime reached() {
        ClockEstimate known = estimate;
        return known == null
                ? ReachedTime.getDefaultInstance()
                : ClusterClock.reached(known.latest(), lowerBound(known, nanoTime.getAsLong()));
    }

    @Override
    public Bounds bounds() {
        ClockEstimate known = estimate;
        long nowNanos = nanoTime.getAsLong();
        return known == null
                ? Bounds.NONE
                : new Bounds(
                        ClusterClock.eraOf(known.latest()),
                        lowerBound(known, nowNanos),
                        known.lowerAt(nowNanos),
                        known.upperAt(nowNanos));
    }

    @Override
    public long lowerBoundMicros() {
        return bounds().lowerMicros();
    }

    @Override
    public long upperBoundMicros() {
        return bounds().upperMicros();
    }

    @Override
    public long measuredDateMicros() {
        ClockEstimate known = dated;
        return known == null
                ? 0
                : known.lowerAt(nanoTime.getAsLong()) - known.latest().getUnmeasuredMicros();
    }

    @Override
    public OptionalLong maxAgeMicros(long timestamp) {
        long missed = missedMicros();
        ClockEstimate known = estimate;
        return known == null || timestamp < known.latest().getUnbrokenSinceMicros()
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(0, known.upperAt(nanoTime.getAsLong()) - timestamp) + missed);
    }

    @Override
    public synchronized OptionalLong maxAgeMicros(long era, long timestamp) {
        return era == bounds().era() ? maxAgeMicros(timestamp) : OptionalLong.empty();
    }

    /** A reading that the cluster's clock has not passed, for a new leader to carry on from. */
    public Optional<ClockReading> upperBound() {
        return Optional.ofNullable(missedMicros() > 0 ? null : estimate)
                .map(known -> known.latest().toBuilder()
                        .setNowMicros(known.upperAt(nanoTime.getAsLong()))
                        .build());
    }

    /** The reading with the highest ceiling, carried forward to the lower bound, or one of epoch 0. It takes none of an earlier epoch. */
    public ClockReading latest() {
        ClockEstimate known = estimate;
        if (known == null) {
            return ClockReading.getDefaultInstance();
        }
        long measuredMicros = measuredDateMicros();
        long nowMicros = lowerBound(known, nanoTime.getAsLong());
        ClockReading.Builder reading = known.latest().toBuilder().setNowMicros(nowMicros);
        return (measuredMicros == 0 ? reading : reading.setUnmeasuredMicros(nowMicros - measuredMicros)).build();
    }

    private static long lowerBound(ClockEstimate known, long nowNanos) {
        return Math.min(known.lowerAt(nowNanos), known.latest().getCeilingMicros());
    }

    /** The distance between the bounds; NaN without a clock. */
    public double errorSeconds() {
        ClockEstimate known = estimate;
        long nowNanos = nanoTime.getAsLong();
        return known == null ? Double.NaN : (known.upperAt(nowNanos) - known.lowerAt(nowNanos)) / 1e6;
    }
}
