package io.minitable.tablet.backup;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;

/** The places where this node's operator lets backups be. Any thread may use it. */
final class Locations {
    private static final String FORMS = "an absolute folder or s3://bucket/prefix, without \"..\"";
    private static final Path MOUNTS = Path.of("/proc/self/mounts");

    /** Each heartbeat carries them. */
    private static final int MAX_MOUNTS = 32;

    private final List<Path> folders = new ArrayList<>();
    private final List<S3Path> prefixes = new ArrayList<>();
    private final Supplier<S3Client> s3;

    Locations(Settings settings) {
        for (String root :
                Splitter.on(',').trimResults().omitEmptyStrings().split(settings.text("backup.locations", ""))) {
            S3Path.parse(root)
                    .ifPresentOrElse(
                            prefixes::add,
                            () -> folders.add(folder(root)
                                    .orElseThrow(() -> SqlState.CONFIGURATION_ERROR.error(
                                            "each of backup.locations must be " + FORMS))));
        }
        S3Settings s3Settings = S3Settings.read(settings);
        s3 = Suppliers.memoize(() -> S3Clients.create(s3Settings));
    }

    /** Fails with 42501 unless the location is allowed. One that is malformed is not quoted, as it may hold a password. */
    Archive open(String location) {
        return prefix(location)
                .<Archive>map(prefix -> new S3Archive(s3.get(), prefix, S3Archive.TIME_A_MEGABYTE))
                .orElseGet(() -> openFolder(location));
    }

    /** The one spelling of an allowed location: {@code /mnt/backups/monday} for {@code /mnt//backups/link-to-monday/}. */
    String canonical(String location) {
        return prefix(location)
                .map(prefix -> CharMatcher.is('/').trimTrailingFrom(prefix.url("")))
                .orElseGet(() -> openFolder(location).canonical().toString());
    }

    boolean hasFolders() {
        return !folders.isEmpty();
    }

    /** What is mounted at each allowed folder, and below it. */
    Map<String, String> disks() {
        return disksAt(Stream.concat(
                folders.stream(),
                folders.stream().flatMap(root -> mountsIn(root).stream()).limit(MAX_MOUNTS)));
    }

    /** What is mounted at the location, and at each allowed folder on the way to it. */
    Map<String, String> disksAbove(String location) {
        return disksAt(folder(location).stream()
                .flatMap(path -> Stream.iterate(path, Objects::nonNull, Path::getParent))
                .filter(above -> folders.stream().anyMatch(above::startsWith)));
    }

    /** Spelled with the root as it is set. None if there is no such folder, or the system keeps no such list. */
    private static List<Path> mountsIn(Path root) {
        try {
            Path top = root.toRealPath();
            return new String(Files.readAllBytes(MOUNTS), StandardCharsets.UTF_8)
                    .lines()
                    .flatMap(line ->
                            folder(Splitter.on(' ').splitToList(line).get(1).translateEscapes()).stream())
                    .filter(mount -> mount.startsWith(top))
                    .map(mount -> root.resolve(top.relativize(mount)))
                    .toList();
        } catch (IOException missing) {
            return List.of();
        }
    }

    private static Map<String, String> disksAt(Stream<Path> roots) {
        return roots.distinct().collect(Collectors.toMap(Path::toString, Locations::diskAt));
    }

    /** Such as {@code nas:/backups (nfs4), inode 2}, which is the same on each machine that mounts it. Empty if there is no folder. */
    private static String diskAt(Path root) {
        try {
            FileStore store = Files.getFileStore(root);
            return "%s (%s), inode %s".formatted(store.name(), store.type(), Files.getAttribute(root, "unix:ino"));
        } catch (IOException missing) {
            return "";
        }
    }

    /** Empty unless the location has the form of one. */
    private Optional<S3Path> prefix(String location) {
        Optional<S3Path> prefix = S3Path.parse(location);
        if (prefix.isPresent() && prefixes.stream().noneMatch(prefix.get()::isUnder)) {
            throw notAllowed(location);
        }
        return prefix;
    }

    private FolderArchive openFolder(String location) {
        return new FolderArchive(
                folder(location)
                        .orElseThrow(
                                () -> SqlState.INVALID_PARAMETER_VALUE.error("a backup's location must be " + FORMS)),
                folders);
    }

    private static Optional<Path> folder(String text) {
        try {
            return Optional.of(Path.of(text))
                    .filter(path -> path.isAbsolute() && !(text + "/").contains("/../"))
                    .map(Path::normalize);
        } catch (InvalidPathException malformed) {
            return Optional.empty();
        }
    }

    static MinitableException notAllowed(String location) {
        return SqlState.INSUFFICIENT_PRIVILEGE.error(
                "\"" + location + "\" is not under backup.locations",
                "That setting of the tablet servers lists the folders and S3 prefixes that backups may use.");
    }
}
