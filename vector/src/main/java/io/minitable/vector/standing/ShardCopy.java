package io.minitable.vector.standing;

import com.google.protobuf.ByteString;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.GroupsVersion;
import io.minitable.types.SqlType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import java.util.BitSet;
import java.util.List;

/**
 * The totals of one shard's groups, by their numbers there. They are kept apart from the other shards', since a maximum or a sum of
 * floats cannot be taken out of a merged one again.
 */
final class ShardCopy {
    private final List<GrowingColumn> totals;
    private GroupsVersion version = GroupsVersion.getDefaultInstance();
    private int groupCount;
    private int[] rows = {};

    /** For each row, its group plus one, or 0 if this shard has no rows with its keys. */
    private int[] liveGroups = {};

    private boolean hasPairs;

    ShardCopy(List<GrowingColumn> merged) {
        this.totals = merged.stream().map(GrowingColumn::sibling).toList();
    }

    GroupsVersion version() {
        return version;
    }

    private void makeRoom(int groups) {
        rows = groups > rows.length ? Heap.copyOf(rows, GrowingColumn.grown(rows.length, groups)) : rows;
        totals.forEach(column -> column.makeRoom(groups));
    }

    int groupCount() {
        return groupCount;
    }

    int rowOf(int group) {
        return rows[group];
    }

    /** It is -1 if the shard has no rows for it. */
    int groupOf(int row) {
        return row < liveGroups.length ? liveGroups[row] - 1 : -1;
    }

    /** Writes the group of each of some rows, and says whether it has any of them. */
    boolean groupsOf(int[] wanted, int[] groups) {
        int signs = -1;
        for (int i = 0; i < wanted.length; i++) {
            groups[i] = groupOf(wanted[i]);
            signs &= groups[i];
        }
        return signs >= 0;
    }

    /** Gives the next groups their rows, on its way to so many groups among so many rows. */
    void addGroups(int[] theirRows, int expectedGroups, int rowCount) {
        makeRoom(Math.max(expectedGroups, groupCount + theirRows.length));
        System.arraycopy(theirRows, 0, rows, groupCount, theirRows.length);
        groupCount += theirRows.length;
        liveGroups = Heap.ensureCapacity(liveGroups, rowCount, liveGroups.length / 4);
    }

    /** Takes in the totals of an answer whose new groups have their rows, and gives the rows that they change. */
    BitSet apply(GroupChanges changes) {
        version = changes.getVersion();
        hasPairs |= changes.getPairsCount() > 0;
        var changedRows = new BitSet();
        Column number = Column.ofNumbers(SqlType.BIGINT, 0, new long[0], null);
        for (ByteString page : changes.getTotalsList()) {
            replace(
                    PageCodec.decode(
                            page, i -> i < 2 ? number : totals.get(i - 2).view(0)),
                    changedRows);
        }
        return changedRows;
    }

    private void replace(Page page, BitSet changedRows) {
        long[] groups = page.columns().get(0).values();
        long[] hasRows = page.columns().get(1).values();
        for (int i = 0; i < page.rowCount(); i++) {
            int row = rows[(int) groups[i]];
            liveGroups[row] = (int) (hasRows[i] * (groups[i] + 1));
            changedRows.set(row);
        }
        boolean isUnbroken = groups.length > 0 && groups[groups.length - 1] - groups[0] == groups.length - 1;
        for (int position = 0; position < totals.size(); position++) {
            GrowingColumn total = totals.get(position);
            Column sent = page.columns().get(2 + position);
            if (isUnbroken) {
                total.setAll((int) groups[0], sent);
            } else {
                for (int i = 0; i < page.rowCount(); i++) {
                    total.set((int) groups[i], sent, i);
                }
            }
        }
    }

    Column total(int position) {
        return totals.get(position).view(groupCount);
    }

    /** Whether it has sent any counted values, which are merged with no copy. */
    boolean hasPairs() {
        return hasPairs;
    }

    long sizeBytes() {
        long bytes = (long) Integer.BYTES * (rows.length + liveGroups.length);
        for (GrowingColumn total : totals) {
            bytes += total.sizeBytes();
        }
        return bytes;
    }
}
