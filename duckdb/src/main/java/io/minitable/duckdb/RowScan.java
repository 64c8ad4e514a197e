package io.minitable.duckdb;

import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.CellType;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rows that DuckDB reads as a relation while a query runs, without storing them. They come in pieces, which several
 * threads may read at once. A query that keeps the order of its rows takes the pieces in order.
 *
 * @param types those that a table's columns can have
 * @param pieces each gives at least one batch, and may be opened more than once, since a query can be run again
 */
public record RowScan(List<String> names, List<String> types, List<Supplier<Iterator<RowBatch>>> pieces) {
    /** The SQL that stands for the rows, once they are open under this number. */
    public String relation(long number) {
        String restored = IntStream.range(0, names.size())
                .mapToObj(i -> VectorWriter.restored(CellType.of(types.get(i)), names.get(i)))
                .flatMap(Optional::stream)
                .collect(Collectors.joining(", "));
        String call = RowScans.FUNCTION + "(" + number + ")";
        // A subquery adds a third to the time of a small query.
        return restored.isEmpty() ? call : "(SELECT * REPLACE (" + restored + ") FROM " + call + ")";
    }
}
