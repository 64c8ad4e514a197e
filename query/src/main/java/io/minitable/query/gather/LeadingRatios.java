package io.minitable.query.gather;

import io.minitable.planner.Gathering;
import io.minitable.planner.Gathering.Rank;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.Round.Group;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds the groups that lead by a quotient of sums, n / d, without fetching them all. The shards' own leaders are completed, which
 * gives a bar c that enough groups reach. A group with positive divisors reaches it only if n − c × d ≥ 0, and that adds up over the shards.
 * So does a floor t ≥ m. For any weight w ≥ 0, one of the S shards thus has n − c × d + w × t ≥ w × m / S, and only such groups are fetched.
 * The floor is what keeps out the many tiny groups with extreme quotients.
 */
record LeadingRatios(Fragment fragment, Rank.Ratio rank, Gathering.Leaders wanted, Function<Fragment, Feed> shards) {
    private static final int BAR_BITS = 10;

    Fragment opening(int leaderCount) {
        Scalar quotient = Scalars.call(
                "/", column(rank.dividend()), Scalars.call("nullif", column(rank.divisor()), Numbers.real(0)));
        var top = new Top(List.of(), List.of(new SortKey(quotient, rank.isLargestFirst(), false)), leaderCount);
        return fragment.withHaving(floors(1)).withTop(top);
    }

    /** The groups that may be used, or nothing if all the groups have to be fetched. Each shard first names so many. */
    Optional<Chosen> find(int leaderCount) {
        Fragment opening = opening(leaderCount);
        Round first = Round.ask(opening, shards);
        int shardCount = first.rowsByShard().size();
        if (!first.isCut() && !wanted.floors().isEmpty()) {
            // Few groups reach the floors on one shard alone. Those that reach them at all have a share of the first on
            // some.
            first = Round.ask(opening.withHaving(floors(shardCount).subList(0, 1)), shards);
            if (!first.isCut() && isCount(wanted.floors().getFirst())) {
                Round all = first;
                return all.completed(all.groups()).map(groups -> new Chosen(groups, all));
            }
        }
        if (first.isWhole()) {
            return Optional.of(new Chosen(List.copyOf(first.groups()), first));
        }
        return first.completed(first.groups())
                .map(groups -> Round.reachedBy(
                        wanted.count(),
                        groups.stream()
                                .filter(group -> group.reaches(wanted.floors()))
                                .mapToDouble(this::scoreOf)))
                .filter(Double::isFinite)
                .flatMap(reached -> contenders(
                        Round.coarsened(reached - Math.abs(reached) * Gathering.MARGIN - rank.slack(), BAR_BITS),
                        shardCount));
    }

    /** Such a floor is never NULL or NaN, so a group that passes it does reach it. */
    private boolean isCount(Gathering.Floor floor) {
        return floor.least() > 0
                && fragment.results().get(floor.column()).type().isInteger();
    }

    /** A share of each floor. */
    private List<Scalar> floors(int shares) {
        return wanted.floors().stream()
                .map(floor -> Scalars.call(
                        ">=", column(floor.column()), Numbers.real(floor.least() / shares * (1 - Gathering.MARGIN))))
                .toList();
    }

    private Optional<Chosen> contenders(double bar, int shardCount) {
        Scalar dividend = orZero(rank.dividend());
        Scalar divisor = orZero(rank.divisor());
        Scalar surplus = Scalars.call("-", times(rank.isLargestFirst() ? 1 : -1, dividend), times(bar, divisor));
        List<Scalar> noQuotient = new ArrayList<>(List.of(Scalars.call(
                "or", Scalars.call("is null", column(rank.dividend())), Scalars.call("=", divisor, Numbers.real(0)))));
        double least = 0;
        Gathering.Floor floor = wanted.floors().stream()
                .filter(each -> isCount(each) && each.least() > shardCount)
                .findFirst()
                .orElse(null);
        if (floor != null) {
            // With this weight, a floor on the divisor lets a group that is just large enough pass with half the bar's
            // size less.
            double weight = Math.abs(bar) / 2;
            double share = floor.least() / shardCount * (1 - Gathering.MARGIN);
            surplus = Scalars.call("+", surplus, times(weight, orZero(floor.column())));
            least = weight * share;
            noQuotient.add(Scalars.call(">=", column(floor.column()), Numbers.real(share)));
        }
        List<Scalar> reasons = new ArrayList<>(
                List.of(Scalars.call(">=", surplus, Numbers.real(least)), Scalars.call("<", divisor, Numbers.real(0))));
        if (rank.nullsMayLead()) {
            reasons.add(Scalars.and(noQuotient));
        }
        Round round = Round.ask(
                fragment.withHaving(List.of(Scalars.call("or", reasons.toArray(Scalar[]::new))))
                        .withTop(new Top(List.of(), List.of(), LeadingGroups.MAX_LEADERS)),
                shards);
        return round.isCut()
                ? Optional.empty()
                : round.completed(round.groups())
                        .map(groups -> new Chosen(
                                groups.stream()
                                        .filter(group -> !(scoreOf(group) < bar) || group.sum(rank.divisor()) == 0)
                                        .toList(),
                                round));
    }

    private double scoreOf(Group group) {
        return (rank.isLargestFirst() ? 1 : -1) * group.sum(rank.dividend()) / group.sum(rank.divisor());
    }

    private Scalar column(int position) {
        return Numbers.asDouble(fragment.results().get(position));
    }

    private Scalar orZero(int position) {
        return Scalars.call("coalesce", column(position), Numbers.real(0));
    }

    private static Scalar times(double factor, Scalar value) {
        return Scalars.call("*", Numbers.real(factor), value);
    }
}
