package io.minitable.vector.derive;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The small side of a join as columns, with its rows in the order of their keys' groups. Groups are numbered from 1, and none is empty.
 * Group 0 stands for no match, and has just row 0, which is all NULL. So if no group has two rows, a group's number is that of its row. It
 * never changes.
 */
final class SideIndex implements DerivedCache.Entry {
    static final int UNMATCHED = 0;

    final List<BlockColumn> columns;

    /** Whether no group has two rows. */
    final boolean isUnique;

    /** A group's rows go from its entry to the next. A unique side needs none. */
    private final int[] starts;

    private final List<SideKey> keys = new ArrayList<>();

    /** For each key after the first, numbers the pairs of a group of the keys before it and a value. */
    private final List<LongIds> pairs = new ArrayList<>();

    /** The keys are the first columns, each with a flag that says whether NULL matches NULL. */
    SideIndex(Page side, List<Boolean> matchNulls) {
        int rowCount = side.rowCount();
        int[] groups = filled(rowCount, 1);
        int groupCount = Math.min(1, rowCount);
        for (int i = 0; i < matchNulls.size(); i++) {
            BlockColumn column = side.columns().get(i).toBlockColumn();
            keys.add(new SideKey(column, matchNulls.get(i)));
            int[] ids = keys.get(i).ownIds(column);
            if (i > 0) {
                var pair = new LongIds(rowCount);
                int[] before = groups;
                Arrays.setAll(
                        ids, row -> before[row] == 0 || ids[row] == 0 ? 0 : pair.add(pairOf(before[row], ids[row])));
                pairs.add(pair);
            }
            groups = ids;
            groupCount = i == 0 ? keys.getFirst().count() : pairs.getLast().count();
        }
        int[] firstRows = startsOf(groups, groupCount);
        int[] order = inOrder(groups, firstRows);
        this.isUnique = order.length == groupCount + 1;
        this.starts = isUnique ? new int[0] : firstRows;
        this.columns = side.columns().stream()
                .map(column -> column.take(order, order.length).toBlockColumn())
                .toList();
    }

    private static int[] filled(int rowCount, int group) {
        int[] groups = Heap.ints(rowCount);
        Arrays.fill(groups, group);
        return groups;
    }

    private static long pairOf(int group, int id) {
        return (long) group << Integer.SIZE | id;
    }

    private static int[] startsOf(int[] groups, int groupCount) {
        int[] starts = Heap.ints(groupCount + 2);
        for (int group : groups) {
            starts[group + 1]++;
        }
        starts[1] = 1;
        for (int group = 1; group <= groupCount; group++) {
            starts[group + 1] += starts[group];
        }
        return starts;
    }

    /** The rows that can match, group by group, after the -1 that {@link Column#take} makes NULLs of. */
    private static int[] inOrder(int[] groups, int[] starts) {
        int[] rows = Heap.ints(starts[starts.length - 1]);
        int[] next = starts.clone();
        rows[UNMATCHED] = -1;
        for (int row = 0; row < groups.length; row++) {
            if (groups[row] != UNMATCHED) {
                rows[next[groups[row]]++] = row;
            }
        }
        return rows;
    }

    /** Of a side that is not unique. */
    int startOf(int group) {
        return starts[group];
    }

    /** The group of each selected row, given its keys. */
    int[] groupsOf(List<BlockColumn> values, Selection selection, DerivedCache cache) {
        int[] groups = keys.isEmpty()
                ? filled(selection.count, Math.min(1, columns.getFirst().rowCount() - 1))
                : keys.getFirst().idsOf(values.getFirst(), selection, cache);
        for (int key = 1; key < keys.size(); key++) {
            int[] ids = keys.get(key).idsOf(values.get(key), selection, cache);
            LongIds pair = pairs.get(key - 1);
            for (int i = 0; i < groups.length; i++) {
                groups[i] = pair.find(pairOf(groups[i], ids[i]));
            }
        }
        return groups;
    }

    @Override
    public long sizeBytes() {
        return (long) Integer.BYTES * starts.length
                + keys.stream().mapToLong(SideKey::sizeBytes).sum()
                + pairs.stream().mapToLong(LongIds::sizeBytes).sum()
                + columns.stream()
                        .mapToLong(column -> column.sizeBytes()
                                + (column instanceof CodedColumn coded
                                        ? coded.dictionary().sizeBytes()
                                        : 0))
                        .sum();
    }
}
