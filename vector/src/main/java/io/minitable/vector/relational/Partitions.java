package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sorts the partitions of a window, for all the functions over it. Its changes are the partitions, by number, whose order may differ. */
final class Partitions extends Node {
    final GroupNumbers numbers;
    final Mask rows;

    private final List<OrderKey> order;
    private final List<OrderKey> tieBreaks;
    private int[] lastPartitions = {};
    private @Nullable Layout last;

    /**
     * The rows of some partitions in the window's order. Peers are those that its order does not tell apart.
     *
     * @param partitionStarts the places where one begins, and the place after the last
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Layout(int[] rows, BitSet partitionStarts, BitSet peerStarts) {}

    private Partitions(GroupNumbers numbers, Mask rows, List<OrderKey> order, List<OrderKey> tieBreaks) {
        super(
                numbers.flow,
                listOf(
                        OrderKey.nodesOf(Stream.concat(order.stream(), tieBreaks.stream())
                                .toList()),
                        numbers,
                        rows,
                        numbers.groupsOf(rows)));
        this.numbers = numbers;
        this.rows = rows;
        this.order = order;
        this.tieBreaks = tieBreaks;
    }

    /** Peers come in the order of the tie-breaks. */
    static Partitions of(GroupNumbers numbers, Mask rows, List<OrderKey> order, List<OrderKey> tieBreaks) {
        var partitions = new Partitions(numbers, rows, order, tieBreaks);
        return numbers.flow.shared(Partitions.class, partitions.identity(), () -> partitions);
    }

    List<?> identity() {
        return List.of(numbers, rows, order, tieBreaks);
    }

    /** The same window over only some of the rows. */
    Partitions within(Mask subset) {
        return of(numbers, subset, order, tieBreaks);
    }

    /** The inputs whose changes are rows, not partitions. */
    List<Node> ofRows() {
        return inputs.subList(0, inputs.size() - 1);
    }

    @Override
    Changes update() {
        return numbers.touchedBy(changesOf(ofRows()));
    }

    /** That of the partitions which these rows are in. */
    Layout around(int[] someRows) {
        int[] partitions = RowSets.list(RowSets.of(numbers.groupsAt(someRows)));
        if (last == null || !Arrays.equals(partitions, lastPartitions)) {
            last = sorted(numbers.members(partitions, rows.rows()), Long.MAX_VALUE);
            lastPartitions = partitions;
            account();
        }
        return requireNonNull(last);
    }

    /**
     * Of some whole partitions, the rows that the first key alone does not put beyond a rank. Later keys, mostly names that break ties,
     * then need not be read for the long tail.
     */
    GroupNumbers.Members contenders(GroupNumbers.Members members, Rank rank, long lastRank) {
        if (order.isEmpty() || order.size() + tieBreaks.size() == 1) {
            return members;
        }
        Layout rough = sorted(members, Long.MAX_VALUE, order.subList(0, 1), List.of());
        Rank least = rank == Rank.ROW_NUMBER ? Rank.RANK : rank;
        var kept = new BitSet();
        for (var at = new WindowCursor(rough); at.advance(); ) {
            if (least.at(at) <= lastRank) {
                kept.set(rough.rows[at.place]);
            }
        }
        int[] listed = RowSets.list(kept);
        return new GroupNumbers.Members(listed, numbers.groupsAt(listed), numbers.groupLimit());
    }

    /** The first so many of some rows. */
    Layout sorted(GroupNumbers.Members members, long needed) {
        return sorted(members, needed, order, tieBreaks);
    }

    private static Layout sorted(
            GroupNumbers.Members members, long needed, List<OrderKey> order, List<OrderKey> tieBreaks) {
        Sorter sorter = members.sorter(needed);
        BitSet partitionStarts = sorter.runStarts();
        OrderKey.refine(sorter, members.rows(), order);
        BitSet peerStarts = sorter.runStarts();
        OrderKey.refine(sorter, members.rows(), tieBreaks);
        int[] first = sorter.arranged(members.rows());
        partitionStarts.set(first.length);
        peerStarts.set(first.length);
        return new Layout(first, partitionStarts, peerStarts);
    }

    @Override
    void trim() {
        last = null;
        lastPartitions = new int[0];
    }

    @Override
    long sizeBytes() {
        return last == null ? 0 : (long) Integer.BYTES * (last.rows.length + lastPartitions.length);
    }
}
