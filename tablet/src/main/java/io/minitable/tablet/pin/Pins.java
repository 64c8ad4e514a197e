package io.minitable.tablet.pin;

import io.micrometer.core.instrument.Gauge;
import io.minitable.core.LiveSettings;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.PinLease;
import io.minitable.protocol.PinRef;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.TabletCommand;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.api.TabletView;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.LoggedCells;
import io.minitable.tablet.state.Tablet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The pins on this node, bounded in number, in memory and by their leases, and the reads that wait for commits. On the loop only. */
public final class Pins {
    private static final int MAX_RELEASED_IDS = 16_384;
    /** A pin is not held while a part of more rows is under way, since it would have to keep them all. */
    private static final int MAX_KEPT_PART_ROWS = 20_000;

    private final Environment environment;
    private final Loop loop;
    private final Settings settings;
    private final long maxBytes;
    private final WaitingReads waiting;
    private final SequencedMap<Long, Lease> leases = new LinkedHashMap<>();
    private final Map<Long, List<Pin>> openByTablet = new HashMap<>();
    /** A release can overtake the entry that a follower has yet to apply. */
    private final SequencedSet<Long> releasedIds = new LinkedHashSet<>();

    private int count;
    private long bytes;
    private volatile boolean holdsDrain;

    private static final class Lease {
        private final Map<Long, Pin> byTablet = new LinkedHashMap<>();
        private long renewedNanos;
        private boolean holdsDrains;
    }

    public Pins(Environment environment) {
        this.environment = environment;
        this.loop = environment.loop();
        this.settings = environment.settings();
        this.waiting = new WaitingReads(environment);
        this.maxBytes = environment.settings().bytes("tablet.pin_bytes", 64L << 20);
        Gauge.builder("minitable.tablet.pins", () -> count)
                .description("Replicas kept at an earlier timestamp for exact queries, counted once for each query")
                .register(environment.meters());
        loop.every(Duration.ofSeconds(1), this::expire);
    }

    /**
     * Follows an entry that the tablet has just applied.
     *
     * @param isCurrent false while the replica replays old entries, whose readers are gone
     */
    public void follow(Tablet tablet, TabletCommand command, Tablet.Applied applied, boolean isCurrent) {
        if (Tablet.reshapes(command) && !command.hasSplit()) {
            dropOpen(tablet.id());
        }
        if (tablet.record().getFrozen()) {
            return;
        }
        Tablet child = applied.child();
        for (Pin pin : openOf(tablet.id())) {
            long before = pin.bytes();
            pin.keep(applied, maxBytes - bytes);
            bytes += pin.bytes() - before;
            if (child != null && (isFullFor(pin.id()) || find(pin.id(), child.id()) != null)) {
                drop(pin.id(), tablet.id());
            } else if (child != null) {
                open(pin.split(tablet.range(), child.range()), child.id());
            }
        }
        for (PinStep step : command.getPinStepsList()) {
            Pin pin = find(step.getPinId(), tablet.id());
            if (pin != null && step.hasFixAt()) {
                aim(pin, step.getFixAt());
            } else if (pin == null && !step.hasFixAt() && isCurrent) {
                hold(step, tablet);
            }
        }
        advance(tablet);
        if (child != null) {
            advance(child);
        }
    }

    private void hold(PinStep step, Tablet tablet) {
        if (!isFullFor(step.getPinId()) && !releasedIds.contains(step.getPinId())) {
            var pin = new Pin(step.getPinId(), tablet.freeze(), ReadKeys.all());
            pin.await(tablet.parts(), step.hasHoldAndFix());
            open(pin, tablet.id());
        }
    }

    private void open(Pin pin, long tabletId) {
        Lease lease = leases.computeIfAbsent(pin.id(), _ -> new Lease());
        lease.renewedNanos = loop.nanoTime();
        lease.byTablet.put(tabletId, pin);
        openByTablet.computeIfAbsent(tabletId, _ -> new ArrayList<>()).add(pin);
        count++;
    }

    private void aim(Pin pin, long timestamp) {
        bytes -= pin.bytes();
        pin.aimAt(timestamp);
        bytes += pin.bytes();
    }

    private void advance(Tablet tablet) {
        for (Pin pin : openOf(tablet.id())) {
            bytes -= pin.bytes();
            if (pin.advance(tablet) && !pin.isLost()) {
                stopKeeping(pin, tablet.id());
                pin.fix(LoggedCells.of(tablet.record()));
            }
            bytes += pin.bytes();
            if (pin.isLost()) {
                drop(pin.id(), tablet.id());
            }
        }
        waiting.recheck(tablet.id());
    }

    /** Completes once these parts have been dropped, or have put their rows of the keys into place. */
    public CompletableFuture<Void> awaitParts(Tablet tablet, ReadKeys keys, List<CommitPart> parts) {
        var awaited = new AwaitedParts(keys, parts);
        return waiting.until(tablet.id(), () -> awaited.haveEnded(tablet.parts()));
    }

    /** Completes once the step should go into the log. */
    public CompletableFuture<Void> awaitTurn(Tablet tablet, PinStep step) {
        if (step.hasFixAt() || find(step.getPinId(), tablet.id()) != null) {
            return Futures.done();
        }
        List<CommitPart> large = ReadKeys.all().pending(tablet.parts()).stream()
                .filter(part -> part.size() > MAX_KEPT_PART_ROWS)
                .toList();
        return awaitParts(tablet, ReadKeys.all(), large);
    }

