package io.minitable.tablet.server;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Micros;
import io.minitable.protocol.KnownColumns;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.replication.ReplicationHost;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.api.TickRates;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.replica.TabletSettings;
import io.minitable.tablet.state.Tablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the time of every tablet that is led here, so that idle ones do not hold the watermark. Ticks fall on multiples
 * of the interval on the cluster's clock, so all nodes raise their floors to the same time, and tell each other
 * in one message. A tablet takes that time once its group has closed it, and needs an entry only now and then.
 *
 * <p>While analysts read, there are <em>quick</em> ticks between the usual ones. Those only move time.
 */
public final class Ticker {

    /** How long the listeners wait for a tablet that is slow to reach a tick. */
    private static final Duration GRACE = Duration.ofMillis(15);

    /** So that one tablet that has lost its majority does not outweigh all the others that are led here. */
    private static final long MAX_LAG_MICROS = Micros.PER_SECOND / 2;

    /**
     * The floor is stored this far ahead, so that no tick waits for a sync. A restart begins with that floor. It takes longer than
     * this, and if it does not, writes wait out so small a lead.
     */
    private static final long RESERVE_MICROS = 75_000;

    private static final long LEAST_RESERVE_MICROS = 30_000;

    private static final long IDLE_MICROS = Micros.PER_SECOND / 2;
    private static final int CHORE_TICKS = 200;

    private final Loop loop;
    private final Cluster cluster;
    private final Replicas replicas;
    private final ReplicationHost<?> host;
    private final TickTimer timer;
    private final long usualMicros;
    private final List<Runnable> quickListeners = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();

    private final RestingTablets resting = new RestingTablets(this::noteAwake);

    /** The tablets that do not rest, and those of them that have not reached the last tick. */
    private final List<Replica> active = new ArrayList<>();

    private final List<Replica> behind = new ArrayList<>();

    private ClusterClock.Bounds bounds = ClusterClock.Bounds.NONE;
    private boolean closeScheduled;
    private int lagging;
    private int doubts;
    private long ticks;
    private long tickMicros;
    private long usualTickMicros;
    private long reservedMicros;
    private boolean owesUsualTick;
    private boolean isUsualTick;
    private long tickNanos;
    private long checkedCatalogVersion;
    private List<Replica> checkedReplicas = List.of();
    private Loop.@Nullable Timer announcement;
    private long commitNanos;
    private long commits;

    /** How slow the node has been over some time. */
    public record Delays(long meanCommitMicros, long worstTimerMicros) {}

    public Ticker(Loop loop, Cluster cluster, Replicas replicas, ReplicationHost<?> host, TabletSettings settings) {
        this.loop = loop;
        this.cluster = cluster;
        this.replicas = replicas;
        this.host = host;
        replicas.time().follow(host::floor);
        host.onClosing(this::close);
        this.timer = new TickTimer(
                loop, cluster.clock(), TickRates.of(settings.tick(), settings.shortestTick()), this::tick);
        this.usualMicros = timer.rates().usualMicros();
        // The watermark waits for the ticks that a change of leaders has held up.
        replicas.onChange(timer::hurry);
    }

    TickTimer timer() {
        return timer;
    }

    long tickMicros() {
        return tickMicros;
    }

    void afterQuickTick(Runnable listener) {
        quickListeners.add(listener);
    }

    public void afterTick(Runnable listener) {
        listeners.add(listener);
    }

    public void start() {
        TabletLag lag = new TabletLag(loop, cluster.clock(), replicas, timer);
        host.watchForLateness(lag::overdueNanos);
        timer.start();
    }

