package io.minitable.query.gather;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering;
import io.minitable.planner.Gathering.Rank;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Round.Group;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.function.Folding;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that lead by an aggregate without fetching them all, as Cao and Wang's three-phase threshold
 * algorithm does. Each shard names its own leaders, and so bounds what it has of every other group. The groups that may
 * reach the bar are then completed. If the bounds are too loose, shards send all that has a share of the bar, and failing
 * that, everything.
 *
 * <p>Within partitions, each has its own bar. Only those whose bounds are too loose send everything, and they are mostly the small ones.
 *
 * <p>Where the sample is read in hash parts, each part of a shard names its leaders. Every variant then has its own bar, and its own bounds
 * from the parts that it has.
 */
final class LeadingGroups {
    static final int MAX_LEADERS = 50_000;

    private static final int SHARE_BITS = 4;

    private final Fragment fragment;
    private final Rank.Total rank;
    private final Gathering.Leaders wanted;
    private final Function<Fragment, Feed> shards;
    private final Variable total;

    /** A round. For each shard that left groups out, it has the most that one of them scores there. */
    private final class Bounds {
        final Round round;
        final Map<Integer, Double> ceilings = new HashMap<>();

        /** The score that the groups to be used seem to reach. */
        final double reached;

        /** The least is NaN if the request does not leave out the groups below some score. */
        Bounds(Round round, double least) {
            this.round = round;
            round.rowsByShard().forEach((shard, rows) -> {
                if (round.isCut(shard)) {
                    ceilings.put(
                            shard,
                            rows.stream()
                                    .map(LeadingGroups.this::scoreOf)
                                    .min(Comparator.naturalOrder())
                                    .orElseThrow());
                } else if (!Double.isNaN(least)) {
                    ceilings.put(shard, least);
                }
            });
            this.reached = wanted.rank() == null ? wanted.floors().getFirst().least() : reachedAmong(round.groups());
        }

        double atMost(double score, BitSet senders) {
            double most = score;
            for (var ceiling : ceilings.entrySet()) {
                if (!senders.get(ceiling.getKey())) {
                    most = combined(
                            most, rank.merge() == Merge.SUM ? Math.max(0, ceiling.getValue()) : ceiling.getValue());
                }
            }
            return most;
        }

        double bar() {
            return lowered(reached, 1) - rank.slack();
        }

        /** Whether a group that no shard has sent is sure to stay below the bar. */
        boolean rulesOutOthers() {
            return ceilings.isEmpty()
                    || atMost(rank.merge() == Merge.SUM ? 0 : Double.NEGATIVE_INFINITY, new BitSet()) < bar();
        }

        /** The groups that may reach the bar. */
        List<Group> contenders() {
            double bar = bar();
            return round.groups().stream()
                    .filter(group -> !(atMost(scoreOf(group), group.senders()) < bar))
                    .toList();
        }

        /** Whether enough of the completed contenders do reach it. Parts may be negative, so a group can end below what was known of it. */
        boolean holdFor(List<Group> completed) {
            return wanted.rank() == null || ceilings.isEmpty() || reachedAmong(completed) >= lowered(reached, 0.5);
        }
    }

    /** Without a rank of its own, the first floor is the bar. */
    LeadingGroups(Fragment fragment, Gathering.Leaders wanted, Function<Fragment, Feed> shards) {
        this.fragment = fragment;
        this.wanted = wanted;
        this.rank = wanted.rank() instanceof Rank.Total own
                ? own
                : new Rank.Total(wanted.floors().getFirst().column(), Merge.SUM, 0, false, true);
        this.shards = shards;
        this.total = fragment.results().get(rank.column());
    }

    /** The groups that may be used, or nothing if all the groups have to be fetched. Each shard first names so many. */
    Optional<Chosen> find(int leaderCount) {
        if (wanted.isDivided()) {
            return Round.askForAtMost(MAX_LEADERS, opening(leaderCount), shards)
                    .flatMap(wanted.variants().isEmpty() ? this::ofEachPartition : this::ofEachVariant);
        }
        var leaders = new Bounds(Round.ask(opening(leaderCount), shards), Double.NaN);
        return completed(leaders).or(() -> aboveShare(leaders).flatMap(this::completed));
    }

    Fragment opening(int leaderCount) {
        return fragment.withTop(top(leaderCount));
    }

    private Top top(int count) {
        return new Top(
                wanted.variants().isEmpty()
                        ? wanted.partition().stream()
                                .map(fragment.results()::get)
                                .toList()
                        : List.of(fragment.results().get(fragment.outputs().size() - 1)),
                List.of(new SortKey(total, rank.merge() != Merge.MIN, rank.nullsMayLead())),
                count);
    }

    /** The groups that have at least half an even share of the bar on some shard. */
    private Optional<Bounds> aboveShare(Bounds leaders) {
        Map<Integer, List<@Nullable Object[]>> sent = leaders.round.rowsByShard();
        double share = Round.coarsened(Math.max(0, leaders.bar()) / (2 * sent.size()), SHARE_BITS);
        boolean isExact = Numbers.isExact(total.type());
        if (rank.merge() != Merge.SUM || share <= (total.type().isInteger() ? 1 : 0) || (isExact && share > 1e15)) {
            return Optional.empty();
        }
        // If totals fall as one over the rank, too many groups have the share, and the round would be wasted.
        if (leaders.ceilings.entrySet().stream()
                .anyMatch(last -> last.getValue()
                                * sent.getOrDefault(last.getKey(), List.of()).size()
                        > share * MAX_LEADERS)) {
            return Optional.empty();
        }
        Object least = isExact
                ? Folding.number(
                        BigDecimal.valueOf(share).setScale(total.type().scale(), RoundingMode.FLOOR), total.type())
                : share;
        Scalar reaches = Scalars.call(">=", total, new Constant(least, total.type()));
        Scalar condition = rank.nullsMayLead() ? Scalars.call("or", reaches, Scalars.call("is null", total)) : reaches;
        return Optional.of(new Bounds(
                Round.ask(fragment.withHaving(List.of(condition)).withTop(top(MAX_LEADERS)), shards), share));
    }

