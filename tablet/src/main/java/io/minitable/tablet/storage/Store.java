package io.minitable.tablet.storage;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered store with atomic batches. One thread writes; any may read. Failures are thrown as
 * {@link StoreException}. Its own gets and cursors wait for a read error to pass, and those of its snapshots do not.
 */
public interface Store extends StoreReader, AutoCloseable {
    /** Applies all of the edits, or none if {@code edits} throws. Reads inside it do not see them. */
    void write(Consumer<Batch> edits);

    /** Begins a file for rows of this span, which nothing else may write until the file is ingested. It blocks. */
    RowFile newRowFile(Span span);

    StoreSnapshot snapshot();

    /** Where its tablets keep their locked keys. */
    default LockPages lockPages() {
        return LockPages.onHeap();
    }

    /** What a get would give: null if there is no such entry. */
    @SuppressWarnings("ArrayRecordComponent") // A copy, for the reader to keep.
    record Found(byte @Nullable [] value) {}

    /** A get that reads no file, and so waits for no disk. Empty if that is not enough to tell, or if anything fails. */
    default Optional<Found> getFromMemory(Space space, byte[] key) {
        return Optional.empty();
    }

    /** Blocks until every batch written before the call would survive a crash. */
    void flush();

    /** About how much the span takes, on disk and in memory. */
    long approximateBytes(Span span);

    /** Blocks until the space of what was deleted in the span is free. If it throws, a later call may do more. */
    void reclaim(Span span);

    /** What came of {@link #compact}. */
    enum Compaction {
        DONE,
        /** Its own are under way, or fit. */
        LEFT_TO_THE_STORE,
        /** None is needed, or none fits, and no write waits for one. */
        NONE_FITS,
        /** Writes wait for one, and there is no room for it. */
        CANNOT_CATCH_UP
    }

    /**
     * Blocks for one compaction that fits on the disk, if that is full or the store's own are behind for lack of room. Call it
     * again until none fits, since the store's own may wait until then.
     */
    Compaction compact();

    /** Blocks while it reads a little of its files in turn, and any that was unreadable. Returns what the files take, with those that are being written. */
    long probe();

    /** Blocks while it reads the next file in turn, and throws if a checksum is wrong. */
    void scrub();

    /** For how long {@link #scrub} has been on its present pass over the files. Any thread may ask. */
    Duration scrubAge();

    StoreHealth health();

    /** Whether a file has failed its checksum or has stayed unreadable, in a read or in the background. */
    boolean isCorrupt();

    /** Whether a read has failed, and {@link #probe} has not been able to read its file since. */
    boolean isUnreadable();

    /** False after a flush has run out of space, until the store has made up for it. For the thread that writes. */
    boolean acceptsWrites();

    /** Whether a read error has stopped it for good, and has passed. Only a new start lets it take writes again. */
    default boolean needsRestart() {
        return false;
    }

    /** Sets the contents aside and starts empty. Snapshots and cursors that are open fail from now on. */
    void reset();

    /** Opens, for reading, those that were set aside, the latest first. Every read fails in one that cannot be opened. It blocks. */
    default List<DamagedStore> openSetAside() {
        return List.of();
    }

    @Override
    void close();
}
