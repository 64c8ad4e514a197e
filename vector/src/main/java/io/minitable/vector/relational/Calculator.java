package io.minitable.vector.relational;

import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Projection;
import java.util.List;

/** Computes one expression for pages. For one thread at a time. */
final class Calculator {
    private final List<Variable> variables;
    private final Projection projection;

    /** The pages have a column for each variable. */
    Calculator(Scalar expression, List<Variable> variables) {
        this.variables = variables;
        this.projection = Projection.of(List.of(expression));
    }

    /** The value of a function that returns a set is an array. */
    static SqlType typeOf(Scalar expression) {
        return ArrayFunctions.returnsSet(expression) ? expression.type().array() : expression.type();
    }

    long heldBytes() {
        return projection.heldBytes();
    }

    /** The value of every row. */
    Column apply(Page page, Dataflow flow) {
        var inputs = new Projection.Inputs() {
            @Override
            public Column column(Scalar part) {
                return part instanceof Variable
                        ? page.columns().get(variables.indexOf(part))
                        : foreignColumn(part, page, flow);
            }

            @Override
            public void throwIfCancelled() {
                flow.host().throwIfCancelled();
            }
        };
        return projection.evaluate(inputs, Bitmaps.all(page.rowCount())).getFirst();
    }

    private Column foreignColumn(Scalar call, Page page, Dataflow flow) {
        var column = new ColumnAppender(call.type(), page.rowCount());
        flow.host()
                .functions()
                .valuesOf(call, page.rowCount(), operand -> new Calculator(operand, variables).apply(page, flow))
                .forEach(column::add);
        return column.finish();
    }
}
