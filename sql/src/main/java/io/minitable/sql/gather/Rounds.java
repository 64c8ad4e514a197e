package io.minitable.sql.gather;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.RowBatches;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.fetch.Feed;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.plan.Gathering;
import io.minitable.sql.plan.Read;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the {@link Gathering} of a read.
 *
 * @param fewRows so many rows of a result cost less to send than another round does
 * @param shards runs a read once on all the shards
 */
public record Rounds(int fewRows, Function<Read.Partial, Feed> shards) {
    /** The default of {@code gateway.two_round_rows}. */
    public static final int DEFAULT_FEW_ROWS = 20_000;

    /** The rows of the read, in a sample of about so many rows. */
    public Feed fetch(Read.Partial read, long sampleRows) {
        Function<Fragment, Feed> ask = fragment -> shards.apply(read.with(fragment));
        boolean isSmall = sampleRows < fewRows;
        return switch (read.gathering()) {
            case null -> shards.apply(read);
            case Gathering.Leaders leaders ->
                isSmall
                        ? shards.apply(read)
                        : new LeadingGroups(read.fragment(), leaders, ask)
                                .find(fewRows)
                                .map(rows -> Feed.of(chunk(types(read.fragment()), rows)))
                                .orElseGet(() -> shards.apply(read));
            case Gathering.Summarized summarized -> {
                try (var summarizer = new Summarizer(read.fragment(), summarized, ask)) {
                    yield summarizer.fetch(isSmall ? OptionalInt.empty() : OptionalInt.of(fewRows));
                } catch (MinitableException failure) {
                    throw failure.is(SqlState.LIMIT_EXCEEDED) || failure.is(SqlState.OUT_OF_MEMORY)
                            ? new NoRoom(failure)
                            : failure;
                }
            }
        };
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
