package io.minitable.replication.disk;

import io.minitable.core.SystemError;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole file, with zeros for the few pages that cannot be read. Its checksums then fail, so a bad sector is damage like any
 * other.
 */
public record ReadableContent(ByteBuffer bytes, boolean isWhole) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadableContent.class);
    private static final int PAGE_BYTES = 4096;

    /** With more, it is the disk that fails, and it may come back with nothing lost. */
    private static final int MAX_BAD_PAGES = 64;

    public static ReadableContent of(Disk disk, String name) {
        int size = Math.toIntExact(disk.size(name));
        try {
            return new ReadableContent(disk.read(name, 0, size), true);
        } catch (UncheckedIOException failure) {
            LOGGER.error("{} cannot be read in one piece: {}", name, failure.getMessage());
            return byPages(disk, name, size);
        }
    }

    private static ReadableContent byPages(Disk disk, String name, int size) {
        ByteBuffer bytes = ByteBuffer.allocate(size);
        int badPages = 0;
        for (int offset = 0; offset < size; offset += PAGE_BYTES) {
            try {
                bytes.position(offset).put(disk.read(name, offset, Math.min(PAGE_BYTES, size - offset)));
            } catch (UncheckedIOException failure) {
                if (++badPages > MAX_BAD_PAGES || SystemError.DENIED.caused(failure)) {
                    throw failure;
                }
            }
        }
        return new ReadableContent(bytes.clear(), badPages == 0);
    }
}
