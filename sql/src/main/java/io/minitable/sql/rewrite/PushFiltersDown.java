package io.minitable.sql.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.FromItem.JoinKind;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves each condition as near to its table as it can go, where it can prune keys and run beside the rows. A condition
 * on both sides of an inner join becomes the join's.
 *
 * <pre>
 * Filter[a.x = 1 AND a.k = b.k](Join[true](a, b))  →  Join[a.k = b.k](Filter[a.x = 1](a), b)
 * </pre>
 */
public final class PushFiltersDown {
    /** Nested queries that each use a column twice would otherwise double a condition at every level. */
    private static final int MAX_CONDITION_SIZE = 20_000;

    private PushFiltersDown() {}

    public static Relation apply(Relation relation) {
        return push(relation, List.of());
    }

    private static Relation push(Relation original, List<Scalar> conditions) {
        Relation relation = withoutNeedlessRows(Trees.mapSubqueries(original, PushFiltersDown::apply), conditions);
        return switch (relation) {
            case Filter filter when CommonUse.at(filter).isEmpty() -> intoFilter(filter, conditions);
            case Project project -> through(project, Trees.definitions(project.bindings()), conditions);
            case Aggregation groups
            when groups.groupingSets().isEmpty() && !groups.keys().isEmpty() ->
                through(groups, Trees.definitions(groups.keys()), conditions);
            case Sort sort -> new Sort(push(sort.input(), conditions), sort.keys());
            case Join join -> intoJoin(withoutNeedlessPadding(join, conditions), conditions);
            default -> Conditions.filter(relation.map(PushFiltersDown::apply, scalar -> scalar), conditions);
        };
    }

    /**
     * A condition that never holds may pass any operator, since nothing of its result is kept. So {@code SELECT * FROM (…) q WHERE 1 = 0}
     * reads no table. Filters and projections pass it on anyway, and the uses of a common table must stay alike.
     */
    private static Relation withoutNeedlessRows(Relation relation, List<Scalar> conditions) {
        List<Scalar> never =
                conditions.stream().filter(Conditions::neverHolds).limit(1).toList();
        return relation instanceof Filter || relation instanceof Project || never.isEmpty()
                ? relation
                : relation.map(input -> Conditions.filter(input, never), scalar -> scalar);
    }

    private static Relation intoFilter(Filter filter, List<Scalar> conditions) {
        Map<Boolean, List<Scalar>> movable =
                Scalars.conjuncts(filter.condition()).stream().collect(Collectors.partitioningBy(Trees::isMovable));
        List<Scalar> moving = new ArrayList<>(requireNonNull(movable.get(true)));
        moving.addAll(conditions);
        return Conditions.filter(push(filter.input(), moving), requireNonNull(movable.get(false)));
    }

    private static Relation through(Relation operator, Map<Variable, Scalar> definitions, List<Scalar> conditions) {
        List<Scalar> below = new ArrayList<>();
        List<Scalar> above = new ArrayList<>();
        for (Scalar condition : conditions) {
            Set<Variable> used = Trees.variables(condition);
            used.retainAll(operator.columns());
            Scalar inlined = Trees.substitute(condition, definitions);
            if (definitions.keySet().containsAll(used)
                    && Trees.isMovable(inlined)
                    && Trees.size(inlined) <= MAX_CONDITION_SIZE) {
                below.add(inlined);
            } else {
                above.add(condition);
            }
        }
        return Conditions.filter(operator.map(input -> push(input, below), scalar -> scalar), above);
    }

    /** Tools write {@code LEFT JOIN stores … WHERE stores.region = 'West'}. No padded row passes that, so it is an inner join. */
    private static Join withoutNeedlessPadding(Join join, List<Scalar> conditions) {
        Relation padded = join.kind() == JoinKind.LEFT ? join.right() : join.left();
        boolean isInner = join.kind().keepsLeft() != join.kind().keepsRight()
                && conditions.stream().anyMatch(condition -> Nulls.rejectsNull(condition, padded.columns()::contains));
        return isInner ? new Join(JoinKind.INNER, join.left(), join.right(), join.condition()) : join;
    }

