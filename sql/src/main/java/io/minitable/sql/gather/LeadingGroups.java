package io.minitable.sql.gather;

import static java.util.Objects.requireNonNull;

import io.minitable.sql.fetch.EngineValues;
import io.minitable.sql.fetch.Feed;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.plan.Gathering;
import io.minitable.sql.plan.GroupKeys;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that lead by an aggregate without fetching them all, as Cao and Wang's three-phase threshold
 * algorithm does. Each shard names its own leaders, and so bounds what it has of every other group. The groups that may
 * reach the bar are then completed. If the bounds are too loose, shards send all that has a share of the bar, and failing
 * that, everything.
 */
final class LeadingGroups {
    private static final int LEADERS_FOR_EACH = 10;
    private static final int FEW_ROWS_TO_LEADERS = 20;
    private static final int MAX_LEADERS = 50_000;
    private static final int MAX_NAMED_GROUPS = 10_000;

    /** Covers the rounding of sums to doubles, and to {@code real}. */
    private static final double MARGIN = 1e-6;

    private final Fragment fragment;
    private final Gathering.Leaders wanted;
    private final Function<Fragment, Feed> shards;
    private final Variable total;

    /** What some shards have of a group. Its score is NaN if a part is NULL or NaN, which may sort first. */
    private final class Group {
        final List<@Nullable Object[]> parts = new ArrayList<>(2);
        final BitSet senders = new BitSet();
        double score = Double.NEGATIVE_INFINITY;

        void add(int shard, @Nullable Object[] part) {
            score = parts.isEmpty() ? scoreOf(part) : combined(score, scoreOf(part));
            parts.add(part);
            senders.set(shard);
        }
    }

    /** The answers to one request. For each shard that left groups out, it has the most that one of them scores there. */
    private final class Round {
        final Map<List<@Nullable Object>, Group> groups = new HashMap<>();
        final Map<Integer, Double> ceilings = new HashMap<>();
        final Map<Integer, Integer> rowCounts = new HashMap<>();

        /** The least is NaN if the request does not leave out the groups below some score. */
        Round(Fragment request, double least) {
            Map<Integer, Double> lowest = new HashMap<>();
            try (Feed feed = shards.apply(request)) {
                for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                    rowCounts.merge(feed.part(), chunk.rowCount(), Integer::sum);
                    for (var row : chunk.rows()) {
                        groups.computeIfAbsent(
                                        GroupKeys.of(row, fragment.outputs().size()), _ -> new Group())
                                .add(feed.part(), row);
                        lowest.merge(feed.part(), scoreOf(row), (one, other) -> one.compareTo(other) < 0 ? one : other);
                    }
                }
            }
            Top top = request.top();
            rowCounts.forEach((shard, rows) -> {
                if (top != null && rows >= top.count()) {
                    ceilings.put(shard, lowest.get(shard));
                } else if (!Double.isNaN(least)) {
                    ceilings.put(shard, least);
                }
            });
        }

        double atMost(Group group) {
            double most = group.parts.isEmpty() && wanted.merge() == Merge.SUM ? 0 : group.score;
            for (var ceiling : ceilings.entrySet()) {
                if (!group.senders.get(ceiling.getKey())) {
                    most = combined(
                            most, wanted.merge() == Merge.SUM ? Math.max(0, ceiling.getValue()) : ceiling.getValue());
                }
            }
            return most;
        }

