package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A folder that the tablet servers share. Only their user may read its files. */
final class FolderArchive implements Archive {
    private final Path folder;
    private final List<Path> allowed;

    private interface Action<T> {
        T on(Path path) throws IOException;
    }

    /** Fails with 42501 unless the folder, with its links followed, is under one of those allowed. */
    FolderArchive(Path folder, List<Path> allowed) {
        this.folder = folder;
        this.allowed = allowed;
        var _ = confined(folder);
    }

    private Path confined(Path path) {
        return withoutLinks(path)
                .filter(real -> allowed.stream()
                        .flatMap(root -> withoutLinks(root).stream())
                        .anyMatch(real::startsWith))
                .orElseThrow(() -> Locations.notAllowed(path.toString()));
    }

    /** The folder with no link below its allowed root. The root stays as it is set, since each server may mount it elsewhere. */
    Path canonical() {
        Path real = confined(folder);
        return allowed.stream()
                .flatMap(root ->
                        withoutLinks(root)
                                .filter(real::startsWith)
                                .map(top -> root.resolve(top.relativize(real)))
                                .stream())
                .findFirst()
                .orElseThrow(() -> Locations.notAllowed(folder.toString()));
    }

    /** The end of the path need not exist. Empty if a link in it leads nowhere. */
    private static Optional<Path> withoutLinks(Path path) {
        Path existing = nearestExisting(path);
        try {
            return Optional.of(existing.toRealPath().resolve(existing.relativize(path)));
        } catch (IOException unresolved) {
            return Optional.empty();
        }
    }

    private static Path nearestExisting(Path path) {
        Path existing = path;
        while (!Files.exists(existing, LinkOption.NOFOLLOW_LINKS)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        return existing;
    }

    private <T> T use(String verb, String name, Action<T> action) {
        Path path = folder.resolve(name);
        try {
            return action.on(confined(path));
        } catch (IOException failure) {
            // The message of a file system's exception is often only the path.
            SqlState state = MinitableException.comesFromFullDisk(failure) ? SqlState.DISK_FULL : SqlState.IO_ERROR;
            throw state.error("could not %s \"%s\": %s".formatted(verb, path, failure));
        }
    }

    @Override
    public boolean exists(String name) {
        return use("find", name, Files::exists);
    }

    @Override
    public Optional<ByteString> read(String name, int maxBytes) {
        return use("read", name, file -> {
            try (InputStream content = Files.newInputStream(file)) {
                return Optional.of(UnsafeByteOperations.unsafeWrap(content.readNBytes(maxBytes)));
            } catch (NoSuchFileException missing) {
                return Optional.empty();
            }
        });
    }

    @Override
    public boolean create(String name, ByteString content) {
        return use("write", name, file -> {
            Path draft = Files.createTempFile(Objects.requireNonNull(file.getParent()), "", DurableFiles.DRAFT_SUFFIX);
            try {
                try (OutputStream out = Files.newOutputStream(draft)) {
                    content.writeTo(out);
                }
                DurableFiles.sync(draft);
                if (!ReadBack.matches(draft, content)) {
                    throw Archive.altered(file.toString());
                }
                // A rename would replace what is there.
                Files.createLink(file, draft);
                return true;
            } catch (FileAlreadyExistsException taken) {
                return false;
            } finally {
                Files.deleteIfExists(draft);
                // Also if the name was taken, as its maker may have died before this step.
                DurableFiles.sync(Objects.requireNonNull(file.getParent()));
            }
        });
    }

    @Override
    public boolean delete(String name) {
        return use("delete", name, _ -> {
            // If it is a link, its target is not this location's to delete.
            if (Files.deleteIfExists(folder.resolve(name))) {
                DurableFiles.sync(Objects.requireNonNull(folder.resolve(name).getParent()));
            }
            return true;
        });
    }

    @Override
    public List<String> list(String name) {
        return use("list", name, listed -> {
            try (Stream<Path> files = Files.list(listed)) {
                return files.map(file -> listed.relativize(file).toString()).toList();
            } catch (NoSuchFileException missing) {
                return List.of();
            }
        });
    }

    @Override
    public List<String> folders() {
        return list("").stream()
                .filter(name -> Files.isDirectory(folder.resolve(name)))
                .toList();
    }

    @Override
    public boolean isPresent() {
        return exists("");
    }

    @Override
    public boolean mayBeUnmounted() {
        return use("list", "", whole -> hasOnlyFolders(nearestExisting(whole)));
    }

    /** A backup that fails while its share is not mounted leaves empty folders in the mount point. */
    private static boolean hasOnlyFolders(Path path) throws IOException {
        if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS) || !Files.isReadable(path)) {
            return false;
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
            for (Path entry : entries) {
                if (!hasOnlyFolders(entry)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public void removeIfEmpty(String name) {
        var _ = use("delete", name, whole -> {
            try {
                return !(name.isEmpty() && allowed.contains(canonical()))
                        && Files.isDirectory(whole)
                        && Files.deleteIfExists(whole);
            } catch (DirectoryNotEmptyException others) {
                return false;
            }
        });
    }

    @Override
    public void createFolder(String name) {
        var _ = use("make", name, DurableFiles::createFolders);
    }

    @Override
    public void deleteFolder(String name) {
        var _ = use("delete", name, parts -> {
            while (Files.exists(parts)) {
                try (DirectoryStream<Path> files = Files.newDirectoryStream(parts)) {
                    for (Path file : files) {
                        Files.deleteIfExists(file);
                    }
                    Files.deleteIfExists(parts);
                } catch (DirectoryNotEmptyException | NoSuchFileException raced) {
                    // A server was still writing its last part, or has cleaned up after it.
                }
            }
            return true;
        });
    }
}
