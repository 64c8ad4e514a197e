package io.minitable.tablet.server;

import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.TabletCommand;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.Tablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the time of every tablet that is led here, so that idle ones do not hold the watermark. Ticks fall on multiples
 * of the interval on the cluster's clock, so all nodes tick together and their messages and fsyncs merge.
 */
public final class Ticker {
    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);
    private static final Duration NOTABLY_LATE = Duration.ofMillis(250);

    /** How long the listeners wait for a tablet that is slow to commit its tick. */
    private static final Duration GRACE = Duration.ofMillis(15);

    private final Loop loop;
    private final Cluster cluster;
    private final Replicas replicas;
    private final long intervalMicros;
    private final List<Runnable> listeners = new ArrayList<>();
    private Loop.@Nullable Timer announcement;
    private long commitNanos;
    private long commits;
    private long worstDelayNanos;

    /** How slow the node has been over some time. */
    public record Delays(long meanCommitMicros, long worstTimerMicros) {}

    public Ticker(Loop loop, Cluster cluster, Replicas replicas, Duration interval) {
        this.loop = loop;
        this.cluster = cluster;
        this.replicas = replicas;
        this.intervalMicros = Math.max(1000, TimeUnit.MICROSECONDS.convert(interval));
    }

    public void afterTick(Runnable listener) {
        listeners.add(listener);
    }

    public void start() {
        long untilTick = intervalMicros - cluster.clock().lowerBoundMicros() % intervalMicros;
        // A clock that was just set back a little must not give the same tick twice.
        long delayNanos =
                TimeUnit.MICROSECONDS.toNanos(untilTick < intervalMicros / 4 ? untilTick + intervalMicros : untilTick);
        long dueNanos = loop.nanoTime() + delayNanos;
        loop.schedule(Duration.ofNanos(delayNanos), () -> {
            noteDelay(loop.nanoTime() - dueNanos);
            tick();
            start();
        });
    }

    private void noteDelay(long nanos) {
        worstDelayNanos = Math.max(worstDelayNanos, nanos);
        if (nanos > NOTABLY_LATE.toNanos()) {
            LOG.warn(
                    "The loop was held up for {} ms: by a long task, a collection of garbage, or a pause of the machine",
                    TimeUnit.NANOSECONDS.toMillis(nanos));
        }
    }

    private void tick() {
        List<CompletableFuture<Void>> ticks = new ArrayList<>();
        for (Replica replica : replicas.leading()) {
            replica.proposer().drain();
            if (!replica.isSealed() && !replica.isFrozen()) {
                ticks.add(tick(replica));
            }
        }
        announceSoon();
        CompletableFuture.allOf(ticks.toArray(new CompletableFuture<?>[0]))
                .whenComplete((_, _) -> loop.execute(this::announce));
    }

    private CompletableFuture<Void> tick(Replica replica) {
        TabletCommand.Builder command = TabletCommand.newBuilder();
        captureChange(replica.tablet()).ifPresent(command::setCapture);
        if (!command.hasCapture() && cluster.clock().lowerBoundMicros() <= replica.last()) {
            return Futures.done();
        }
        long startNanos = loop.nanoTime();
        return replica.proposer().command(command).thenRun(() -> {
            commitNanos += loop.nanoTime() - startNanos;
            commits++;
            announceSoon();
        });
    }

    private Optional<TabletCommand.Capture> captureChange(Tablet tablet) {
        Catalog catalog = cluster.catalog();
        if (catalog.version() <= tablet.record().getCaptureCatalogVersion()) {
            return Optional.empty();
        }
        return catalog.table(tablet.tableId()).flatMap(table -> {
            List<BandDescriptor> bands = table.descriptor().getBandsList();
            OptionalLong wanted = bands.isEmpty()
                    ? OptionalLong.empty()
                    : OptionalLong.of(bands.getLast().getHashes().getLast());
            TabletCommand.Capture.Builder change =
                    TabletCommand.Capture.newBuilder().setCatalogVersion(catalog.version());
            wanted.ifPresent(change::setLastHash);
            return wanted.equals(tablet.captureThreshold()) ? Optional.empty() : Optional.of(change.build());
        });
    }

    private void announceSoon() {
        if (announcement == null) {
            announcement = loop.schedule(GRACE, this::announce);
        }
    }

    private void announce() {
        if (announcement != null) {
            announcement.cancel();
            announcement = null;
            listeners.forEach(Runnable::run);
        }
    }

    /** The delays since the last call. */
    public Delays takeDelays() {
        Delays delays = new Delays(
                TimeUnit.NANOSECONDS.toMicros(commitNanos / Math.max(1, commits)),
                TimeUnit.NANOSECONDS.toMicros(worstDelayNanos));
        commitNanos = 0;
        commits = 0;
        worstDelayNanos = 0;
        return delays;
    }
}
