package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.estimate.statistics.Frequencies;
import io.minitable.planner.Gathering;
import io.minitable.planner.Gathering.Rank;
import io.minitable.planner.Summary;
import io.minitable.query.fetch.Feed;
import io.minitable.query.gather.StandingResult.Copy;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.rewrite.Merge;
import io.minitable.vector.standing.Resolution;
import io.minitable.vector.standing.SummaryColumns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a read that has distinct counts or quantiles. It finds out which groups and which values matter, and the standing result
 * remembers both, so that the next query asks at once for the changes of just those.
 */
final class Summarizer {
    /** A larger limit is mostly a guard that cuts nothing, and is not worth a scan of its own. */
    private static final int MOST_LEADERS = 100;

    private static final double RUNNERS_UP = 1.5;
    private static final int PAIRS_FOR_A_ROW = 10;

    /** A miss, three sizes of buckets, and the values. */
    private static final int MAX_ROUNDS = 5;

    private final Visit visit;
    private final StandingResult result;
    private final Fragment fragment;
    private final Gathering.Summarized wanted;
    private final LeaderSearch search;
    private final OptionalInt fewRows;
    private final Fragment plain;
    private final List<PartialAggregate> states;

    /** {@code fewRows} is empty if the sample is too small for rounds to pay. */
    Summarizer(Visit visit, Fragment fragment, Gathering.Summarized wanted, LeaderSearch search, OptionalInt fewRows) {
        this.visit = visit;
        this.result = visit.result();
        this.fragment = fragment;
        this.wanted = wanted;
        this.search = search;
        this.fewRows = fewRows;
        List<PartialAggregate> aggregates = fragment.aggregates();
        int plainCount = aggregates.size() - wanted.stateCount();
        this.plain = fragment.withAggregates(aggregates.subList(0, plainCount));
        this.states = aggregates.subList(plainCount, aggregates.size());
    }

    Feed fetch() {
        Gathering.Leaders leaders = wanted.leaders();
        if (leaders == null || fewRows.isEmpty() || leaders.count() > MOST_LEADERS) {
            return visit.lend(resolved(fragment));
        }
        try {
            return visit.lend(ofLeaders(leaders).orElseGet(this::ofAllGroups));
        } catch (MinitableException failure) {
            if (!Rounds.NoRoom.isCause(failure) || !result.takesAllGroups) {
                throw failure;
            }
            result.noteLackOfRoom();
            return visit.lend(ofLeaders(leaders).orElseThrow(() -> failure));
        }
    }

    private Copy ofAllGroups() {
        if (!result.takesAllGroups) {
            result.takesAllGroups = true;
            result.forgetGroups();
        }
        return resolved(fragment);
    }

    /** The groups that may be used, unless it is better to have them all. */
    private Optional<Copy> ofLeaders(Gathering.Leaders leaders) {
        if (result.takesAllGroups || (result.named.areRestless() && !result.lackedRoom)) {
            return Optional.empty();
        } else if (leaders.rank() instanceof Rank.Distinct rank) {
            return byDistinctCount(leaders, rank);
        }
        return name(leaders) ? Optional.of(ofNamedGroups()) : Optional.empty();
    }

    /** Looks for some leaders and names them. It is false if they cannot be told, or if there are hardly more groups. */
    private boolean name(Gathering.Leaders leaders) {
        Optional<Chosen> chosen = search.choose(plain, leaders).filter(some -> !some.areOfFew() || result.lackedRoom);
        if (chosen.isPresent() && !result.named.cover(chosen.get().groups())) {
            result.named.add(
                    Stream.concat(chosen.stream(), search.choose(plain, withRunnersUp(leaders)).stream())
                            .flatMap(some -> some.groups().stream())
                            .toList(),
                    plain);
            result.forgetGroups();
        }
        return chosen.isPresent();
    }

    private static Gathering.Leaders withRunnersUp(Gathering.Leaders leaders) {
        return new Gathering.Leaders(
                leaders.rank(),
                (int) Math.ceil(leaders.count() * RUNNERS_UP),
                leaders.floors().stream()
                        .map(floor -> new Gathering.Floor(floor.column(), floor.least() / RUNNERS_UP, floor.sure()))
                        .toList());
    }

