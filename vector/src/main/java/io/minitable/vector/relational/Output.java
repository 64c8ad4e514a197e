package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a query. While none has changed, it gives the same page, unless that is large. */
final class Output extends Node {
    private static final long MAX_KEPT_BYTES = 2 << 20;

    private final Mask rows;
    private final List<ColumnNode> columns;
    private final List<SqlType> types;
    private @Nullable Page page;

    /** Whether the page has dictionaries of its own, and not those of the reads and of other nodes. */
    private boolean isDetached;

    private Output(Mask rows, List<ColumnNode> columns, List<SqlType> types) {
        super(rows.flow, listOf(columns, rows));
        this.rows = rows;
        this.columns = columns;
        this.types = types;
    }

    static Output of(View view, List<Variable> variables) {
        List<ColumnNode> columns = view.columns(variables);
        List<SqlType> types = variables.stream().map(Variable::type).toList();
        return view.rows()
                .flow
                .shared(
                        Output.class,
                        List.of(view.rows(), columns, types),
                        () -> new Output(view.rows(), columns, types));
    }

    @Override
    Changes update() {
        if (!changesOf(rows).isNone() || !changesOf(columns).among(rows.rows()).isEmpty()) {
            page = null;
        }
        return Changes.NONE;
    }

    Page page() {
        if (page == null) {
            int[] listed = RowSets.list(rows.rows());
            List<Column> values = new ArrayList<>();
            for (int i = 0; i < columns.size(); i++) {
                values.add(columns.get(i)
                        .at(listed)
                        .as(types.get(i), columns.get(i).dictionary()));
            }
            page = new Page(listed.length, values);
            isDetached = false;
            account();
        }
        return requireNonNull(page);
    }

    /** A page that stays must not keep the dictionary of all the groups alive for its few rows. */
    @Override
    void trim() {
        if (page != null && !isDetached) {
            page = sizeBytes() > MAX_KEPT_BYTES || cellBytes(page) > MAX_KEPT_BYTES ? null : detached(page);
            isDetached = true;
        }
    }

    private static long cellBytes(Page page) {
        long bytes = 0;
        for (Column column : page.columns()) {
            Dictionary dictionary = column.dictionary();
            for (int row = 0; dictionary != null && row < page.rowCount(); row++) {
                bytes += column.isNull(row) ? 0 : dictionary.length((int) column.values()[row]);
            }
        }
        return bytes;
    }

    private static Page detached(Page page) {
        if (page.columns().stream().allMatch(column -> column.dictionary() == null)) {
            return page;
        }
        return new Page(
                page.rowCount(),
                page.columns().stream()
                        .map(column -> column.as(column.type(), ComputedColumn.newDictionary(column.type())))
                        .toList());
    }

    @Override
    long sizeBytes() {
        return page == null ? 0 : isDetached ? page.sizeBytes() : (long) Long.BYTES * page.rowCount() * columns.size();
    }
}
