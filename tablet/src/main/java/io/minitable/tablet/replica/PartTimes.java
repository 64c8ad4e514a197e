package io.minitable.tablet.replica;

import io.minitable.core.Micros;
import io.minitable.protocol.CommitId;
import io.minitable.tablet.state.CommitPart;
import java.util.List;

/** The time that a leader leaves between a large part's hold and its drain, so that analysts have its rows before they need them. */
public final class PartTimes {
    /** A part with more keys has its rows shown to the tablet's watcher ahead of its timestamp. */
    private static final int LARGE_KEYS = 1024;

    private static final long SENT_BYTES_A_MICRO = 50;
    private static final long MICROS_A_SENT_ROW = 15;
    private static final long MICROS_A_SHOWN_ROW = 4;
    private static final long MAX_SENDING_MICROS = 10 * Micros.PER_SECOND;
    private static final long CROSSING_MICROS = 150_000;

    /** A part with more captured bytes has them sent ahead of its timestamp. */
    private final long largeBytes;

    PartTimes(int drainBytes) {
        this.largeBytes = drainBytes / 16;
    }

    /** What is added to the lead of a hold. The node's leaders share their threads, so it counts all their parts of the commit. */
    long sendingMicros(CommitId commit, List<Replica> leaders) {
        long sending = 0;
        long showing = 0;
        for (Replica replica : leaders) {
            CommitPart part = replica.tablet().parts().get(commit);
            if (part != null) {
                sending += goesAhead(part)
                        ? part.capturedBytes() / SENT_BYTES_A_MICRO + part.capturedSize() * MICROS_A_SENT_ROW
                        : 0;
                showing += isShownAhead(part) && replica.tablet().isWatched() ? part.size() * MICROS_A_SHOWN_ROW : 0;
            }
        }
        return Math.min(MAX_SENDING_MICROS, Math.max(sending, showing));
    }

    /** How long after its timestamp its drain begins. Until then, the feeds that have its rows cross that timestamp. */
    long drainDelayMicros(CommitPart part) {
        return goesAhead(part) ? CROSSING_MICROS : 0;
    }

    boolean goesAhead(CommitPart part) {
        return part.capturedBytes() > largeBytes && !part.isDraining();
    }

    /** Whether it has some, and too few to be sent ahead. */
    boolean hasFewCapturedRows(CommitPart part) {
        return part.hasCapturedRows() && part.capturedBytes() <= largeBytes;
    }

    public static boolean isShownAhead(CommitPart part) {
        return part.size() > LARGE_KEYS;
    }
}
