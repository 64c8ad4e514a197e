package io.minitable.rpc.memory;

/**
 * What bytes are for, and the part of the heap that each use may take. A statement that waits for one use holds only bytes
 * of those above it, so waits form no circle.
 */
public enum Use {
    /** Claims too small to be refused. Their number is bounded by that of sessions and cursors. */
    SMALL("open cursors", 4, 0),
    /** What sessions keep between their statements. */
    KEPT("what sessions keep", 4, 0),
    /** Work that has a slower way, by a disk or an engine. It never waits. */
    SPARE("rows in memory", 4, 128 << 10),
    /** Clients' messages that wait for their sessions. */
    MESSAGES("messages", 32, 0),
    /** Those that are too large to be taken on trust. */
    LARGE_MESSAGES("large statements", 64, 0, 16 << 20),
    /** The trees and parameters of running statements. */
    STATEMENTS("this statement", 4, 256 << 10),
    /** Long lines of {@code COPY} that have found no spare memory. */
    LINES("the long lines of this COPY", 8, 0),
    /** Changes on their way to tablets. */
    CHANGES("the rows to be written", 8, 128 << 10),
    /** Rows that have been written, for {@code RETURNING}. They do not wait behind those that have not. */
    RETURNED("the rows to be returned", 8, 384 << 10),
    /** Rows that a write has read, to make changes of them. */
    OLD_ROWS("the rows to be changed", 8, 256 << 10),
    /** Rows that have been taken from a spool, and are being read. */
    OPEN_ROWS("the rows of this result", 4, 128 << 10),
    /** Servers' answers that are under way. */
    FETCHES("the rows to be fetched", 8, 256 << 10),
    /** Large rows that a client has yet to take. */
    OUTPUT("the rows to be sent", 8, 256 << 10),
    /** The sides of the joins of a sample server's open queries. */
    SIDES("the sides of joins", 4, 0),
    /** What a server answers to reads, until it is sent. */
    REPLIES("replies", 4, 0, 40 << 20),
    /** The files that backups, verifications and restores read and write, and their rows. */
    BACKUPS("backups", 2, 0);

    final String what;
    final int smallBytes;
    private final int heapShare;
    private final int leastLimitBytes;

    Use(String what, int heapShare, int smallBytes) {
        this(what, heapShare, smallBytes, 0);
    }

    Use(String what, int heapShare, int smallBytes, int leastLimitBytes) {
        this.what = what;
        this.heapShare = heapShare;
        this.smallBytes = smallBytes;
        this.leastLimitBytes = leastLimitBytes;
    }

    long limitBytes(long heapBytes) {
        return Math.max(heapBytes / heapShare, leastLimitBytes);
    }

    /** Whether a claim of this size is never refused, and never waits. */
    public boolean isSmall(long bytes) {
        return bytes <= smallBytes;
    }

    /** The use under which a claim of this size is counted. */
    Use orSmall(long bytes) {
        return isSmall(bytes) ? SMALL : this;
    }
}
