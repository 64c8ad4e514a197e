package io.minitable.tablet.storage;

/**
 * Whether the store can take more.
 *
 * @param work what the store has yet to do, for the log
 * @param flushDue the edits in memory fill a write buffer
 * @param diskId the number of the device that it is on
 * @param usedBytes what its files take
 * @param freeBytes what is left on the store's disk
 */
public record StoreHealth(Backlog backlog, String work, boolean flushDue, long diskId, long usedBytes, long freeBytes) {
    /** How far flushes and compactions are behind. */
    public enum Backlog {
        NONE,
        /** New work should wait, and work under way may finish. */
        HIGH,
        /** The next writes might block. */
        FULL
    }
}
