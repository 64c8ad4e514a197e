package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.estimate.ThinLimit;
import io.minitable.planner.Gathering;
import io.minitable.planner.GroupKeys;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Round.Group;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.SortKey;
import io.minitable.types.SqlType;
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
    private static final int FIRST_PICKS = 1_000;
    private static final int MOST_PICKS = 10_000;
    /** In units of {@code fewRows}: the fewest rows that are worth a check, and the largest sample in which it picks some. */
    private static final int MANY_ROWS = 10;

    private static final int ROWS_TO_PICK_AMONG = 60;
    /** The rows are picked in a sample that is up to so many powers of ten smaller. Samples are mostly declared in those steps. */
    private static final int MAX_TENTHS = 3;

    /** A random number for each row: the low bits of its hash, whose high bits decide which samples it is in. */
    private static final Scalar LOT =
            Scalars.call("&", Columns.HASH, new Scalar.Constant((long) Integer.MAX_VALUE, SqlType.BIGINT));

    private final Read.Partial read;
    private final List<ThinLimit> limits;
    private final Memory memory;
    private final double manyRows;
    private final double rowsToPickAmong;
    private final Shards shards;
    /** The keys, and the number of each group's rows. */
    private final Fragment sizes;

    /** What the queries of one shape hand on to each other. */
    static final class Memory {
        /** The groups that were tried last, whose sizes the shards still keep. */
        private final NamedGroups named = new NamedGroups();

        private int picks = FIRST_PICKS;
        private boolean hasProvedNothing;

        long sizeBytes() {
            return named.sizeBytes();
        }
    }

    /** {@code fewRows} of a result cost less to send than another round does. */
    SpotCheck(Read.Partial read, Gathering.Filled demand, Memory memory, Shards shards, int fewRows) {
        this.read = read;
        this.limits = demand.limits();
        this.memory = memory;
        this.manyRows = (double) MANY_ROWS * fewRows;
        this.rowsToPickAmong = (double) ROWS_TO_PICK_AMONG * fewRows;
        this.shards = shards;
        this.sizes = new Fragment(
                read.fragment().filter(),
                read.fragment().steps(),
                demand.keys().stream().map(read.fragment().outputs()::get).toList(),
                true,
                List.of(new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null)),
                List.of(),
                null);
    }

    /** Whether the groups are too thin, in a sample of about so many rows. */
    boolean fails(long sampleRows) {
        if (memory.hasProvedNothing || sampleRows < manyRows) {
            return false;
        }
        boolean isProved;
        try {
            // The copies that a join makes of a row would all be picked together.
            isProved = picksAreThin(sampleRows / rowsToPickAmong)
                    && sizes.joins().stream().allMatch(Step.Join::matchesOnce);
        } catch (Round.TooLarge _) {
            isProved = false;
        }
        memory.hasProvedNothing = !isProved;
        return isProved;
    }

    /** The read's sample has {@code excess} times the rows that it is worth picking among. */
    private boolean picksAreThin(double excess) {
        int tenths = Math.clamp((long) Math.ceil(Math.log10(excess)), 0, MAX_TENTHS);
        List<Group> picks = pick(new Rate(requireNonNull(read.rate()).percent().movePointLeft(tenths)));
        Map<List<@Nullable Object>, Long> leastSizes = new HashMap<>();
        picks.forEach(pick -> leastSizes.merge(pick.key(), 1L, Long::sum));
        double rowsAPick = Math.pow(10, tenths)
                * Integer.MAX_VALUE
                / (picks.isEmpty() ? 1 : lotOf(picks.getLast().parts().getFirst()));
        if (!breakALimit(picks, leastSizes) && !areWorthMore(picks, leastSizes, rowsAPick)) {
            return false;
        }
        Map<List<@Nullable Object>, Long> found = memory.named.areKnown() ? sizesOfNamedGroups() : Map.of();
        if (!breakALimit(picks, found) && !memory.named.cover(picks)) {
            memory.named.add(picks, sizes);
            found = sizesOfNamedGroups();
        }
        if (breakALimit(picks, found)) {
            return true;
        }

        if (memory.picks == MOST_PICKS || !areWorthMore(picks, found, rowsAPick)) {
            return false;
        }
        memory.picks = MOST_PICKS;
        return picksAreThin(excess);
    }

    /** Whether a limit seems to be broken, by so many thin groups that fetching them would cost more than further picks. */
    private boolean areWorthMore(List<Group> picks, Map<List<@Nullable Object>, Long> groupSizes, double rowsAPick) {
        return limits.stream()
                .anyMatch(limit -> thinAmong(picks, groupSizes, limit)
                        > Math.max(limit.share() * picks.size(), manyRows / rowsAPick));
    }

    private long lotOf(@Nullable Object[] picked) {
        return ((Number) requireNonNull(picked[sizes.outputs().size()])).longValue();
    }

    /** The group of each of the rows with the lowest lots. */
    private List<Group> pick(Rate rate) {
        int keyCount = sizes.outputs().size();
        var lowest = new Top(
                List.of(), List.of(new SortKey(Columns.result(keyCount, LOT.type()), false, false)), memory.picks);
        var listing = new Fragment(
                sizes.filter(), sizes.steps(), Trees.append(sizes.outputs(), LOT), false, List.of(), List.of(), lowest);
        return Round.partsOf(
                        Round.ask(listing, round -> shards.rowsOf(read.at(rate).with(round)))
                                .groups())
                .stream()
                .sorted(Comparator.comparingLong(this::lotOf))
                .limit(memory.picks)
                .map(row -> new Group(GroupKeys.of(row, keyCount), Collections.singletonList(row), new BitSet()))
                .toList();
    }

    /** It is empty if some shard had to leave groups out, as several keys name all the combinations of their values. */
    private Map<List<@Nullable Object>, Long> sizesOfNamedGroups() {
        Round round = Round.ask(
                memory.named.only(sizes).withTop(new Top(List.of(), List.of(), LeadingGroups.MAX_LEADERS)),
                request -> shards.rowsOf(read.with(request)));
        Map<List<@Nullable Object>, Long> found = new HashMap<>();
        if (!round.isCut()) {
            round.groups()
                    .forEach(group -> found.put(
                            group.key(), (long) group.sum(sizes.outputs().size())));
        }
        return found;
    }

    private boolean breakALimit(List<Group> picks, Map<List<@Nullable Object>, Long> groupSizes) {
        return limits.stream()
                .anyMatch(limit -> limit.isDisprovedBy(thinAmong(picks, groupSizes, limit), picks.size()));
    }

    /** A group whose size is not known counts as well filled. */
    private static long thinAmong(List<Group> picks, Map<List<@Nullable Object>, Long> groupSizes, ThinLimit limit) {
        return picks.stream()
                .filter(pick -> groupSizes.getOrDefault(pick.key(), Long.MAX_VALUE) < limit.rows())
                .count();
    }
}
