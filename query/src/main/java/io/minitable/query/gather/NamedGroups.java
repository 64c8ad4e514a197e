package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import io.minitable.query.fetch.Rows;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The groups whose values shards count for a top list. The list of their keys is part of the shape, so any change of it costs a scan.
 * The runners-up are therefore named too, and groups that have dropped out stay named in case they come back.
 */
final class NamedGroups {
    private static final int MAX_SURPLUS = 64;
    private static final int GROUP_BYTES = 600;

    /** Names are restless if they change in about a third of the queries. */
    private static final double DECAY = 0.9;

    private static final double RESTLESS_CHANGES = 3;

    /** A row of each group, by its key. */
    private final Map<List<@Nullable Object>, @Nullable Object[]> rows = new LinkedHashMap<>();

    private @Nullable List<Scalar> conditions;
    private double recentChanges;
    private long sizeBytes;

    /** Whether any have been chosen, even if they were none. */
    boolean areKnown() {
        return conditions != null;
    }

    boolean areRestless() {
        return recentChanges > RESTLESS_CHANGES;
    }

    /** Whether the groups that a query needs are named. */
    boolean cover(List<Round.Group> groups) {
        recentChanges *= DECAY;
        return areKnown() && groups.stream().allMatch(group -> rows.containsKey(group.key()));
    }

    void add(List<Round.Group> groups, Fragment fragment) {
        recentChanges++;
        if (rows.size() > 2 * groups.size() + MAX_SURPLUS) {
            rows.clear();
        }
        groups.forEach(group -> rows.put(group.key(), group.parts().getFirst()));
        conditions = Round.naming(fragment, List.copyOf(rows.values()));
        sizeBytes = rows.values().stream()
                .mapToLong(row -> GROUP_BYTES + Rows.heapBytesOf(row))
                .sum();
    }

    /** The fragment for these groups, and perhaps some others, all of them whole. It drops other rows before their values are counted. */
    Fragment only(Fragment fragment) {
        List<Scalar> filter = new ArrayList<>(fragment.filter());
        List<Step> steps = new ArrayList<>(fragment.steps());
        for (int position = 0; position < fragment.outputs().size(); position++) {
            Scalar key = fragment.outputs().get(position);
            Scalar condition = Trees.substitute(
                    requireNonNull(conditions).get(position),
                    Map.of(fragment.results().get(position), key));
            if (key instanceof Variable column && Columns.isStored(column)) {
                filter.add(condition);
            } else {
                steps.add(new Step.Filter(condition));
            }
        }
        return fragment.withSteps(filter, steps);
    }

    long sizeBytes() {
        return sizeBytes;
    }
}
