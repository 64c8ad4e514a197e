package io.minitable.tablet.storage;

/**
 * The store's memory and room.
 *
 * @param writeBufferBytes the size at which edits in memory go to files; at most four such buffers exist
 * @param cacheBytes the cache of blocks, indexes and filters
 * @param reservedBytes the free space under which the disk counts as full
 * @param lockPageBytes how much of the {@link LockPages} may be on the heap
 */
public record StoreOptions(long writeBufferBytes, long cacheBytes, long reservedBytes, long lockPageBytes) {
    public static final StoreOptions DEFAULT = new StoreOptions(64L << 20, 48L << 20);

    /** Level 0 and the debt of compactions are counted in buffers. With this many to a disk they stay within a quarter of it. */
    private static final int BUFFERS_TO_A_DISK = 192;

    private static final long SMALL_BUFFER_BYTES = 1 << 20;
    private static final long MAX_RUN_BYTES = 8 << 20;

    public StoreOptions(long writeBufferBytes, long cacheBytes) {
        this(writeBufferBytes, cacheBytes, 0);
    }

    public StoreOptions(long writeBufferBytes, long cacheBytes, long reservedBytes) {
        this(writeBufferBytes, cacheBytes, reservedBytes, writeBufferBytes);
    }

    public StoreOptions forDisk(long diskBytes) {
        long mostBytes = Math.max(SMALL_BUFFER_BYTES, diskBytes / BUFFERS_TO_A_DISK);
        return new StoreOptions(Math.min(writeBufferBytes, mostBytes), cacheBytes, reservedBytes, lockPageBytes);
    }

    /** How much a {@link BufferedStore} sorts at once. The fewer runs a write buffer takes, the cheaper each row. */
    public long runBytes() {
        return Math.min(writeBufferBytes / 8, MAX_RUN_BYTES);
    }

    /** What compactions may write at once. Only small ones may use the reserve, or each would make the disk full for a while. */
    public long compactionBytes(long freeBytes) {
        long smallBytes = Math.max(3 * writeBufferBytes, reservedBytes / 4);
        return Math.max(freeBytes - reservedBytes - 2 * writeBufferBytes, Math.min(smallBytes, freeBytes / 3 * 2));
    }
}
