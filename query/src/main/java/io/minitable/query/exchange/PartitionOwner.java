package io.minitable.query.exchange;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.minitable.planner.Read;
import io.minitable.protocol.PartitionRequest;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.sql.fragment.Expressions;
import io.minitable.vector.page.PageCodec;
import java.util.List;

/** What one sample server keeps of the partitions that it is asked for. Any thread may use it. */
public final class PartitionOwner {
    private final StandingResults standing;

    /**
     * A partition's figures, in the format of {@link PageCodec}.
     *
     * @param isBuilt whether the partition was not kept before, and now is
     */
    public record Answer(List<ByteString> pages, boolean isRefreshed, boolean isBuilt) {}

    public PartitionOwner(StandingResults standing) {
        this.standing = standing;
    }

    /** Brings a partition of a read to the shards' watermark. */
    public Answer answer(Read.Partial whole, PartitionRequest request, Shards shards) {
        var partition = new Partition(Expressions.decode(request.getBy()), request.getIndex(), request.getCount());
        Read.Partial read = whole.with(partition.of(whole.fragment())).with(DistinctState.gatheringOf(request));
        boolean wasKept = standing.keeps(read);
        List<ByteString> pages;
        try (Feed merged = new Rounds(Rounds.DEFAULT_FEW_ROWS, standing, shards).fetch(read, Long.MAX_VALUE)) {
            pages = PageCodec.encodeLive(((Feed.Chunk.Columnar) requireNonNull(merged.next())).page());
        }
        return new Answer(pages, wasKept, !wasKept && standing.keeps(read));
    }
}
