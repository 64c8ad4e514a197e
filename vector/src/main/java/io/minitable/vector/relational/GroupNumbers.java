package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.scan.KeyTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives rows with equal keys the same number, which is that of a row in the relation of their groups. It serves any mask over the same
 * keys, and numbers a row when the first of them has it. Its changes are the rows whose keys may differ.
 */
final class GroupNumbers extends Node {
    private static final int FEW_GROUPS = 4_096;

    /** For at least one group in so many, all rows are scanned instead of following each group's chain. */
    private static final int DENSITY = 8;

    private final List<ColumnNode> keys;
    private final @Nullable Mask parents;
    private final RowMap groupOfRow = new RowMap();
    private KeyTable table;
    private BitSet numbered = new BitSet();

    /** The numbered rows of its latest change, rising, and the groups that they were in before. */
    private int[] movedRows = {};

    private int[] movedFrom = {};
    private BitSet vacated = new BitSet();

    /** Each group's rows, as a list that is linked when it is first needed. */
    private final RowMap firstOfGroup = new RowMap();

    private final RowMap nextOfRow = new RowMap();
    private BitSet linked = new BitSet();
    /** The aggregates of one relation ask for the same members, one after another. */
    private @Nullable Asked lastAsked;

    @SuppressWarnings("ArrayRecordComponent")
    private record Asked(int[] groups, BitSet mask, Members members) {}

