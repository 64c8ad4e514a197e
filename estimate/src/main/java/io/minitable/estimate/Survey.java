package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The question of what values an aggregate's argument has over its whole table, whatever the query's filters and groups.
 * A group of a few sampled rows learns from the answer which outliers it may lack.
 *
 * @param value in terms of the scan's columns. It is NULL where a condition on those same columns excludes the row, since
 *     {@code WHERE bytes < 1e6} has no outliers to allow for.
 * @param tails the columns whose tails add the values that the surveyed sample lacks
 */
public record Survey(Scan scan, Scalar value, Set<StoredColumn> tails) {
    private static final int MAX_EXPRESSION_SIZE = 1_000;

    /** There is none unless the argument is a plain expression of one table's columns, or picks one by a condition. */
    static Optional<Survey> of(Relation rows, Aggregate aggregate, Set<StoredColumn> tails) {
        Scalar value = aggregate.arguments().getFirst();
        return trace(rows, aggregate.filter() == null ? value : restricted(value, aggregate.filter()), tails);
    }

    /** The {@code x} of {@code CASE WHEN … THEN x ELSE 0 END}, which has all of that expression's outliers. */
    static Optional<Scalar> picked(Scalar value) {
        return value instanceof Call call
                        && call.name().equals("case")
                        && call.arguments().size() == 3
                        && Growth.isNothing(call.arguments().getLast())
                ? Optional.of(call.arguments().get(1))
                : Optional.empty();
    }

    static Optional<Survey> trace(Relation rows, Scalar value, Set<StoredColumn> tails) {
        Set<Variable> columns = Trees.variables(value);
        if (columns.isEmpty() || !rows.columns().containsAll(columns) || !isPlain(value)) {
            return picked(value).flatMap(picked -> trace(rows, picked, tails));
        }
        return switch (rows) {
            case Scan scan when !scan.isBySite() || !tails.isEmpty() -> Optional.of(new Survey(scan, value, tails));
            case Filter filter -> trace(filter.input(), restricted(value, filter.condition()), tails);
            case Project project ->
                trace(project.input(), Trees.substitute(value, Trees.definitions(project.bindings())), tails);
            case Relation.Aggregation bySite
            when !tails.isEmpty() -> trace(FollowTails.ofLoneRows(bySite), value, tails);
            case Join _, Sort _, Windowing _, Unnest _ ->
                rows.inputs().stream()
                        .flatMap(input -> trace(input, value, tails).stream())
                        .findFirst();
            default -> Optional.empty();
        };
    }

    /** The value and the weight of each row of the tails. Empty if the value is made of cells that they omit. */
    public Optional<Relation> overTails(Findings findings, Variables variables) {
        TailScan rows = TailScan.of(scan, tails, findings, variables);
        Binding number = variables.bind("value", Numbers.stored(value, SqlType.DOUBLE));
        return Optional.<Relation>of(new Project(rows.scan(), List.of(number, variables.bind("weight", rows.weight()))))
                .filter(_ -> rows.columns().containsAll(Trees.variables(value)));
    }

    /** The test whether the value is infinite or NaN in a row of the tails. Empty as above. */
    Optional<Scalar> hasNonFinite(Findings findings, Variables variables) {
        return overTails(findings, variables).map(rows -> {
            Binding largest = variables.bind(
                    "largest",
                    Scalars.aggregate("max", Reals.call("abs", rows.columns().getFirst())));
            var all = new Relation.Aggregation(rows, List.of(), List.of(), List.of(largest));
            return Reals.compare(
                    new Scalar.Subquery(Scalar.SubqueryKind.SCALAR, List.of(), "", all, SqlType.DOUBLE),
                    ">",
                    Double.MAX_VALUE);
        });
    }

    private static Scalar restricted(Scalar value, Scalar condition) {
        Set<Variable> columns = Trees.variables(value);
        List<Scalar> own = Scalars.conjuncts(condition).stream()
                .filter(part -> isPlain(part) && columns.containsAll(Trees.variables(part)))
                .toList();
        return own.isEmpty()
                ? value
                : new Call("case", List.of(Scalars.and(own), value, new Constant(null, value.type())), value.type());
    }

    /** Whether a shard can compute it. */
    static boolean isPlain(Scalar scalar) {
        return Trees.size(scalar) <= MAX_EXPRESSION_SIZE
                && Trees.isMovable(scalar)
                && !Scalars.contains(
                        scalar,
                        part -> part instanceof Scalar.Raw
                                || (part instanceof Scalar.Call call
                                        && call.function().needsGateway())
                                || Formula.needsGateway(part));
    }
}
