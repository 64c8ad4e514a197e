package io.minitable.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder's bookmark, in a file system that lives in memory, where no backup or snapshot of a disk can put it back.
 * Other users can write there too, so only a file of the folder's owner is believed, and none is written but a new one.
 */
final class BookmarkFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(BookmarkFile.class);
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final int SIZE_BYTES = 2 * Long.BYTES;

    private final Path folder;
    private final Path file;
    private @Nullable FileChannel channel;
    private boolean begun;

    BookmarkFile(Path folder) {
        this.folder = folder;
        this.file = MEMORY.resolve("minitable-"
                + UUID.nameUUIDFromBytes(folder.normalize().toString().getBytes(UTF_8)));
    }

    Optional<Bookmark> read() throws IOException {
        if (!Files.isRegularFile(file, NOFOLLOW_LINKS)
                || !Files.isReadable(file)
                || !Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(folder))
                || Files.size(file) != SIZE_BYTES) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        return Optional.of(new Bookmark(bytes.getLong(), bytes.getLong()));
    }

    /** Only the first write may fail quietly. A later failure would leave a bookmark that is behind the log. */
    synchronized void write(Bookmark bookmark) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(SIZE_BYTES)
                .putLong(bookmark.run())
                .putLong(bookmark.position())
                .flip();
        if (!begun) {
            begun = true;
            begin(bytes);
        } else if (channel != null) {
            channel.write(bytes, 0);
        }
    }

    synchronized void delete() throws IOException {
        begun = true;
        if (channel != null) {
            channel.close();
            channel = null;
            Files.deleteIfExists(file);
        }
    }

    private void begin(ByteBuffer bytes) throws IOException {
        try {
            Files.deleteIfExists(file);
            channel = FileChannel.open(
                    file,
                    Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            channel.write(bytes, 0);
        } catch (IOException | UnsupportedOperationException refused) {
            LOGGER.info("Cannot write {}, so a kill will count as a loss of power: {}", file, refused.toString());
            delete();
        }
    }
}
