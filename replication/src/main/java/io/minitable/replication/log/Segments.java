package io.minitable.replication.log;

import io.minitable.core.SqlState;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Bookmark;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.disk.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * The segment files. A trimmed one is used again, because a sync that allocates no blocks and changes no size costs half
 * as much or less. Every method that is not static blocks.
 */
final class Segments {
    static final int HEADER_BYTES = 8;

    private static final String PREFIX = "log-";
    private static final String SPARE_PREFIX = "spare-";
    private static final int MAX_SPARES = 3;
    private static final int MAGIC = 0x4d544c47;
    private static final int VERSION = 1;

    private final Disk disk;
    private final Queue<String> spares = new ConcurrentLinkedQueue<>();

    Segments(Disk disk) {
        this.disk = disk;
    }

    static long position(int segment, int offset) {
        return (long) segment << 32 | offset;
    }

    static int segment(long position) {
        return (int) (position >>> 32);
    }

    static int offset(long position) {
        return (int) position;
    }

    List<Integer> numbers() {
        return disk.list().stream()
                .filter(name -> name.startsWith(PREFIX))
                .map(name -> Integer.valueOf(name.substring(PREFIX.length())))
                .toList();
    }

    /** Writes records after the last ones of a segment, or after the header of a new one. */
    void write(long position, List<GroupLogRecord> records) {
        int sizeBytes = HEADER_BYTES;
        for (GroupLogRecord record : records) {
            sizeBytes += Frames.size(record);
        }
        ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
        int segment = segment(position);
        String name = name(segment);
        boolean first = offset(position) == HEADER_BYTES;
        if (first) {
            Optional.ofNullable(spares.poll()).ifPresent(spare -> disk.rename(spare, name));
            buffer.putInt(MAGIC).putShort((short) VERSION).putShort((short) ~VERSION);
        }
        records.forEach(record -> Frames.put(buffer, record, segment));
        disk.write(name, first ? 0 : offset(position), buffer.flip());
        disk.sync(name);
    }

    /** Reads entries back, taking neighbours in one read. */
    List<GroupEntry> read(List<Entry> entries) {
        List<GroupEntry> contents = new ArrayList<>(entries.size());
        for (int from = 0, to; from < entries.size(); from = to) {
            long start = entries.get(from).position;
            to = from + 1;
            while (to < entries.size() && entries.get(to).position - start < 256 << 10) {
                to++;
            }
            Entry last = entries.get(to - 1);
            String name = name(segment(start));
            ByteBuffer bytes = disk.read(name, offset(start), (int) (last.position - start) + last.sizeBytes);
            for (Entry entry : entries.subList(from, to)) {
                GroupLogRecord record = record(bytes, (int) (entry.position - start), segment(start))
                        .orElseThrow(() -> SqlState.DATA_CORRUPTED.error(name + " fails its checksum"));
                contents.add(record.hasCopy() ? record.getCopy() : record.getEntry());
            }
        }
        return contents;
    }

    /** Visits a segment's records up to the first that is not whole. */
    Scan scan(int segment, Visitor visitor) {
        String name = name(segment);
        ByteBuffer bytes = disk.read(name, 0, Math.toIntExact(disk.size(name)));
        int offset = HEADER_BYTES;
        Optional<GroupLogRecord> record = hasHeader(name, bytes) ? record(bytes, offset, segment) : Optional.empty();
        while (record.isPresent() && !record.get().hasEndOfSegment()) {
            int end = (int) Frames.end(bytes, offset);
            visitor.visit(record.get(), position(segment, offset), end - offset);
            offset = end;
            record = record(bytes, offset, segment);
        }
        return new Scan(offset, record.isPresent(), record.isEmpty() && hasLaterWrite(bytes, offset, segment));
    }

    /** Drops all after a segment's whole records, and syncs those: a killed process may have left them in the cache. */
    void keep(int segment, int endOffset) {
        if (endOffset == HEADER_BYTES) {
            delete(segment);
        } else {
            disk.truncate(name(segment), endOffset);
            disk.sync(name(segment));
        }
    }

    void delete(int segment) {
        disk.delete(name(segment));
    }

    /** Ends the use of a segment, and keeps its file for a later one unless enough are waiting. */
    void retire(int segment) {
        if (spares.size() < MAX_SPARES) {
            disk.rename(name(segment), SPARE_PREFIX + segment);
            spares.add(SPARE_PREFIX + segment);
        } else {
            delete(segment);
        }
    }

    /** The numbers may start again after damage, and a spare's old records would then pass for new ones. */
    void deleteSpares() {
        disk.list().stream().filter(name -> name.startsWith(SPARE_PREFIX)).forEach(disk::delete);
    }

    void setBookmark(long run, long position) {
        disk.setBookmark(new Bookmark(run, position));
    }

    void removeBookmark() {
        disk.removeBookmark();
    }

    long freeBytes() {
        return disk.freeBytes();
    }

    /** The version is stored twice, so that a damaged header is not taken for another version's. */
    private static boolean hasHeader(String name, ByteBuffer bytes) {
        if (bytes.limit() < HEADER_BYTES
                || bytes.getInt(0) != MAGIC
                || bytes.getShort(4) != (short) ~bytes.getShort(6)) {
            return false;
        }
        if (bytes.getShort(4) != VERSION) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    name + " has format " + bytes.getShort(4) + ", and this build reads format " + VERSION);
        }
        return true;
    }

    /** Looks for good records near a bad one, and where its length points, and follows them. */
    private static boolean hasLaterWrite(ByteBuffer bytes, int badOffset, int segment) {
        IntStream near = IntStream.range(badOffset, Math.min(bytes.limit(), badOffset + (1 << 16)));
        int offset = IntStream.concat(IntStream.of((int) Math.min(Frames.end(bytes, badOffset), bytes.limit())), near)
                .filter(start -> record(bytes, start, segment).isPresent())
                .findFirst()
                .orElse(bytes.limit());
        Optional<GroupLogRecord> record = record(bytes, offset, segment);
        while (record.isPresent() && !record.get().getBeginsWrite()) {
            offset = (int) Frames.end(bytes, offset);
            record = record(bytes, offset, segment);
        }
        return record.isPresent();
    }

    private static Optional<GroupLogRecord> record(ByteBuffer bytes, int offset, int segment) {
        return Frames.get(bytes, offset, GroupLogRecord.parser(), segment);
    }

    private static String name(int segment) {
        String digits = Integer.toString(segment);
        return PREFIX + "0".repeat(10 - digits.length()) + digits;
    }

    /**
     * How a segment ends.
     *
     * @param whole whether the records reach the one that ends the segment
     * @param damaged whether a later write follows a bad record, which is then not merely torn
     */
    record Scan(int endOffset, boolean whole, boolean damaged) {}

    interface Visitor {
        void visit(GroupLogRecord record, long position, int sizeBytes);
    }
}
