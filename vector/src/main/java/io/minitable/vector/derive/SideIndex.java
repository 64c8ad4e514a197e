package io.minitable.vector.derive;

import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The small side of a join as columns, with its rows grouped by their keys. Groups are numbered from 1, and group 0 stands
 * for no match: it has just the row of NULLs that ends the columns. It never changes.
 */
final class SideIndex implements DerivedCache.Entry {
    final List<BlockColumn> columns;

    /** A group's rows lie in {@link #rows} from its entry to the next. */
    final int[] starts;

    final int[] rows;

    /** Whether no group has two rows. */
    final boolean isUnique;

    /** Each group's first row, or the row of NULLs if it has none. */
    final int[] firstRows;

    private final List<SideKey> keys = new ArrayList<>();

    /** For each key after the first, numbers the pairs of a group of the keys before it and a value. */
    private final List<LongIds> pairs = new ArrayList<>();

    /** The keys are the first columns, each with a flag that says whether NULL matches NULL. */
    SideIndex(List<BlockColumn> columns, int rowCount, List<Boolean> matchNulls) {
        this.columns = columns;
        int[] groups = oneGroup(rowCount);
        int groupCount = 1;
        for (int i = 0; i < matchNulls.size(); i++) {
            keys.add(new SideKey(columns.get(i), matchNulls.get(i)));
            int[] ids = keys.get(i).ownIds(rowCount);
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
        this.starts = startsOf(groups, groupCount);
        this.rows = Heap.ints(starts[groupCount + 1]);
        rows[0] = rowCount;
        int[] next = starts.clone();
        for (int row = 0; row < rowCount; row++) {
            if (groups[row] != 0) {
                rows[next[groups[row]]++] = row;
            }
        }
        this.isUnique = IntStream.rangeClosed(0, groupCount).allMatch(group -> sizeOf(group) <= 1);
        this.firstRows = IntStream.rangeClosed(0, groupCount)
                .map(group -> sizeOf(group) == 0 ? rowCount : rows[starts[group]])
                .toArray();
    }

    private static int[] oneGroup(int rowCount) {
        int[] groups = Heap.ints(rowCount);
        Arrays.fill(groups, 1);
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

    int sizeOf(int group) {
        return starts[group + 1] - starts[group];
    }

    /** The row of NULLs. */
    int unmatched() {
        return rows[0];
    }

    /** The group of each selected row, given its keys. It may be one without rows. */
    int[] groupsOf(List<BlockColumn> values, Selection selection, DerivedCache cache) {
        int[] groups =
                keys.isEmpty() ? oneGroup(selection.count) : keys.getFirst().idsOf(values.getFirst(), selection, cache);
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
        return (long) Integer.BYTES * (starts.length + rows.length + firstRows.length)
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
