package io.minitable.replication.disk;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;

/** The pages of a file that could not be read. Nothing is known of what they hold. */
public final class UnreadPages {
    static final int PAGE_BYTES = 4096;

    private final Disk disk;
    private final String name;
    private final NavigableMap<Integer, UncheckedIOException> failuresByOffset;

    UnreadPages(Disk disk, String name, NavigableMap<Integer, UncheckedIOException> failuresByOffset) {
        this.disk = disk;
        this.name = name;
        this.failuresByOffset = failuresByOffset;
    }

    public boolean isEmpty() {
        return failuresByOffset.isEmpty();
    }

    /** Throws the read's failure if any byte from an offset on is among them. */
    public void requireNoneFrom(int offset) {
        Map.Entry<Integer, UncheckedIOException> first = failuresByOffset.higherEntry(offset - PAGE_BYTES);
        if (first != null) {
            throw first.getValue();
        }
    }

    /** Reads a part of the file, with zeros for these pages. */
    public ByteBuffer readAround(int offset, int length) {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        int from = offset;
        for (int page : failuresByOffset
                .subMap(offset - PAGE_BYTES, false, offset + length, false)
                .keySet()) {
            copy(from, page, bytes, offset);
            from = page + PAGE_BYTES;
        }
        copy(from, offset + length, bytes, offset);
        return bytes;
    }

    private void copy(int from, int to, ByteBuffer bytes, int firstOffset) {
        if (from < to) {
            bytes.put(from - firstOffset, disk.read(name, from, to - from), 0, to - from);
        }
    }

    /** Tries them all once more. */
    public boolean doesAnyReadAgain() {
        return failuresByOffset.keySet().stream().anyMatch(this::reads);
    }

    private boolean reads(int offset) {
        try {
            return disk.read(name, offset, (int) Math.min(PAGE_BYTES, disk.size(name) - offset))
                    .hasRemaining();
        } catch (UncheckedIOException _) {
            return false;
        }
    }
}
