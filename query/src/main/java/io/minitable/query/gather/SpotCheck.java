package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Round.Group;
import io.minitable.sql.estimate.ThinLimit;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.plan.Gathering;
import io.minitable.sql.plan.GroupKeys;
import io.minitable.sql.plan.Read;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.type.SqlType;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a read's groups are too thin for its query, without fetching them. It picks some rows at random, and counts all the
 * sampled rows of just their groups. If 300 of 1,000 picks prove to be in thin groups, it is certain that more than 5% of all rows are.
 *
 * <p>It never clears a read. Where the picks prove nothing, the groups are fetched and the probe decides.
 */
final class SpotCheck {
    private static final int PICKS = 1_000;
    /** The rows are picked in a sample that is up to so many powers of ten smaller. Samples are mostly declared in those steps. */
    private static final int MAX_TENTHS = 3;

    /** A random number for each row: the low bits of its hash, whose high bits decide which samples it is in. */
    private static final Scalar LOT =
            Scalars.call("&", Columns.HASH, new Scalar.Constant((long) Integer.MAX_VALUE, SqlType.BIGINT));

    private final Read.Partial read;
    private final List<ThinLimit> limits;
    private final NamedGroups named;
    private final Shards shards;
    /** The keys, and the number of each group's rows. */
    private final Fragment sizes;

    /** The named groups are those that the last query of this shape has tried, whose sizes the shards still keep. */
    SpotCheck(Read.Partial read, Gathering.Filled demand, NamedGroups named, Shards shards) {
        this.read = read;
        this.limits = demand.limits();
        this.named = named;
        this.shards = shards;
        this.sizes = new Fragment(
                read.fragment().filter(),
                List.of(),
                read.fragment().outputs().subList(0, demand.keyCount()),
                true,
                List.of(new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null)),
                List.of(),
                null);
    }

    /** Whether the groups are too thin. {@code excess} is how many times more rows the read's sample has than it is worth picking among. */
    boolean fails(double excess) {
        int tenths = Math.clamp((long) Math.ceil(Math.log10(excess)), 0, MAX_TENTHS);
        List<Group> picks = pick(new Rate(requireNonNull(read.rate()).percent().movePointLeft(tenths)));
        Map<List<@Nullable Object>, Long> leastSizes = new HashMap<>();
        picks.forEach(pick -> leastSizes.merge(pick.key(), 1L, Long::sum));
        if (!breakALimit(picks, leastSizes)) {
            return false;
        } else if (named.areKnown() && breakALimit(picks, sizesOfNamedGroups())) {
            return true;
        } else if (named.cover(picks)) {
            return false;
        }
        named.add(picks, sizes);
        return breakALimit(picks, sizesOfNamedGroups());
    }

    /** The group of each of the rows with the lowest lots. */
    private List<Group> pick(Rate rate) {
        int keyCount = sizes.outputs().size();
        var lowest =
                new Top(List.of(), List.of(new SortKey(Columns.result(keyCount, LOT.type()), false, false)), PICKS);
        var listing = new Fragment(
                sizes.filter(), List.of(), Trees.append(sizes.outputs(), LOT), false, List.of(), List.of(), lowest);
        return Round.partsOf(
                        Round.ask(listing, round -> shards.rowsOf(read.at(rate).with(round)))
                                .groups())
                .stream()
                .sorted(Comparator.comparingLong(row -> ((Number) requireNonNull(row[keyCount])).longValue()))
                .limit(PICKS)
                .map(row -> new Group(GroupKeys.of(row, keyCount), Collections.singletonList(row), new BitSet()))
                .toList();
    }

    /** It is empty if some shard had to leave groups out, as several keys name all the combinations of their values. */
    private Map<List<@Nullable Object>, Long> sizesOfNamedGroups() {
        Round round = Round.ask(
                named.only(sizes).withTop(new Top(List.of(), List.of(), LeadingGroups.MAX_LEADERS)),
                request -> shards.rowsOf(read.with(request)));
        Map<List<@Nullable Object>, Long> found = new HashMap<>();
        if (!round.isCut()) {
            round.groups()
                    .forEach(group -> found.put(
                            group.key(), (long) group.sum(sizes.outputs().size())));
        }
        return found;
    }

    /** A group whose size is not known counts as well filled. */
    private boolean breakALimit(List<Group> picks, Map<List<@Nullable Object>, Long> groupSizes) {
        return limits.stream()
                .anyMatch(limit -> limit.isDisprovedBy(
                        picks.stream()
                                .filter(pick -> groupSizes.getOrDefault(pick.key(), Long.MAX_VALUE) < limit.rows())
                                .count(),
                        picks.size()));
    }
}