    private void tick() {
        long era = bounds.era();
        long before = bounds.lowerMicros();
        bounds = replicas.time().read();
        // A clock that stands still has only usual ticks.
        isUsualTick =
                bounds.lowerMicros() / usualMicros != usualTickMicros / usualMicros || bounds.lowerMicros() == before;
        owesUsualTick |= isUsualTick;
        boolean chores = isUsualTick && ++ticks % CHORE_TICKS == 0;
        boolean checksCatalog = isCaptureInDoubt();
        noteReached(lagging);
        behind.forEach(this::noteEarlierMisses);
        if (chores || checksCatalog || era != bounds.era()) {
            resting.wakeBefore(Long.MAX_VALUE);
        } else if (isUsualTick) {
            resting.wakeBefore(usualTickMicros);
        }
        raiseFloor();
        wakeIfInDoubt();
        List<Replica> awake = checksCatalog ? replicas.leading() : List.copyOf(active);
        active.clear();
        behind.clear();
        for (Replica replica : awake) {
            if (isUsualTick) {
                replica.proposer().drain();
            }
            if (replica.leading() && !replica.isSealed() && !replica.isFrozen()) {
                tick(replica, checksCatalog, chores);
            }
        }
        lagging = behind.size() + resting.countBefore(tickMicros);
        announceSoon();
        close();
        if (lagging == 0) {
            announce();
        }
    }

    /** A timer that is only a little late still gives the tick's own time, which is the same on all nodes. */
    private void raiseFloor() {
        long pastMicros = bounds.lowerMicros() % timer.intervalMicros();
        boolean isPunctual = pastMicros < Math.min(usualMicros / 4, timer.intervalMicros() * 3 / 4);
        tickMicros = bounds.lowerMicros() - (isPunctual ? pastMicros : 0);
        usualTickMicros = isUsualTick ? tickMicros : usualTickMicros;
        tickNanos = loop.nanoTime();
        if (tickMicros > 0 && reservedMicros - tickMicros < LEAST_RESERVE_MICROS) {
            reservedMicros = tickMicros + RESERVE_MICROS;
            host.reserveFloor(reservedMicros);
        }
        host.raiseFloor(tickMicros);
    }

    private void wakeIfInDoubt() {
        var _ = replicas.time().floor();
        if (doubts != replicas.time().doubts()) {
            doubts = replicas.time().doubts();
            resting.wakeBefore(Long.MAX_VALUE);
        }
    }

    private void noteAwake(Replica replica) {
        active.add(replica);
        if (replica.last() < tickMicros) {
            behind.add(replica);
        }
    }

    /** Counting only from the last tick would cap a tablet's lag at one interval, which a busy cluster's median comes near. */
    private void noteEarlierMisses(Replica replica) {
        commitNanos += TimeUnit.MICROSECONDS.toNanos(
                Math.clamp(tickMicros - timer.intervalMicros() - replica.last(), 0, MAX_LAG_MICROS));
    }

    private void noteReached(int count) {
        commitNanos += count * (loop.nanoTime() - tickNanos);
        commits += count;
    }

    @SuppressWarnings("ReferenceEquality") // The list is the same until something changes.
    private boolean isCaptureInDoubt() {
        boolean changed = checkedCatalogVersion != cluster.catalog().version() || checkedReplicas != replicas.leading();
        checkedCatalogVersion = cluster.catalog().version();
        checkedReplicas = replicas.leading();
        return changed;
    }

    /** A fenced tablet logs its columns as the fence is lifted. Otherwise {@code DROP COLUMN} could return while writes still wait. */
    private Optional<KnownColumns> columnsChange(TabletRecord tablet) {
        Optional<KnownColumns> change = TableColumns.change(tablet, cluster.catalog());
        if (change.isPresent() && tablet.getFencesCount() > 0) {
            // The entry that lifts it may be on its way with older columns, so the next tick looks again.
            checkedCatalogVersion = 0;
            return Optional.empty();
        }
        return change;
    }

