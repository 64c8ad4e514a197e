package io.minitable.sql.digits;

import io.minitable.sql.function.NumericArrays;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query that yields recipes in place of the numerics whose digits the engine would get wrong.
 *
 * <pre>
 * Project[a / 2](Aggregation[a = avg(x)](rows))  →  Project["s;n;/;2;/"](Aggregation[a, s = sum(x), n = count(x)](rows))
 * </pre>
 *
 * @param floatingColumns the names of the numerics that are left as doubles
 * @param comparesDoubles whether such a numeric is compared, grouped or sorted
 */
public record ExactDigits(Relation relation, List<String> floatingColumns, boolean comparesDoubles) {
    /** The query fails where it would need more effort: see {@link PlanFunction#isTooClose}. */
    public static ExactDigits of(Relation bound, Variables variables, boolean estimated, Effort effort) {
        LostScales.check(bound, variables);
        var comparisons = new CompareExactly(variables, estimated, effort);
        Relation query = comparisons.apply(bound);
        Project top =
                query instanceof Project project ? project : new Project(query, Binding.passThrough(query.columns()));
        Relation rows = top.input();
        List<Binding> columns = new ArrayList<>();
        List<String> floating = new ArrayList<>();
        for (Binding column : top.bindings()) {
            String name = column.variable().name();
            Optional<RecipeSearch.Found> found =
                    new RecipeSearch(variables, estimated ? Effort.PLAIN : effort.ofResults()).of(rows, column.value());
            if (found.isPresent()) {
                rows = found.get().relation();
            } else if (isFloating(column)) {
                floating.add(name);
            }
            columns.add(found.map(exact -> variables.bind(name, exact.recipe())).orElse(column));
        }
        Relation withRecipes = columns.equals(top.bindings()) ? query : new Project(rows, columns);
        return new ExactDigits(
                OuterDigits.unmarked(
                        estimated
                                ? withRecipes
                                : CheckCancelling.apply(
                                        withRecipes, bound, variables, effort, comparisons.comparesDoubles())),
                floating,
                comparisons.comparesDoubles());
    }

    /**
     * The query, made to fail where it would give a double for a numeric. That is for values which another statement will take for
     * exact. An array of floating numerics comes as their texts.
     */
    public static Relation required(Relation query, Variables variables) {
        if (Trees.containsScalar(query, Scalars::isVolatile)) {
            return query;
        }
        Relation texts = query instanceof Project top
                ? new Project(
                        top.input(),
                        top.bindings().stream()
                                .map(column -> NumericArrays.asTexts(column.value())
                                        .map(array ->
                                                variables.bind(column.variable().name(), array))
                                        .orElse(column))
                                .toList())
                : query;
        return texts.map(
                input -> input,
                value -> CheckCancelling.isApproximate(value.type()) && !(value instanceof Scalar.Constant)
                        ? new Scalar.Cast(new Scalar.Cast(value, SqlType.TEXT), value.type())
                        : value);
    }

    private static boolean isFloating(Binding column) {
        SqlType type = column.variable().type();
        return (type.kind().isArray() ? type.element() : type).isFloatingNumeric()
                && ScalarRecipes.asOperand(column.value()).isEmpty();
    }
}
