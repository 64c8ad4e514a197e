package io.minitable.sql.rewrite;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Keeps the {@linkplain CommonUse marks} of just those common tables that must be computed once. The others are planned with what
 * uses them, which can then run beside the rows. A top list of groups is made one of those by breaking its ties.
 *
 * <pre>
 * Limit(Sort[n DESC](Aggregation[k; n]))  →  Limit(Sort[n DESC, k](Aggregation[k; n]))
 * </pre>
 */
public final class SettleCommonTables {
    /** Their results depend on the order in which rows arrive, whatever their type. */
    private static final Pattern BY_ARRIVAL = Pattern.compile(
            "array_agg|string_agg|any_value|mode|std.*|var.*|row_number|ntile|lag|lead|(first|last|nth)_value");

    /** These do no arithmetic across rows, so they are the same in any order of floats. */
    private static final Pattern PICKING = Pattern.compile("count|min|max|percentile_.*|grouping");

    private SettleCommonTables() {}

    /** Whether computing the rows twice can give two results. */
    public static boolean mayDiffer(Relation rows) {
        return Trees.contains(rows, operator -> operator instanceof Limit limit && !isTotalOrder(limit.input()))
                || Trees.containsScalar(rows, SettleCommonTables::mayDiffer);
    }

    private static boolean mayDiffer(Scalar part) {
        return switch (part) {
            case Window window ->
                mayDiffer(window.function())
                        || (window.frame() != null && window.frame().unit() == Frame.Unit.ROWS);
            case Aggregate aggregate ->
                BY_ARRIVAL.matcher(aggregate.name()).matches()
                        || (!PICKING.matcher(aggregate.name()).matches()
                                && aggregate.arguments().stream().anyMatch(SettleCommonTables::isFloat));
            case Scalar.Subquery subquery -> subquery.kind() == Scalar.SubqueryKind.ARRAY;
            case Scalar.Call call -> Scalars.isVolatile(call);
            default -> false;
        };
    }

    private static boolean isFloat(Scalar value) {
        return value.type().is(PgType.FLOAT4)
                || value.type().is(PgType.FLOAT8)
                || value.type().isFloatingNumeric();
    }

    public static Relation apply(Relation query) {
        List<CommonUse> uses = CommonUse.allIn(query);
        return uses.isEmpty()
                ? query
                : Trees.rewrite(
                        query,
                        operator -> CommonUse.at(operator)
                                .map(use -> {
                                    boolean isUsedAgain = uses.stream()
                                                    .filter(other -> other.table() == use.table())
                                                    .count()
                                            > 1;
                                    if (!isUsedAgain) {
                                        return Trees.containsScalar(use.rows(), Scalars::isVolatile)
                                                        && isRunForEachRow(query, use.table())
                                                ? operator
                                                : use.rows();
                                    }
                                    Relation ordered = Trees.rewrite(use.rows(), SettleCommonTables::withoutTies);
                                    return mayDiffer(ordered) ? operator : ordered;
                                })
                                .orElse(operator));
    }

    private static boolean isRunForEachRow(Relation query, int table) {
        List<Relation> repeated = new ArrayList<>();
        for (Relation operator : Trees.operators(query)) {
            Relation _ = Trees.mapSubqueries(operator, subquery -> {
                repeated.add(subquery);
                return subquery;
            });
            if (operator instanceof Relation.Recursion
                    || (operator instanceof Join join
                            && !Trees.outerVariables(join.right()).isEmpty())) {
                repeated.add(operator.inputs().getLast());
            }
        }
        return repeated.stream().flatMap(rows -> CommonUse.allIn(rows).stream()).anyMatch(use -> use.table() == table);
    }

    private static Relation withoutTies(Relation operator) {
        if (!(operator instanceof Limit(Sort sort, long count, long offset))) {
            return operator;
        }
        List<SortKey> keys = new ArrayList<>(sort.keys());
        groupKeys(sort.input()).orElse(List.of()).stream()
                .filter(key -> !sort.scalars().contains(key))
                .forEach(key -> keys.add(new SortKey(key, false, false)));
        return new Limit(new Sort(sort.input(), keys), count, offset);
    }

    private static boolean isTotalOrder(Relation rows) {
        return rows instanceof Sort sort
                && groupKeys(sort.input()).filter(sort.scalars()::containsAll).isPresent();
    }

    /** The columns that tell the rows apart, if they are groups. */
    private static Optional<List<Variable>> groupKeys(Relation rows) {
        return switch (rows) {
            case Aggregation groups
            when groups.groupingSets().isEmpty() -> Optional.of(Binding.variables(groups.keys()));
            case Filter filter -> groupKeys(filter.input());
            case Project project ->
                groupKeys(project.input())
                        .filter(project.scalars()::containsAll)
                        .map(keys -> keys.stream()
                                .map(key ->
                                        project.columns().get(project.scalars().indexOf(key)))
                                .toList());
            default -> Optional.empty();
        };
    }
}
