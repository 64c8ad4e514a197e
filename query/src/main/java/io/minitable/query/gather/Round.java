package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering;
import io.minitable.planner.GroupKeys;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.heap.Claimant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The groups that the shards have sent for one request. */
final class Round {
    /** More make a list that costs as much as all the groups do. */
    private static final int MAX_NAMED_GROUPS = 10_000;

    private static final int GROUP_BYTES = 200;

    /** What is named to the shards, or chosen for the final step, is copied a few times on its way. */
    private static final long MAX_COPIED_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final Fragment request;
    private final Function<Fragment, Feed> shards;
    private final Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
    private final Map<Integer, List<@Nullable Object[]>> rowsByShard = new HashMap<>();

    /** What some shards have of a group. */
    record Group(List<@Nullable Object> key, List<@Nullable Object[]> parts, BitSet senders) {
        /** The sum of a column's parts, in which NULL counts as nothing. It is NaN if all are NULL. */
        double sum(int column) {
            double sum = 0;
            boolean isKnown = false;
            for (var part : parts) {
                if (part[column] instanceof Number number) {
                    sum += number.doubleValue();
                    isKnown = true;
                }
            }
            return isKnown ? sum : Double.NaN;
        }

        boolean reaches(List<Gathering.Floor> floors) {
            for (Gathering.Floor floor : floors) {
                if (!(sum(floor.column()) >= floor.sure())) {
                    return false;
                }
            }
            return true;
        }
    }

    /** The gateway has no room for a round's groups, so it has to spool them all. */
    static final class TooLarge extends RuntimeException {
        TooLarge() {
            super(null, null, false, false);
        }
    }

    private Round(Fragment request, Function<Fragment, Feed> shards) {
        this.request = request;
        this.shards = shards;
    }

    static Round ask(Fragment request, Function<Fragment, Feed> shards) {
        return askForAtMost(Integer.MAX_VALUE, request, shards).orElseThrow();
    }

    /** Empty if the shards send more groups than that. */
    static Optional<Round> askForAtMost(int groupCount, Fragment request, Function<Fragment, Feed> shards) {
        var round = new Round(request, shards);
        long bytes = 0;
        try (Feed feed = shards.apply(request)) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                List<@Nullable Object[]> rows = chunk.rows();
                long moreBytes = bytesOf(rows);
                if (!Claimant.mayGrow(bytes, moreBytes)) {
                    throw new TooLarge();
                }
                bytes += moreBytes;
                round.add(feed.part(), rows);
                if (round.groups.size() > groupCount) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(round);
    }

    private void add(int shard, List<@Nullable Object[]> rows) {
        add(shard, rows, request.outputs().size());
    }

