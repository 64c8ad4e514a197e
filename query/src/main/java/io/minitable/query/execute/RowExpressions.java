package io.minitable.query.execute;

import io.minitable.query.evaluate.Evaluator;
import io.minitable.query.evaluate.Rows;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.emit.EngineValues;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes expressions such as {@code hits + 1} over rows that the caller holds, with no planning. What the {@link Evaluator}
 * leaves to the engine, errors included, the caller must give to a {@link QueryRunner}. For one thread.
 */
public final class RowExpressions {
    private static final String ROWS = "rows";

    private final Evaluator evaluator;
    private final List<Scalar> outputs;
    private final int inputCount;

    private RowExpressions(Evaluator evaluator, List<Scalar> outputs, int inputCount) {
        this.evaluator = evaluator;
        this.outputs = outputs;
        this.inputCount = inputCount;
    }

    /** For rows that hold the inputs. Empty if some expression needs the engine. */
    public static Optional<RowExpressions> of(
            List<Variable> inputs, Scalar condition, List<Scalar> outputs, Variables variables) {
        if (outputs.stream().anyMatch(output -> output.type().kind().isObjectName())) {
            return Optional.empty();
        }
        Relation query = new Project(
                new Filter(new Relation.Raw(ROWS, inputs), condition),
                outputs.stream()
                        .filter(output -> !isLiteral(output))
                        .map(output -> variables.bind("output", output))
                        .toList());
        if (Trees.containsScalar(
                query, part -> part.type().isNumeric() || part.type().is(PgType.BPCHAR))) {
            query = ExactDigits.of(query, variables).relation();
        }
        return Evaluator.of(query)
                .filter(Evaluator::isSelfSufficient)
                .map(evaluator -> new RowExpressions(evaluator, outputs, inputs.size()));
    }

    /** The rows of {@code VALUES} or of a {@code SELECT} without {@code FROM}, if they can be computed here. */
    public static Optional<List<@Nullable Object[]>> constantRows(Relation relation, Variables variables) {
        List<List<Scalar>> rows = switch (relation) {
            case Values values -> values.rows();
            case Project project when project.input().equals(Values.ONE_ROW) -> List.of(project.scalars());
            default -> List.of();
        };
        List<@Nullable Object[]> computed = new ArrayList<>(rows.size());
        for (List<Scalar> row : rows) {
            if (row.stream().allMatch(RowExpressions::isLiteral)) {
                computed.add(withConstants(row, new Object[0]));
            } else if (of(List.of(), Constant.TRUE, row, variables)
                    .flatMap(cells -> cells.over(List.<@Nullable Object[]>of(new Object[0])))
                    .map(computed::addAll)
                    .isEmpty()) {
                return Optional.empty();
            }
        }
        return rows.isEmpty() ? Optional.empty() : Optional.of(computed);
    }

    /** Whether it is a constant whose value is sent and stored as it is. */
    public static boolean isLiteral(Scalar scalar) {
        return scalar instanceof Constant && !scalar.type().kind().isObjectName();
    }

    /** The outputs for each row that meets the condition, in order. Empty if some value needs the engine. */
    public Optional<List<@Nullable Object[]>> over(List<@Nullable Object[]> rows) {
        return evaluator
                .run(
                        (_, _) -> List.of(Rows.of(rows.iterator())),
                        (long) rows.size() * (1 + inputCount + outputs.size()),
                        _ -> true,
                        () -> {})
                .map(results -> results.stream()
                        .<@Nullable Object[]>map(row -> withConstants(outputs, row))
                        .toList());
    }

    /** The row of the outputs, given the values of those that are not {@linkplain #isLiteral literals}. */
    public static @Nullable Object[] withConstants(List<Scalar> outputs, @Nullable Object[] computed) {
        @Nullable Object[] row = new Object[outputs.size()];
        for (int i = 0, next = 0; i < row.length; i++) {
            Scalar output = outputs.get(i);
            row[i] = isLiteral(output)
                    ? ((Constant) output).value()
                    : EngineValues.toSql(computed[next++], output.type());
        }
        return row;
    }
}
