package io.minitable.gateway.write;

import io.minitable.client.Write;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.Mutation;
import java.util.HashMap;
import java.util.Map;

/**
 * The commit timestamps of the rows that a commit writes in several rounds, where the first write has read its row or made it. Each later
 * write applies only to the version that the one before has left, so that it overwrites no rival.
 */
final class RowStamps {
    private static final long MAX_HEAP_BYTES = 8 << 20;
    private static final int ENTRY_BYTES = 100;

    /** 0 until the first is written. */
    private final Map<Key, Long> byKey = new HashMap<>();

    private long heapBytes;

    /** Whether this write can be sent apart from the next one to its row. Not if that needs a timestamp, and there is no room. */
    boolean tryFollow(Write write) {
        if (byKey.containsKey(write.key()) || (write.ifCommitTimestamp() == 0 && Premise.of(write) != Premise.NO_ROW)) {
            return true;
        }
        if (heapBytes > MAX_HEAP_BYTES) {
            return false;
        }
        heapBytes += ENTRY_BYTES + write.key().bytes().length;
        byKey.put(write.key(), 0L);
        return true;
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    void note(Change written) {
        byKey.replace(written.key(), written.timestamp());
    }

    /** The change, with the condition that its row is as the commit has left it. */
    Change guard(Change change, TableSchema schema) {
        long timestamp = byKey.getOrDefault(change.key(), 0L);
        if (timestamp == 0) {
            return change;
        }
        var unchanged = new Write(Mutation.Kind.UPDATE, change.key(), schema.encodePatch(Map.of()), timestamp);
        return Change.of(NetChanges.join(unchanged, change.write(), schema));
    }
}