    private void add(int shard, List<@Nullable Object[]> rows, int keyCount) {
        rowsByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).addAll(rows);
        for (var row : rows) {
            List<@Nullable Object> key = GroupKeys.of(row, keyCount);
            Group group = groups.computeIfAbsent(key, _ -> new Group(key, new ArrayList<>(2), new BitSet()));
            group.parts.add(row);
            group.senders.set(shard);
        }
    }

    /** What was sent of each partition, as a round of its own, by the values of these keys. A shard that has none of it is not in it. */
    Map<List<@Nullable Object>, Round> partitionedBy(List<Integer> keys) {
        Map<List<@Nullable Object>, Round> partitions = new LinkedHashMap<>();
        rowsByShard.forEach((shard, rows) -> rows.forEach(row -> partitions
                .computeIfAbsent(valuesOf(keys, row), _ -> new Round(request, shards))
                .add(shard, Collections.singletonList(row))));
        return partitions;
    }

    /**
     * What was sent of a variant's hash parts, which are the last key, as a round of groups by the other keys. Each part of each shard
     * counts as a shard.
     */
    Round in(Variant variant) {
        var some = new Round(request, shards);
        int last = request.outputs().size() - 1;
        rowsByShard.forEach((shard, rows) -> {
            for (var row : rows) {
                int part = ((Number) requireNonNull(row[last])).intValue();
                if (variant.includes(part)) {
                    some.add(shard * Probe.PARTS + part, Collections.singletonList(row), last);
                }
            }
        });
        return some;
    }

    /** Fetches all the hash parts of some groups of {@link #in}, unless those are too many. */
    Optional<Round> withAllParts(Collection<Group> wanted) {
        if (wanted.size() > MAX_NAMED_GROUPS) {
            return Optional.empty();
        }
        requireCopyableKeys(wanted);
        List<Scalar> names = naming(request, partsOf(wanted));
        return Optional.of(ask(request.withTop(null).withHaving(names.subList(0, names.size() - 1)), shards));
    }

    private static List<@Nullable Object> valuesOf(List<Integer> keys, @Nullable Object[] row) {
        return GroupKeys.of(keys.stream().map(key -> row[key]).toArray(), keys.size());
    }

    Collection<Group> groups() {
        return groups.values();
    }

    /** Every shard has an entry. */
    Map<Integer, List<@Nullable Object[]>> rowsByShard() {
        return rowsByShard;
    }

    /** Whether a shard has sent as many groups as the request allows, and so may have more. */
    boolean isCut(int shard) {
        Top top = request.top();
        return top != null && rowsByShard.getOrDefault(shard, List.of()).size() >= top.count();
    }

    boolean isCut() {
        return rowsByShard.keySet().stream().anyMatch(this::isCut);
    }

    /** Whether these are all the parts of all the groups. */
    boolean isWhole() {
        return request.having().isEmpty() && !isCut();
    }

    /** Some of the groups with the parts that they lack, unless too many lack some. */
    Optional<List<Group>> completed(Collection<Group> wanted) {
        return completion(incompleteAmong(wanted))
                .map(whole -> wanted.stream().map(whole).toList());
    }

    /** Those of the groups of which a shard may have a part that it has not sent. */
    List<Group> incompleteAmong(Collection<Group> wanted) {
        List<Integer> doubtful = rowsByShard.keySet().stream()
                .filter(shard -> isCut(shard) || !request.having().isEmpty())
                .toList();
        return wanted.stream()
                .filter(group -> !doubtful.stream().allMatch(group.senders::get))
                .toList();
    }

    /** Fetches all the parts of some groups, unless those are too many. The function puts a whole group in the place of each. */
    Optional<UnaryOperator<Group>> completion(List<Group> incomplete) {
        if (incomplete.isEmpty() || incomplete.size() > MAX_NAMED_GROUPS) {
            return Optional.of(UnaryOperator.<Group>identity()).filter(_ -> incomplete.isEmpty());
        }
        requireCopyableKeys(incomplete);
        Round rest = ask(request.withTop(null).withHaving(naming(request, partsOf(incomplete))), shards);
        return Optional.of(group -> rest.groups.getOrDefault(group.key, group));
    }

    /** Throws {@link TooLarge} unless the groups can be named to the shards. */
    static void requireCopyableKeys(Collection<Group> groups) {
        if (!areCopyable(groups.stream()
                .<@Nullable Object[]>map(group -> group.parts.getFirst())
                .toList())) {
            throw new TooLarge();
        }
    }

    static boolean areCopyable(List<@Nullable Object[]> rows) {
        return bytesOf(rows) <= MAX_COPIED_BYTES;
    }

    private static long bytesOf(List<@Nullable Object[]> rows) {
        return rows.stream()
                .mapToLong(row -> GROUP_BYTES + Rows.heapBytesOf(row))
                .sum();
    }

    static List<@Nullable Object[]> partsOf(Collection<Group> groups) {
        return groups.stream().flatMap(group -> group.parts.stream()).toList();
    }

    /** The value that so many of the finite ones reach, or minus infinity. */
    static double reachedBy(int count, DoubleStream values) {
        double[] sorted = values.filter(Double::isFinite).sorted().toArray();
        return sorted.length < count ? Double.NEGATIVE_INFINITY : sorted[sorted.length - count];
    }

    /** A threshold rounded down to so many bits, so that it is the same in the next refresh, and shards can test only what has changed. */
    static double coarsened(double threshold, int bits) {
        return ValueCounts.doubleOf(ValueCounts.code(threshold) & -(1L << (Double.PRECISION - bits)));
    }

    /** Conditions that the groups of these rows meet, and perhaps some others. */
    static List<Scalar> naming(Fragment fragment, List<@Nullable Object[]> rows) {
        List<Scalar> conditions = new ArrayList<>();
        for (Variable key : fragment.results().subList(0, fragment.outputs().size())) {
            List<Scalar> values = new ArrayList<>(List.of(key));
            rows.stream()
                    .map(row -> row[Columns.resultPosition(key)])
                    .filter(Objects::nonNull)
                    .distinct()
                    // In one order, so that shards know the same names when they come again.
                    .sorted(Comparator.comparingInt(value -> Arrays.deepHashCode(new Object[] {value})))
                    .forEach(value -> values.add(EngineValues.exactConstant(value, key.type())));
            Scalar isNull = Scalars.call("is null", key);
            conditions.add(
                    values.size() == 1 ? isNull : Scalars.call("or", new Call("in", values, SqlType.BOOLEAN), isNull));
        }
        return conditions;
    }
}
