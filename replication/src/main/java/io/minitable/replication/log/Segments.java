package io.minitable.replication.log;

import static java.util.Objects.requireNonNull;

import io.minitable.core.SqlState;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Bookmark;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.disk.Frames;
import io.minitable.replication.disk.ReadableContent;
import io.minitable.replication.disk.UnreadPages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;

/**
 * The segment files. A trimmed one is used again, because a sync that allocates no blocks and changes no size costs half
 * as much or less. Every method that is not static blocks.
 */
final class Segments {
    static final int HEADER_BYTES = SegmentFile.HEADER_BYTES;

    private static final String SPARE_PREFIX = "spare-";
    private static final int MAX_SPARES = 3;

    /** Copying so much costs about as much as another call to the system. */
    private static final int MAX_SKIPPED_BYTES = 4 << 10;

    private static final int MAX_KEPT_BUFFER_BYTES = 4 << 20;
    /** Format 2 brought the secret, and format 3 marked terms. */
    private static final short FORMAT = 3;

    private static final int MAGIC = 0x4d544c47;

    private final Disk disk;
    private final Set<Integer> outdated = new HashSet<>();
    private final Map<Integer, SegmentFile> files = new ConcurrentHashMap<>();
    private final Map<Integer, UnreadPages> unread = new ConcurrentHashMap<>();
    private final Queue<String> spares = new ConcurrentLinkedQueue<>();

    /** Only the thread that writes uses it. */
    private ByteBuffer writeBuffer = ByteBuffer.allocate(0);

    Segments(Disk disk) {
        this.disk = disk;
        disk.list().forEach(name -> SegmentFile.named(name).ifPresent(file -> files.put(file.number(), file)));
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
        return files.keySet().stream().sorted().toList();
    }

    /** Whether a segment that has been scanned is in a format that must take no more records. */
    boolean isOutdated(int segment) {
        return outdated.contains(segment);
    }

    /** Writes records after the last ones of a segment, or after the header of a new one. */
    void write(long position, List<GroupLogRecord> records) {
        int sizeBytes = HEADER_BYTES;
        for (GroupLogRecord record : records) {
            sizeBytes += Frames.size(record);
        }
        ByteBuffer buffer = sizeBytes <= writeBuffer.capacity() ? writeBuffer.clear() : ByteBuffer.allocate(sizeBytes);
        writeBuffer = buffer.capacity() <= MAX_KEPT_BUFFER_BYTES ? buffer : writeBuffer;
        int segment = segment(position);
        SegmentFile file =
                files.computeIfAbsent(segment, _ -> new SegmentFile(segment, OptionalLong.of(disk.newSecret())));
        String name = file.name();
        boolean first = offset(position) == HEADER_BYTES;
        int start = first ? 0 : offset(position);
        if (first) {
            Optional.ofNullable(spares.poll()).ifPresent(spare -> disk.rename(spare, name));
            buffer.putInt(MAGIC).putShort(FORMAT).putShort((short) ~FORMAT);
        }
        records.forEach(record -> Frames.put(buffer, record, file.salt(start + buffer.position())));
        disk.write(name, start, buffer.flip());
        disk.sync(name);
    }

    /** Reads entries back. Those that were relocated lie after their successors. */
    List<GroupEntry> read(List<Entry> entries) {
        List<GroupEntry> contents = new ArrayList<>(entries.size());
        for (List<Entry> ofSegment : runs(entries, (one, next) -> segment(one.position) == segment(next.position))) {
            int segment = segment(ofSegment.getFirst().position);
            List<List<Entry>> runs = runs(ofSegment, Segments::areNeighbours);
            List<Disk.Extent> extents = runs.stream().map(Segments::extentOf).toList();
            List<ByteBuffer> read = unread.containsKey(segment)
                    ? extents.stream()
                            .map(extent -> read(segment, (int) extent.offset(), extent.length()))
                            .toList()
                    : disk.read(name(segment), extents);
            for (int i = 0; i < runs.size(); i++) {
                long start = runs.get(i).getFirst().position;
                for (Entry entry : runs.get(i)) {
                    contents.add(parse(read.get(i), (int) (entry.position - start), entry.position));
                }
            }
        }
        return contents;
    }

    /** Cuts the entries wherever one and the next do not belong together. */
    private static List<List<Entry>> runs(List<Entry> entries, BiPredicate<Entry, Entry> together) {
        List<List<Entry>> runs = new ArrayList<>();
        for (int from = 0, to = 1; to <= entries.size(); to++) {
            if (to == entries.size() || !together.test(entries.get(to - 1), entries.get(to))) {
                runs.add(entries.subList(from, to));
                from = to;
            }
        }
        return runs;
    }

