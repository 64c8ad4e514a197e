package io.minitable.tablet.state;

import io.minitable.protocol.CommitId;
import io.minitable.protocol.PartRecord;
import io.minitable.protocol.StagedRow;
import io.minitable.protocol.TabletRecord;
import io.minitable.tablet.api.RowCursor;
import io.minitable.tablet.api.StoredRow;
import io.minitable.tablet.storage.LockPages;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreReader;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The staged rows of a tablet's held, committed and doubted parts, in key order, each with the lowest timestamp that it may get. Any of them may
 * have been acknowledged, so they are kept with a replica's other rows when that is given up. Reading blocks.
 */
final class PromisedRows implements RowCursor {
    private final Map<CommitId, Long> timestamps = new HashMap<>();
    private final StoreCursor staged;
    private long rowsRead;

    PromisedRows(StoreReader store, TabletRecord tablet, Predicate<CommitId> isWanted) {
        try (StoreCursor commits = store.cursor(StateKeys.commits(tablet.getTabletId()))) {
            for (; commits.valid() && StateKeys.isPart(commits.key()); commits.next()) {
                var part = new CommitPart(
                        Formats.parse(PartRecord.parser(), commits.value()),
                        LockPages.onHeap().newAccount());
                if (part.promisedFrom() != Long.MAX_VALUE && isWanted.test(part.id())) {
                    timestamps.put(part.id(), part.promisedFrom());
                }
            }
        }
        staged = store.cursor(StoredTablets.stagedSpan(tablet));
    }

    @Override
    public @Nullable StoredRow next() {
        StoredRow found = null;
        for (; found == null && !timestamps.isEmpty() && staged.valid(); staged.next()) {
            rowsRead++;
            StagedRow row = StagedRows.decode(staged.value());
            Long timestamp = timestamps.get(row.getCommit());
            if (timestamp != null && row.hasValue()) {
                found = new StoredRow(
                        Rows.keyOf(staged.key()), timestamp, row.getValue().toByteArray());
            }
        }
        return found;
    }

    @Override
    public long rowsRead() {
        return rowsRead;
    }

    @Override
    public void close() {
        staged.close();
    }
}
