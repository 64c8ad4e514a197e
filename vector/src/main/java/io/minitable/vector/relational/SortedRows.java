package io.minitable.vector.relational;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.List;

/** Numbers the rows of a relation in their order, within a limit. */
final class SortedRows extends Node {
    private final Mask input;
    private final List<OrderKey> keys;
    private final long offset;
    private final long end;
    private final RowMap sources = new RowMap();

    private SortedRows(Mask input, List<OrderKey> keys, long offset, long end) {
        super(input.flow, listOf(OrderKey.nodesOf(keys), input));
        this.input = input;
        this.keys = keys;
        this.offset = offset;
        this.end = end;
    }

    static View of(View view, long count, long offset) {
        Dataflow flow = view.rows().flow;
        long end = LongMath.saturatedAdd(count, offset);
        Mask rows = view.order().isEmpty() || end == Long.MAX_VALUE
                ? view.rows()
                : Leaders.of(
                        Partitions.of(GroupNumbers.of(flow, List.of()), view.rows(), view.order(), List.of()),
                        Rank.ROW_NUMBER,
                        end);
        SortedRows sorted = flow.shared(
                SortedRows.class,
                List.of(rows, view.order(), offset, end),
                () -> new SortedRows(rows, view.order(), offset, end));
        return view.through(Mask.allOf(sorted, sorted.sources), sorted, sorted.sources);
    }

    @Override
    Changes update() {
        if (changesOf(input).isNone() && changesOf(inputs).among(input.rows()).isEmpty()) {
            return Changes.NONE;
        }
        int[] rows = RowSets.list(input.rows());
        var sorter = new Sorter(rows.length, end);
        OrderKey.refine(sorter, rows, keys);
        int[] first = sorter.arranged(rows);
        return sources.replace(Arrays.copyOfRange(first, (int) Math.min(offset, first.length), first.length))
                ? Changes.ALL
                : Changes.NONE;
    }

    @Override
    long sizeBytes() {
        return sources.sizeBytes();
    }
}
