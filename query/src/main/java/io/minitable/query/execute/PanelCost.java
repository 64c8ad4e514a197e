package io.minitable.query.execute;

import io.minitable.query.fetch.ShardWork;
import io.minitable.scheduling.Lane;
import io.minitable.scheduling.MeasuredCost;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a {@link Panel} has cost at one rate, which decides the {@link Lane} that it queues in. Any thread may call. */
final class PanelCost {
    /** The first, and the two that a {@link MeasuredCost} remembers. */
    private static final int RUNS_TO_PROVE_A_COST = 3;

    private final Family family;
    private final MeasuredCost repeat = new MeasuredCost();
    private final MeasuredCost rerun = new MeasuredCost();
    private final AtomicInteger unprovenRuns = new AtomicInteger(RUNS_TO_PROVE_A_COST);

    /**
     * What the panels of one {@linkplain QueryShape#familyHash family} cost when they are built, and when they are not; and the gateway's own part of those.
     *
     * @param firstBuildSince on {@link System#nanoTime}, while the build that will give the first measure is running
     */
    private record Family(
            MeasuredCost build,
            MeasuredCost repeat,
            MeasuredCost own,
            MeasuredCost rerun,
            AtomicReference<@Nullable Long> firstBuildSince) {}

    /** The first of a new family. */
    PanelCost() {
        this(new Family(
                new MeasuredCost(),
                new MeasuredCost(),
                new MeasuredCost(),
                new MeasuredCost(),
                new AtomicReference<>()));
    }

    private PanelCost(Family family) {
        this.family = family;
    }

    PanelCost newOfSameFamily() {
        return new PanelCost(family);
    }

    /** Whether this gateway has run it before. */
    boolean isKnown() {
        return repeat.nanos().isPresent();
    }

    /** What it should cost if the shards keep what they can of it. One that was never measured is hoped to be light. */
    long repeatNanos() {
        return repeat.nanos().orElseGet(() -> family.repeat.nanos().orElse(0));
    }

    /**
     * What it should cost to run again at once, for a younger answer. The run before says nothing of that: a gateway may merge
     * values for 8 s, and then their changes in 20 ms. So only such reruns are measures, and the first is hoped to be light.
     */
    long rerunNanos() {
        return Math.min(
                repeatNanos(),
                rerun.nanos().orElseGet(() -> family.rerun.nanos().orElse(0)));
    }

    /** What it should cost if the shards keep nothing of it. */
    long buildNanos() {
        return Math.max(repeatNanos(), family.build.nanos().orElse(0));
    }

    void reran(long nanos) {
        rerun.add(nanos);
        family.rerun.add(nanos);
    }

    /** Its first runs include the gateway's own build, and on a young JVM much else. Until those are past, a dear one queues as a build. */
    Lane repeatLane() {
        Lane measured = Lane.of(repeatNanos(), false);
        return measured == Lane.LIGHT ? measured : Lane.of(repeatNanos(), unprovenRuns.get() > 0);
    }

    /** A crowd of one dear family must not all pass for untried until the first of them has ended. */
    Lane buildLane() {
        Lane measured = family.build.lane(true);
        Long since = family.firstBuildSince.get();
        if (measured == Lane.UNTRIED && since != null) {
            Lane atLeast = Lane.of(System.nanoTime() - since, true);
            return (atLeast == Lane.LONG_BUILD || atLeast == Lane.HUGE_BUILD) ? atLeast : measured;
        }
        return measured == Lane.LIGHT ? Lane.BRIEF_BUILD : measured;
    }

    /** Says whether the caller's build is the one that is watched. If so, it calls {@link #endFirstBuild}. */
    boolean beginFirstBuild() {
        return family.firstBuildSince.compareAndSet(null, System.nanoTime());
    }

    void endFirstBuild() {
        family.firstBuildSince.set(null);
    }

    /** Whether this gateway's cores, rather than the shards', limit how many such queries should run in the lane. */
    boolean isMostlyOnGateway(Lane lane) {
        long totalNanos = lane.isForBuilds() ? family.build.nanos().orElse(0) : repeatNanos();
        long ownNanos = family.own.nanos().orElse(0);
        return Lane.of(totalNanos, false) != Lane.LIGHT && ownNanos > totalNanos / 2;
    }

    /** A first build is not held against the shape. Later ones are, since then the shards are failing to keep it. */
    void finished(ShardWork.Spent spent) {
        boolean isFirst = !isKnown();
        family.own.add(spent.ownNanos());
        unprovenRuns.updateAndGet(runs -> Math.max(0, runs - 1));
        if (isFirst) {
            repeat.add(Math.min(spent.repeatNanos(), family.repeat.nanos().orElse(Long.MAX_VALUE)));
        } else {
            repeat.add(spent.totalNanos());
            family.repeat.add(spent.totalNanos());
        }
        if (spent.hasBuilt()) {
            family.build.add(spent.totalNanos());
        } else if (isFirst) {
            // Another gateway may have had it built.
            family.build.addLowerBound(spent.totalNanos());
        }
    }

    /** It was stopped after so long, before the shards had answered. */
    void stopped(long nanos) {
        (isKnown() ? repeat : family.build).addLowerBound(nanos);
    }
}