    private static Relation intoJoin(Join join, List<Scalar> conditions) {
        List<Scalar> left = new ArrayList<>();
        List<Scalar> right = new ArrayList<>();
        List<Scalar> on = new ArrayList<>();
        List<Scalar> above = new ArrayList<>();
        boolean keepsLeft = join.kind().keepsLeft();
        boolean keepsRight = join.kind().keepsRight();
        for (Scalar condition : Lists.transform(Scalars.conjuncts(join.condition()), test -> asEquality(test, join))) {
            if (!keepsLeft && avoids(condition, join.right())) {
                left.add(condition);
            } else {
                (!keepsRight && avoids(condition, join.left()) ? right : on).add(condition);
            }
        }
        for (Scalar condition : conditions) {
            if (!keepsRight && avoids(condition, join.right())) {
                left.add(condition);
            } else if (!keepsLeft && avoids(condition, join.left())) {
                right.add(condition);
            } else if (keepsLeft || keepsRight) {
                above.add(condition);
            } else {
                on.add(asEquality(condition, join));
            }
        }
        if (!keepsLeft && !keepsRight) {
            left.addAll(equalThroughRight(on, join.left()));
        }
        List<Scalar> impliedLeft = keepsLeft ? List.of() : implied(right, on, join.left());
        right.addAll(keepsRight ? List.of() : implied(left, on, join.right()));
        left.addAll(impliedLeft);
        return Conditions.filter(
                new Join(join.kind(), push(join.left(), left), push(join.right(), right), Scalars.and(on)), above);
    }

    /** Power BI joins on {@code a = b OR a IS NULL AND b IS NULL}. That can be looked up as {@code a IS NOT DISTINCT FROM b}, or as {@code a = b} if one is never NULL. */
    private static Scalar asEquality(Scalar condition, Join join) {
        if (condition instanceof Call or
                && or.name().equals("or")
                && or.arguments().size() == 2
                && Trees.isMovable(or)) {
            for (List<Scalar> cases : List.of(or.arguments(), or.arguments().reversed())) {
                if (cases.getFirst() instanceof Call equal
                        && equal.name().equals("=")
                        && Set.copyOf(Scalars.conjuncts(cases.getLast()))
                                .equals(equal.arguments().stream()
                                        .map(operand -> Scalars.call("is null", Conditions.unwidened(operand)))
                                        .collect(Collectors.toSet()))) {
                    boolean hasNoNulls = equal.arguments().stream()
                            .anyMatch(operand ->
                                    join.inputs().stream().anyMatch(input -> Nulls.isNeverNull(operand, input)));
                    return hasNoNulls
                            ? equal
                            : Scalars.call("not", new Call("is distinct from", equal.arguments(), SqlType.BOOLEAN));
                }
            }
        }
        return condition;
    }

    /** If one side's column is compared with a constant, so can be the column that it must equal on the other side. */
    private static List<Scalar> implied(List<Scalar> known, List<Scalar> joinConditions, Relation otherSide) {
        Map<Variable, Scalar> partners = new HashMap<>();
        equalColumns(joinConditions).forEach(pair -> partners.put(pair.getFirst(), pair.getLast()));
        return known.stream()
                .filter(condition -> Conditions.comparison(condition)
                        .filter(comparison -> Conditions.unwidened(comparison.operand()) instanceof Variable column
                                && otherSide.columns().contains(partners.getOrDefault(column, column)))
                        .isPresent())
                .map(condition -> Trees.substitute(condition, partners))
                .toList();
    }

    /** In {@code FROM a, b, c WHERE a.k = c.k AND b.k = c.k}, the first two are joined on the key too. */
    private static List<Scalar> equalThroughRight(List<Scalar> joinConditions, Relation left) {
        Map<Variable, Variable> firstPartners = new HashMap<>();
        List<Scalar> equalities = new ArrayList<>();
        for (List<Variable> pair : equalColumns(joinConditions)) {
            Variable earlier = left.columns().contains(pair.getLast())
                    ? firstPartners.putIfAbsent(pair.getFirst(), pair.getLast())
                    : null;
            if (earlier != null) {
                equalities.add(new Call("=", List.of(earlier, pair.getLast()), SqlType.BOOLEAN));
            }
        }
        return equalities;
    }

    /** Each pair of columns that the conditions make equal, both ways round. */
    private static List<List<Variable>> equalColumns(List<Scalar> conditions) {
        return conditions.stream()
                .flatMap(condition -> condition instanceof Call call
                                && call.name().equals("=")
                                && call.arguments().getFirst() instanceof Variable first
                                && call.arguments().getLast() instanceof Variable last
                                && first.type().equals(last.type())
                        ? Stream.of(List.of(first, last), List.of(last, first))
                        : Stream.empty())
                .toList();
    }

    private static boolean avoids(Scalar condition, Relation side) {
        return Trees.isMovable(condition) && Collections.disjoint(Trees.variables(condition), side.columns());
    }
}
