package io.minitable.tablet.replica;

import io.minitable.tablet.state.RowsBefore;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.core.Key;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.state.Tablet;
import io.minitable.tablet.storage.RowLoader;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the rows that an entry's mutations depend on once, on the leader, and sends them along, so that three replicas
 * need not each read them. A point read costs several times as much as a write.
 *
 * <p>A row that is read now is still the row when the entry is applied, unless an entry in between writes its key. So
 * this class counts the keys of the entries in flight, and leaves those to be read at apply.
 */
final class ReadAhead {
    /** With the largest request, the rows must still fit in one command. */
    private static final int MAX_BYTES = 256 << 10;

    private final Tablet tablet;
    private final RowLoader loader;

    /** Keys that share a hash are only read later than they might be. */
    private final Multiset<Long> hashesInFlight = HashMultiset.create();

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
        List<Long> hashes = new ArrayList<>(); RowsBefore stored = tablet.rowsBefore(command);
        int budgetBytes = knowsAllInFlight ? MAX_BYTES : 0;
        for (WriteRequest write : command.getWritesList()) {
            for (Mutation mutation : write.getMutationsList()) {
                Key key = Key.from(mutation.getKey());
                hashes.add(key.hash());
                boolean untouched = hashesInFlight.add(hashes.getLast(), 1) == 0;
                TabletCommand.KnownRow row = untouched && budgetBytes > 0
                        ? stored.read(mutation, key, hashes.getLast(), loader::isInMemory)
                        : null;
                if (row != null) {
                    budgetBytes -= row.getSerializedSize();
                    if (budgetBytes >= 0) {
                        command.addKnownRows(row);
                    }
                }
            }
        }
        return () -> hashes.forEach(hashesInFlight::remove);
    }
}
