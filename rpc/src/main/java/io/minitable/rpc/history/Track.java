package io.minitable.rpc.history;

/**
 * The time of one tablet on one branch, in a cell that a {@link Witness} and the frontiers of all a replica's bands share. While only
 * time passes, one write to the cell moves them all, with no search by key. Whoever changes its own record of those keys in any other
 * way <em>ends</em> the track, which keeps its last values for the others.
 */
public final class Track {
    private long last;
    private long lastEntry;
    private boolean ended;

    public Track(long last, long lastEntry) {
        this.last = last;
        this.lastEntry = lastEntry;
    }

    public long last() {
        return last;
    }

    long lastEntry() {
        return lastEntry;
    }

    /** Moves on to later times, unless it has ended. Says whether it did. */
    public boolean advance(long newLast, long newLastEntry) {
        if (ended || newLast < last || newLastEntry < lastEntry) {
            return false;
        }
        last = newLast;
        lastEntry = newLastEntry;
        return true;
    }

    public void end() {
        ended = true;
    }
}