        /** A score that the groups to be used seem to reach. */
        double bar() {
            double least = wanted.count() == 0
                    ? wanted.least()
                    : groups.values().stream()
                            .map(group -> group.score)
                            .filter(Double::isFinite)
                            .sorted(Comparator.reverseOrder())
                            .skip(wanted.count() - 1L)
                            .findFirst()
                            .orElse(Double.NEGATIVE_INFINITY);
            return wanted.merge() == Merge.SUM ? least - Math.abs(least) * MARGIN : least;
        }
    }

    LeadingGroups(Fragment fragment, Gathering.Leaders wanted, Function<Fragment, Feed> shards) {
        this.fragment = fragment;
        this.wanted = wanted;
        this.shards = shards;
        this.total = fragment.results().get(wanted.column());
    }

    /** All the parts of the groups that may be used, or nothing if all the groups have to be fetched. */
    Optional<List<@Nullable Object[]>> find(int fewRows) {
        int count = Math.max(fewRows / FEW_ROWS_TO_LEADERS, Math.max(1, wanted.count()) * LEADERS_FOR_EACH);
        var leaders = new Round(fragment.withTop(top(Math.min(count, MAX_LEADERS))), Double.NaN);
        return completed(leaders).or(() -> aboveShare(leaders).flatMap(this::completed));
    }

    private Top top(int count) {
        return new Top(List.of(), List.of(new SortKey(total, wanted.merge() != Merge.MIN, true)), count);
    }

    /** The groups that have at least half an even share of the bar on some shard. */
    private Optional<Round> aboveShare(Round leaders) {
        double share = leaders.bar() / (2 * leaders.rowCounts.size());
        boolean isExact = Numbers.isExact(total.type());
        if (wanted.merge() != Merge.SUM || share <= (total.type().isInteger() ? 1 : 0) || (isExact && share > 1e15)) {
            return Optional.empty();
        }
        // If totals fall as one over the rank, too many groups have the share, and the round would be wasted.
        if (leaders.ceilings.entrySet().stream()
                .anyMatch(last ->
                        last.getValue() * leaders.rowCounts.getOrDefault(last.getKey(), 0) > share * MAX_LEADERS)) {
            return Optional.empty();
        }
        Object least = isExact
                ? Folding.number(
                        BigDecimal.valueOf(share).setScale(total.type().scale(), RoundingMode.FLOOR), total.type())
                : share;
        Scalar reaches = Scalars.call(">=", total, new Constant(least, total.type()));
        Scalar condition = Scalars.call("or", reaches, Scalars.call("is null", total));
        return Optional.of(new Round(fragment.withHaving(List.of(condition)).withTop(top(MAX_LEADERS)), share));
    }

    /** All the parts of the groups that may reach the bar, if the round proves that no other group matters. */
    private Optional<List<@Nullable Object[]>> completed(Round round) {
        double bar = round.bar();
        if (!round.ceilings.isEmpty() && !(round.atMost(new Group()) < bar)) {
            return Optional.empty();
        }
        Map<List<@Nullable Object>, Group> candidates = new HashMap<>(round.groups);
        candidates.values().removeIf(group -> round.atMost(group) < bar);
        Map<List<@Nullable Object>, Group> incomplete = new HashMap<>(candidates);
        incomplete.values().removeIf(group -> round.ceilings.keySet().stream().allMatch(group.senders::get));
        if (incomplete.size() > MAX_NAMED_GROUPS) {
            return Optional.empty();
        } else if (!incomplete.isEmpty()) {
            var rest = new Round(fragment.withHaving(naming(fragment, partsOf(incomplete.values()))), Double.NaN);
            incomplete.keySet().forEach(key -> candidates.put(key, requireNonNull(rest.groups.get(key))));
        }
        // Parts may be negative, so a group can end below what was known of it.
        if (!round.ceilings.isEmpty()
                && candidates.values().stream()
                                .filter(group -> group.score >= bar + Math.abs(bar) * slack())
                                .count()
                        < wanted.count()) {
            return Optional.empty();
        }
        return Optional.of(partsOf(candidates.values()));
    }

    private static List<@Nullable Object[]> partsOf(Collection<Group> groups) {
        return groups.stream().flatMap(group -> group.parts.stream()).toList();
    }

    private double slack() {
        return wanted.merge() == Merge.SUM ? MARGIN / 2 : 0;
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
                    .forEach(value -> values.add(EngineValues.exactConstant(value, key.type())));
            Scalar isNull = Scalars.call("is null", key);
            conditions.add(
                    values.size() == 1 ? isNull : Scalars.call("or", new Call("in", values, SqlType.BOOLEAN), isNull));
        }
        return conditions;
    }

    private double scoreOf(@Nullable Object[] part) {
        double value = switch (part[wanted.column()]) {
            case Number number -> number.doubleValue();
            case LocalDateTime time -> time.toEpochSecond(ZoneOffset.UTC) + time.get(ChronoField.MICRO_OF_SECOND) / 1e6;
            case null, default -> Double.NaN;
        };
        return wanted.merge() == Merge.MIN ? -value : value;
    }

    private double combined(double one, double other) {
        return wanted.merge() == Merge.SUM ? one + other : Math.max(one, other);
    }
}
