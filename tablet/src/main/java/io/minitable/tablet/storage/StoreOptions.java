package io.minitable.tablet.storage;

/**
 * The store's memory.
 *
 * @param writeBufferBytes the size at which rows in memory go to a file; at most four such buffers exist
 * @param cacheBytes the cache of blocks, indexes and filters
 */
public record StoreOptions(long writeBufferBytes, long cacheBytes) {
    public static final StoreOptions DEFAULT = new StoreOptions(64L << 20, 48L << 20);

    /** How much a {@link BufferedStore} sorts at once. The fewer runs a write buffer takes, the cheaper each row. */
    public long runBytes() {
        return writeBufferBytes / 8;
    }
}
