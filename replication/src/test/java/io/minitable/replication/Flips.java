package io.minitable.replication;

import io.minitable.protocol.GroupLogRecord;
import io.minitable.replication.disk.Frames;
import io.minitable.replication.disk.MemoryDisk;
import io.minitable.replication.log.SegmentFile;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Flipped bits in the logs of nodes that are down. */
final class Flips {
    private Flips() {}

    static void anywhere(MemoryDisk disk, RandomGenerator random) {
        for (String name : segments(disk)) {
            if (disk.size(name) > 0 && random.nextBoolean()) {
                disk.corrupt(name, random.nextInt((int) disk.size(name)));
            }
        }
    }

    /** Damages entries on every node, and each entry on one node at most. */
    static void sparingOneCopy(List<TestNode> nodes, RandomGenerator random) {
        Set<List<Long>> damaged = new HashSet<>();
        for (TestNode node : nodes) {
            for (String name : segments(node.disk)) {
                ByteBuffer bytes = node.disk.read(name, 0, (int) node.disk.size(name));
                SegmentFile file = SegmentFile.named(name).orElseThrow();
                int offset = SegmentFile.HEADER_BYTES;
                Optional<GroupLogRecord> record = Frames.get(bytes, offset, GroupLogRecord.parser(), file.salt(offset));
                while (record.isPresent()) {
                    int end = (int) Frames.end(bytes, offset, file.salt(offset));
                    if (record.get().hasEntry()
                            && random.nextInt(8) == 0
                            && damaged.add(List.of(
                                    record.get().getGroupId(),
                                    record.get().getEntry().getIndex()))) {
                        node.disk.corrupt(name, random.nextInt(offset, end));
                    }
                    offset = end;
                    record = Frames.get(bytes, offset, GroupLogRecord.parser(), file.salt(offset));
                }
            }
        }
    }

    private static List<String> segments(MemoryDisk disk) {
        return disk.list().stream().filter(name -> name.startsWith("log-")).toList();
    }
}