    /** The groups that may reach the bar, if the round proves that no other group matters. */
    private Optional<Chosen> completed(Bounds bounds) {
        return Optional.of(bounds)
                .filter(Bounds::rulesOutOthers)
                .flatMap(_ -> bounds.round.completed(bounds.contenders()))
                .filter(bounds::holdFor)
                .map(groups -> new Chosen(groups, bounds.round));
    }

    /** One round completes the contenders of all the partitions, and another fetches the partitions that are left in doubt. */
    private Optional<Chosen> ofEachPartition(Round first) {
        Map<List<@Nullable Object>, Round> doubtful = first.partitionedBy(wanted.partition());
        Map<List<@Nullable Object>, Bounds> bounded =
                new LinkedHashMap<>(Maps.transformValues(doubtful, round -> new Bounds(round, Double.NaN)));
        bounded.values().removeIf(bounds -> !bounds.rulesOutOthers());
        List<Group> incomplete = bounded.values().stream()
                .flatMap(bounds -> bounds.round.incompleteAmong(bounds.contenders()).stream())
                .toList();
        return first.completion(incomplete).flatMap(whole -> {
            List<Group> chosen = new ArrayList<>();
            bounded.forEach((partition, bounds) -> {
                List<Group> groups = bounds.contenders().stream().map(whole).toList();
                if (bounds.holdFor(groups)) {
                    chosen.addAll(groups);
                    doubtful.remove(partition);
                }
            });
            return allGroupsOf(doubtful)
                    .map(rest -> new Chosen(
                            Stream.concat(chosen.stream(), rest.stream()).toList(), first));
        });
    }

    /** One round completes the contenders of all the variants, in all their parts. */
    private Optional<Chosen> ofEachVariant(Round first) {
        if (!first.in(Variant.WHOLE).isCut()) {
            return Optional.of(new Chosen(List.copyOf(first.groups()), true));
        }
        Map<Variant, Bounds> bounds = ImmutableMap.copyOf(Maps.transformEntries(
                wanted.variants(),
                (variant, own) -> new LeadingGroups(fragment, own, shards).new Bounds(first.in(variant), Double.NaN)));
        if (!bounds.values().stream().allMatch(Bounds::rulesOutOthers)) {
            return Optional.empty();
        }
        Map<List<@Nullable Object>, Group> contenders = new HashMap<>();
        bounds.values().forEach(own -> own.contenders().forEach(group -> contenders.put(group.key(), group)));
        return first.withAllParts(contenders.values())
                .filter(all -> bounds.entrySet().stream()
                        .allMatch(own -> own.getValue()
                                .holdFor(List.copyOf(all.in(own.getKey()).groups()))))
                .map(all -> new Chosen(List.copyOf(all.groups()), false));
    }

    /** Empty if they are too many. */
    private Optional<List<Group>> allGroupsOf(Map<List<@Nullable Object>, Round> partitions) {
        if (partitions.isEmpty()) {
            return Optional.of(List.of());
        }
        List<Group> examples = partitions.values().stream()
                .map(round -> round.groups().iterator().next())
                .toList();
        Round.requireCopyableKeys(examples);
        List<Scalar> byKey = Round.naming(fragment, Round.partsOf(examples));
        Round all = Round.ask(
                fragment.withHaving(wanted.partition().stream().map(byKey::get).toList())
                        .withTop(new Top(List.of(), List.of(), MAX_LEADERS)),
                shards);
        // Each key is named by itself, so other combinations of their values come too.
        return Optional.of(all)
                .filter(round -> !round.isCut())
                .map(round ->
                        Maps.filterKeys(round.partitionedBy(wanted.partition()), partitions::containsKey)
                                .values()
                                .stream()
                                .flatMap(partition -> partition.groups().stream())
                                .toList());
    }

    private double reachedAmong(Collection<Group> groups) {
        return Round.reachedBy(
                wanted.count(),
                groups.stream()
                        .filter(group -> group.reaches(wanted.floors()))
                        .mapToDouble(this::scoreOf)
                        // A score of 0 may stand for a NULL, which can be behind every number.
                        .filter(score -> rank.nullsMayLead() || score > 0));
    }

    private double lowered(double score, double margins) {
        return rank.isBare() && rank.merge() != Merge.SUM
                ? score
                : score - Math.abs(score) * Gathering.MARGIN * margins;
    }

    /** It is NaN if a part is NaN, or a NULL that may sort first. */
    private double scoreOf(Group group) {
        double score = scoreOf(group.parts().getFirst());
        for (int i = 1; i < group.parts().size(); i++) {
            score = combined(score, scoreOf(group.parts().get(i)));
        }
        return score;
    }

    private double scoreOf(@Nullable Object[] part) {
        double value = switch (part[rank.column()]) {
            case Number number -> number.doubleValue();
            case LocalDateTime time -> time.toEpochSecond(ZoneOffset.UTC) + time.get(ChronoField.MICRO_OF_SECOND) / 1e6;
            case null -> rank.nullsMayLead() ? Double.NaN : 0;
            default -> Double.NaN;
        };
        return rank.merge() == Merge.MIN ? -value : value;
    }

    private double combined(double one, double other) {
        return rank.merge() == Merge.SUM ? one + other : Math.max(one, other);
    }
}
