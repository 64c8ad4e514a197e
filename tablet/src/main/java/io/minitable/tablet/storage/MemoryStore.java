package io.minitable.tablet.storage;

import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The store's twin for tests and the simulator. It is for one thread, and for small data. */
public final class MemoryStore implements Store {
    private Contents current;
    private Contents flushed;
    private boolean corrupt;
    private boolean unreadable;
    private boolean backlogged;
    private long rowReads;
    private Runnable beforeRead = () -> {};
    private long freeBytes = Long.MAX_VALUE;
    private long changeBytes;

    public MemoryStore() {
        this(new Contents());
    }

    private MemoryStore(Contents contents) {
        current = contents;
        flushed = contents.share();
    }

    /** What a restart would find if the power failed now. Also serves as a copy of the disk. */
    public MemoryStore afterCrash() {
        MemoryStore copy = new MemoryStore(flushed.share());
        copy.corrupt = corrupt;
        return copy;
    }

    /** Makes every read of rows fail its checksum until the store is reset. */
    public void corrupt() {
        corrupt = true;
    }

    /** How many single rows were looked up. */
    public long rowReads() {
        return rowReads;
    }

    /** Runs the check before each read that could wait for a real disk. */
    public void beforeEachRead(Runnable check) {
        beforeRead = check;
    }

    public void setUnreadable(boolean unreadable) {
        this.unreadable = unreadable;
    }

    public void setBacklogged(boolean backlogged) {
        this.backlogged = backlogged;
    }

    public void setFreeBytes(long freeBytes) {
        this.freeBytes = freeBytes;
    }

    /** What the files of its change log are said to take. */
    public void setChangeBytes(long bytes) {
        changeBytes = bytes;
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
        verify(space);
        beforeRead.run();
        rowReads += space == Space.ROWS ? 1 : 0;
        return current.get(space, key);
    }

    @Override
    public StoreCursor cursor(Span span) {
        verify(span.space());
        beforeRead.run();
        return current.cursor(span);
    }

    private void verify(Space space) {
        if (corrupt && space == Space.ROWS) {
            throw new StoreException(StoreException.Kind.CORRUPT, "checksum mismatch", null);
        }
    }

    @Override
    public void write(Consumer<Batch> edits) {
        RecordedBatch batch = new RecordedBatch();
        edits.accept(batch);
        if (current.shared) {
            current = current.copy();
        }
        batch.replay(current);
    }

    @Override
    public RowFile newRowFile(Span span) {
        RecordedBatch rows = new RecordedBatch();
        return new RowFile() {
            @Override
            public void add(byte[] key, byte[] value) {
                rows.put(Space.ROWS, key, value);
            }

            @Override
            public void seal() {
                requireRoom();
            }

            @Override
            public void ingest() {
                write(rows::replay);
                flushed = flushed.copy();
                rows.replay(flushed);
            }

            @Override
            public void discard() {
                // The rows are only in this object.
            }
        };
    }

    @Override
    public StoreSnapshot snapshot() {
        return current.share();
    }

    @Override
    public void flush() {
        requireRoom();
        flushed = current.share();
    }

    private void requireRoom() {
        if (!acceptsWrites()) {
            throw new StoreException(StoreException.Kind.DISK_FULL, "no space left", null);
        }
    }

    @Override
    public long approximateBytes(Span span) {
        beforeRead.run();
        return current.entries(span).entrySet().stream()
                .mapToLong(entry -> entry.getKey().length + entry.getValue().length)
                .sum();
    }

    @Override
    public void reclaim(Span span) {
        // Deleted entries take no space here.
    }

    @Override
    public Compaction compact() {
        return Compaction.NONE_FITS;
    }

    @Override
    public long probe() {
        return 0;
    }

    @Override
    public void scrub() {
        verify(Space.ROWS);
    }

    @Override
    public Duration scrubAge() {
        return Duration.ZERO;
    }

    @Override
    public StoreHealth health() {
        return new StoreHealth(
                backlogged ? StoreHealth.Backlog.HIGH : StoreHealth.Backlog.NONE,
                "nothing",
                false,
                false,
                0,
                changeBytes,
                0,
                0,
                freeBytes);
    }

    @Override
    public boolean isCorrupt() {
        return corrupt;
    }

    @Override
    public boolean isUnreadable() {
        return unreadable;
    }

    @Override
    public boolean acceptsWrites() {
        return freeBytes > 0;
    }

    @Override
    public void reset() {
        current = new Contents();
        corrupt = false;
        flush();
    }

    @Override
    public void close() {}

    /** Copied on the first write after it was shared. */
    private static final class Contents implements StoreSnapshot, Batch {
        private final Map<Space, TreeMap<byte[], byte[]>> spaces = new EnumMap<>(Space.class);
        private boolean shared;

        Contents share() {
            shared = true;
            return this;
        }

        Contents copy() {
            Contents copy = new Contents();
            spaces.forEach((space, entries) -> copy.spaces.put(space, new TreeMap<>(entries)));
            return copy;
        }

        NavigableMap<byte[], byte[]> entries(Space space) {
            return spaces.computeIfAbsent(space, _ -> new TreeMap<>(Arrays::compareUnsigned));
        }

        NavigableMap<byte[], byte[]> entries(Span span) {
            return entries(span.space()).subMap(span.start(), true, span.end(), false);
        }

        @Override
        public byte @Nullable [] get(Space space, byte[] key) {
            return entries(space).get(key);
        }

        @Override
        public StoreCursor cursor(Span span) {
            return new Cursor(entries(span));
        }

        @Override
        public void put(Space space, byte[] key, byte[] value) {
            entries(space).put(key, value);
        }

        @Override
        public void delete(Space space, byte[] key) {
            entries(space).remove(key);
        }

        @Override
        public void delete(Span span) {
            entries(span).clear();
        }

        @Override
        public void close() {}
    }

    private static final class Cursor implements StoreCursor {
        private final NavigableMap<byte[], byte[]> entries;
        private Map.@Nullable Entry<byte[], byte[]> entry;

        Cursor(NavigableMap<byte[], byte[]> entries) {
            this.entries = entries;
            entry = entries.firstEntry();
        }

        @Override
        public boolean valid() {
            return entry != null;
        }

        @Override
        public byte[] key() {
            return Objects.requireNonNull(entry).getKey();
        }

        @Override
        public byte[] value() {
            return Objects.requireNonNull(entry).getValue();
        }

        @Override
        public void next() {
            entry = entries.higherEntry(key());
        }

        @Override
        public void seek(byte[] key) {
            entry = entries.ceilingEntry(key);
        }

        @Override
        public void close() {}
    }
}