    /**
     * The rows of some groups.
     *
     * @param rows they rise
     * @param places for each row, where its group is among those groups
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Members(int[] rows, int[] places, int groupCount) {
        /** A sorter of the rows' places in which the groups are already apart, in their order. */
        Sorter sorter(long needed) {
            var sorter = new Sorter(rows.length, needed);
            if (groupCount > 1) {
                sorter.refine(Arrays.stream(places).asLongStream().toArray(), 0);
            }
            return sorter;
        }
    }

    private GroupNumbers(Dataflow flow, List<ColumnNode> keys, @Nullable Mask parents) {
        super(flow, parents == null ? keys : listOf(keys, parents));
        this.parents = parents;
        this.keys = keys;
        this.table = newTable(keys);
    }

    static GroupNumbers of(Dataflow flow, List<ColumnNode> keys) {
        return flow.shared(GroupNumbers.class, keys, () -> new GroupNumbers(flow, keys, null));
    }

    /** Groups rows by a column that has the number of a row in another relation. That relation is then the one of their groups. */
    static GroupNumbers ofParents(ColumnNode parent, Mask parents) {
        return parent.flow.shared(
                GroupNumbers.class,
                List.of(parent, parents),
                () -> new GroupNumbers(parent.flow, List.of(parent), parents));
    }

    private static KeyTable newTable(List<ColumnNode> keys) {
        return new KeyTable(keys.stream().map(key -> key.type).toList());
    }

    @Override
    Changes update() {
        Changes changes = changesOf(keys);
        lastAsked = null;
        if (changes.isNone()) {
            return changes;
        } else if (changes.isAll() || table.size() > 2L * groupOfRow.size() + FEW_GROUPS) {
            table = newTable(keys);
            numbered = new BitSet();
            groupOfRow.clear();
            unlink();
            return Changes.ALL;
        }
        movedRows = RowSets.list(changes.among(numbered));
        movedFrom = groupOfRow.get(movedRows);
        vacated = RowSets.of(movedFrom);
        numbered = RowSets.without(numbered, changes.rows());
        if (linked.intersects(changes.rows())) {
            unlink();
        }
        return changes;
    }

    private void unlink() {
        linked = new BitSet();
        firstOfGroup.clear();
        nextOfRow.clear();
    }

    /** Numbers those of the rows that have no number. */
    private void cover(BitSet rows) {
        int[] missing = RowSets.list(RowSets.without(rows, numbered));
        if (missing.length > 0) {
            List<Column> values = keys.stream().map(key -> key.at(missing)).toList();
            groupOfRow.set(
                    missing,
                    parents == null
                            ? table.numbersOf(values, missing.length)
                            : Arrays.stream(values.getFirst().values(), 0, missing.length)
                                    .mapToInt(Math::toIntExact)
                                    .toArray());
            numbered = RowSets.either(numbered, rows);
            if (table.metNegativeZero()) {
                flow.noteNegativeZero();
            }
            account();
        }
    }

    /** Above every group's number. */
    int groupLimit() {
        return parents == null ? table.size() : parents.rows().length();
    }

    /** The rows are among those of some mask whose {@link #groupsOf} is up to date. */
    int[] groupsAt(int[] rows) {
        return groupOfRow.get(rows);
    }

    /** The groups that a reader last saw some rising rows in, given how this node has changed since. Not all its rows have. */
    int[] groupsBefore(int[] rows, Changes since) {
        int[] groups = groupsAt(rows);
        for (int i = 0, moved = 0; i < rows.length; i++) {
            if (since.rows().get(rows[i])) {
                while (movedRows[moved] < rows[i]) {
                    moved++;
                }
                groups[i] = movedFrom[moved];
            }
        }
        return groups;
    }

    int groupAt(int row) {
        return groupOfRow.get(row);
    }

    /** The groups that some changed rows are in or were in. The changes include this node's own. */
    Changes touchedBy(Changes changedRows) {
        return changedRows.map(rows ->
                RowSets.either(vacated, RowSets.of(groupOfRow.get(RowSets.list(RowSets.both(rows, numbered))))));
    }

    /** Those of a mask's rows that are in some groups, which rise. Nobody changes the groups, the mask or the result. */
    Members members(int[] groups, BitSet mask) {
        if (lastAsked == null || !lastAsked.mask.equals(mask) || !Arrays.equals(lastAsked.groups, groups)) {
            lastAsked = new Asked(groups, mask, findMembers(groups, mask));
            account();
        }
        return requireNonNull(lastAsked).members;
    }

    private Members findMembers(int[] groups, BitSet mask) {
        if ((long) DENSITY * groups.length < groupLimit()) {
            return chained(groups, mask);
        }
        int[] placeOfGroup = Heap.ints(groupLimit());
        for (int place = 0; place < groups.length; place++) {
            placeOfGroup[groups[place]] = place + 1;
        }
        int[] rows = RowSets.list(mask);
        int[] places = Heap.ints(rows.length);
        int count = 0;
        for (int row : rows) {
            int place = placeOfGroup[groupOfRow.get(row)] - 1;
            rows[count] = row;
            places[count] = place;
            count += ~place >>> 31;
        }
        return count == rows.length
                ? new Members(rows, places, groups.length)
                : new Members(Heap.copyOf(rows, count), Heap.copyOf(places, count), groups.length);
    }

    private Members chained(int[] groups, BitSet mask) {
        for (int row : RowSets.list(RowSets.without(numbered, linked))) {
            nextOfRow.set(row, firstOfGroup.get(groupOfRow.get(row)));
            firstOfGroup.set(groupOfRow.get(row), row);
        }
        linked = numbered;
        LongStream.Builder found = LongStream.builder();
        for (int place = 0; place < groups.length; place++) {
            for (int row = firstOfGroup.get(groups[place]); row != RowMap.NONE; row = nextOfRow.get(row)) {
                if (mask.get(row)) {
                    found.add((long) row << Integer.SIZE | place);
                }
            }
        }
        long[] sorted = found.build().sorted().toArray();
        var members = new Members(Heap.ints(sorted.length), Heap.ints(sorted.length), groups.length);
        for (int i = 0; i < sorted.length; i++) {
            members.rows[i] = (int) (sorted[i] >>> Integer.SIZE);
            members.places[i] = (int) sorted[i];
        }
        account();
        return members;
    }

    /** The groups that have some row of a mask. Without keys there is always one. */
    Mask groupsOf(Mask input) {
        return flow.shared(Occupied.class, List.of(this, input), () -> new Occupied(this, input));
    }

    /** A key, as a column of the groups. */
    ColumnNode key(int position) {
        return flow.shared(Key.class, List.of(this, position), () -> new Key(this, position));
    }

    /** A column of the groups, as one of their rows. */
    ColumnNode spread(ColumnNode ofGroups) {
        return ofGroups.through(this, groupOfRow);
    }

    @Override
    void trim() {
        lastAsked = null;
    }

    @Override
    long sizeBytes() {
        return table.sizeBytes()
                + (lastAsked == null ? 0 : 2L * Integer.BYTES * lastAsked.members.rows.length)
                + groupOfRow.sizeBytes()
                + firstOfGroup.sizeBytes()
                + nextOfRow.sizeBytes()
                + 2L * Integer.BYTES * movedRows.length
                + 3 * RowSets.sizeBytes(numbered);
    }

    private static final class Occupied extends Mask {
        private final GroupNumbers numbers;
        private final Mask input;
        private BitSet counted = new BitSet();
        private int[] rowsOfGroup = {};

        Occupied(GroupNumbers numbers, Mask input) {
            super(input.flow, List.of(numbers, input));
            this.numbers = numbers;
            this.input = input;
        }

        @Override
        BitSet find() {
            numbers.cover(input.rows());
            if (numbers.keys.isEmpty()) {
                return RowSets.first(1);
            }
            Changes changes = changesOf(inputs);
            BitSet occupied = changes.isAll() ? new BitSet() : (BitSet) rows().clone();
            if (changes.isAll()) {
                rowsOfGroup = Heap.ints(numbers.groupLimit());
            } else {
                for (int group : numbers.groupsBefore(RowSets.list(changes.among(counted)), changesOf(numbers))) {
                    occupied.set(group, --rowsOfGroup[group] > 0);
                }
                rowsOfGroup = Heap.ensureCapacity(rowsOfGroup, numbers.groupLimit(), numbers.groupLimit() / 8);
            }
            for (int row : RowSets.list(changes.among(input.rows()))) {
                if (rowsOfGroup[numbers.groupAt(row)]++ == 0) {
                    occupied.set(numbers.groupAt(row));
                }
            }
            counted = input.rows();
            return occupied;
        }

        @Override
        long sizeBytes() {
            return super.sizeBytes() + (long) Integer.BYTES * rowsOfGroup.length;
        }
    }

    private static final class Key extends ColumnNode {
        private final GroupNumbers numbers;
        private final int position;

        Key(GroupNumbers numbers, int position) {
            super(numbers.flow, numbers.keys.get(position).type, List.of(numbers));
            this.numbers = numbers;
            this.position = position;
        }

        @Override
        Changes update() {
            return changesOf(numbers).isAll() ? Changes.ALL : Changes.NONE;
        }

        @Override
        Column at(int[] groups) {
            flow.checkpoint(groups.length);
            return numbers.table.key(position, groups, dictionary());
        }

        @Override
        @Nullable
        Dictionary dictionary() {
            return numbers.keys.get(position).dictionary();
        }
    }
}
