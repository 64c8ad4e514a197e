package io.minitable.sql.digits;

import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.SetOperation;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Applies {@link Decisions} and {@link Keys} to each operator of a query. */
record CompareExactly(Scope scope) {
    Relation apply(Relation query) {
        return withColumnsOf(query, new OuterDigits(scope, this::rewrite).rewrite(query));
    }

    /** Every use gets the same recipes, since one of them will supply the others. */
    private Relation withRecipes(CommonUse use) {
        var source = new RecipeSource(scope, use.rows());
        List<Binding> columns = new ArrayList<>(Binding.passThrough(use.rows().columns()));
        List<CommonUse.Digits> recipes = new ArrayList<>();
        for (Variable column : use.rows().columns().subList(0, use.width())) {
            source.recipe(column).ifPresent(recipe -> {
                columns.add(scope.variables().bind("recipe", recipe));
                recipes.add(new CommonUse.Digits(column, columns.getLast().variable()));
            });
        }
        return new CommonUse(use.table(), use.width(), recipes, new Project(source.rows(), columns)).marked();
    }

    private Relation rewrite(Relation operator) {
        Optional<CommonUse> use = CommonUse.at(operator);
        if (use.isPresent()) {
            return withColumnsOf(operator, withRecipes(use.get()));
        }
        if (operator instanceof SetOperation union
                && union.operator() == SetOperator.UNION
                && !union.all()
                && union.columns().stream().anyMatch(column -> needsKey(column.type()))) {
            return rewrite(RecipeSearch.asGroups(union));
        } else if (operator instanceof Relation.Recursion rounds
                && !rounds.all()
                && rounds.columns().stream().map(Scalar::type).anyMatch(CompareKeys::areNeeded)) {
            // The engine takes rows for new that differ only in their text.
            return rewrite(new Aggregation(rounds, Binding.passThrough(rounds.columns()), List.of(), List.of()));
        } else if (!(operator instanceof SetOperation)
                && operator.scalars().stream()
                        .noneMatch(scalar ->
                                Scalars.contains(scalar, part -> part.type().isNumeric() || needsKey(part.type())))) {
            return operator;
        }
        var source = new RecipeSource(scope, rowsOf(operator));
        Demand demand = scope.isExact(operator) ? Demand.ALL : readsEstimates(operator) ? Demand.NONE : Demand.KNOWN;
        var decisions = new Decisions(source, demand);
        var keys = new Keys(source, scope.variables(), demand);
        Relation decided = operator.map(
                input -> input, scalar -> Trees.replace(scalar, part -> keys.apply(decisions.apply(part))));
        return switch (decided) {
            case Aggregation groups -> keys.grouped(groups);
            case Sort sort -> {
                List<SortKey> order = keys.order(sort.keys());
                yield new Sort(source.rows(), order);
            }
            case Join join ->
                withColumnsOf(
                        operator,
                        new Join(
                                join.kind(),
                                source.rows().inputs().getFirst(),
                                source.rows().inputs().getLast(),
                                join.condition()));
            case SetOperation set ->
                set.all() && set.operator() == SetOperator.UNION ? set : keys.unchanged(set, set.columns());
            default -> withColumnsOf(operator, decided.map(_ -> source.rows(), scalar -> scalar));
        };
    }

    private static boolean needsKey(SqlType type) {
        return type.isFloating() || CompareKeys.areNeeded(type);
    }

    /** The rows that an operator's expressions see. Those of a join see every pair. */
    static Relation rowsOf(Relation operator) {
        return operator instanceof Join join
                ? new Join(JoinKind.INNER, join.left(), join.right(), Constant.TRUE)
                : operator.inputs().size() == 1 ? operator.inputs().getFirst() : Values.ONE_ROW;
    }

    private boolean readsEstimates(Relation operator) {
        return operator.inputs().stream()
                .anyMatch(rows -> (rows instanceof Aggregation || rows instanceof Windowing)
                        ? scope.isSampled(rows)
                        : readsEstimates(rows));
    }

    /** Drops the operands that were brought up. A sort keeps them, as the projection above it must stay its neighbour. */
    static Relation withColumnsOf(Relation original, Relation rewritten) {
        return rewritten.columns().equals(original.columns())
                ? rewritten
                : new Project(rewritten, Binding.passThrough(original.columns()));
    }
}
