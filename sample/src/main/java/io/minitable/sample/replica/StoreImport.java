package io.minitable.sample.replica;

import com.google.protobuf.ByteString;
import io.minitable.protocol.ExportedFile;

/** A copy of a {@link StoreExport} in the making. Every call blocks. A crash before it is installed leaves nothing. */
public interface StoreImport extends AutoCloseable {
    /** Adds the next piece to a file. Different files may be written at once. */
    void append(ExportedFile file, ByteString piece);

    /** Checks all the files, and then durably makes them the store of the shard, which is closed and has no rows. */
    void install();

    /** Deletes what has not been installed. */
    @Override
    void close();
}
