package io.minitable.node;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeRef;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** A node's data folder, locked for as long as this is open. It gives the node its identity. */
final class DataFolder implements AutoCloseable {
    /** Releases before 0.4 know no cluster version, and read only format 1. So such a folder is marked before a role opens it. */
    static final int FORMAT = 2;

    private static final String IDENTITY_FILE = "node.json";
    private static final String DRAFT_FILE = IDENTITY_FILE + DurableFiles.DRAFT_SUFFIX;
    private static final String LOCK_FILE = "lock";

    /** Made before the identity, and deleted once the replicas of the disk that this one may replace are rebuilt. */
    private static final String NEW_DISK_FILE = "new-disk";

    private static final Set<String> HARMLESS_FILES = Set.of(LOCK_FILE, DRAFT_FILE, NEW_DISK_FILE, "lost+found");
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path path;
    private final FileChannel lock;
    private final Identity identity;

    record Identity(int format, long id, String name, String address) {}

    private DataFolder(Path path, FileChannel lock, Identity identity) {
        this.path = path;
        this.lock = lock;
        this.identity = identity;
    }

    /** Opens the folder of the node with this name and address, making a new identity if the folder is empty. */
    static DataFolder open(Path path, String name, String address) throws IOException {
        if (!Files.isDirectory(path)) {
            // It will hold rows and password hashes.
            DurableFiles.createFolders(
                    Objects.requireNonNull(path.toAbsolutePath().getParent()));
            Files.createDirectory(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        if (!Files.exists(path.resolve(IDENTITY_FILE))) {
            requireEmpty(path);
        }
        FileChannel lock =
                FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw refusal(path, "is in use by another node", "Stop that node, or give this one its own folder.");
            }
            if (!Files.exists(path.resolve(IDENTITY_FILE))) {
                DurableFiles.syncEntryOf(Files.write(path.resolve(NEW_DISK_FILE), new byte[0]));
                writeIdentity(
                        path, new Identity(FORMAT, new SecureRandom().nextLong(1, Long.MAX_VALUE), name, address));
            }
            return new DataFolder(path, lock, readIdentity(path, name, address));
        } catch (JsonProcessingException damaged) {
            lock.close();
            throw refusal(
                    path,
                    "has a damaged " + IDENTITY_FILE,
                    "Start the node with an empty folder: it is then rebuilt from the others.");
        } catch (IOException | RuntimeException refused) {
            lock.close();
            throw refused;
        }
    }

    private static void requireEmpty(Path path) throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            if (!entries.allMatch(
                    entry -> HARMLESS_FILES.contains(entry.getFileName().toString()))) {
                throw refusal(path, "is not empty, and is not a Minitable data folder", "Name an empty folder.");
            }
        }
    }

    private static void writeIdentity(Path path, Identity identity) throws IOException {
        DurableFiles.replace(path.resolve(IDENTITY_FILE), JSON.writeValueAsBytes(identity));
        DurableFiles.syncEntryOf(path);
    }

    private static Identity readIdentity(Path path, String name, String address) throws IOException {
        JsonNode stored = JSON.readTree(path.resolve(IDENTITY_FILE).toFile());
        int format = stored.path("format").asInt();
        if (format < 1 || format > FORMAT) {
            throw refusal(
                    path,
                    "has format " + stored.path("format") + ", and this version of Minitable reads format " + FORMAT,
                    "Run the version that wrote it, or a later one.");
        }
        Identity identity = JSON.treeToValue(stored, Identity.class);
        if (!identity.name.equals(name) || !identity.address.equals(address)) {
            throw refusal(
                    path,
                    "belongs to node %s at %s, not %s at %s".formatted(identity.name, identity.address, name, address),
                    "Start it under its own name and address. To change them, add a new node and drain this one.");
        }
        return identity;
    }

    private static MinitableException refusal(Path path, String problem, String hint) {
        return SqlState.CONFIGURATION_ERROR.error("the folder " + path + " " + problem, hint);
    }

    NodeRef self() {
        return NodeRef.newBuilder()
                .setId(identity.id)
                .setName(identity.name)
                .setAddress(identity.address)
                .build();
    }

    /** Whether a release before 0.4 was the last to use it. */
    boolean hadFirstFormat() {
        return identity.format < FORMAT;
    }

    /** From then on, releases before 0.4 refuse it. */
    void markFormat() throws IOException {
        if (hadFirstFormat()) {
            writeIdentity(path, new Identity(FORMAT, identity.id, identity.name, identity.address));
        }
    }

    Path path() {
        return path;
    }

    /** Whether it began empty, in this process or an earlier one, and {@link #noteRebuilt} has not been called since. */
    boolean isNewDisk() {
        return Files.exists(path.resolve(NEW_DISK_FILE));
    }

    /** It needs no sync: a crash that undoes it only makes the next process ask again. */
    void noteRebuilt() throws IOException {
        Files.deleteIfExists(path.resolve(NEW_DISK_FILE));
    }

    /** The role's own folder inside this one. */
    Path of(RoleName role) throws IOException {
        Path folder = Files.createDirectories(path.resolve(role.toString()));
        DurableFiles.syncEntryOf(folder);
        return folder;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
