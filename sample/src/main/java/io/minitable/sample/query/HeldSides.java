package io.minitable.sample.query;

import io.minitable.core.SqlState;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Charges the node's account for the sides of the open queries' joins, which stay alive whether or not a cache has them. A side that
 * several queries share counts once. Any thread may use it.
 */
final class HeldSides {
    /** A query whose sides are smaller is not charged, and never refused. The limit on open queries bounds those. */
    private static final int SMALL_BYTES = 64 << 10;

    private final Claim claim;
    private final IdentityHashMap<RowBatch, Integer> holders = new IdentityHashMap<>();
    private long heldBytes;

    HeldSides(MemoryAccount memory) {
        this.claim = memory.claim(Use.SIDES);
    }

    /** Holds a request's sides until the step that it gives is first run. It fails with 53000 if those of others leave no room. */
    Runnable hold(SampleQueryRequest request) {
        List<RowBatch> batches = Stream.of(
                        request.getQuery(),
                        request.getSubscription().getBaseline().getQuery())
                .flatMap(HeldSides::batchesOf)
                .toList();
        if (batches.stream().mapToLong(RowBatch::getSerializedSize).sum() <= SMALL_BYTES) {
            return () -> {};
        }
        take(batches);
        var isHeld = new AtomicBoolean(true);
        return () -> {
            if (isHeld.getAndSet(false)) {
                release(batches);
            }
        };
    }

    private static Stream<RowBatch> batchesOf(PartialQuery query) {
        return query.getStepsList().stream().flatMap(step -> step.getJoin().getBatchesList().stream());
    }

    private synchronized void take(List<RowBatch> batches) {
        boolean isAlone = holders.isEmpty();
        for (RowBatch batch : batches) {
            heldBytes += holders.merge(batch, 1, Integer::sum) == 1 ? batch.getSerializedSize() : 0;
        }
        if (isAlone) {
            claim.resize(heldBytes);
        } else if (!claim.tryResize(heldBytes)) {
            release(batches);
            throw SqlState.OVERLOADED.error("a server has too many open joins", "Try again shortly.");
        }
    }

    private synchronized void release(List<RowBatch> batches) {
        for (RowBatch batch : batches) {
            if (holders.computeIfPresent(batch, (_, count) -> count == 1 ? null : count - 1) == null) {
                heldBytes -= batch.getSerializedSize();
            }
        }
        claim.resize(heldBytes);
    }
}
