package io.minitable.tablet.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.minitable.protocol.StoredRow;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** A part's file: one Zstandard frame of rows in key order, each a message after its length. */
final class PartFormat {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int BUFFER_BYTES = 128 << 10;

    /** The commit timestamp of a tombstone, which hides the rows of its key in lower layers. */
    private static final long DELETED = -1;

    private PartFormat() {}

    static StoredRow tombstoneOf(StoredRow row) {
        return StoredRow.newBuilder()
                .setKey(row.getKey())
                .setCommitTimestamp(DELETED)
                .build();
    }

    static boolean isTombstone(StoredRow row) {
        return row.getCommitTimestamp() == DELETED;
    }

    static ByteString sha256(ByteString file) {
        Hasher hasher = Hashing.sha256().newHasher();
        file.asReadOnlyByteBufferList().forEach(hasher::putBytes);
        return ByteString.copyFrom(hasher.hash().asBytes());
    }

    /** The file is complete once this is closed. */
    static final class Writer implements Closeable {
        private final OutputStream compressor;
        private final CodedOutputStream rows;

        Writer(OutputStream file) throws IOException {
            compressor = new ZstdOutputStream(file, COMPRESSION_LEVEL);
            rows = CodedOutputStream.newInstance(compressor, BUFFER_BYTES);
        }

        void add(StoredRow row) throws IOException {
            rows.writeMessageNoTag(row);
        }

        @Override
        public void close() throws IOException {
            try (compressor) {
                rows.flush();
            }
        }
    }

    static final class Reader implements Closeable {
        private final InputStream decompressor;
        private final CodedInputStream rows;

        Reader(ByteString file) throws IOException {
            decompressor = new ZstdInputStream(file.newInput());
            rows = CodedInputStream.newInstance(decompressor, BUFFER_BYTES);
        }

        /** The next row, or null after the last. */
        @Nullable
        StoredRow next() throws IOException {
            return rows.isAtEnd()
                    ? null
                    : rows.readMessage(StoredRow.parser(), ExtensionRegistryLite.getEmptyRegistry());
        }

        @Override
        public void close() throws IOException {
            decompressor.close();
        }
    }
}
