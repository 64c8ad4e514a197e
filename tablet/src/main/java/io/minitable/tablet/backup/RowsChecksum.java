package io.minitable.tablet.backup;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Sums up a range's rows. It is taken from the tablet, so it also shows that merging the layers gives those rows back. */
final class RowsChecksum {
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer timestamp = ByteBuffer.allocate(Long.BYTES);
    private long rows;

    void add(byte[] key, byte[] value, long commitTimestamp) {
        crc.update(key);
        crc.update(value);
        crc.update(timestamp.putLong(0, commitTimestamp).array());
        rows++;
    }

    long rows() {
        return rows;
    }

    int value() {
        return (int) crc.getValue();
    }
}
