package io.minitable.replication.disk;

import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk for simulations: it loses what was not synced, can be copied, and can be damaged. */
public final class MemoryDisk implements Disk {
    private final Map<String, Content> files = new TreeMap<>();
    private final Map<String, ByteString> aside = new TreeMap<>();
    private long freeBytes = Long.MAX_VALUE;
    private long secrets;
    private boolean failsNextSync;
    private @Nullable Bookmark bookmark;

    /** Cuts the power: each file keeps its unsynced writes up to a random point, and the last of them is torn. */
    public synchronized void crash(RandomGenerator random) {
        bookmark = null;
        for (Content file : files.values()) {
            int kept = random.nextInt(file.unsynced.size() + 1);
            for (int write = file.unsynced.size() - 1; write >= kept; write--) {
                Undo undo = file.unsynced.get(write);
                file.undo(undo, write == kept ? random.nextInt(undo.length() + 1) : 0);
            }
            file.unsynced.clear();
            file.onlyCached.stream().filter(offset -> offset < file.size).forEach(offset -> file.bytes[offset] = 0);
            file.onlyCached.clear();
        }
    }

    /** An independent disk with the same files, and no bookmark. */
    public synchronized MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        files.forEach((name, file) -> {
            copy.replace(name, ByteBuffer.wrap(file.bytes, 0, file.size));
            copy.file(name).unsynced.addAll(file.unsynced);
            copy.file(name).onlyCached.or(file.onlyCached);
        });
        copy.aside.putAll(aside);
        copy.secrets = secrets;
        return copy;
    }

    /** Flips one bit. */
    public synchronized void corrupt(String name, int offset) {
        file(name).bytes[offset] ^= 1;
    }

    /** Fails every read that includes this byte. */
    public synchronized void makeUnreadable(String name, int offset) {
        file(name).unreadable.set(offset);
    }

    /** Ends a file's read errors. */
    public synchronized void makeReadable(String name) {
        file(name).unreadable.clear();
    }

    /** Fails only the next reads of a file. */
    public synchronized void failReads(String name, int count) {
        file(name).failingReads = count;
    }

    /** As on Linux, what that sync should have written can still be read, but no later one writes it. */
    public synchronized void failNextSync() {
        failsNextSync = true;
    }

    public synchronized void setFreeBytes(long bytes) {
        freeBytes = bytes;
    }

    @Override
    public synchronized List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized long size(String name) {
        return file(name).size;
    }

    @Override
    public synchronized ByteBuffer read(String name, long offset, int length) {
        Content file = file(name);
        if (offset + length > file.size) {
            throw new UncheckedIOException(new EOFException(name));
        }
        if (file.failingReads > 0
                || !file.unreadable.get((int) offset, (int) offset + length).isEmpty()) {
            file.failingReads = Math.max(0, file.failingReads - 1);
            throw new UncheckedIOException(new IOException("Input/output error"));
        }
        return ByteBuffer.wrap(Arrays.copyOfRange(file.bytes, (int) offset, (int) offset + length));
    }

    /** Its errors pass by count, not by time. */
    @Override
    public void pauseAfterFailure() {}

    @Override
    public synchronized void write(String name, long offset, ByteBuffer bytes) {
        Content file = files.computeIfAbsent(name, _ -> new Content());
        int length = bytes.remaining();
        int start = (int) offset;
        int end = start + length;
        file.unsynced.add(new Undo(
                start, length, file.size, ByteString.copyFrom(file.bytes, start, Math.min(end, file.size) - start)));
        if (end > file.bytes.length) {
            file.bytes = Arrays.copyOf(file.bytes, end + file.size / 2);
        }
        bytes.get(file.bytes, start, length);
        file.onlyCached.clear(start, end);
        file.size = Math.max(file.size, end);
    }

    @Override
    public synchronized void sync(String name) {
        Content file = file(name);
        if (failsNextSync) {
            failsNextSync = false;
            file.unsynced.forEach(write -> file.onlyCached.set(write.start(), write.start() + write.length()));
            file.unsynced.clear();
            throw new UncheckedIOException(new SyncFailedException(name));
        }
        file.unsynced.clear();
    }

    @Override
    public synchronized void truncate(String name, long size) {
        file(name).size = (int) size;
        sync(name);
    }

    @Override
    public synchronized void replace(String name, ByteBuffer bytes) {
        delete(name);
        write(name, 0, bytes);
        sync(name);
    }

    @Override
    public synchronized void rename(String from, String to) {
        files.put(to, file(from));
        delete(from);
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    @Override
    public synchronized boolean putAside(String name, ByteBuffer bytes, String note) {
        return aside.putIfAbsent(name, ByteString.copyFrom(bytes)) == null;
    }

    @Override
    public synchronized void moveAside(String name, String note) {
        Content file = file(name);
        aside.put(name, ByteString.copyFrom(file.bytes, 0, file.size));
        delete(name);
    }

    @Override
    public synchronized void pruneAside(String ending, int kept) {
        aside.keySet().stream()
                .filter(name -> name.endsWith(ending))
                .sorted(Comparator.reverseOrder())
                .skip(kept)
                .toList()
                .forEach(aside::remove);
    }

    /** What was put aside, by name. */
    public synchronized Map<String, ByteString> aside() {
        return Map.copyOf(aside);
    }

    @Override
    public synchronized boolean keepBookmark() {
        return bookmark != null;
    }

    @Override
    public synchronized void setBookmark(Bookmark newBookmark) {
        bookmark = newBookmark;
    }

    @Override
    public synchronized Optional<Bookmark> bookmark() {
        return Optional.ofNullable(bookmark);
    }

    @Override
    public synchronized void removeBookmark() {
        bookmark = null;
    }

    @Override
    public synchronized long newSecret() {
        return new SplittableRandom(++secrets).nextLong();
    }

    @Override
    public synchronized long freeBytes() {
        return freeBytes;
    }

    @Override
    public void close() {}

    private Content file(String name) {
        Content file = files.get(name);
        if (file == null) {
            throw new UncheckedIOException(new NoSuchFileException(name));
        }
        return file;
    }

    private static final class Content {
        byte[] bytes = new byte[0];
        int size;
        int failingReads;
        final List<Undo> unsynced = new ArrayList<>();
        final BitSet onlyCached = new BitSet();
        final BitSet unreadable = new BitSet();

        void undo(Undo undo, int keptBytes) {
            size = Math.max(undo.sizeBefore(), undo.start() + keptBytes);
            if (keptBytes < undo.overwritten().size()) {
                undo.overwritten().substring(keptBytes).copyTo(bytes, undo.start() + keptBytes);
            }
        }
    }

    private record Undo(int start, int length, int sizeBefore, ByteString overwritten) {}
}
