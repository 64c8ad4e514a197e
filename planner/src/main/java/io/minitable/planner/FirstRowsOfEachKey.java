package io.minitable.planner;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Aggregates;
import io.minitable.sql.rewrite.Conditions;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Has a correlated top list pick among the first rows of each key, which servers can find, instead of among all the rows.
 *
 * <pre>
 * Limit[n](Sort[x](Filter[k = outer](sample)))  →  Limit[n](Sort[x](Filter[k = outer](the first n of sample by x, for each k)))
 * </pre>
 */
final class FirstRowsOfEachKey {
    private FirstRowsOfEachKey() {}

    /** So many rows of each key, in the form that {@link SplitAtTables} leaves to the servers. */
    static Relation of(Relation rows, List<Scalar> keys, List<SortKey> order, long count, Variables variables) {
        Binding place = variables.bind(
                "place", new Window(Aggregates.call("row_number", null, SqlType.BIGINT), keys, order, null));
        return new Filter(
                new Windowing(rows, List.of(place)), Scalars.call("<=", place.variable(), Numbers.whole(count)));
    }

    static Optional<Relation> apply(Limit limit, Sort sort, Predicate<Scan> isSampled, Variables variables) {
        Decorrelated parted = Decorrelated.of(sort.input())
                .filter(each -> !each.conditions().isEmpty())
                .orElse(null);
        if (parted == null || limit.count() > Integer.MAX_VALUE - limit.offset()) {
            return Optional.empty();
        }
        JoinKeys on = JoinKeys.of(parted.conditions(), parted.rows());
        if (!on.rest().isEmpty()
                || Pipeline.of(parted.rows())
                        .filter(rows -> isSampled.test(rows.scan())
                                && rows.canInline(sort.scalars())
                                && on.partners().stream().noneMatch(rows::isUnique))
                        .isEmpty()) {
            return Optional.empty();
        }
        Relation first = of(parted.rows(), on.partners(), sort.keys(), limit.count() + limit.offset(), variables);
        var matching = new Project(Conditions.filter(first, parted.conditions()), Binding.passThrough(sort.columns()));
        return Optional.of(new Limit(new Sort(matching, sort.keys()), limit.count(), limit.offset()));
    }
}
