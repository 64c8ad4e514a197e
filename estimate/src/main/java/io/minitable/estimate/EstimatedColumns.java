package io.minitable.estimate;

import com.google.common.collect.Streams;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Recursion;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Knows which columns of a query that is not rewritten yet may be estimates: those made by aggregating a table. */
final class EstimatedColumns {
    private final Relation query;
    private final Set<Variable> estimates = new HashSet<>();
    private boolean isRead;

    EstimatedColumns(Relation query) {
        this.query = query;
    }

    boolean isEstimate(Scalar scalar) {
        if (!isRead) {
            isRead = true;
            read(query);
        }
        return Scalars.contains(
                scalar,
                part -> estimates.contains(part)
                        || (part instanceof Subquery subquery
                                && (subquery.relation().columns().stream().anyMatch(estimates::contains)
                                        || usesEstimates(subquery.relation()))));
    }

    /** Whether a subquery or a lateral side takes an estimate from around it. */
    boolean usesEstimates(Relation relation) {
        return !Collections.disjoint(Trees.outerVariables(relation), estimates);
    }

    /** Inputs come before subqueries, which may use their columns. */
    private void read(Relation operator) {
        operator.inputs().forEach(this::read);
        Relation _ = Trees.mapSubqueries(operator, subquery -> {
            read(subquery);
            return subquery;
        });
        switch (operator) {
            case Project project -> derive(project.bindings());
            case Values values ->
                values.rows()
                        .forEach(row -> derive(Streams.zip(values.columns().stream(), row.stream(), Binding::new)
                                .toList()));
            case Unnest unnest -> derive(unnest.arrays());
            case Aggregation groups -> {
                derive(groups.keys());
                fold(groups.aggregates(), groups);
            }
            case Windowing windowing -> fold(windowing.windows(), windowing);
            case SetOperation _, Recursion _ -> {
                for (int i = 0; i < operator.columns().size(); i++) {
                    int position = i;
                    if (operator.inputs().stream()
                            .anyMatch(input -> isEstimate(input.columns().get(position)))) {
                        estimates.add(operator.columns().get(i));
                    }
                }
            }
            case Relation.Filter _, Relation.Join _, Relation.Sort _
            when usesEstimates(operator) -> // On the source, the estimate from outside may pick other rows.
                Trees.operators(operator).forEach(picked -> estimates.addAll(picked.columns()));
            default -> {}
        }
    }

    private void derive(List<Binding> bindings) {
        bindings.stream()
                .filter(binding -> isEstimate(binding.value()))
                .forEach(binding -> estimates.add(binding.variable()));
    }

    private void fold(List<Binding> bindings, Relation operator) {
        if (!Trees.scans(operator).isEmpty()
                || usesEstimates(operator)
                || bindings.stream().anyMatch(binding -> isEstimate(binding.value()))) {
            estimates.addAll(Binding.variables(bindings));
        }
    }
}
