package io.minitable.sql.plan;

import static java.util.stream.Collectors.joining;

import io.minitable.protocol.PartialQuery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups with the largest totals without fetching all the groups. Each shard names its own leaders. A group
 * that leads nowhere has at most the sum of the shards' last leaders, so if enough leaders beat that sum once they are
 * added up over all the shards, no other group matters.
 *
 * @param totalColumn the position of the count or sum in the partial result
 * @param count how many groups are wanted
 */
record TopGroups(int keyCount, int totalColumn, long count) implements Narrowing {
    static final long MAX_COUNT = 1_000;
    private static final long LEAST_LEADERS = 200;
    private static final long LEADERS_FOR_EACH = 10;

    /** Covers the rounding of sums to doubles. */
    private static final double MARGIN = 1 + 1e-9;

    @Override
    public PartialQuery narrow(
            PartialQuery query, long fewRows, Function<PartialQuery, List<@Nullable Object[]>> shards) {
        long leaderCount = Math.max(LEAST_LEADERS, count * LEADERS_FOR_EACH);
        String hash = "CAST(hash(" + Narrowing.group(keyCount) + ") AS HUGEINT)";
        String order = "ORDER BY p" + totalColumn + " DESC NULLS FIRST";
        PartialQuery ownLeaders = query.toBuilder()
                .setFinish("SELECT *, %s, row_number() OVER (%s) = %d FROM (SELECT * FROM %s %s LIMIT %d)"
                        .formatted(hash, order, leaderCount, Reads.PARTIAL, order, leaderCount))
                .build();
        List<@Nullable Object[]> leaders = shards.apply(ownLeaders);
        List<@Nullable Object[]> lastLeaders = leaders.stream()
                .filter(row -> Boolean.TRUE.equals(row[row.length - 1]))
                .toList();
        if (lastLeaders.isEmpty() || count == 0) {
            return ownLeaders;
        }
        double othersAtMost = lastLeaders.stream()
                .mapToDouble(row -> Math.max(0, totalOf(row)))
                .sum();
        Map<String, Double> known = totals(leaders, 2);
        double bar = known.values().stream()
                        .filter(Double::isFinite)
                        .sorted(Comparator.reverseOrder())
                        .skip(count - 1)
                        .findFirst()
                        .orElse(0.0)
                / MARGIN;
        if (Double.isNaN(othersAtMost) || bar <= othersAtMost * MARGIN) {
            return query;
        }
        // A group whose total is NULL so far may sort first.
        String candidates = known.entrySet().stream()
                .filter(group -> group.getValue().isNaN() || group.getValue() + othersAtMost >= bar / MARGIN)
                .map(Map.Entry::getKey)
                .collect(joining(","));
        PartialQuery allParts = query.toBuilder()
                .setFinish("SELECT *, CAST(%s AS VARCHAR) FROM %s WHERE %s IN (%s)"
                        .formatted(Narrowing.group(keyCount), Reads.PARTIAL, hash, candidates))
                .build();
        return totals(shards.apply(allParts), 1).values().stream()
                                .filter(total -> total > bar)
                                .count()
                        >= count
                ? allParts
                : query;
    }

    /** The sum of each group's parts, or NaN if one is NULL. The column that names the group is counted from the end. */
    private Map<String, Double> totals(List<@Nullable Object[]> parts, int nameFromEnd) {
        Map<String, Double> totals = new HashMap<>();
        for (var row : parts) {
            totals.merge(String.valueOf(row[row.length - nameFromEnd]), totalOf(row), Double::sum);
        }
        return totals;
    }

    private double totalOf(@Nullable Object[] part) {
        return part[totalColumn] instanceof Number total ? total.doubleValue() : Double.NaN;
    }

    @Override
    public String purpose() {
        return "finds the leading groups of each shard";
    }
}
