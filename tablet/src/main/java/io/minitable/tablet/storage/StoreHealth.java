package io.minitable.tablet.storage;

/**
 * Whether the store can take more.
 *
 * @param work what the store has yet to do, for the log
 * @param behind the backlog is of compactions
 * @param flushDue the edits in memory fill a write buffer, or much of the room that is left
 * @param bufferedBytes the edits in memory, which a flush needs room for
 * @param changeBytes the files of the change log, with what was cut from it
 * @param diskId the number of the device that it is on
 * @param usedBytes what its files take
 * @param freeBytes what is left on the store's disk
 */
public record StoreHealth(
        Backlog backlog,
        String work,
        boolean behind,
        boolean flushDue,
        long bufferedBytes,
        long changeBytes,
        long diskId,
        long usedBytes,
        long freeBytes) {
    /** For the files' indexes, and the records of the log meanwhile. */
    private static final long SPARE_BYTES = 2 << 20;

    /** A flush that runs out of space stops the store, so none is begun, or brought about, without room for it. */
    public static boolean hasRoomToFlush(long bufferedBytes, long freeBytes) {
        return freeBytes >= bufferedBytes + SPARE_BYTES;
    }

    /** How far flushes and compactions are behind. */
    public enum Backlog {
        NONE,
        /** New work should wait, and work under way may finish. */
        HIGH,
        /** The next writes might block. */
        FULL
    }
}
