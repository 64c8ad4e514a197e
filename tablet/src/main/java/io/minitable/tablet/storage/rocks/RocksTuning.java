package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.StoreHealth;
import io.minitable.tablet.storage.StoreOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionPriority;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;

/** RocksDB's options, and the owner of the native objects that hold them. */
final class RocksTuning implements AutoCloseable {
    /** Left to RocksDB, it would rise with the library, and a node could not go back to its last release. */
    private static final int FILE_FORMAT = 7;

    /** Files go to the disk in steps of this size as they are written. */
    static final int SYNC_BYTES = 1 << 20;

    static final int BLOCK_BYTES = 8 << 10;

    private static final int LEVEL0_FILES = 24;
    private static final int BACKLOGGED_LEVEL0_FILES = 2 * LEVEL0_FILES;
    private static final int BACKLOGGED_WRITE_BUFFERS = 2;
    private static final int FIRST_LEVEL_BUFFERS = 32;
    private static final int STATE_LEVEL0_FILES = 4;

    /** A cut of the change log spans all of it, so each compaction of level 0 rewrites the whole log. */
    private static final int CHANGES_LEVEL0_FILES = 8;

    private final List<AbstractNativeReference> owned = new ArrayList<>();
    private final StoreOptions options;
    private final Cache cache;

    RocksTuning(StoreOptions options) {
        this.options = options;
        cache = own(new LRUCache(options.cacheBytes(), 4, false, 0.9));
    }

    /** Both levels of backlog come before the limits at which RocksDB would stall the thread that writes. */
    static StoreHealth.Backlog backlog(long buffers, int files, boolean behind) {
        if (buffers > BACKLOGGED_WRITE_BUFFERS || files >= 2 * BACKLOGGED_LEVEL0_FILES) {
            return StoreHealth.Backlog.FULL;
        }
        return buffers == BACKLOGGED_WRITE_BUFFERS || behind ? StoreHealth.Backlog.HIGH : StoreHealth.Backlog.NONE;
    }

    static boolean isCrowded(int level0Files) {
        return level0Files >= BACKLOGGED_LEVEL0_FILES;
    }

    /** The most that level 0 and the next take together. */
    static long maxCompactionBytes(StoreOptions options) {
        return (2 * BACKLOGGED_LEVEL0_FILES + FIRST_LEVEL_BUFFERS) * options.writeBufferBytes();
    }

    /**
     * How many bytes of rows may lie above the files that they will be merged into. RocksDB compacts level 0 first, so
     * without a bound a bulk load fills the levels between. The sum is about twice what those hold when nothing is due.
     */
    static long maxUnmergedBytes(StoreOptions options, long mergedBytes) {
        return 2 * LEVEL0_FILES * options.writeBufferBytes() + mergedBytes / 4;
    }

    DBOptions database() {
        return own(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(4)
                .setBytesPerSync(SYNC_BYTES)
                // Otherwise a compaction queues whole files at the disk, ahead of the next sync of the log.
                .setStrictBytesPerSync(true)
                .setMaxOpenFiles(4096)
                .setMaxManifestFileSize(16 << 20)
                .setAllowFAllocate(false)
                .setMaxLogFileSize(4 << 20)
                .setKeepLogFileNum(3);
    }

    /** The spaces are flushed together, so a smaller buffer for one would make small files for all. */
    ColumnFamilyOptions family(Space space) {
        ColumnFamilyOptions family = own(withoutSetters())
                // Each new file is read back, and its rows are compared with those that went into it.
                .setParanoidFileChecks(true)
                // The store's user flushes before this, when it is told that a flush is due.
                .setWriteBufferSize(options.writeBufferBytes() * 9 / 8)
                .setMaxWriteBufferNumber(BACKLOGGED_WRITE_BUFFERS + 3)
                .setLevel0SlowdownWritesTrigger(3 * BACKLOGGED_LEVEL0_FILES)
                .setLevel0StopWritesTrigger(4 * BACKLOGGED_LEVEL0_FILES)
                // A wide level 0 and a large first level halve the times that a row is rewritten.
                .setLevel0FileNumCompactionTrigger(LEVEL0_FILES)
                .setMaxBytesForLevelBase(FIRST_LEVEL_BUFFERS * options.writeBufferBytes())
                .setTargetFileSizeBase(options.writeBufferBytes())
                // The backlog holds writes for debt. RocksDB would stall the thread that also stores the ticks.
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setCompressionType(CompressionType.NO_COMPRESSION);
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setFormatVersion(FILE_FORMAT)
                .setBlockCache(cache)
                .setBlockSize(BLOCK_BYTES)
                // With shared prefixes the index is a third of the size, and so stays in the cache.
                .setIndexBlockRestartInterval(16)
                // A get probes a filter in each file of level 0, and finds its part sooner among few large ones.
                .setMetadataBlockSize(16 << 10)
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setCacheIndexAndFilterBlocks(true)
                .setIndexType(IndexType.kTwoLevelIndexSearch);
        if (space == Space.ROWS) {
            table.setFilterPolicy(own(new BloomFilter(10))).setPartitionFilters(true);
            family.setMemtablePrefixBloomSizeRatio(0.02).setMemtableWholeKeyFiltering(true);
            // Merging the keys in turn always takes the part that has gathered the most.
            family.setCompressionType(CompressionType.LZ4_COMPRESSION)
                    .setCompactionPriority(CompactionPriority.RoundRobin);
        } else {
            family.setLevel0FileNumCompactionTrigger(
                    space == Space.CHANGES ? CHANGES_LEVEL0_FILES : STATE_LEVEL0_FILES);
        }
        return family.setTableFormatConfig(table);
    }

    /** The options that the Java binding has no setters for. */
    private static ColumnFamilyOptions withoutSetters() {
        Properties options = new Properties();
        // A row is checked whenever it is read from the memtable, so a flipped bit is not flushed behind a valid
        // checksum.
        options.setProperty("memtable_protection_bytes_per_key", "4");
        // Each insert of a sorted run searches on from the one before.
        options.setProperty("memtable_insert_with_hint_prefix_extractor", "rocksdb.CappedPrefix.1");
        return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(options));
    }

    /** A change of an open family's block size. RocksDB takes it, but the Java binding's builder does not. */
    static MutableColumnFamilyOptions blocksOf(int bytes) {
        try {
            var named = MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class, String[].class);
            named.setAccessible(true);
            return named.newInstance(
                    new String[] {"block_based_table_factory"}, new String[] {"{block_size=" + bytes + ";}"});
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("RocksDB's binding has changed", e);
        }
    }

    <T extends AbstractNativeReference> T own(T object) {
        owned.add(object);
        return object;
    }

    @Override
    public void close() {
        owned.reversed().forEach(AbstractNativeReference::close);
    }
}
