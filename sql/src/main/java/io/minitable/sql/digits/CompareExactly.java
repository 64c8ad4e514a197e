package io.minitable.sql.digits;

import io.minitable.sql.function.CompareKeys;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.Numbers;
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
import io.minitable.sql.tree.Variables;
import io.minitable.sql.type.SqlType;
import io.minitable.sql.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Applies {@link Decisions} and {@link Keys} to each operator of a query. Estimates are left to the engine's doubles,
 * since no digit of them is certain.
 */
final class CompareExactly {
    /** The doubles below it are nearer to their values than the slack of {@link Decisions}. */
    private static final double LARGE_VALUE = 1e7;

    private final Variables variables;
    private final boolean estimated;
    private final Effort effort;
    private boolean comparesDoubles;

    CompareExactly(Variables variables, boolean estimated, Effort effort) {
        this.effort = effort;
        this.variables = variables;
        this.estimated = estimated;
    }

    Relation apply(Relation query) {
        var outer = new OuterDigits(variables, estimated ? Effort.PLAIN : effort.ofResults(), this::rewrite);
        return withColumnsOf(query, outer.rewrite(query));
    }

    /** Whether some numeric that has no recipe is compared, grouped or sorted. */
    boolean comparesDoubles() {
        return comparesDoubles;
    }

    /** Every use gets the same recipes, since one of them will supply the others. */
    private Relation withRecipes(CommonUse use) {
        var source = new RecipeSource(variables, use.rows());
        List<Binding> columns = new ArrayList<>(Binding.passThrough(use.rows().columns()));
        List<CommonUse.Digits> recipes = new ArrayList<>();
        for (Variable column : use.rows().columns().subList(0, use.width())) {
            Optional<Scalar> plain = source.recipe(column);
            plain.or(() -> estimated
                            ? Optional.empty()
                            : source.with(effort, variables).recipe(column))
                    .ifPresent(recipe -> {
                        columns.add(variables.bind("recipe", recipe));
                        recipes.add(
                                new CommonUse.Digits(column, columns.getLast().variable(), plain.isEmpty()));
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
                        .noneMatch(scalar -> Scalars.contains(
                                scalar, part -> part.type().is(PgType.NUMERIC) || needsKey(part.type())))) {
            return operator;
        }
        var source = new RecipeSource(variables, rowsOf(operator));
        boolean readsEstimates = estimated && isFolded(source.rows());
        Runnable onDoubles = () -> comparesDoubles = true;
        boolean isCertain =
                !estimated || (!readsEstimates && operator.scalars().stream().noneMatch(CompareExactly::hasSubquery));
        Effort spent = isCertain ? effort : Effort.PLAIN;
        RecipeSource shown = source.with(spent.ofResults(), variables);
        var decisions = new Decisions(source.with(spent, variables), shown, readsEstimates, spent, onDoubles);
        var keys = new Keys(shown, variables, readsEstimates, estimated ? Effort.PLAIN : effort, onDoubles);
        Relation decided = operator.map(
                input -> input,
                scalar -> Trees.replace(scalar, part -> keys.apply(decisions.apply(withSmallValues(part)))));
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

    /**
     * A variance in doubles is only as good as the last digits of its values. If they are large, it fails, and so is worked out
     * exactly in a second run. One of distinct values cannot be, and fails again.
     */
    private Scalar withSmallValues(Scalar part) {
        if (part instanceof Scalar.Window window) {
            return new Scalar.Window(
                    (Scalar.Aggregate) withSmallValues(window.function()),
                    window.partition(),
                    window.order(),
                    window.frame());
        }
        return !estimated
                        && part instanceof Scalar.Aggregate spread
                        && (effort == Effort.FUNCTIONS || spread.distinct())
                        && Aggregates.SPREADS.contains(spread.name())
                ? spread.map(value -> value.type().isFloatingNumeric()
                        ? PlanFunction.CERTAIN_BELOW.call(value.type(), value, Numbers.real(LARGE_VALUE))
                        : value)
                : part;
    }

    private static boolean hasSubquery(Scalar scalar) {
        return Scalars.contains(scalar, Scalar.Subquery.class::isInstance);
    }

    private static boolean needsKey(SqlType type) {
        return type.isFloatingNumeric() || CompareKeys.areNeeded(type);
    }

    /** The rows that an operator's expressions see. Those of a join see every pair. */
    static Relation rowsOf(Relation operator) {
        return operator instanceof Join join
                ? new Join(JoinKind.INNER, join.left(), join.right(), Constant.TRUE)
                : operator.inputs().size() == 1 ? operator.inputs().getFirst() : Values.ONE_ROW;
    }

    private static boolean isFolded(Relation rows) {
        return rows instanceof Aggregation
                || rows instanceof Windowing
                || rows.inputs().stream().anyMatch(CompareExactly::isFolded);
    }

    /** Drops the operands that were brought up. A sort keeps them, as the projection above it must stay its neighbour. */
    static Relation withColumnsOf(Relation original, Relation rewritten) {
        return rewritten.columns().equals(original.columns())
                ? rewritten
                : new Project(rewritten, Binding.passThrough(original.columns()));
    }
}
