package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.util.List;
import java.util.Optional;

/** The files at one location. A name is relative to it, with at most one folder. Every method blocks. */
interface Archive {
    boolean exists(String name);

    /** The file, or as much of its start as the limit allows. */
    Optional<ByteString> read(String name, int maxBytes);

    /** Makes the file durably, whole or not at all, and verifies what was stored. Returns false, and changes nothing, if the name is taken. */
    boolean create(String name, ByteString content);

    /** Deletes the file, if it exists, durably. False if an attempt was given up, which may still reach the store. */
    boolean delete(String name);

    /** The names of the files in a small folder, without the folder's. None if it does not exist. */
    List<String> list(String folder);

    /** The names of the folders that are directly in the location. None if it does not exist. */
    List<String> folders();

    /** Removes a folder, or with no name the location itself, if nothing is in it. */
    default void removeIfEmpty(String folder) {}

    /** Whether the location is there as a place for backups. A bucket has a folder only while something is under it. */
    default boolean isPresent() {
        return !folders().isEmpty();
    }

    /** Whether the location is, or would lie under, a folder with no file at any depth: all that can be seen of a share that is not mounted. */
    default boolean mayBeUnmounted() {
        return false;
    }

    /** Has to come before the folder's first file. */
    void createFolder(String name);

    /** Deletes the folder, if it exists, with its files. */
    void deleteFolder(String name);

    static MinitableException altered(String file) {
        return SqlState.IO_ERROR.error(
                "\"" + file + "\" was stored with other bytes than were written",
                "Suspect that storage, or the network to it, and take the backup again.");
    }
}
