package io.minitable.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder's bookmark, in a file system that lives in memory, where no backup or snapshot of a disk can put it back.
 * Other users can write there too, so only a file of the folder's owner is believed, and none is written but a new one.
 *
 * <p>The file holds the time of its writing, which gives away a copy that was put back: the file system knows better.
 *
 * <p>A kill leaves the file behind. It names its folder, so that any later node can remove it once that folder is gone.
 * A bookmark that is missing only makes replicas wait.
 */
final class BookmarkFile {
    static final Path MEMORY = Path.of("/dev/shm");

    private static final Logger LOGGER = LoggerFactory.getLogger(BookmarkFile.class);
    private static final String PREFIX = "minitable-";
    private static final int BOOKMARK_BYTES = 2 * Long.BYTES;
    private static final int MAX_PATH_BYTES = 4096;
    private static final long MAX_WRITE_MILLIS = 100;

    /** Containers may share the memory but not their folders, so a file that was written lately is never an orphan. */
    private static final Duration ORPHAN_AGE = Duration.ofMinutes(10);

    private final Path memory;
    private final Path folder;
    private final Path file;
    private @Nullable FileChannel channel;
    private @Nullable Bookmark last;
    private boolean begun;

    BookmarkFile(Path memory, Path folder) {
        this.memory = memory;
        this.folder = folder.normalize();
        this.file = memory.resolve(PREFIX + UUID.nameUUIDFromBytes(folderName()));
    }

    Optional<Bookmark> read() throws IOException {
        Optional<ByteBuffer> content = contentOf(file);
        if (content.isEmpty()) {
            return Optional.empty();
        }
        ByteBuffer bytes = content.get();
        long changedMillis = ((FileTime) Files.getAttribute(file, "unix:ctime")).toMillis();
        long writtenMillis = bytes.getLong(bytes.limit() - Long.BYTES);
        return Math.abs(changedMillis - writtenMillis) > MAX_WRITE_MILLIS
                ? Optional.empty()
                : Optional.of(new Bookmark(bytes.getLong(), bytes.getLong()));
    }

    /** Only the first write may fail quietly. A later failure would leave a bookmark that is behind the log. */
    synchronized void write(Bookmark bookmark) throws IOException {
        last = bookmark;
        if (!begun) {
            begun = true;
            begin(bookmark);
        } else if (channel != null) {
            channel.write(content(bookmark), 0);
        }
    }

    /** Makes the file again if it was removed, as systemd's {@code RemoveIPC} does. Says whether there is one. */
    synchronized boolean keep() throws IOException {
        if (channel != null && last != null && Files.notExists(file, NOFOLLOW_LINKS)) {
            LOGGER.warn("Something has removed {}, which is made again", file);
            delete();
            begin(last);
        }
        return channel != null;
    }

    private ByteBuffer content(Bookmark bookmark) {
        byte[] name = folderName();
        return ByteBuffer.allocate(BOOKMARK_BYTES + name.length + Long.BYTES)
                .putLong(bookmark.run())
                .putLong(bookmark.position())
                .put(name)
                .putLong(System.currentTimeMillis())
                .flip();
    }

    synchronized void delete() throws IOException {
        begun = true;
        if (channel != null) {
            channel.close();
            channel = null;
            Files.deleteIfExists(file);
        }
    }

    private void begin(Bookmark bookmark) throws IOException {
        try {
            Files.deleteIfExists(file);
            channel = FileChannel.open(
                    file,
                    Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            channel.write(content(bookmark));
            removeOrphans();
        } catch (IOException | UnsupportedOperationException refused) {
            LOGGER.info("Cannot write {}, so a kill will count as a loss of power: {}", file, refused.toString());
            delete();
        }
    }

    private void removeOrphans() throws IOException {
        try (DirectoryStream<Path> others = Files.newDirectoryStream(memory, PREFIX + "*")) {
            others.forEach(this::removeIfOrphan);
        }
    }

    private void removeIfOrphan(Path other) {
        try {
            boolean folderIsGone = contentOf(other)
                    .map(bytes -> Path.of(
                            UTF_8.decode(bytes.limit(bytes.limit() - Long.BYTES).position(BOOKMARK_BYTES))
                                    .toString()))
                    .filter(Files::notExists)
                    .isPresent();
            if (folderIsGone
                    && Files.getLastModifiedTime(other)
                            .toInstant()
                            .isBefore(
                                    Files.getLastModifiedTime(file).toInstant().minus(ORPHAN_AGE))) {
                Files.delete(other);
            }
        } catch (IOException | InvalidPathException failure) {
            LOGGER.debug("Leaving {}, which another node may have removed first: {}", other, failure.toString());
        }
    }

    private Optional<ByteBuffer> contentOf(Path candidate) throws IOException {
        if (!Files.isRegularFile(candidate, NOFOLLOW_LINKS)
                || !Files.isReadable(candidate)
                || !Files.getOwner(candidate, NOFOLLOW_LINKS).equals(Files.getOwner(folder))
                || Files.size(candidate) > BOOKMARK_BYTES + MAX_PATH_BYTES) {
            return Optional.empty();
        }
        return Optional.of(ByteBuffer.wrap(Files.readAllBytes(candidate)))
                .filter(bytes -> bytes.remaining() > BOOKMARK_BYTES + Long.BYTES);
    }

    private byte[] folderName() {
        return folder.toString().getBytes(UTF_8);
    }
}
