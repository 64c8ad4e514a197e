package io.minitable.replication.disk;

import io.minitable.core.SystemError;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole file, with zeros for the few pages that cannot be read. Its checksums then fail, so a bad sector is repaired like other
 * damage. But those pages may read again, so their zeros are never a reason to cut or delete the file.
 */
public record ReadableContent(ByteBuffer bytes, UnreadPages unread) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReadableContent.class);
    private static final int PAGE_BYTES = UnreadPages.PAGE_BYTES;
    private static final int RETRIES = 5;

    /** With more, it is the disk that fails, and it may come back with nothing lost. */
    private static final int MAX_BAD_PAGES = 64;

    /** Gives pages that fail some seconds to come back. */
    public static ReadableContent of(Disk disk, String name) {
        return read(disk, name, RETRIES);
    }

    /** For a file that is known to fail. */
    public static ReadableContent withoutWaiting(Disk disk, String name) {
        return read(disk, name, 0);
    }

    private static ReadableContent read(Disk disk, String name, int retries) {
        int size = Math.toIntExact(disk.size(name));
        NavigableMap<Integer, UncheckedIOException> failures = new TreeMap<>();
        try {
            return new ReadableContent(disk.read(name, 0, size), new UnreadPages(disk, name, failures));
        } catch (UncheckedIOException failure) {
            LOGGER.error("{} cannot be read in one piece: {}", name, failure.getMessage());
        }
        ByteBuffer bytes = ByteBuffer.allocate(size);
        for (int offset = 0; offset < size; offset += PAGE_BYTES) {
            readPage(disk, name, bytes, offset, failures);
        }
        for (int retry = 0; retry < retries && !failures.isEmpty(); retry++) {
            disk.pauseAfterFailure();
            List.copyOf(failures.keySet()).forEach(offset -> readPage(disk, name, bytes, offset, failures));
        }
        return new ReadableContent(bytes, new UnreadPages(disk, name, failures));
    }

    private static void readPage(
            Disk disk,
            String name,
            ByteBuffer bytes,
            int offset,
            NavigableMap<Integer, UncheckedIOException> failures) {
        int length = Math.min(PAGE_BYTES, bytes.limit() - offset);
        try {
            bytes.put(offset, disk.read(name, offset, length), 0, length);
            failures.remove(offset);
        } catch (UncheckedIOException failure) {
            failures.put(offset, failure);
            if (failures.size() > MAX_BAD_PAGES || SystemError.DENIED.caused(failure)) {
                throw failure;
            }
        }
    }
}
