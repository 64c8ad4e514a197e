package io.minitable.query.evaluate;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Aggregation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Scalar;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes an aggregation. The merge of a large read has the read cut by its keys, so that each part's groups fit a core's cache,
 * and are gone before the next part's are made. Over other parts, the groups of each are put together at the end.
 */
final class Grouping implements Supplier<Rows> {
    private final Evaluator query;
    private final Supplier<Rows> input;
    private final Computation[] keys;
    private final Fold[] folds;
    private final boolean isCutByKeys;

    private final class Group {
        private final @Nullable Object[] row;
        private final Fold.State[] states = new Fold.State[folds.length];

        Group(@Nullable Object[] first) {
            this.row = new Object[keys.length + folds.length];
            for (int i = 0; i < keys.length; i++) {
                row[i] = keys[i].valueIn(first);
            }
            for (int i = 0; i < folds.length; i++) {
                states[i] = folds[i].start();
            }
        }

        Group merge(Group other) {
            for (int i = 0; i < states.length; i++) {
                states[i].merge(other.states[i]);
            }
            return this;
        }

        @Nullable
        Object[] finish() {
            for (int i = 0; i < states.length; i++) {
                row[keys.length + i] = states[i].result();
            }
            return row;
        }
    }

    Grouping(Evaluator query, Aggregation aggregation) {
        List<Scalar> values = aggregation.keys().stream().map(Binding::value).toList();
        int keyCount = leadingKeys(aggregation.input(), values);
        ScalarCompiler scalars = query.over(aggregation.input());
        this.query = query;
        this.isCutByKeys = keyCount > 0;
        this.input = query.compile(aggregation.input(), keyCount);
        this.keys = scalars.compile(values);
        this.folds = aggregation.aggregates().stream()
                .map(aggregate -> Fold.compile(aggregate.value(), scalars))
                .toArray(Fold[]::new);
    }

    /** How many of a read's first columns are among the keys, if the rows are those of a read. */
    private static int leadingKeys(Relation rows, List<Scalar> keys) {
        return switch (rows) {
            case Relation.Raw read ->
                (int) read.columns().stream().takeWhile(keys::contains).count();
            case Filter filter -> leadingKeys(filter.input(), keys);
            case Project project ->
                leadingKeys(
                        project.input(),
                        keys.stream()
                                .map(key ->
                                        Trees.definitions(project.bindings()).getOrDefault(key, key))
                                .toList());
            default -> 0;
        };
    }

    @Override
    public Rows get() {
        Rows rows = input.get();
        if (isCutByKeys || Parts.in(rows).size() == 1 || Stream.of(folds).anyMatch(Fold::isDistinct)) {
            return isCutByKeys ? Parts.each(rows, this::grouped) : grouped(rows);
        }
        Map<@Nullable Object, Group> all = new LinkedHashMap<>();
        for (Map<@Nullable Object, Group> groups : Parts.reduce(rows, part -> groupsOf(part, query.tally()))) {
            groups.forEach((key, group) -> all.merge(key, group, Group::merge));
        }
        return finished(all, query.tally());
    }

    private Rows grouped(Rows rows) {
        Budget.Tally tally = query.tally();
        return finished(groupsOf(rows, tally), tally);
    }

    private Map<@Nullable Object, Group> groupsOf(Rows rows, Budget.Tally tally) {
        Map<@Nullable Object, Group> groups = new LinkedHashMap<>();
        if (keys.length == 0) {
            groups.put(List.of(), new Group(new Object[0]));
        }
        for (var row = rows.next(); row != null; row = rows.next()) {
            Object key = Computation.keyIn(keys, row);
            Group group = groups.get(key);
            if (group == null) {
                tally.hold(2 + keys.length + 2 * folds.length);
                group = new Group(row);
                groups.put(key, group);
            }
            for (Fold.State state : group.states) {
                state.add(row, tally);
            }
        }
        return groups;
    }

    private static Rows finished(Map<@Nullable Object, Group> groups, Budget.Tally tally) {
        Iterator<Group> each = groups.values().iterator();
        return () -> {
            if (each.hasNext()) {
                return each.next().finish();
            }
            tally.release();
            return null;
        };
    }
}
