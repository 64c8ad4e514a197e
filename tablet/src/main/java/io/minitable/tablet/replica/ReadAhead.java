package io.minitable.tablet.replica;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.state.RowsBefore;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.RowLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the rows that an entry's mutations depend on once, on the leader, and sends them along, so that three replicas
 * need not each read them. A point read costs several times as much as a write.
 *
 * <p>A row that is read now is still the row when the entry is applied, unless an entry in between writes its key. So
 * this class keeps the keys of the entries in flight, and leaves those to be read at apply. So it does with locked keys,
 * which a drain may write.
 */
final class ReadAhead {
    /** With the largest request, the rows must still fit in one command. */
    private static final int MAX_BYTES = 256 << 10;

    private final Tablet tablet;
    private final RowLoader loader;

    /** For each entry, its keys' hashes in order. Keys that share a hash are only read later than they might be. */
    private final List<long[]> hashesInFlight = new ArrayList<>();

    ReadAhead(Tablet tablet, RowLoader loader) {
        this.loader = loader;
        this.tablet = tablet;
    }

    /**
     * Notes the keys of an entry that is about to be appended, and adds the rows that are safe to read.
     *
     * @param knowsAllInFlight whether every entry that is appended and not applied came through here
     * @return what to call once the entry was applied, or is no longer this leader's concern
     */
    Runnable prepare(TabletCommand.Builder command, boolean knowsAllInFlight) {
        List<WriteRequest> writes = command.getWritesList();
        int count = 0;
        for (WriteRequest write : writes) {
            count += write.getMutationsCount();
        }
        long[] hashes = new long[count];
        RowsBefore stored = tablet.rowsBefore(command);
        Set<ByteString> known = new HashSet<>();
        int budgetBytes = knowsAllInFlight ? MAX_BYTES : 0;
        for (WriteRequest write : writes) {
            for (Mutation mutation : write.getMutationsList()) {
                Key key = Key.from(mutation.getKey());
                long hash = key.hash();
                hashes[--count] = hash;
                TabletCommand.KnownRow row = budgetBytes > 0 && tablet.parts().locking(key) == null
                        ? stored.read(mutation, key, hash, loader::isInMemory)
                        : null;
                if (row != null) {
                    budgetBytes -= row.getSerializedSize();
                    if (budgetBytes >= 0 && !isInFlight(hash) && known.add(mutation.getKey())) {
                        command.addKnownRows(row);
                    }
                }
            }
        }
        Arrays.sort(hashes);
        hashesInFlight.add(hashes);
        return () -> hashesInFlight.remove(hashes);
    }

    private boolean isInFlight(long hash) {
        for (long[] hashes : hashesInFlight) {
            if (Arrays.binarySearch(hashes, hash) >= 0) {
                return true;
            }
        }
        return false;
    }
}
