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
                GroupLogRecord record = Frames.get(
                                bytes, (int) (entry.position - start), GroupLogRecord.parser(), segment(start))
                        .orElseThrow(() -> SqlState.DATA_CORRUPTED.error(name + " fails its checksum"));
                contents.add(record.hasCopy() ? record.getCopy() : record.getEntry());
            }
        }
        return contents;
    }

    /** Visits a segment's good records, and the holes between them. */
    SegmentScan scan(int segment, boolean last, SegmentScan.Visitor visitor) {
        ByteBuffer bytes = content(segment);
        SegmentScan scan = new SegmentScan(segment, bytes, visitor);
        scan.run(hasHeader(name(segment), bytes), last);
        return scan;
    }

    /** Keeps a copy of a damaged segment for good. Says whether that damage is new. */
    boolean copyAside(int segment, int damagedOffset) {
        return disk.putAside(
                name(segment) + "-at-" + damagedOffset,
                content(segment),
                "A file of the replication log that failed its checksum at byte " + damagedOffset + ".");
    }

    private ByteBuffer content(int segment) {
        return disk.read(name(segment), 0, Math.toIntExact(disk.size(name(segment))));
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

    private void delete(int segment) {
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

    /** The number of a torn segment is used again, and a spare's old records would then pass for new ones. */
    void deleteSpares() {
        disk.list().stream().filter(name -> name.startsWith(SPARE_PREFIX)).forEach(disk::delete);
    }

    void setBookmark(long run, long position) {
        disk.setBookmark(new Bookmark(run, position));
    }

    boolean keepBookmark() {
        return disk.keepBookmark();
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

    private static String name(int segment) {
        String digits = Integer.toString(segment);
        return PREFIX + "0".repeat(10 - digits.length()) + digits;
    }
}
