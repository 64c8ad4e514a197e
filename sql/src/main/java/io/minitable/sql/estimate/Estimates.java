package io.minitable.sql.estimate;

import io.minitable.core.Rate;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Variables;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A query that is ready to run on samples.
 *
 * @param hasSupport whether the relation has an added last column with the sampled rows behind each row
 * @param caveats what the analyst must be told
 * @param steps what was done to each aggregate, for {@code EXPLAIN}
 * @param inquiry what the bounds would like to know. Given the answers, the rewrite gives better ones.
 */
public record Estimates(
        Relation relation, boolean hasSupport, Set<Caveat> caveats, List<String> steps, Inquiry inquiry) {
    /** Rewrites a query in which the scans that pass the test read a sample of this rate, and stand for their tables. */
    public static Estimates of(
            Relation query, Variables variables, Rate rate, Predicate<Scan> isSampled, Findings findings) {
        var inquiry = new Inquiry(findings, isSampled);
        var scaling = new Scaling(variables, rate, inquiry, true);
        Lineage result = new Estimator(scaling, isSampled, List.of()).visit(query);
        if (scaling.wouldRoundTwice()) {
            scaling = new Scaling(variables, rate, inquiry, false);
            result = new Estimator(scaling, isSampled, List.of()).visit(query);
            result = result.with(rounded(result.relation(), variables));
        }
        return new Estimates(
                new FollowTails(inquiry, variables).apply(result.relation()),
                result.support() != null,
                scaling.caveats(),
                scaling.steps(),
                inquiry);
    }

    /** A projection at the top is changed in place, since it shares its {@code SELECT} with the query's order. */
    private static Relation rounded(Relation result, Variables variables) {
        Project top = result instanceof Project project
                ? project
                : new Project(result, Binding.passThrough(result.columns()));
        return new Project(
                top.input(),
                top.bindings().stream()
                        .map(column -> variables.bind(
                                column.variable().name(),
                                Numbers.stored(column.value(), column.variable().type())))
                        .toList());
    }
}
