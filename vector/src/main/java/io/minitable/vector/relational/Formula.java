package io.minitable.vector.relational;

import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
        Map<Operand, Variable> variables = new LinkedHashMap<>();
        Scalar expression = renamed(scalar, OptionalLong.empty(), columns, variables);
        return new Formula(
                expression,
                List.copyOf(variables.values()),
                variables.keySet().stream().map(Operand::column).toList());
    }

    private record Operand(ColumnNode column, SqlType type) {}

    private static Scalar renamed(
            Scalar scalar,
            OptionalLong ceiling,
            Function<Scalar, ColumnNode> columns,
            Map<Operand, Variable> variables) {
        if (!(scalar instanceof Variable || scalar instanceof Subquery)) {
            return scalar.map(part -> renamed(part, CappedRank.ceilingIn(scalar), columns, variables));
        }
        ColumnNode column = columns.apply(scalar);
        return variables.computeIfAbsent(
                new Operand(ceiling.isPresent() ? column.knownBelow(ceiling.getAsLong()) : column, scalar.type()),
                _ -> new Variable(variables.size(), "operand", scalar.type()));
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

        /** A variant that ranks thin groups last has {@code if(thin, last, rank)} for a rank. */
        @Override
        ColumnNode knownBelow(long ceiling) {
            List<Scalar> parts = formula.expression.children();
            if (!FinalFunction.IF.is(formula.expression)
                    || !(parts.getLast() instanceof Variable result)
                    || Trees.variables(parts.subList(0, 2)).contains(result)) {
                return this;
            }
            List<ColumnNode> operands = new ArrayList<>(formula.operands);
            operands.set(result.id(), operands.get(result.id()).knownBelow(ceiling));
            return new Formula(formula.expression, formula.variables, operands).column(flow);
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
            return super.sizeBytes()
                    + (long) nodeCount * BYTES_A_ROW * (Long.SIZE + bufferedRows)
                    + (calculator == null ? 0 : calculator.heldBytes());
        }
    }
}
