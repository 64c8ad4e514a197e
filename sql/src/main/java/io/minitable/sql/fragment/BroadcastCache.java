package io.minitable.sql.fragment;

import io.minitable.core.SqlState;
import io.minitable.protocol.BroadcastBatch;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.PartialStep;
import io.minitable.protocol.RowBatch;
import io.minitable.rpc.memory.CacheBudget;
import io.minitable.rpc.memory.LruCache;
import java.time.Duration;
import java.util.stream.IntStream;

/** The batches of the broadcasts that a server was sent, of which the least recently used are dropped. */
public final class BroadcastCache {
    /** A query names a broadcast that the server lacks. The gateway sends it, and asks again. */
    public static final SqlState MISSING = new SqlState("53M01");

    /** About how long a large side and the query that needs it may take to arrive. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    private static final long ENTRY_BYTES = 500;

    private final LruCache<Place, RowBatch> batches;

    private record Place(String name, int index) {}

    /** A batch is dropped so long after it was sent, which ends any error that faulty memory has put in it. */
    public BroadcastCache(long maxBytes, Duration life, CacheBudget budget) {
        this.batches = new LruCache<>(
                new LruCache.Limits(maxBytes, life, GRACE),
                batch -> ENTRY_BYTES + batch.getSerializedSize(),
                budget,
                System::nanoTime);
    }

    public long sizeBytes() {
        return batches.sizeBytes();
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
        RowBatch batch = batches.find(place);
        if (batch == null) {
            throw MISSING.error("the server does not hold the other side of the join");
        }
        return batch;
    }
}
