package io.minitable.query.gather;

import com.google.common.math.LongMath;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.planner.Gathering;
import io.minitable.planner.Gathering.Rank;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.fragment.Fragment;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the groups that a limit or a {@code HAVING} may keep, in rounds that leave the others on the shards.
 *
 * @param fewRows so many rows of a result cost less to send than another round does
 * @param ask gives the plain rows of all the shards
 */
record LeaderSearch(int fewRows, Function<Fragment, Feed> ask) {
    /** A shard first names this many leaders for each that is used, and no fewer than this part of {@code fewRows}. */
    private static final int LEADERS_FOR_EACH = 10;

    private static final int FEW_ROWS_TO_LEADERS = 100;

    /** How many groups a shard sends at first, if so many are used. */
    int candidatesFor(long count) {
        return Math.clamp(
                LongMath.saturatedMultiply(Math.max(1, count), LEADERS_FOR_EACH),
                Math.min(fewRows / FEW_ROWS_TO_LEADERS, LeadingGroups.MAX_LEADERS),
                LeadingGroups.MAX_LEADERS);
    }

    /** Half as many for each of several partitions, since a doubt about one of them costs less. */
    private int candidatesFor(Gathering.Leaders leaders) {
        return candidatesFor(leaders.count()) / (leaders.isDivided() ? 2 : 1);
    }

    /** What {@link #choose} asks first. */
    Fragment opening(Fragment fragment, Gathering.Leaders leaders) {
        int named = candidatesFor(leaders);
        return leaders.rank() instanceof Rank.Ratio ratio
                ? new LeadingRatios(fragment, ratio, leaders, ask).opening(named)
                : new LeadingGroups(fragment, leaders, ask).opening(named);
    }

    /** The groups that may be used, or nothing if all have to be fetched. */
    Optional<Chosen> choose(Fragment fragment, Gathering.Leaders leaders) {
        try {
            Optional<Chosen> chosen = search(fragment, leaders);
            chosen.map(Chosen::groups).ifPresent(Round::requireCopyableKeys);
            return chosen;
        } catch (Round.TooLarge _) {
            return Optional.empty();
        }
    }

    private Optional<Chosen> search(Fragment fragment, Gathering.Leaders leaders) {
        int named = candidatesFor(leaders);
        Optional<Chosen> byRank = switch (leaders.rank()) {
            case Rank.Total _ -> new LeadingGroups(fragment, leaders, ask).find(named);
            case Rank.Ratio ratio -> unlessOverflow(() -> new LeadingRatios(fragment, ratio, leaders, ask).find(named));
            case Rank.Distinct _ -> Optional.empty();
            case null -> Optional.empty();
        };
        List<Gathering.Floor> floors =
                leaders.floors().stream().filter(floor -> floor.least() > 0).toList();
        return byRank.or(() -> floors.isEmpty() || !leaders.variants().isEmpty()
                ? Optional.empty()
                : new LeadingGroups(fragment, new Gathering.Leaders(null, 0, floors), ask).find(named));
    }

    /** The arithmetic of the rounds is not the query's own, and must not fail it. */
    static <T> Optional<T> unlessOverflow(Supplier<Optional<T>> search) {
        try {
            return search.get();
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.NUMERIC_OUT_OF_RANGE)) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
