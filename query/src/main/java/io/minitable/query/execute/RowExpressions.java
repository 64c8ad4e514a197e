package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.PgType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.scan.Projection;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes expressions such as {@code hits + 1} over rows that the caller holds, with no planning. What the vector engine lacks, and
 * any error, the caller must give to a {@link QueryRunner}. For one thread.
 */
public final class RowExpressions {
    private static final String ROWS = "rows";

    private final List<Stage> stages;
    private final List<Scalar> outputs;

    private RowExpressions(List<Stage> stages, List<Scalar> outputs) {
        this.stages = stages;
        this.outputs = outputs;
    }

    /** A filter or a projection. Only the values that it computes with are put in columns, and the rest are passed on as they are. */
    private static final class Stage {
        private final Relation operator;
        private final List<Variable> inputs;
        private final int[] positions;
        private final @Nullable Projection computed;

        Stage(Relation operator) {
            List<Scalar> calls = operator.scalars().stream()
                    .filter(scalar -> !(scalar instanceof Variable))
                    .toList();
            this.operator = operator;
            this.inputs = operator.inputs().getFirst().columns();
            this.positions =
                    operator.scalars().stream().mapToInt(inputs::indexOf).toArray();
            this.computed = calls.isEmpty() ? null : Projection.of(calls);
        }

        List<@Nullable Object[]> apply(List<@Nullable Object[]> rows) {
            List<Column> columns = computed == null || rows.isEmpty()
                    ? List.of()
                    : computed.evaluate(input -> columnOf(input, rows), Bitmaps.all(rows.size()));
            List<@Nullable Object[]> results = new ArrayList<>(rows.size());
            for (int row = 0; row < rows.size(); row++) {
                @Nullable Object[] values = new Object[positions.length];
                for (int i = 0, next = 0; i < values.length; i++) {
                    values[i] = positions[i] < 0 ? columns.get(next++).get(row) : rows.get(row)[positions[i]];
                }
                if (operator instanceof Project) {
                    results.add(values);
                } else if (Boolean.TRUE.equals(values[0])) {
                    results.add(rows.get(row));
                }
            }
            return results;
        }

        private Column columnOf(Scalar input, List<@Nullable Object[]> rows) {
            int position = inputs.indexOf(input);
            if (position < 0) {
                throw new Unsupported("function");
            }
            var column = new ColumnAppender(input.type(), rows.size());
            rows.forEach(row -> column.add(row[position]));
            return column.finish();
        }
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
        List<Stage> stages = new ArrayList<>();
        for (Relation operator = query;
                !(operator instanceof Relation.Raw);
                operator = operator.inputs().getFirst()) {
            if (!(operator instanceof Project || operator instanceof Filter)
                    || !operator.scalars().stream()
                            .allMatch(scalar -> Trees.isMovable(scalar) && Projection.isComputable(scalar))) {
                return Optional.empty();
            } else if (!(operator instanceof Filter filter && filter.condition().equals(Constant.TRUE))) {
                stages.addFirst(new Stage(operator));
            }
        }
        return Optional.of(new RowExpressions(stages, outputs));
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
        try {
            List<@Nullable Object[]> results = rows;
            for (Stage stage : stages) {
                results = stage.apply(results);
            }
            results.replaceAll(row -> withConstants(outputs, row));
            return Optional.of(results);
        } catch (Unsupported | MinitableException _) {
            return Optional.empty();
        }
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
