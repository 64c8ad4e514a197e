package io.minitable.tablet.replica;

import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Urgency;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Leaves clients' requests unread while the node has more writes in hand than it can soon propose. They would be refused after a second
 * and come again at once, and a saturated node would do little else.
 *
 * <p>That holds up reads and other tablets' writes too. So it begins only once several tablets have had to refuse writes for want of room
 * in the {@link WriteWindow}, and ends when none has waited for room for a second. On the loop only.
 */
final class ClientHold {
    private static final int LEAST_REFUSING_TABLETS = 3;
    private static final int WINDOWS_IN_HAND = 4;
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final Loop loop;
    private final WriteWindow window;
    private final Consumer<Boolean> holdClients;
    private final Set<Long> refusingIds = new HashSet<>();
    private long weightInHand;
    private long seenWaits;
    private boolean isHeld;

    ClientHold(Loop loop, WriteWindow window, Consumer<Boolean> holdClients) {
        this.loop = loop;
        this.window = window;
        this.holdClients = holdClients;
    }

    /** Takes a write that is in hand until the future has completed. */
    void track(WriteRequest request, CompletableFuture<?> result) {
        if (!canBeHeld(request)) {
            return;
        }
        int weight = WriteWindow.weightOf(request);
        weightInHand += weight;
        review();
        result.thenRun(() -> {
            weightInHand -= weight;
            review();
        });
    }

    /** Notes that a tablet has refused a write while it stood in the window's line. */
    void noteRefusal(WriteRequest request) {
        if (!canBeHeld(request) || isOn()) {
            return;
        }
        if (refusingIds.isEmpty()) {
            awaitCalm();
        }
        refusingIds.add(request.getTabletId());
    }

    /** A commit's urgent stages and a leader's own sweeps come whether or not clients are held, so counting them could hold those without end. */
    private static boolean canBeHeld(WriteRequest request) {
        return TabletMethods.urgencyOf(request) != Urgency.HIGH && !request.hasSweptKeys();
    }

    boolean isOn() {
        return refusingIds.size() >= LEAST_REFUSING_TABLETS;
    }

    private void awaitCalm() {
        seenWaits = window.waits();
        loop.schedule(PERIOD, () -> {
            if (isOn() && window.waits() != seenWaits) {
                awaitCalm();
            } else {
                refusingIds.clear();
                review();
            }
        });
    }

    private void review() {
        if (isHeld != (isOn() && weightInHand >= (long) WINDOWS_IN_HAND * window.size())) {
            isHeld = !isHeld;
            holdClients.accept(isHeld);
        }
    }
}
