package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.scan.KeyTable;
import io.minitable.vector.scan.Unsupported;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The value of a subquery that uses no variable of the query around it. When its rows change, so does every value here. */
final class SubqueryColumn extends ComputedColumn {
    private final SubqueryKind kind;
    private final Mask innerRows;

    /** None for {@code EXISTS}; otherwise the subquery's column, and for {@code = ANY} the value that is sought in it. */
    private final List<ColumnNode> columns;

    private @Nullable Candidates candidates;

    /** The subquery's values have the numbers below {@code count}. */
    private record Candidates(KeyTable table, @Nullable Dictionary dictionary, int count, boolean hasNull) {}

    private SubqueryColumn(Subquery subquery, Mask innerRows, List<ColumnNode> columns) {
        super(innerRows.flow, subquery.type(), listOf(columns, innerRows));
        this.kind = subquery.kind();
        this.innerRows = innerRows;
        this.columns = columns;
    }

    static ColumnNode of(Subquery subquery, Mask rows, List<ColumnNode> columns) {
        return rows.flow.shared(
                SubqueryColumn.class,
                List.of(subquery.kind(), subquery.type(), rows, columns),
                () -> new SubqueryColumn(subquery, rows, columns));
    }

    @Override
    Changes outdated() {
        if (!changesOf(innerRows).isNone()
                || (!columns.isEmpty()
                        && !changesOf(columns.getFirst())
                                .among(innerRows.rows())
                                .isEmpty())) {
            candidates = null;
            return Changes.ALL;
        }
        return kind == SubqueryKind.ANY ? changesOf(columns.getLast()) : Changes.NONE;
    }

    @Override
    Column compute(int[] rows) {
        if (kind == SubqueryKind.ANY) {
            return among(columns.getLast().at(rows));
        }
        int[] places = Heap.ints(rows.length);
        if (kind == SubqueryKind.EXISTS) {
            return Column.ofNumbers(type, 1, new long[] {innerRows.rows().isEmpty() ? 0 : 1}, null)
                    .take(places, places.length);
        } else if (innerRows.rows().cardinality() > 1) {
            throw new Unsupported("error");
        }
        Arrays.fill(places, innerRows.rows().isEmpty() ? RowMap.NONE : 0);
        return innerValues().take(places, places.length);
    }

    private Column innerValues() {
        return columns.getFirst().at(RowSets.list(innerRows.rows()));
    }

    private Column among(Column sought) {
        SqlType common = Equality.commonType(columns.getFirst().type, columns.getLast().type);
        if (candidates == null) {
            var table = new KeyTable(List.of(common));
            Column values = innerValues().as(common, newDictionary(common));
            table.numbersOf(List.of(values), values.rowCount());
            candidates = new Candidates(
                    table,
                    values.dictionary(),
                    table.size(),
                    IntStream.range(0, values.rowCount()).anyMatch(values::isNull));
        }
        int[] numbers =
                candidates.table.numbersOf(List.of(sought.as(common, candidates.dictionary)), sought.rowCount());
        var truths = new ColumnAppender(type, numbers.length);
        for (int i = 0; i < numbers.length; i++) {
            boolean isFound = numbers[i] < candidates.count && !sought.isNull(i);
            if (!isFound && candidates.count > 0 && (candidates.hasNull || sought.isNull(i))) {
                truths.addNull();
            } else {
                truths.addNumber(isFound ? 1 : 0);
            }
        }
        return truths.finish();
    }

    @Override
    long sizeBytes() {
        return super.sizeBytes()
                + (candidates == null
                        ? 0
                        : candidates.table.sizeBytes()
                                + (candidates.dictionary == null ? 0 : candidates.dictionary.sizeBytes()));
    }
}
