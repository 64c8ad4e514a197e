package io.minitable.vector.relational;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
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
            account();
        }
        return requireNonNull(page);
    }

    @Override
    void trim() {
        page = sizeBytes() > MAX_KEPT_BYTES ? null : page;
    }

    @Override
    long sizeBytes() {
        return page == null ? 0 : (long) Long.BYTES * page.rowCount() * columns.size();
    }
}
