package io.minitable.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Frames;
import io.minitable.replication.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentsTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final Segments segments = new Segments(disk);

    @Test
    void entriesAreReadAcrossTheEndOfThoseThatWereRelocated() {
        Entry second = write(1, 2);
        Entry first = write(2, 1);

        assertThat(segments.read(List.of(first, second)))
                .extracting(GroupEntry::getIndex)
                .containsExactly(1L, 2L);
    }

    @Test
    void aGroupsEntriesAreReadWithoutTheLongRecordsBetweenThem() {
        List<Entry> entries = new ArrayList<>();
        long position = Segments.position(1, Segments.HEADER_BYTES);
        for (int bytes : List.of(10, 10, 20_000, 10)) {
            GroupEntry entry = GroupEntry.newBuilder()
                    .setIndex(entries.size())
                    .setCommand(ByteString.copyFrom(new byte[bytes]))
                    .build();
            entries.add(write(position, entry));
            position += entries.getLast().sizeBytes;
        }
        entries.remove(2);
        disk.makeUnreadable(disk.list().getFirst(), 10_000);

        assertThat(segments.read(entries)).extracting(GroupEntry::getIndex).containsExactly(0L, 1L, 3L);
    }

    private Entry write(int segment, long index) {
        return write(
                Segments.position(segment, Segments.HEADER_BYTES),
                GroupEntry.newBuilder().setIndex(index).build());
    }

    private Entry write(long position, GroupEntry entry) {
        GroupLogRecord record = GroupLogRecord.newBuilder().setStray(entry).build();
        segments.write(position, List.of(record));
        return new Entry(entry, position, Frames.size(record));
    }
}
