package io.minitable.sample.replica;

import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * The rows of one shard replica. For each band there is a base, in which every key range is as of its own floor, and the
 * changes since. The rows at timestamp W are the base plus the changes with {@code floor < timestamp <= W}. Changes at or
 * below their range's floor count for nothing, whenever they were appended.
 *
 * <p>Only a {@link #checkpoint} makes anything durable. The store opens as it was when the last one began.
 *
 * <p>Methods that say so never block, and are called on the loop. The others are called on a worker, one at a time;
 * appends and reads go on beside them. After one of those has thrown, the store is closed and never used again.
 */
public interface ShardStore extends AutoCloseable {
    /** All the rows of some keys, in order, as of a timestamp. */
    record Snapshot(KeyRange keys, long at, List<StoredRow> rows) {}

    /** The store as it was at one moment, until it is saved. */
    interface Checkpoint extends AutoCloseable {
        /** Makes it durable, atomically. If this fails with 53100, the store is still sound. */
        void save();

        /** The saved rows, floors and frontiers of some keys. The store is still sound if this fails. */
        StoreExport export(KeyRange keys);

        @Override
        void close();
    }

    /** The floors of each band, by band id. A range without a floor has no rows. */
    SortedMap<Long, KeyRangeMap<Long>> floors();

    /** The frontiers of each band in the checkpoint that the store was opened from. */
    SortedMap<Long, KeyRangeMap<Long>> savedFrontiers();

    /** Adds the columns that the store lacks. Called before any row that has them arrives. */
    void setSchema(TableSchema schema);

    /** Adds an empty band. Does nothing if it is there. */
    void addBand(long bandId, HashBand hashes);

    /** Drops a band with its floors and changes, and frees their space. It may be added anew. */
    void dropBand(long bandId);

    /**
     * Records changes, each exactly once, to ranges that have a floor and are not being replaced. Any
     * read or fold that starts afterwards sees them. A key's changes come in order of time. It never blocks.
     */
    void append(long bandId, List<RowChange> changes);

    /** Whether appends are piling up, so that the caller should hold back. It never blocks. */
    boolean backlogged();

    /**
     * Makes each snapshot's rows the base of its keys, with its timestamp as their floor. The
     * snapshots share no key, and every change appended to their keys so far is below their timestamps.
     */
    void replace(long bandId, List<Snapshot> snapshots);

    default void replace(long bandId, KeyRange keys, long at, List<StoredRow> rows) {
        replace(bandId, List.of(new Snapshot(keys, at, rows)));
    }

    /**
     * Moves the changes up to {@code cut} into the base, and raises every floor
     * below {@code cut} to it. No read is pinned below {@code cut}, and reads that are running keep
     * their answers.
     */
    void fold(long bandId, long cut);

    /**
     * Begins a checkpoint of these bands, which have exactly the changes up to these frontiers. It never blocks, and
     * later appends are no part of it. It must be closed before anything else is written.
     */
    Checkpoint checkpoint(Map<Long, KeyRangeMap<Long>> frontiers);

    /** The work since the last checkpoint began, as a number of changes. It never blocks. */
    long unsavedRows();

    /**
     * Gives the rows of {@code keys} at {@code at} in any order, for an audit. It blocks, and is a
     * read: the caller has pinned {@code at}. A row that the base and changes hold twice is given twice.
     */
    void scan(long bandId, KeyRange keys, long at, Consumer<StoredRow> rows);

    /** About how many rows these bands hold. It never blocks. */
    long rowCount(List<Long> bandIds);

    /** Whether a read or a background task has found the store damaged. It never blocks. */
    boolean damaged();

    /** Asks the running reads to stop. */
    @Override
    void close();
}
