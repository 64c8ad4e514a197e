package io.minitable.sample.store;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.Message;
import io.minitable.sample.files.Checksummed;
import java.nio.file.Path;

/** A message as the store's files have it: compressed, behind a checksum. */
final class Packed {
    private Packed() {}

    static byte[] pack(Message message) {
        return Checksummed.wrap(Zstd.compress(message.toByteArray(), 1));
    }

    static byte[] unpack(byte[] stored, Path file) {
        return Zstd.decompress(Checksummed.unwrap(stored, file));
    }
}
