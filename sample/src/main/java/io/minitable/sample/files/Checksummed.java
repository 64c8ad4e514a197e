package io.minitable.sample.files;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.minitable.core.SqlState;
import java.nio.file.Path;
import java.util.Arrays;

/** Bytes behind their CRC-32C. */
public final class Checksummed {
    private Checksummed() {}

    public static byte[] wrap(byte[] content) {
        return Bytes.concat(Hashing.crc32c().hashBytes(content).asBytes(), content);
    }

    /** The content of bytes that were read from a file, or XX001. */
    public static byte[] unwrap(byte[] stored, Path file) {
        byte[] content = Arrays.copyOfRange(stored, Math.min(Integer.BYTES, stored.length), stored.length);
        if (!Arrays.equals(stored, wrap(content))) {
            throw SqlState.DATA_CORRUPTED.error(file + " fails its checksum");
        }
        return content;
    }
}
