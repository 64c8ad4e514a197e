package io.minitable.tablet.api;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.PinRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The tablets of this node. Sealed ones, and replicas that wait for their data, are left out. */
public interface LocalTablets {
    /** The tablets that this node leads, in order of id. It is the same list until they or their ranges change. */
    List<LocalTablet> leading();

    /** The replica that holds a key, whether or not it leads. */
    @Nullable
    LocalTablet find(long tableId, Key key);

    /**
     * A view of the tablet that holds the first of the keys, which has every write and commit to them that was acknowledged before this call.
     * The caller closes it. It completes on the loop, and fails with {@link io.minitable.rpc.NotLeaderException} if this
     * node does not lead such a tablet.
     */
    CompletableFuture<TabletView> linearizableView(long tableId, KeyRange keys);

    /** A view of a pin on this node, leader or not. The caller closes it. Fails with 40001 if the pin is not here. */
    TabletView pinnedView(PinRef pin);

    /**
     * Runs {@code listener} on the loop once a tick, as soon as the tablets led here have reached it,
     * or after a few milliseconds without the slow ones; and once more if any of those then catches up.
     */
    void afterTick(Runnable listener);

    /** The time of the latest tick. */
    long tickMicros();

    TickRates tickRates();

    /** Ticks at one of the {@link #tickRates} from the next tick on. */
    void tickEvery(long micros);

    /** As {@link #afterTick}, but also for the ticks between the usual ones. */
    void afterQuickTick(Runnable listener);
}