    /** Completes once the pin's last step has taken effect, or the pin is gone. */
    public CompletableFuture<Void> awaitStep(long pinId, long tabletId) {
        return waiting.until(tabletId, () -> {
            Pin pin = find(pinId, tabletId);
            return pin == null || !pin.isWaiting();
        });
    }

    /**
     * The keys as of the tablet's present time, with all the commits that get a timestamp up to it. If any is still under way, a pin that
     * only this replica knows collects its rows. The caller closes the view.
     */
    public CompletableFuture<TabletView> viewOfNow(Tablet tablet, ReadKeys keys) {
        long at = tablet.last();
        if (keys.pendingUpTo(tablet.parts(), at).isEmpty()) {
            return CompletableFuture.completedFuture(tablet.freeze());
        }
        long pinId = environment.entropy();
        if (isFullFor(pinId)) {
            return CompletableFuture.failedFuture(noRoomBesideCommits());
        }
        var pin = new Pin(pinId, tablet.freeze(), keys);
        pin.aimAt(at);
        open(pin, tablet.id());
        return awaitStep(pinId, tablet.id())
                .<TabletView>thenApply(_ -> {
                    TabletView view = find(pinId, tablet.id()) == null ? null : pin.viewAt(at);
                    if (view == null) {
                        throw noRoomBesideCommits();
                    }
                    return view;
                })
                .whenComplete((_, _) -> dropEverywhere(pinId));
    }

    private MinitableException noRoomBesideCommits() {
        return SqlState.OVERLOADED.error(
                environment.self().getName() + " has no room to keep a tablet for a read while commits end",
                "Try again.");
    }

    /** The oldest reader may pass the bound, or one that needs more replicas than that would wait for itself. */
    public boolean isFullFor(long pinId) {
        return count >= settings.get(LiveSettings.MAX_PINS)
                && leases.sequencedKeySet().getFirst() != pinId;
    }

    public @Nullable Pin find(long pinId, long tabletId) {
        Lease lease = leases.get(pinId);
        return lease == null ? null : lease.byTablet.get(tabletId);
    }

    /** The caller closes it. Fails with 40001 if the pin is not here, or not yet. */
    public TabletView view(PinRef wanted) {
        Pin pin = find(wanted.getPinId(), wanted.getTabletId());
        TabletView view = pin == null ? null : pin.viewAt(wanted.getTimestamp());
        if (view == null) {
            throw SqlState.SERIALIZATION_FAILURE.error("%s does not hold tablet %d as of %d"
                    .formatted(environment.self().getName(), wanted.getTabletId(), wanted.getTimestamp()));
        }
        return view;
    }

    public void update(PinLease news) {
        Lease lease = leases.get(news.getPinId());
        if (news.getReleased()) {
            release(news.getPinId());
        } else if (lease != null) {
            lease.renewedNanos = loop.nanoTime();
            lease.holdsDrains |= news.getHoldsDrains();
            if (lease.holdsDrains) {
                holdsDrain = true;
            }
        }
    }

    /** Whether a backup still needs a pin here, which does not move with its replica. Any thread may ask. */
    public boolean holdsDrain() {
        return holdsDrain;
    }

    private void expire() {
        leases.entrySet().stream()
                .filter(lease -> loop.nanoTime() - lease.getValue().renewedNanos > TabletMethods.LEASE_TIME.toNanos())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::release);
        holdsDrain = leases.values().stream().anyMatch(lease -> lease.holdsDrains);
    }

    private void release(long pinId) {
        releasedIds.addLast(pinId);
        if (releasedIds.size() > MAX_RELEASED_IDS) {
            releasedIds.removeFirst();
        }
        dropEverywhere(pinId);
    }

    private void dropEverywhere(long pinId) {
        Lease lease = leases.get(pinId);
        if (lease != null) {
            for (long tabletId : List.copyOf(lease.byTablet.keySet())) {
                drop(pinId, tabletId);
                waiting.recheck(tabletId);
            }
        }
    }

    /** For a replica that will not see all the changes to its keys from here on. */
    public void dropOpen(long tabletId) {
        openOf(tabletId).forEach(pin -> drop(pin.id(), tabletId));
        waiting.turnAway(tabletId);
    }

    /** For a store that is about to be emptied. */
    public void dropAll() {
        List.copyOf(leases.keySet()).forEach(this::release);
    }

    private List<Pin> openOf(long tabletId) {
        return List.copyOf(openByTablet.getOrDefault(tabletId, List.of()));
    }

    private void drop(long pinId, long tabletId) {
        Lease lease = Objects.requireNonNull(leases.get(pinId));
        Pin pin = Objects.requireNonNull(lease.byTablet.remove(tabletId));
        if (lease.byTablet.isEmpty()) {
            leases.remove(pinId);
        }
        stopKeeping(pin, tabletId);
        count--;
        bytes -= pin.bytes();
        pin.release();
    }

    private void stopKeeping(Pin pin, long tabletId) {
        openByTablet.computeIfPresent(tabletId, (_, open) -> {
            open.remove(pin);
            return open.isEmpty() ? null : open;
        });
    }
}
