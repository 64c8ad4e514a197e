package io.minitable.query.gather;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.RowBatches;
import io.minitable.query.fetch.Feed;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.plan.Gathering;
import io.minitable.sql.plan.Gathering.Rank;
import io.minitable.sql.plan.Read;
import io.minitable.sql.rewrite.Merge;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the {@link Gathering} of a read.
 *
 * @param fewRows so many rows of a result cost less to send than another round does
 * @param shards runs a read once on all the shards
 */
public record Rounds(int fewRows, MemoryAccount memory, Function<Read.Partial, Feed> shards) {
    /** The default of {@code gateway.two_round_rows}. */
    public static final int DEFAULT_FEW_ROWS = 20_000;

    /** A shard first names this many leaders for each that is used, and no fewer than this part of {@code fewRows}. */
    private static final int LEADERS_FOR_EACH = 10;

    private static final int FEW_ROWS_TO_LEADERS = 100;

    /** A larger limit is mostly a guard that cuts nothing, and is not worth a scan of its own for the states. */
    private static final int MOST_SUMMARIZED_LEADERS = 100;

    /** The rows of the read, in a sample of about so many rows. */
    public Feed fetch(Read.Partial read, long sampleRows) {
        Function<Fragment, Feed> ask = fragment -> shards.apply(read.with(fragment));
        boolean isSmall = sampleRows < fewRows;
        return switch (read.gathering()) {
            case null -> shards.apply(read);
            case Gathering.Leaders leaders ->
                Optional.of(leaders)
                        .filter(_ -> !isSmall)
                        .flatMap(_ -> choose(read.fragment(), leaders, ask))
                        .map(chosen -> Feed.of(chunk(types(read.fragment()), chosen.rows())))
                        .orElseGet(() -> shards.apply(read));
            case Gathering.Summarized summarized -> {
                try {
                    yield summarize(
                            read.fragment(), summarized, ask, isSmall ? OptionalInt.empty() : OptionalInt.of(fewRows));
                } catch (MinitableException failure) {
                    throw failure.is(SqlState.LIMIT_EXCEEDED) || failure.is(SqlState.OUT_OF_MEMORY)
                            ? new NoRoom(failure)
                            : failure;
                }
            }
        };
    }

    /** The groups that may be used, or nothing if all have to be fetched. */
    private Optional<Chosen> choose(Fragment fragment, Gathering.Leaders leaders, Function<Fragment, Feed> ask) {
        int count = Math.clamp(
                Math.max(1, leaders.count()) * (long) LEADERS_FOR_EACH,
                fewRows / FEW_ROWS_TO_LEADERS,
                Integer.MAX_VALUE);
        int named = Math.min(count, LeadingGroups.MAX_LEADERS);
        Optional<Chosen> byRank = switch (leaders.rank()) {
            case Rank.Total _ -> new LeadingGroups(fragment, leaders, ask).find(named);
            case Rank.Ratio ratio -> unlessOverflow(() -> new LeadingRatios(fragment, ratio, leaders, ask).find(named));
            case Rank.Distinct _ -> Optional.empty();
            case null -> Optional.empty();
        };
        List<Gathering.Floor> floors =
                leaders.floors().stream().filter(floor -> floor.least() > 0).toList();
        return byRank.or(() -> floors.isEmpty()
                ? Optional.empty()
                : new LeadingGroups(fragment, new Gathering.Leaders(null, 0, floors), ask).find(named));
    }

    /** The arithmetic of the rounds is not the query's own, and must not fail it. */
    private static Optional<Chosen> unlessOverflow(Supplier<Optional<Chosen>> search) {
        try {
            return search.get();
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.NUMERIC_OUT_OF_RANGE)) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private Feed summarize(
            Fragment fragment, Gathering.Summarized wanted, Function<Fragment, Feed> ask, OptionalInt few) {
        Fragment plain = Summarizer.withoutStates(fragment, wanted);
        Optional<Chosen> chosen = Optional.ofNullable(wanted.leaders())
                .filter(leaders -> few.isPresent() && leaders.count() <= MOST_SUMMARIZED_LEADERS)
                .flatMap(leaders -> leaders.rank() instanceof Rank.Distinct rank
                        ? byDistinctCount(fragment, wanted, leaders, rank, ask)
                        : choose(plain, leaders, ask));
        try (var summarizer = new Summarizer(fragment, wanted, memory, ask)) {
            return summarizer.fetch(chosen.filter(some -> !some.areAll()), few);
        }
    }

    /** The distinct counts of the largest groups set a bar, and only the groups with enough rows can reach it. */
    private Optional<Chosen> byDistinctCount(
            Fragment fragment,
            Gathering.Summarized wanted,
            Gathering.Leaders leaders,
            Rank.Distinct rank,
            Function<Fragment, Feed> ask) {
        Fragment plain = Summarizer.withoutStates(fragment, wanted);
        var byRows = new Gathering.Leaders(
                new Rank.Total(rank.rows(), Merge.SUM, 0, true), 2 * leaders.count(), leaders.floors());
        Optional<Chosen> largest = choose(plain, byRows, ask);
        if (largest.isEmpty() || largest.get().areAll()) {
            return largest;
        }
        var tried = new Chosen(
                largest.get().groups().stream()
                        .filter(group -> group.reaches(leaders.floors()))
                        .toList(),
                false);
        double bar;
        try (var summarizer = new Summarizer(fragment, wanted, memory, ask);
                Feed _ = summarizer.fetch(Optional.of(tried), OptionalInt.of(fewRows))) {
            bar = Round.reachedBy(leaders.count(), summarizer.distinctEstimates(rank));
        }
        // An estimate is rounded to a whole number.
        double rows = (bar - 1) * rank.fraction() * (1 - Gathering.MARGIN);
        List<Gathering.Floor> floors = Stream.concat(
                        Stream.of(new Gathering.Floor(rank.rows(), rows, rows)), leaders.floors().stream())
                .sorted(Comparator.comparingDouble(floor -> floor.column() == rank.rows() ? -floor.least() : 0))
                .toList();
        return choose(plain, new Gathering.Leaders(null, 0, floors), ask);
    }

    /** The states of a read were too large for a shard or for the gateway. A plan without summaries may do. */
    public static final class NoRoom extends MinitableException {
        NoRoom(MinitableException cause) {
            super(cause.state(), cause.getMessage(), cause.hint());
        }
    }

    static List<SqlType> types(Fragment fragment) {
        return fragment.results().stream().map(Variable::type).toList();
    }

    static Feed.Chunk chunk(List<SqlType> types, List<@Nullable Object[]> rows) {
        return new Feed.Chunk.Encoded(
                RowBatches.of(types.stream().map(DuckDbSql::type).toList(), rows));
    }
}
