package io.minitable.estimate;

import io.minitable.core.Rate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Reals;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Side;
import io.minitable.sql.tree.Variables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns {@code minitable_low} and {@code minitable_high} of an expression, or of a subquery's column, into a formula on the
 * bounds of plain aggregates. It runs before anything is estimated, and adds those aggregates where the others are.
 *
 * <pre>
 * Project[minitable_low(a / b)](Aggregation[a, b])  →  Project[formula(a, a', a'', b, …)](Aggregation[a, a' = low(a), a'' = high(a), b, …])
 * </pre>
 */
public final class BoundExpressions {
    private static final Map<String, Side> SIDES = Map.of("minitable_low", Side.LOW, "minitable_high", Side.HIGH);

    static final String ERROR = "minitable_error";

    private final Variables variables;
    private final Rate rate;
    private final EstimatedColumns estimated;

    private final SharedBounds shared;

    private BoundExpressions(Variables variables, Rate rate, SharedBounds shared) {
        this.variables = variables;
        this.rate = rate;
        this.shared = shared;
        this.estimated = new EstimatedColumns(shared.query());
    }

    /** With all the rows, every value is its own bound. */
    public static Relation apply(Relation asked, Variables variables, Rate rate) {
        Relation written = Trees.replaceIfAny(asked, BoundExpressions::errorByBounds);
        Relation query = rate.isWhole()
                ? written
                : Trees.rewrite(written, operator -> withSumsOfGroupsApart(operator, variables));
        if (rate.isWhole() || !Trees.containsScalar(query, part -> sideOf(part).isPresent())) {
            return Trees.replaceAll(
                    query, part -> sideOf(part).isPresent() ? part.children().getFirst() : part);
        }
        // A trial shows which bounds the uses of common tables ask for.
        var trial = new SharedBounds(query, _ -> true, variables);
        Relation _ = new BoundExpressions(variables, rate, trial).rewrite(trial.query());
        var shared = new SharedBounds(query, trial.askedOfSharedTables()::contains, variables);
        return new BoundExpressions(variables, rate, shared).rewrite(shared.query());
    }

    private static Scalar errorByBounds(Scalar part) {
        if (!Logic.isCall(part, ERROR)) {
            return part;
        }
        Scalar value = part.children().getFirst();
        return Formula.ERROR.call(Side.HIGH, Reals.ONE, List.of(call(Side.LOW, value), value, call(Side.HIGH, value)));
    }

    /** Whether it asks for a bound, or for the relative error. */
    static boolean tellsError(Scalar scalar) {
        return sideOf(scalar).isPresent() || Logic.isCall(scalar, ERROR);
    }

    /** The binder takes the bound of any aggregate for an aggregate. That of a {@link SumOfGroups} comes from elsewhere. */
    private static Relation withSumsOfGroupsApart(Relation operator, Variables variables) {
        if (!(operator instanceof Aggregation outer)) {
            return operator;
        }
        List<Binding> aggregates = new ArrayList<>();
        List<Binding> columns = new ArrayList<>(Binding.passThrough(Binding.variables(outer.keys())));
        for (Binding column : outer.aggregates()) {
            if (column.value() instanceof Aggregate bound
                    && bound.side() != Side.ESTIMATE
                    && SumOfGroups.of(bound.withSide(Side.ESTIMATE), List.of(), outer.input())
                            .isPresent()) {
                aggregates.add(variables.bind("sum", bound.withSide(Side.ESTIMATE)));
                columns.add(new Binding(
                        column.variable(),
                        call(bound.side(), aggregates.getLast().variable())));
            } else {
                aggregates.add(column);
                columns.add(new Binding(column.variable(), column.variable()));
            }
        }
        return aggregates.equals(outer.aggregates())
                ? outer
                : new Project(new Aggregation(outer.input(), outer.keys(), outer.groupingSets(), aggregates), columns);
    }

    Rate rate() {
        return rate;
    }

    SharedBounds shared() {
        return shared;
    }

    /** The call as the binder makes it. */
    public static Scalar call(Side side, Scalar value) {
        return new Call(side == Side.LOW ? "minitable_low" : "minitable_high", List.of(value), value.type());
    }

    static Optional<Side> sideOf(Scalar scalar) {
        return scalar instanceof Call call ? Optional.ofNullable(SIDES.get(call.name())) : Optional.empty();
    }

    Relation rewrite(Relation relation) {
        return Trees.rewrite(relation, this::rewriteOperator);
    }

    private Relation rewriteOperator(Relation operator) {
        if (operator.scalars().stream()
                .noneMatch(
                        scalar -> Scalars.contains(scalar, part -> sideOf(part).isPresent()))) {
            return operator;
        }
        var terms = new Terms(this, operator.inputs(), estimated, variables);
        var arithmetic = new BoundArithmetic(terms, rate);
        Relation rewritten = operator.map(
                        input -> input,
                        scalar -> Trees.replace(
                                scalar,
                                part -> sideOf(part)
                                        .map(side -> arithmetic.bound(
                                                side, part.children().getFirst()))
                                        .orElseGet(() -> SharedBounds.filled(part, arithmetic))))
                .map(terms::extended, scalar -> scalar);
        return rewritten.columns().equals(operator.columns())
                ? rewritten
                : new Project(rewritten, Binding.passThrough(operator.columns()));
    }
}