    /** Other groups' records lie between. If each group read across them, a node that missed some of 60 groups would cost 60 times the log. */
    private static boolean areNeighbours(Entry one, Entry next) {
        return next.position > one.position && next.position - one.position - one.sizeBytes <= MAX_SKIPPED_BYTES;
    }

    private static Disk.Extent extentOf(List<Entry> run) {
        long start = run.getFirst().position;
        return new Disk.Extent(offset(start), (int) (run.getLast().position - start) + run.getLast().sizeBytes);
    }

    private GroupEntry parse(ByteBuffer bytes, int start, long position) {
        SegmentFile file = file(segment(position));
        GroupLogRecord record = Frames.get(bytes, start, GroupLogRecord.parser(), file.salt(offset(position)))
                .orElseThrow(() -> SqlState.DATA_CORRUPTED.error(file.name() + " fails its checksum"));
        return switch (record.getContentCase()) {
            case COPY -> record.getCopy();
            case STRAY -> record.getStray();
            default -> record.getEntry();
        };
    }

    /** Good records may lie on both sides of a bad sector. */
    private ByteBuffer read(int segment, int offset, int length) {
        UnreadPages pages = unread.get(segment);
        return pages == null ? disk.read(name(segment), offset, length) : pages.readAround(offset, length);
    }

    boolean hasUnreadPages() {
        return !unread.isEmpty();
    }

    boolean doesAnUnreadPageReadAgain() {
        return unread.values().stream().anyMatch(UnreadPages::doesAnyReadAgain);
    }

    /** Visits a segment's good records, and the holes between them. */
    SegmentScan scan(int segment, boolean last, SegmentScan.Visitor visitor) {
        ReadableContent content = ReadableContent.of(disk, name(segment));
        if (!content.unread().isEmpty()) {
            unread.put(segment, content.unread());
        }
        ByteBuffer bytes = content.bytes();
        SegmentScan scan = new SegmentScan(file(segment), bytes, visitor);
        boolean hasHeader = hasHeader(file(segment), bytes);
        if (file(segment).secret().isEmpty() || (hasHeader && bytes.getShort(4) < FORMAT)) {
            outdated.add(segment);
        }
        scan.run(hasHeader, last);
        return scan;
    }

    /** Keeps a copy of a damaged segment for good. Says whether that damage is new. */
    boolean copyAside(int segment, int damagedOffset) {
        return disk.putAside(
                name(segment) + "-at-" + damagedOffset,
                ReadableContent.withoutWaiting(disk, name(segment)).bytes(),
                "A file of the replication log that failed its checksum at byte " + damagedOffset + ".");
    }

    /**
     * Drops all after a segment's whole records, and makes the last write again. A killed process may have left that in the cache.
     * So may a sync that failed, and no later one would then write it.
     */
    void keep(int segment, int lastWriteOffset, int endOffset) {
        // An end that looks torn only because it was not read may be the last copy, and be readable later.
        Optional.ofNullable(unread.get(segment)).ifPresent(pages -> pages.requireNoneFrom(lastWriteOffset));
        if (endOffset == HEADER_BYTES) {
            delete(segment);
        } else {
            disk.truncate(name(segment), endOffset);
            disk.write(
                    name(segment),
                    lastWriteOffset,
                    disk.read(name(segment), lastWriteOffset, endOffset - lastWriteOffset));
            disk.sync(name(segment));
        }
    }

    private void delete(int segment) {
        Optional.ofNullable(files.remove(segment)).ifPresent(file -> disk.delete(file.name()));
    }

    /** Ends the use of a segment, and keeps its file for a later one unless enough are waiting. */
    void retire(int segment, boolean keepsUnread) {
        boolean isUnread = unread.remove(segment) != null;
        if (isUnread && keepsUnread) {
            disk.moveAside(
                    name(segment),
                    "A file of the replication log with pages that could not be read, which may hold the last copy of some entries.");
            files.remove(segment);
        } else if (!isUnread && spares.size() < MAX_SPARES && files.containsKey(segment)) {
            disk.rename(name(segment), SPARE_PREFIX + segment);
            files.remove(segment);
            spares.add(SPARE_PREFIX + segment);
        } else {
            delete(segment);
        }
    }

    /** Frees the files that an earlier process kept for later. */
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
    private static boolean hasHeader(SegmentFile file, ByteBuffer bytes) {
        if (bytes.limit() < HEADER_BYTES
                || bytes.getInt(0) != MAGIC
                || bytes.getShort(4) != (short) ~bytes.getShort(6)) {
            return false;
        }
        short format = bytes.getShort(4);
        if (file.secret().isEmpty() ? format != 1 : format < 2 || format > FORMAT) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    file.name() + " has format " + format + ", and this build reads formats 1 to " + FORMAT);
        }
        return true;
    }

    private SegmentFile file(int segment) {
        return requireNonNull(files.get(segment));
    }

    private String name(int segment) {
        return file(segment).name();
    }
}