    private void tick(Replica replica, boolean checksCatalog, boolean chores) {
        Optional<TabletCommand.Capture> capture = checksCatalog ? captureChange(replica.tablet()) : Optional.empty();
        Optional<KnownColumns> columns =
                checksCatalog ? columnsChange(replica.tablet().record()) : Optional.empty();
        boolean followsCatalog = capture.isPresent() || columns.isPresent();
        boolean lags = replica.last() < tickMicros;
        if (followsCatalog
                || (lags && !replica.proposer().mayClose(bounds.era()))
                || (chores && replica.tablet().hasExpiredClients(tickMicros))) {
            TabletCommand.Builder command = TabletCommand.newBuilder();
            capture.ifPresent(command::setCapture);
            columns.ifPresent(command::setColumns);
            CompletableFuture<Void> applied = replica.proposer().command(command);
            applied.thenRun(this::closeSoon);
            if (followsCatalog) {
                // A check meanwhile sees the threshold from before this entry, whatever the catalog has come to want.
                applied.whenComplete((_, _) -> checkedCatalogVersion = -1);
            }
        }
        boolean mayRest = replica.proposer().isIdle()
                && replica.proposer().mayClose(bounds.era())
                && replica.last() - replica.lastEntry() > IDLE_MICROS
                && tickMicros - replica.last() < 2 * usualMicros;
        if (!mayRest || !resting.add(replica)) {
            noteAwake(replica);
        }
    }

    /** An entry may be applied long after the message that committed it, if it waited for rows. */
    private void closeSoon() {
        if (!closeScheduled) {
            closeScheduled = true;
            loop.execute(() -> {
                closeScheduled = false;
                close();
            });
        }
    }

    private void close() {
        wakeIfInDoubt();
        if (lagging == 0) {
            return;
        }
        resting.close(tickMicros);
        behind.removeIf(this::reachesTick);
        int reached = lagging - behind.size() - resting.countBefore(tickMicros);
        if (reached > 0) {
            lagging -= reached;
            noteReached(reached);
            announceSoon();
            if (lagging == 0) {
                loop.execute(this::announce);
            }
        }
    }

    private boolean reachesTick(Replica replica) {
        replica.proposer().close(tickMicros, bounds.era());
        return replica.last() >= tickMicros;
    }

    private Optional<TabletCommand.Capture> captureChange(Tablet tablet) {
        Catalog catalog = cluster.catalog();
        if (catalog.version() <= tablet.record().getCaptureCatalogVersion()) {
            return Optional.empty();
        }
        return catalog.table(tablet.tableId()).flatMap(table -> {
            List<HashBand> wanted = Messages.extents(table.descriptor().getBandsList());
            CellSet unsampled = table.cellsInNoShard();
            if (wanted.equals(tablet.capturedBands()) && unsampled.equals(tablet.unsampledCells())) {
                return Optional.empty();
            }
            if (tablet.parts().areTooLargeToClassify(tablet.capturedBands(), wanted)) {
                // The next tick looks again.
                checkedCatalogVersion = 0;
                return Optional.empty();
            }
            TabletCommand.Capture.Builder change = TabletCommand.Capture.newBuilder()
                    .setCatalogVersion(catalog.version())
                    .setUnsampledCells(unsampled.bits());
            for (HashBand band : wanted) {
                if (band.by().isRows()) {
                    change.setLastHash(band.last());
                } else {
                    change.addSiteHashes(Messages.of(band));
                }
            }
            return Optional.of(change.build());
        });
    }

    private void announceSoon() {
        if (announcement == null) {
            announcement = loop.schedule(GRACE, this::announce);
        }
    }

    /** Tells the listeners of quick ticks that some tablet has more for them. */
    void announceAgain() {
        quickListeners.forEach(Runnable::run);
    }

    private void announce() {
        if (announcement != null) {
            announcement.cancel();
            announcement = null;
            quickListeners.forEach(Runnable::run);
            if (owesUsualTick || isUsualTick) {
                owesUsualTick = false;
                listeners.forEach(Runnable::run);
            }
        }
    }

    /** The delays since the last call. */
    public Delays takeDelays() {
        Delays delays = new Delays(
                TimeUnit.NANOSECONDS.toMicros(Math.max(
                        commitNanos / Math.max(1, commits), host.takeSyncTime().toNanos())),
                timer.takeWorstDelayMicros());
        commitNanos = 0;
        commits = 0;

        return delays;
    }
}
