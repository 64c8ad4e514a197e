package io.minitable.sql.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The question of what values an aggregate's argument has over its whole table, whatever the query's filters and groups.
 * A group of a few sampled rows learns from the answer which outliers it may lack.
 *
 * @param value in terms of the scan's columns. It is NULL where a condition on those same columns excludes the row, since
 *     {@code WHERE bytes < 1e6} has no outliers to allow for.
 */
public record Survey(Scan scan, Scalar value) {
    private static final int MAX_EXPRESSION_SIZE = 1_000;

    /** There is none unless the argument is a plain expression of one table's columns. */
    static Optional<Survey> of(Relation rows, Aggregate aggregate) {
        Scalar argument = aggregate.arguments().getFirst();
        return trace(rows, aggregate.filter() == null ? argument : restricted(argument, aggregate.filter()));
    }

    private static Optional<Survey> trace(Relation rows, Scalar value) {
        Set<Variable> columns = Trees.variables(value);
        if (columns.isEmpty() || !rows.columns().containsAll(columns) || !isPlain(value)) {
            return Optional.empty();
        }
        return switch (rows) {
            case Scan scan -> Optional.of(new Survey(scan, value));
            case Filter filter -> trace(filter.input(), restricted(value, filter.condition()));
            case Project project ->
                trace(project.input(), Trees.substitute(value, Trees.definitions(project.bindings())));
            case Join join -> trace(join.left(), value).or(() -> trace(join.right(), value));
            case Sort sort -> trace(sort.input(), value);
            default -> Optional.empty();
        };
    }

    private static Scalar restricted(Scalar value, Scalar condition) {
        Set<Variable> columns = Trees.variables(value);
        List<Scalar> own = Scalars.conjuncts(condition).stream()
                .filter(part -> isPlain(part) && columns.containsAll(Trees.variables(part)))
                .toList();
        return own.isEmpty()
                ? value
                : new Scalar.Raw("CASE WHEN {0} THEN {1} END", List.of(Scalars.and(own), value), value.type());
    }

    private static boolean isPlain(Scalar scalar) {
        return Trees.size(scalar) <= MAX_EXPRESSION_SIZE
                && Trees.isMovable(scalar)
                && !Scalars.contains(scalar, Formula::needsGateway);
    }
}
