package io.minitable.vector.relational;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An expression of columns. Its variables are numbered as they first occur, so it equals any other that computes the same from the
 * same nodes.
 */
record Formula(Scalar expression, List<Variable> variables, List<ColumnNode> operands) {
    /** The function gives the column of a variable or a subquery. */
    static Formula of(Scalar scalar, Function<Scalar, ColumnNode> columns) {
        if (Scalars.isVolatile(scalar)) {
            throw new Unsupported("function");
        }
        Map<Scalar, Variable> variables = new LinkedHashMap<>();
        Scalar expression = renamed(scalar, variables);
        return new Formula(
                expression,
                List.copyOf(variables.values()),
                variables.keySet().stream().map(columns).toList());
    }

    private static Scalar renamed(Scalar scalar, Map<Scalar, Variable> variables) {
        return scalar instanceof Variable || scalar instanceof Subquery
                ? variables.computeIfAbsent(scalar, _ -> new Variable(variables.size(), "operand", scalar.type()))
                : scalar.map(part -> renamed(part, variables));
    }

    /** The operands of some rows. */
    Page operandsAt(int[] rows) {
        List<Column> columns = new ArrayList<>();
        for (int i = 0; i < operands.size(); i++) {
            Column column = operands.get(i).at(rows);
            columns.add(column.as(variables.get(i).type(), column.dictionary()));
        }
        return new Page(rows.length, columns);
    }

    ColumnNode column(Dataflow flow) {
        return expression instanceof Variable
                ? operands.getFirst()
                : flow.shared(Calculated.class, List.of(this), () -> new Calculated(flow, this));
    }

    private static final class Calculated extends ComputedColumn {
        /** What each node of a compiled expression may take for its buffers. */
        private static final int BYTES_A_ROW = Long.BYTES;

        private static final int MAX_BUFFERED_ROWS = 1_024;

        private final Formula formula;
        private final int nodeCount;
        private @Nullable Calculator calculator;
        private int bufferedRows;

        Calculated(Dataflow flow, Formula formula) {
            super(flow, Calculator.typeOf(formula.expression), formula.operands);
            this.formula = formula;
            this.nodeCount = Trees.size(formula.expression);
        }

        @Override
        Changes outdated() {
            return changesOf(inputs);
        }

        @Override
        Column compute(int[] rows) {
            calculator = calculator == null ? new Calculator(formula.expression, formula.variables) : calculator;
            bufferedRows = Math.clamp(rows.length, bufferedRows, MAX_BUFFERED_ROWS);
            return calculator.apply(formula.operandsAt(rows), flow);
        }

        @Override
        long sizeBytes() {
            return super.sizeBytes() + (long) nodeCount * BYTES_A_ROW * (Long.SIZE + bufferedRows);
        }
    }
}
