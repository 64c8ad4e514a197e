package io.minitable.query.gather;

import com.google.common.primitives.Ints;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.estimate.Refusal;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.sql.fragment.Fragment;
import io.minitable.types.batch.RowBatches;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a read of a sample. An aggregate becomes a standing result, unless a shard has too many groups. Then its {@link Gathering}
 * may keep most of them there.
 *
 * @param fewRows so many rows of a result cost less to send than another round does
 */
public record Rounds(int fewRows, StandingResults standing, Shards shards) {
    /** The default of {@code gateway.two_round_rows}. */
    public static final int DEFAULT_FEW_ROWS = 20_000;

    /** A row that rounds fetch at each refresh costs about as much as the changes of so many kept groups. */
    private static final long GROUPS_FOR_A_ROW = 20;

    /** A read that rounds can answer keeps no more than this share of the groups that another may. */
    private static final int LEADERS_SHARE = 8;
    /** Rounds within partitions fetch more rows, and so pay only for this many times the groups. */
    private static final int PARTITIONS_FACTOR = 4;

    /** The rows of the read, in a sample of about so many rows. */
    public Feed fetch(Read.Partial read, long sampleRows) {
        Fragment fragment = read.fragment();
        if (!fragment.aggregated()) {
            return read.gathering() instanceof Gathering.Ranks ranks
                    ? new TiedRows(read, ranks, shards).fetch()
                    : shards.rowsOf(read);
        }
        boolean isSmall = sampleRows < fewRows;
        try (Visit visit = standing.visit(read, shards)) {
            Gathering gathering = read.gathering();
            if (gathering instanceof Gathering.Filled filled) {
                // Groups that are kept already cost the probe itself less than rounds would.
                if (visit.result().copy == null
                        && new SpotCheck(read, filled, visit.result().spotChecks, shards, fewRows).fails(sampleRows)) {
                    throw Refusal.THIN_GROUPS.error();
                }
                if (read.enough().equals(Read.Enough.NONE)) {
                    return Feed.of(List.of());
                }
                gathering = filled.then();
            }
            return switch (gathering) {
                case Gathering.Summarized summarized -> summarized(visit, read, summarized, isSmall);
                case Gathering.Leaders leaders when !isSmall -> leading(visit, read, leaders);
                case null, default -> visit.groups(fragment, maxGroups(read));
            };
        }
    }

    /** A shard sends all its groups in spite of a top, if all the shards together could have few. */
    private int maxGroups(Read.Partial read) {
        Fragment.Top top = read.fragment().top();
        long wanted = top == null
                ? Long.MAX_VALUE
                : Math.max(
                        top.count(),
                        2L
                                * fewRows
                                * (top.partition().isEmpty() ? 1 : PARTITIONS_FACTOR)
                                / Math.max(2, shards.partsOf(read).size()));
        return (int) Math.min(wanted, standing.maxGroups(read.fragment()));
    }

    /** The first round also finds out whether the groups are few, so that this takes no scan of its own. */
    private Feed leading(Visit visit, Read.Partial read, Gathering.Leaders leaders) {
        Fragment fragment = read.fragment();
        StandingResult result = visit.result();
        Fragment opening = searchOf(read).opening(fragment, leaders);
        int few = maxGroups(read.with(opening));
        int many = Math.min(
                maxGroups(read),
                Ints.saturatedCast(result.groupsWorthKeeping
                        / (result.copy == null ? shards.partsOf(read).size() : 1)));
        Optional<Feed> opened =
                LeaderSearch.unlessOverflow(() -> Optional.of(visit.groups(opening, Math.max(few, many))));
        if (opened.isPresent() && result.copy != null) {
            return opened.get();
        }
        Queue<Feed> unread = new ArrayDeque<>(opened.stream().toList());
        var rowsFetched = new AtomicLong();
        var search = new LeaderSearch(
                fewRows,
                round -> counted(unread.isEmpty() ? shards.rowsOf(read.with(round)) : unread.remove(), rowsFetched));
        Optional<Chosen> chosen = search.choose(fragment, leaders).filter(some -> Round.areCopyable(some.rows()));
        long worth = chosen.isEmpty()
                ? maxGroups(read)
                : Math.min(maxGroups(read) / LEADERS_SHARE, GROUPS_FOR_A_ROW * rowsFetched.get());
        if (worth > 2 * result.groupsWorthKeeping) {
            result.groupsWorthKeeping = worth;
            result.rowsPauseLeft = 0;
        }
        if (chosen.isPresent()) {
            List<String> types = fragment.results().stream()
                    .map(column -> DuckDbSql.type(column.type()))
                    .toList();
            return Feed.of(
                    new Feed.Chunk.Encoded(RowBatches.of(types, chosen.get().rows())));
        }
        return visit.groups(fragment, maxGroups(read));
    }

    private static Feed counted(Feed feed, AtomicLong rowCount) {
        return new Feed() {
            @Override
            public @Nullable Chunk next() {
                Chunk chunk = feed.next();
                rowCount.addAndGet(chunk == null ? 0 : chunk.rowCount());
                return chunk;
            }

            @Override
            public int part() {
                return feed.part();
            }

            @Override
            public void close() {
                feed.close();
            }
        };
    }

    private LeaderSearch searchOf(Read.Partial read) {
        return new LeaderSearch(fewRows, round -> shards.rowsOf(read.with(round)));
    }

    private Feed summarized(Visit visit, Read.Partial read, Gathering.Summarized wanted, boolean isSmall) {
        try {
            return new Summarizer(
                            visit,
                            read.fragment(),
                            wanted,
                            searchOf(read),
                            isSmall ? OptionalInt.empty() : OptionalInt.of(fewRows))
                    .fetch();
        } catch (MinitableException failure) {
            throw NoRoom.isCause(failure) ? new NoRoom(failure) : failure;
        }
    }

    /** The states of a read were too large for a shard or for the gateway. A plan without summaries may do. */
    public static final class NoRoom extends MinitableException {
        NoRoom(MinitableException cause) {
            super(cause.state(), cause.getMessage(), cause.hint());
        }

        public static boolean isCause(MinitableException failure) {
            return failure.is(SqlState.LIMIT_EXCEEDED) || failure.is(SqlState.OUT_OF_MEMORY);
        }
    }
}
