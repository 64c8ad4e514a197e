package io.minitable.vector.relational;

import com.google.common.collect.Iterables;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Repeats each row for the elements of some arrays or sets, side by side. It is all computed anew at any change. */
final class Unnesting extends Node {
    private final Mask input;
    private final List<ColumnNode> arrays;
    private final List<SqlType> types;
    private final RowMap sources = new RowMap();
    private Page elements = new Page(0, List.of());

    private Unnesting(Mask input, List<ColumnNode> arrays, List<SqlType> types) {
        super(input.flow, listOf(arrays, input));
        this.input = input;
        this.arrays = arrays;
        this.types = types;
    }

    /** There is a variable for each array's elements. */
    static View of(View input, List<ColumnNode> arrays, List<Variable> variables) {
        Dataflow flow = input.rows().flow;
        List<SqlType> types = variables.stream().map(Variable::type).toList();
        Unnesting node = flow.shared(
                Unnesting.class,
                List.of(input.rows(), arrays, types),
                () -> new Unnesting(input.rows(), arrays, types));
        return input.through(Mask.allOf(node, node.sources), node, node.sources)
                .with(variables, ColumnNode.heldBy(node, types, 0, () -> node.elements));
    }

    @Override
    Changes update() {
        int[] rows = RowSets.list(input.rows());
        List<Column> sets = arrays.stream().map(array -> array.at(rows)).toList();
        List<ColumnAppender> columns = types.stream()
                .map(type -> new ColumnAppender(type, rows.length))
                .toList();
        sources.clear();
        for (int i = 0; i < rows.length; i++) {
            List<Iterator<?>> ofRow = new ArrayList<>();
            for (Column set : sets) {
                ofRow.add(set.get(i) instanceof List<?> list ? list.iterator() : Collections.emptyIterator());
            }
            while (Iterables.any(ofRow, Iterator::hasNext)) {
                for (int array = 0; array < ofRow.size(); array++) {
                    columns.get(array)
                            .add(ofRow.get(array).hasNext() ? ofRow.get(array).next() : null);
                }
                sources.add(rows[i]);
                flow.requireProportionate(sources.size());
            }
        }
        elements = new Page(
                sources.size(), columns.stream().map(ColumnAppender::finish).toList());
        return Changes.ALL;
    }

    @Override
    long sizeBytes() {
        return sources.sizeBytes() + elements.sizeBytes();
    }
}
