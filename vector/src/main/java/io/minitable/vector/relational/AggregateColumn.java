package io.minitable.vector.relational;

import io.minitable.types.SqlType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.scan.KeyTable;
import java.util.List;

/** An aggregate, as a column of the groups. A group that has changed is computed anew from its rows. */
abstract class AggregateColumn extends ComputedColumn {
    final Operands operands;

    /**
     * What is aggregated.
     *
     * @param groups those of all the rows, before the aggregate's filter
     * @param rows those that pass the filter
     * @param order in which the rows are taken, if that matters
     */
    record Operands(
            GroupNumbers numbers,
            Mask groups,
            Mask rows,
            ColumnNode argument,
            boolean isDistinct,
            List<OrderKey> order) {
        List<Node> ofRows() {
            return listOf(OrderKey.nodesOf(order), numbers, rows, argument);
        }

        Operands orderedBy(List<OrderKey> keys) {
            return new Operands(numbers, groups, rows, argument, isDistinct, keys);
        }
    }

    AggregateColumn(Operands operands, SqlType type) {
        super(operands.rows.flow, type, listOf(operands.ofRows(), operands.groups));
        this.operands = operands;
    }

    @Override
    Changes outdated() {
        return operands.numbers.touchedBy(changesOf(operands.ofRows()));
    }

    /** The rows that count in some groups. Of those with equal values, a distinct aggregate has the first. */
    final GroupNumbers.Members members(int[] groups) {
        GroupNumbers.Members all = operands.numbers.members(groups, operands.rows.rows());
        if (!operands.isDistinct) {
            return all;
        }
        int count = all.rows().length;
        Column places = integers(all.places());
        var pairs = new KeyTable(List.of(SqlType.INTEGER, operands.argument.type));
        int[] numbers = pairs.numbersOf(List.of(places, operands.argument.at(all.rows())), count);
        int[] firsts = Heap.ints(pairs.size());
        for (int i = count - 1; i >= 0; i--) {
            firsts[numbers[i]] = i;
        }
        return new GroupNumbers.Members(
                Sorter.pick(all.rows(), firsts), Sorter.pick(all.places(), firsts), groups.length);
    }
}
