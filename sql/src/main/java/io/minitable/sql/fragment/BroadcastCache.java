package io.minitable.sql.fragment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.minitable.core.SqlState;
import io.minitable.protocol.BroadcastBatch;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.PartialStep;
import io.minitable.protocol.RowBatch;
import java.time.Duration;
import java.util.stream.IntStream;

/** The batches of the broadcasts that a server was sent, of which the least recently used are dropped. */
public final class BroadcastCache {
    /** A query names a broadcast that the server lacks. The gateway sends it, and asks again. */
    public static final SqlState MISSING = new SqlState("53M01");

    private static final Duration IDLE_LIMIT = Duration.ofHours(1);

    private final Cache<Place, RowBatch> batches;

    private record Place(String name, int index) {}

    public BroadcastCache(long maxBytes) {
        this.batches = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(maxBytes)
                .expireAfterAccess(IDLE_LIMIT)
                .<Place, RowBatch>weigher((_, batch) -> Ints.saturatedCast(batch.getSerializedSize() + 500L))
                .build();
    }

    public void add(BroadcastBatch batch) {
        batches.put(new Place(batch.getName(), batch.getIndex()), batch.getRows());
    }

    /** The query with the rows of all its broadcasts in it, which are shared and not copied. */
    public PartialQuery complete(PartialQuery query) {
        if (query.getStepsList().stream().noneMatch(PartialStep::hasJoin)) {
            return query;
        }
        PartialQuery.Builder complete = query.toBuilder();
        for (PartialStep.Builder step : complete.getStepsBuilderList()) {
            if (step.hasJoin()) {
                PartialStep.Join.Builder join = step.getJoinBuilder();
                IntStream.range(join.getBatchesCount(), join.getBatchCount())
                        .forEach(index -> join.addBatches(batchAt(new Place(join.getName(), index))));
            }
        }
        return complete.build();
    }

    private RowBatch batchAt(Place place) {
        RowBatch batch = batches.getIfPresent(place);
        if (batch == null) {
            throw MISSING.error("the server does not hold the other side of the join");
        }
        return batch;
    }
}