    private Copy ofNamedGroups() {
        return resolved(result.named.only(fragment));
    }

    /** The distinct counts of the largest groups set a bar, and only the groups with enough rows can reach it. */
    private Optional<Copy> byDistinctCount(Gathering.Leaders leaders, Rank.Distinct rank) {
        var byRows = new Gathering.Leaders(
                new Rank.Total(rank.rows(), Merge.SUM, 0, true, true), 2 * leaders.count(), leaders.floors());
        if (!result.named.areKnown() && !name(byRows)) {
            return Optional.empty();
        }
        Copy tried = ofNamedGroups();
        double bar = Round.reachedBy(
                leaders.count(),
                Streams.stream(tried.groups.page().rows())
                        .filter(row -> new Round.Group(List.of(), Collections.singletonList(row), new BitSet())
                                .reaches(leaders.floors()))
                        .mapToDouble(row -> estimateOf(row, rank)));
        // An estimate is rounded to a whole number.
        double rows = (bar - 1) * rank.fraction() * (1 - Gathering.MARGIN);
        List<Gathering.Floor> floors = Stream.concat(
                        Stream.of(new Gathering.Floor(rank.rows(), rows, rows)), leaders.floors().stream())
                .sorted(Comparator.comparingDouble(floor -> floor.column() == rank.rows() ? -floor.least() : 0))
                .toList();
        if (!name(new Gathering.Leaders(null, 0, floors))) {
            return Optional.empty();
        }
        return Optional.of(tried.equals(result.copy) ? tried : ofNamedGroups());
    }

    private double estimateOf(@Nullable Object[] row, Rank.Distinct rank) {
        int firstSummary = plain.outputs().size() + plain.aggregates().size();
        double[] counts = rank.summaries().stream()
                .mapToDouble(summary -> (Long) requireNonNull(row[firstSummary + summary]))
                .toArray();
        return new Frequencies(counts[0], counts[1], counts[2], counts[3]).estimate(rank.fraction());
    }

    /** Updates some groups, and asks again with finer resolutions until they tell every quantile. */
    private Copy resolved(Fragment groups) {
        if (result.resolutions.isEmpty()) {
            result.resolutions = firstResolutions();
        }
        Fragment.Top top = groups.top();
        int maxGroups = top == null ? Integer.MAX_VALUE : search.candidatesFor(top.count());
        for (int round = 0; round < MAX_ROUNDS; round++) {
            Copy copy = visit.summarized(
                    groups.withAggregates(aggregates()),
                    maxGroups,
                    () -> new SummaryColumns(wanted, states, result.resolutions));
            SummaryColumns summaries = requireNonNull(copy.summaries);
            if (summaries.isResolved()) {
                return copy;
            }
            result.forgetGroups();
            result.resolutions = summaries.refined((long) PAIRS_FOR_A_ROW * fewRows.orElse(Integer.MAX_VALUE));
        }
        throw SqlState.INTERNAL_ERROR.error("two rounds of a query saw different rows");
    }

    private Map<Integer, Resolution> firstResolutions() {
        Map<Integer, Resolution> resolutions = new HashMap<>();
        for (Summary summary : wanted.summaries()) {
            if (summary instanceof Summary.Quantile) {
                boolean isInteger = states.get(summary.state())
                        .arguments()
                        .getFirst()
                        .type()
                        .isInteger();
                resolutions.put(
                        summary.state(),
                        fewRows.isEmpty()
                                ? Resolution.exact(isInteger)
                                : Resolution.coarse(isInteger, !plain.outputs().isEmpty()));
            }
        }
        return resolutions;
    }

    private List<PartialAggregate> aggregates() {
        List<PartialAggregate> aggregates = new ArrayList<>(fragment.aggregates());
        result.resolutions.forEach((number, resolution) -> {
            PartialAggregate state = states.get(number);
            aggregates.set(
                    plain.aggregates().size() + number,
                    new PartialAggregate(
                            state.function(),
                            List.of(resolution.apply(state.arguments().getFirst())),
                            state.filter()));
        });
        return aggregates;
    }
}
