package io.minitable.replication.log;

import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Frames;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** One pass over a segment. A bad record is a hole if it is known to have been synced, and otherwise a torn write. */
final class SegmentScan {
    /** A record begins with the tag of its group's id, or else it ends the segment. */
    private static final byte GROUP_TAG = GroupLogRecord.GROUP_ID_FIELD_NUMBER << 3;

    private static final byte END_TAG = GroupLogRecord.END_OF_SEGMENT_FIELD_NUMBER << 3 | 2;

    private final SegmentFile file;
    private final int segment;
    private final ByteBuffer bytes;
    private final Visitor visitor;

    /** The holes and records from a bad record on, until something shows that they were synced. */
    private final List<Runnable> unproven = new ArrayList<>();

    private int endOffset = Segments.HEADER_BYTES;
    private int lastWriteOffset;
    private OptionalInt damagedOffset = OptionalInt.empty();

    interface Visitor {
        void visit(GroupLogRecord record, long position, int sizeBytes);

        void hole();

        /** How far the log is known to have been synced, or 0. */
        long syncedPosition();
    }

    SegmentScan(SegmentFile file, ByteBuffer bytes, Visitor visitor) {
        this.file = file;
        this.segment = file.number();
        this.bytes = bytes;
        this.visitor = visitor;
    }

    /** Where the next record belongs, if this is the last segment. */
    int endOffset() {
        return endOffset;
    }

    /** Where the last write began, with the header if it was the first. */
    int lastWriteOffset() {
        return lastWriteOffset;
    }

    /** Where the last damage begins. */
    OptionalInt damagedOffset() {
        return damagedOffset;
    }

    void run(boolean hasHeader, boolean last) {
        int offset = Segments.HEADER_BYTES;
        while (true) {
            Optional<GroupLogRecord> record = record(offset);
            long end = Frames.end(bytes, offset, file.salt(offset));
            int start = offset;
            if (record.isEmpty()) {
                unproven.add(() -> {
                    damagedOffset = OptionalInt.of(start);
                    visitor.hole();
                });
            } else if (record.get().hasEndOfSegment()) {
                break;
            } else {
                unproven.add(() -> visitor.visit(record.get(), Segments.position(segment, start), (int) end - start));
            }
            boolean wasSynced =
                    end <= bytes.limit() && Segments.position(segment, (int) end) == visitor.syncedPosition();
            if (wasSynced
                    || record.filter(good -> good.getBeginsWrite() || unproven.size() == 1)
                            .isPresent()) {
                accept();
                endOffset = (int) end;
                if (start > Segments.HEADER_BYTES
                        && record.filter(GroupLogRecord::getBeginsWrite).isPresent()) {
                    lastWriteOffset = start;
                }
            }
            offset = record.isPresent() ? (int) end : nextGoodOffset(offset);
            if (offset < 0) {
                break;
            }
        }
        if (!last) {
            accept();
        }
        if (!hasHeader && damagedOffset.isEmpty() && endOffset > Segments.HEADER_BYTES) {
            damagedOffset = OptionalInt.of(0);
        }
    }

    private void accept() {
        unproven.forEach(Runnable::run);
        unproven.clear();
    }

    /** Tries where the bad record's length points, and then every byte. Gives -1 if no good record follows. */
    private int nextGoodOffset(int badOffset) {
        long end = Frames.end(bytes, badOffset, file.salt(badOffset));
        if (end < bytes.limit() && record((int) end).isPresent()) {
            return (int) end;
        }
        for (int offset = badOffset + 1; offset + Frames.HEADER_BYTES < bytes.limit(); offset++) {
            byte tag = bytes.get(offset + Frames.HEADER_BYTES);
            // Parsing refuses a false start sooner than a checksum over the length that it claims.
            if ((tag == GROUP_TAG || tag == END_TAG)
                    && Frames.getUnchecked(bytes, offset, GroupLogRecord.parser(), file.salt(offset))
                            .isPresent()
                    && record(offset).isPresent()) {
                return offset;
            }
        }
        return -1;
    }

    private Optional<GroupLogRecord> record(int offset) {
        return Frames.get(bytes, offset, GroupLogRecord.parser(), file.salt(offset));
    }
}
