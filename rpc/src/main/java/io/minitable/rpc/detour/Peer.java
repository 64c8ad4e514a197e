package io.minitable.rpc.detour;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a process knows of its way to one address. Callers on any thread use the volatile fields; the rest is {@link Detours}'. */
final class Peer {
    private static final int SILENT_CHECKS = 2;
    private static final int LONG_SILENT_CHECKS = 15;

    final String address;

    /** Nodes that are connected to it anyway. */
    volatile List<String> neighbours = List.of();

    /** The address through which it is called, or null. */
    volatile @Nullable String relay;

    /** Whether it was called, and whether it answered, since the last check. */
    volatile boolean called;

    volatile boolean answered;

    /** Checks since a call that nothing has been heard after. Counting checks, a pause of this process is not the peer's silence. */
    int silentChecks;

    int idleChecks;

    /** Counts the checks that found an answer. */
    int answeredChecks;

    /** Checks to pass over before the next ping. */
    int restingChecks;

    /** Pings in a row that the direct link has carried during a detour. */
    int directAnswers;

    boolean pinging;

    /** It could not be reached in any way, and has not answered since. */
    volatile boolean lost;

    Peer(String address) {
        this.address = address;
    }

    boolean wasLongAway() {
        return lost || silentChecks >= LONG_SILENT_CHECKS;
    }

    boolean isOverdue() {
        return silentChecks >= SILENT_CHECKS;
    }
}
