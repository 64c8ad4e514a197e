package io.minitable.gateway.backup;

import com.google.protobuf.ByteString;
import io.minitable.protocol.BackupTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Where a restored table's tablets and shards first meet. */
final class Boundaries {
    private static final int TABLETS_A_SERVER = 4;
    /** For a backup from a far larger cluster. */
    private static final int MOST_TABLETS_A_SERVER = 1_000;

    /** Within what the controllers take for a new table. */
    private static final int MAX_KEYS = 40_000;

    private static final long MAX_BYTES = 2 << 20;

    private Boundaries() {}

    /** Where they met before. A table of few tablets is also cut between parts, so that all the servers can load it. */
    static List<ByteString> ofTablets(BackupTable table, int servers) {
        List<ByteString> keys = new ArrayList<>(table.getRangesList().stream()
                .map(range -> range.getKeys().getStart())
                .toList());
        int wanted = TABLETS_A_SERVER * servers;
        if (keys.size() < wanted) {
            keys.addAll(evenly(
                    table.getRangesList().stream()
                            .flatMap(range -> range.getCutsList().stream())
                            .toList(),
                    wanted - keys.size()));
        }
        return bounded(evenly(keys, MOST_TABLETS_A_SERVER * servers));
    }

    static List<ByteString> ofShards(BackupTable table) {
        return bounded(table.getShardStartKeysList());
    }

    static List<ByteString> bounded(List<ByteString> keys) {
        List<ByteString> kept = evenly(keys, MAX_KEYS);
        while (kept.stream().mapToLong(ByteString::size).sum() > MAX_BYTES) {
            kept = evenly(kept, kept.size() / 2);
        }
        return kept;
    }

    private static List<ByteString> evenly(List<ByteString> keys, int most) {
        return keys.size() <= most
                ? keys
                : IntStream.rangeClosed(1, most)
                        .mapToObj(i -> keys.get((int) ((long) i * keys.size() / (most + 1))))
                        .toList();
    }
}
