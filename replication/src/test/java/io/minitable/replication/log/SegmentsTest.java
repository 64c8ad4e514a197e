package io.minitable.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Frames;
import io.minitable.replication.disk.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentsTest {
    private final Segments segments = new Segments(new MemoryDisk());

    @Test
    void entriesAreReadAcrossTheEndOfThoseThatWereRelocated() {
        Entry second = write(1, 2);
        Entry first = write(2, 1);

        assertThat(segments.read(List.of(first, second)))
                .extracting(GroupEntry::getIndex)
                .containsExactly(1L, 2L);
    }

    private Entry write(int segment, long index) {
        GroupEntry entry = GroupEntry.newBuilder().setIndex(index).build();
        GroupLogRecord record = GroupLogRecord.newBuilder().setStray(entry).build();
        long position = Segments.position(segment, Segments.HEADER_BYTES);
        segments.write(position, List.of(record));
        return new Entry(entry, position, Frames.size(record));
    }
}
