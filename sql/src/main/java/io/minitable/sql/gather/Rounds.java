package io.minitable.sql.gather;

import io.minitable.engine.RowBatches;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.fetch.Feed;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.plan.Gathering;
import io.minitable.sql.plan.Read;
import io.minitable.sql.tree.Scalar;
import java.util.List;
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
        return switch (read.gathering()) {
            case null -> shards.apply(read);
            case Gathering.Leaders leaders ->
                sampleRows < fewRows
                        ? shards.apply(read)
                        : new LeadingGroups(read.fragment(), leaders, ask).fetch(fewRows);
        };
    }

    static Feed.Chunk chunk(List<? extends Scalar> columns, List<@Nullable Object[]> rows) {
        return new Feed.Chunk.Encoded(RowBatches.of(
                columns.stream().map(column -> DuckDbSql.type(column.type())).toList(), rows));
    }
}
