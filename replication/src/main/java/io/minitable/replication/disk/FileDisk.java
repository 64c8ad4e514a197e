package io.minitable.replication.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A real folder. */
public final class FileDisk implements Disk {
    private static final String ASIDE = "aside";
    private static final String UNFINISHED = ".unfinished";
    private static final SecureRandom SECRETS = new SecureRandom();

    private final Path folder;
    private final BookmarkFile bookmarkFile;
    private final Map<String, FileChannel> channels = new ConcurrentHashMap<>();
    private final Set<String> linked = ConcurrentHashMap.newKeySet();

    /** Creates the folder if need be. */
    public FileDisk(Path folder) {
        this.folder = folder.toAbsolutePath();
        this.bookmarkFile = new BookmarkFile(BookmarkFile.MEMORY, this.folder);
        run(() -> {
            Files.createDirectories(this.folder);
            syncFolder(requireNonNull(this.folder.getParent()));
        });
    }

    @Override
    public List<String> list() {
        return call(() -> {
            try (Stream<Path> files = Files.list(folder)) {
                // Asked the other way round, any error would hide a file.
                return files.filter(file -> !Files.isDirectory(file))
                        .map(file -> file.getFileName().toString())
                        .filter(name -> !name.endsWith(UNFINISHED))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public long size(String name) {
        return call(() -> Files.size(folder.resolve(name)));
    }

    @Override
    public ByteBuffer read(String name, long offset, int length) {
        return read(name, List.of(new Extent(offset, length))).getFirst();
    }

    @Override
    public List<ByteBuffer> read(String name, List<Extent> extents) {
        return call(() -> {
            List<ByteBuffer> contents = new ArrayList<>(extents.size());
            try (FileChannel channel = FileChannel.open(folder.resolve(name))) {
                for (Extent extent : extents) {
                    ByteBuffer bytes = ByteBuffer.allocate(extent.length());
                    while (bytes.hasRemaining()) {
                        if (channel.read(bytes, extent.offset() + bytes.position()) < 0) {
                            throw new EOFException(name);
                        }
                    }
                    contents.add(bytes.flip());
                }
            }
            return contents;
        });
    }

    @Override
    public void pauseAfterFailure() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
    }

    @Override
    public void write(String name, long offset, ByteBuffer bytes) {
        run(() -> {
            FileChannel channel = channel(name);
            for (long position = offset; bytes.hasRemaining(); ) {
                position += channel.write(bytes, position);
            }
        });
    }

    @Override
    public void sync(String name) {
        run(() -> {
            channel(name).force(false);
            if (linked.add(name)) {
                syncFolder(folder);
            }
        });
    }

    @Override
    public void truncate(String name, long size) {
        run(() -> channel(name).truncate(size).force(true));
    }

    @Override
    public void replace(String name, ByteBuffer bytes) {
        String unfinished = name + UNFINISHED;
        run(() -> {
            Files.deleteIfExists(folder.resolve(unfinished));
            write(unfinished, 0, bytes);
            channel(unfinished).force(false);
        });
        rename(unfinished, name);
    }

    @Override
    public void rename(String from, String to) {
        run(() -> {
            release(from);
            release(to);
            Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
            syncFolder(folder);
        });
    }

    @Override
    public void delete(String name) {
        run(() -> {
            release(name);
            Files.deleteIfExists(folder.resolve(name));
            syncFolder(folder);
        });
    }

    @Override
    public boolean putAside(String name, ByteBuffer bytes, String note) {
        try (FileDisk aside = new FileDisk(folder.resolve(ASIDE))) {
            if (aside.list().contains(name)) {
                return false;
            }
            aside.replace(name + ".txt", StandardCharsets.UTF_8.encode(note + "\n"));
            aside.replace(name, bytes);
            return true;
        }
    }

    @Override
    public void pruneAside(String ending, int kept) {
        try (FileDisk aside = new FileDisk(folder.resolve(ASIDE))) {
            aside.list().stream()
                    .filter(name -> name.endsWith(ending))
                    .sorted(Comparator.reverseOrder())
                    .skip(kept)
                    .forEach(name -> List.of(name + ".txt", name).forEach(aside::delete));
        }
    }

    @Override
    public void moveAside(String name, String note) {
        try (FileDisk aside = new FileDisk(folder.resolve(ASIDE))) {
            run(() -> {
                release(name);
                Files.move(folder.resolve(name), aside.folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                syncFolder(aside.folder);
                syncFolder(folder);
            });
            try {
                aside.replace(name + ".txt", StandardCharsets.UTF_8.encode(note + "\n"));
            } catch (UncheckedIOException _) {
                // A full disk has no room for the note, and the file is listed without it.
            }
        }
    }

    @Override
    public boolean keepBookmark() {
        return call(bookmarkFile::keep);
    }

    @Override
    public void setBookmark(Bookmark bookmark) {
        run(() -> bookmarkFile.write(bookmark));
    }

    @Override
    public Optional<Bookmark> bookmark() {
        return call(bookmarkFile::read);
    }

    @Override
    public void removeBookmark() {
        run(bookmarkFile::delete);
    }

    @Override
    public long newSecret() {
        return SECRETS.nextLong();
    }

    @Override
    public long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    @Override
    public void close() {
        channels.keySet().forEach(name -> run(() -> release(name)));
    }

    private FileChannel channel(String name) {
        return channels.computeIfAbsent(
                name,
                _ -> call(() ->
                        FileChannel.open(folder.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE)));
    }

    private void release(String name) throws IOException {
        linked.remove(name);
        FileChannel channel = channels.remove(name);
        if (channel != null) {
            channel.close();
        }
    }

    private static void syncFolder(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static void run(FileAction action) {
        call(() -> {
            action.run();
            return true;
        });
    }

    private static <T> T call(FileQuery<T> query) {
        try {
            return query.call();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private interface FileAction {
        void run() throws IOException;
    }

    private interface FileQuery<T> {
        T call() throws IOException;
    }
}
