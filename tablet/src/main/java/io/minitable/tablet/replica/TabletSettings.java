package io.minitable.tablet.replica;

import com.sun.management.OperatingSystemMXBean;
import io.minitable.core.Settings;
import io.minitable.tablet.storage.StoreOptions;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The bounds and intervals that a tablet server reads as it starts. Each is described in {@code docs/settings.md}.
 */
public record TabletSettings(
        Duration tick,
        Duration shortestTick,
        Duration proposalInterval,
        long pendingWriteBytes,
        long lockBytes,
        int drainBytes,
        long mergeBytes,
        long tailTableBytes,
        Duration scrubInterval,
        StoreOptions store) {

    /** A merge's entry has up to this much of rows, of changes and of retry records, and must fit in one command. */
    static final long MAX_MERGE_BYTES = 4 << 20;

    /** A drain is applied in one go, on the loop. */
    private static final long MAX_DRAIN_BYTES = 1 << 20;

    public static TabletSettings read(Settings settings) {
        long reservedBytes = settings.orZero().bytes("tablet.reserved_disk_bytes", 512L << 20);
        long lockBytes =
                settings.bytes("tablet.lock_bytes", Runtime.getRuntime().maxMemory() / 4);
        return new TabletSettings(
                settings.duration("tablet.tick", Duration.ofMillis(50)),
                settings.duration("tablet.shortest_tick", Duration.ofMillis(10)),
                settings.orZero().duration("tablet.proposal_interval", Duration.ofMillis(2)),
                settings.bytes("tablet.pending_write_bytes", 32L << 20),
                lockBytes,
                (int) Math.min(settings.bytes("tablet.drain_bytes", MAX_DRAIN_BYTES), MAX_DRAIN_BYTES),
                Math.min(settings.bytes("tablet.merge_bytes", MAX_MERGE_BYTES), MAX_MERGE_BYTES),
                settings.bytes("tablet.tail_table_bytes", 256L << 20),
                settings.duration("tablet.scrub_interval", Duration.ofSeconds(30)),
                new StoreOptions(
                        settings.bytes("tablet.write_buffer_bytes", defaultWriteBufferBytes()),
                        settings.bytes("tablet.cache_bytes", defaultCacheBytes()),
                        reservedBytes,
                        lockBytes / 2));
    }

    public long reservedDiskBytes() {
        return store.reservedBytes();
    }

    /** The most is about what the filters and indexes of a full server take. Rows are left to the page cache. */
    private static long defaultCacheBytes() {
        return Math.clamp(memoryBytes() / 20, StoreOptions.DEFAULT.cacheBytes(), 400L << 20);
    }

    /** Twice the buffer saves a third of the writes to a full server's disk. More would need too much room for merges. */
    private static long defaultWriteBufferBytes() {
        return Math.clamp(memoryBytes() / 56, StoreOptions.DEFAULT.writeBufferBytes(), 128L << 20);
    }

    private static long memoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
