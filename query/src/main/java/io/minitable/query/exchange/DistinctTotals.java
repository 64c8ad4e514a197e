package io.minitable.query.exchange;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Streams;
import io.minitable.protocol.ReducedRows;
import io.minitable.protocol.Reduction;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.scan.KeyTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The figures of a {@link DistinctState} for each group, added up over its owners. Rows that differ only in their hash part share them. */
final class DistinctTotals {
    private final Page like;
    private final int keyCount;
    private final KeyTable groups;
    private final long[][] totals;

    /** Asks the owners. */
    DistinctTotals(DistinctState state, Owners owners) {
        List<SqlType> keyTypes =
                state.read().fragment().outputs().stream().map(Scalar::type).toList();
        int subsetCount = state.wanted().subsets().size();
        int figureCount = state.wanted().summaries().size() * subsetCount;
        this.like = Owners.emptyPage(
                Stream.concat(keyTypes.stream(), Collections.nCopies(figureCount, SqlType.BIGINT).stream())
                        .toList());
        this.keyCount = keyTypes.size() - (subsetCount > 1 ? 1 : 0);
        this.groups = new KeyTable(keyTypes.subList(0, keyCount));
        this.totals = new long[figureCount][0];
        owners.ask(List.of(Reduction.getDefaultInstance())).stream()
                .collect(groupingBy(ReducedRows::getPartition))
                .values()
                .forEach(this::add);
    }

    private void add(List<ReducedRows> ofOnePartition) {
        var isAdded = new BitSet();
        for (ReducedRows rows : ofOnePartition) {
            Page page = PageCodec.decode(rows.getPage(), like.columns()::get);
            int[] numbers = numbersOf(page);
            int firstFigure = page.columns().size() - totals.length;
            for (int row = 0; row < numbers.length; row++) {
                for (int figure = 0; figure < totals.length && !isAdded.get(numbers[row]); figure++) {
                    totals[figure][numbers[row]] +=
                            page.columns().get(firstFigure + figure).values()[row];
                }
                isAdded.set(numbers[row]);
            }
        }
    }

    private int[] numbersOf(Page page) {
        List<Column> keys = Streams.zip(
                        page.columns().stream().limit(keyCount),
                        like.columns().stream(),
                        (key, model) -> key.as(model.type(), model.dictionary()))
                .toList();
        int[] numbers = groups.numbersOf(keys, page.rowCount());
        int needed = Math.max(1, groups.size());
        Arrays.setAll(totals, i -> totals[i].length < needed ? Heap.copyOf(totals[i], 2 * needed) : totals[i]);
        return numbers;
    }

    /** The figures of the rows of a page that starts with the same keys. A group that no owner has seen has no values. */
    List<Column> columnsFor(Page page) {
        int[] numbers = numbersOf(page);
        return IntStream.range(0, totals.length)
                .mapToObj(figure -> Column.ofNumbers(SqlType.BIGINT, totals[figure].length, totals[figure], null)
                        .take(numbers, numbers.length))
                .toList();
    }
}
