package io.minitable.replication.disk;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * A folder of files. Calls block, so they belong on workers. A failure
 * is an {@link java.io.UncheckedIOException}.
 */
public interface Disk extends AutoCloseable {
    /** The files' names, sorted. */
    List<String> list();

    /** A file's length in bytes. */
    long size(String name);

    /** Reads exactly {@code length} bytes. */
    ByteBuffer read(String name, long offset, int length);

    /** Some bytes of a file. */
    record Extent(long offset, int length) {}

    /** Reads several extents of one file. */
    default List<ByteBuffer> read(String name, List<Extent> extents) {
        return extents.stream()
                .map(extent -> read(name, extent.offset, extent.length))
                .toList();
    }

    /** Gives an error that may pass a second to do so. */
    void pauseAfterFailure();

    /** Writes within a file or at its end, creating it if need be. A crash before {@link #sync} may keep any part. */
    void write(String name, long offset, ByteBuffer bytes);

    /** Makes a file and its content durable. */
    void sync(String name);

    /** Shortens a file, durably. */
    void truncate(String name, long size);

    /** Gives a file a whole new content, atomically and durably. */
    void replace(String name, ByteBuffer bytes);

    /** Renames a file, atomically and durably. */
    void rename(String from, String to);

    /** Deletes a file, durably, if it exists. */
    void delete(String name);

    /** Keeps bytes and a note on them for the operator, durably and apart from the files. Says whether the name is new. */
    boolean putAside(String name, ByteBuffer bytes, String note);

    /** The same for a whole file, which leaves the folder without being read. It replaces what has that name. */
    void moveAside(String name, String note);

    /** Of what is aside under a name with this ending, deletes all but so many, from the first name on. */
    void pruneAside(String ending, int kept);

    /** Leaves a bookmark in the machine's memory, if it has a place for one. It is no part of the folder or its copies. */
    void setBookmark(Bookmark bookmark);

    /** The last bookmark. It outlives a process that is killed, but not the machine's power. */
    Optional<Bookmark> bookmark();

    /** Leaves the last bookmark again if something has removed it. Says whether there is one. */
    boolean keepBookmark();

    /** Frees the bookmark's memory, once the log has ended. */
    void removeBookmark();

    /** A number for the name of a file, which nobody can guess who cannot list the folder. */
    long newSecret();

    /** The space that is left. */
    long freeBytes();

    @Override
    void close();
}
