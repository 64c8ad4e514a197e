package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import java.util.List;
import java.util.Optional;

/** The files of a sample server's shards: for each a store, and a record of its history. Every call blocks. */
public interface ShardFiles {
    /** The ids of the shards that have files here. */
    List<Long> shards();

    /**
     * What {@link #saveHistory} last wrote.
     *
     * @throws io.minitable.core.MinitableException with XX001 if it is damaged
     */
    Optional<ByteString> history(long shardId);

    /** Replaces the record, atomically and durably. */
    void saveHistory(long shardId, ByteString record);

    /**
     * Durably moves a closed store to where an operator finds it, and leaves its record. Does nothing if there is no
     * store. A damaged one may take the place of an earlier damaged one.
     *
     * @param note one line for the operator
     */
    void setAside(long shardId, Defect defect, String note);

    /** Frees a closed shard's store and record, whatever state they are in. Does nothing if there are none. */
    void delete(long shardId);
}
