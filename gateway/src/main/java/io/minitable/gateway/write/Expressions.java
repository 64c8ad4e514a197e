package io.minitable.gateway.write;

import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.Rows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.query.execute.RowExpressions;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.BoundWrite;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes a write's expressions over rows that the gateway holds. */
final class Expressions {
    private Expressions() {}

    /** The outputs for each row that meets the condition, in order. The rows hold the input variables. */
    static Rows evaluate(
            StatementContext context,
            BoundWrite write,
            Supplier<Optional<RowExpressions>> compiled,
            List<Scalar.Variable> inputs,
            List<@Nullable Object[]> rows,
            Scalar condition,
            List<Scalar> outputs) {
        if (rows.isEmpty()) {
            return Rows.of(rows);
        }
        return compiled.get()
                .flatMap(expressions -> expressions.over(rows))
                .map(Rows::of)
                .orElseGet(() -> {
                    Relation held =
                            new Relation.Scan(new Table.Virtual("rows", Plan.fields(inputs), () -> rows), inputs, null);
                    // Constants stay here. They differ from one statement to the next, and no plan could be used twice.
                    List<Scalar> unknown = outputs.stream()
                            .filter(output -> !RowExpressions.isLiteral(output))
                            .toList();
                    Rows computed = context.compute(select(write, held, condition, unknown));
                    return Rows.of(
                            () -> {
                                @Nullable Object[] row = computed.next();
                                return row == null ? null : RowExpressions.withConstants(outputs, row);
                            },
                            computed::close);
                });
    }

    static BoundQuery select(BoundWrite write, Relation source, Scalar condition, List<Scalar> outputs) {
        List<Binding> bindings = outputs.stream()
                .map(output -> write.variables().bind("output", output))
                .toList();
        Relation kept = condition.equals(Scalar.Constant.TRUE) ? source : new Relation.Filter(source, condition);
        return new BoundQuery(new Relation.Project(kept, bindings), write.parameterTypes(), write.variables());
    }
}
