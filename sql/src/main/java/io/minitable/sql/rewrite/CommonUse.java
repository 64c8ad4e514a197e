package io.minitable.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One use of a common table that may give other rows each time it is computed. Each use is a copy of its own until it has been
 * estimated, and travels as a filter that keeps every row. No condition is moved below it.
 *
 * @param table is the same for all the uses of one table
 * @param width how many of the first columns are the table's own
 * @param recipes the columns that were added for the digits of its numerics
 */
public record CommonUse(int table, int width, List<Digits> recipes, Relation rows) {
    /** The recipe of a column. */
    public record Digits(Variable column, Variable recipe) {}

    public Relation marked() {
        List<Scalar> parts = new ArrayList<>(List.of(Scalars.integer(table), Scalars.integer(width)));
        recipes.forEach(each -> parts.addAll(List.of(each.column, each.recipe)));
        return new Filter(rows, PlanFunction.COMMON_USE.call(SqlType.BOOLEAN, parts));
    }

    public static Optional<CommonUse> at(Relation operator) {
        if (!(operator instanceof Filter(Relation rows, Call marker) && PlanFunction.COMMON_USE.is(marker))) {
            return Optional.empty();
        }
        List<Scalar> parts = marker.arguments();
        List<Digits> recipes = new ArrayList<>();
        for (int i = 2; i < parts.size(); i += 2) {
            recipes.add(new Digits((Variable) parts.get(i), (Variable) parts.get(i + 1)));
        }
        return Optional.of(new CommonUse(number(parts.get(0)), number(parts.get(1)), recipes, rows));
    }

    private static int number(Scalar constant) {
        return (Integer) requireNonNull(((Constant) constant).value());
    }

    public static List<CommonUse> allIn(Relation query) {
        return Trees.operators(query).stream()
                .flatMap(operator -> at(operator).stream())
                .toList();
    }

    /** The query, with each use computed apart. */
    public static Relation unmarked(Relation query) {
        return Trees.rewrite(
                query, operator -> at(operator).map(CommonUse::rows).orElse(operator));
    }
}
