package io.minitable.sql.plan;

import io.minitable.engine.RowBatches;
import io.minitable.protocol.Leaders;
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
record TopGroups(int keyCount, int totalColumn, int count) implements Narrowing {
    static final int MAX_COUNT = 1_000;
    private static final int LEAST_LEADERS = 200;
    private static final int LEADERS_FOR_EACH = 10;

    /** Covers the rounding of sums to doubles, and to {@code real}. */
    private static final double MARGIN = 1 + 1e-6;

    @Override
    public PartialQuery narrow(PartialQuery query, long fewRows, Function<PartialQuery, Round> shards) {
        PartialQuery ownLeaders = query.toBuilder()
                .setLeaders(Leaders.newBuilder()
                        .setColumn(totalColumn)
                        .setCount(Math.max(LEAST_LEADERS, count * LEADERS_FOR_EACH)))
                .build();
        Round first = shards.apply(ownLeaders);
        List<@Nullable Object[]> leaders = first.rows();
        List<@Nullable Object[]> lastLeaders = leaders.stream()
                .filter(row -> Boolean.TRUE.equals(row[row.length - 1]))
                .toList();
        if (lastLeaders.isEmpty() || count == 0) {
            return ownLeaders;
        }
        double othersAtMost = lastLeaders.stream()
                .mapToDouble(row -> Math.max(0, totalOf(row)))
                .sum();
        Map<List<@Nullable Object>, Double> known = totals(leaders);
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
        List<@Nullable Object[]> candidates = leaders.stream()
                .filter(row -> {
                    // Taken out, so that a group that several shards name is asked for once.
                    Double total = known.remove(Narrowing.group(row, keyCount));
                    return total != null && (total.isNaN() || total + othersAtMost >= bar / MARGIN);
                })
                .toList();
        PartialQuery allParts = query.toBuilder()
                .setOnlyGroups(RowBatches.of(first.types().subList(0, keyCount), candidates))
                .build();
        return totals(shards.apply(allParts).rows()).values().stream()
                                .filter(total -> total > bar)
                                .count()
                        >= count
                ? allParts
                : query;
    }

    /** The sum of each group's parts, or NaN if one is NULL. */
    private Map<List<@Nullable Object>, Double> totals(List<@Nullable Object[]> parts) {
        Map<List<@Nullable Object>, Double> totals = new HashMap<>();
        for (var row : parts) {
            totals.merge(Narrowing.group(row, keyCount), totalOf(row), Double::sum);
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
