package io.minitable.vector.relational;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The first rows of each partition: all up to some rank, and some runners-up. What follows has only these to sort.
 *
 * <p>Take the last of a partition's leaders that has not changed. Every row that now sorts before it is a leader or has changed. So a
 * repeat sorts only those, and reads the whole partition only if that row is no longer beyond the rank.
 */
final class Leaders extends Mask {
    /** So few rows all count as leaders. */
    private static final int FEW_ROWS = 4_096;

    private static final int MAX_RUNNERS_UP = 1_024;
    private static final int ROWS_FOR_A_RUNNER_UP = 64;

    private final Partitions partitions;
    private final Rank rank;
    private final long last;

    private Leaders(Partitions partitions, Rank rank, long last) {
        super(partitions.flow, partitions.inputs);
        this.partitions = partitions;
        this.rank = rank;
        this.last = last;
    }

    static Mask of(Partitions partitions, Rank rank, long last) {
        return last >= Integer.MAX_VALUE
                ? partitions.rows
                : partitions.flow.shared(
                        Leaders.class,
                        List.of(partitions.identity(), rank, last),
                        () -> new Leaders(partitions, rank, Math.max(0, last)));
    }

    @Override
    BitSet find() {
        BitSet all = partitions.rows.rows();
        int rowCount = all.cardinality();
        if (rowCount <= FEW_ROWS + 2 * last) {
            return all;
        }
        GroupNumbers numbers = partitions.numbers;
        long runnersUp = last + Math.clamp(rowCount / numbers.groupLimit() / ROWS_FOR_A_RUNNER_UP, 1, MAX_RUNNERS_UP);
        Changes changes = changesOf(partitions.ofRows());
        BitSet unknown = numbers.touchedBy(changes).among(RowSets.first(numbers.groupLimit()));
        BitSet leaders = changes.isAll() ? new BitSet() : stillLeading(changes, unknown, 2 * runnersUp);
        if (!unknown.isEmpty()) {
            boolean isOneList = unknown.cardinality() == 1 && rank == Rank.ROW_NUMBER;
            GroupNumbers.Members members = numbers.members(RowSets.list(unknown), all);
            Partitions.Layout layout = isOneList
                    ? partitions.sorted(members, last + runnersUp)
                    : partitions.sorted(partitions.contenders(members, rank, last + runnersUp), Long.MAX_VALUE);
            addFirst(layout, _ -> true, runnersUp, leaders);
        }
        return leaders;
    }

    /** The leaders that follow from the earlier ones. It takes their partitions out of those that have changed. */
    private BitSet stillLeading(Changes changes, BitSet unknown, long runnersUp) {
        GroupNumbers numbers = partitions.numbers;
        BitSet unchanged = RowSets.without(rows(), changes.rows());
        BitSet candidates = changes.among(partitions.rows.rows());
        unchanged.stream().filter(row -> unknown.get(numbers.groupAt(row))).forEach(candidates::set);
        int[] rows = RowSets.list(candidates);
        Partitions.Layout layout = partitions.sorted(
                new GroupNumbers.Members(rows, numbers.groupsAt(rows), numbers.groupLimit()), Long.MAX_VALUE);
        var certain = new BitSet();
        int from = 0;
        for (var at = new WindowCursor(layout); at.advance(); ) {
            if (rank.at(at) > last && unchanged.get(layout.rows()[at.place])) {
                certain.set(Math.max(from, at.partitionStart), at.place + 1);
                from = at.place;
                unknown.clear(numbers.groupAt(layout.rows()[at.place]));
            }
        }
        BitSet leaders = RowSets.without(unchanged, candidates);
        addFirst(layout, certain::get, runnersUp, leaders);
        return leaders;
    }

    private void addFirst(Partitions.Layout layout, IntPredicate places, long runnersUp, BitSet leaders) {
        long beyond = 0;
        for (var at = new WindowCursor(layout); at.advance(); ) {
            beyond = (at.place == at.partitionStart ? 0 : beyond) + (rank.at(at) > last ? 1 : 0);
            if (beyond <= runnersUp && places.test(at.place)) {
                leaders.set(layout.rows()[at.place]);
            }
        }
    }
}
