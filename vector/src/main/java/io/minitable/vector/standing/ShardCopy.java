package io.minitable.vector.standing;

import com.google.common.primitives.Ints;
import io.minitable.protocol.GroupsVersion;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import java.util.Arrays;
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

    /** Announces the version that the next changes lead to. */
    void moveTo(GroupsVersion next) {
        version = next;
        makeRoom(next.getGroupCount());
    }

    private void makeRoom(int groups) {
        rows = groups > rows.length ? Arrays.copyOf(rows, GrowingColumn.grown(rows.length, groups)) : rows;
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

    /** Gives the next groups their rows, of which there are now so many. */
    void addGroups(int[] theirRows, int count, int rowCount) {
        makeRoom(groupCount + count);
        System.arraycopy(theirRows, 0, rows, groupCount, count);
        groupCount += count;
        liveGroups = Ints.ensureCapacity(liveGroups, rowCount, liveGroups.length / 4);
    }

    /** Takes in a page of {@code GroupChanges.totals}. */
    void replace(Page page, BitSet changedRows) {
        long[] groups = page.columns().get(0).values();
        long[] hasRows = page.columns().get(1).values();
        for (int i = 0; i < page.rowCount(); i++) {
            int row = rows[(int) groups[i]];
            liveGroups[row] = (int) (hasRows[i] * (groups[i] + 1));
            changedRows.set(row);
        }
        for (int position = 0; position < totals.size(); position++) {
            GrowingColumn total = totals.get(position);
            Column sent = page.columns().get(2 + position);
            for (int i = 0; i < page.rowCount(); i++) {
                total.set((int) groups[i], sent, i);
            }
        }
    }

    Column total(int position) {
        return totals.get(position).view(groupCount);
    }

    /** Notes a page of {@code GroupChanges.pairs}, which are merged with no copy. */
    void notePairs() {
        hasPairs = true;
    }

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
