package io.minitable.sample.replica;

import io.minitable.core.SqlState;
import io.minitable.protocol.AheadChunk;
import io.minitable.protocol.BandChanges;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.SentAhead;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The changes of large commits that have come ahead of their timestamps, until the segment that crosses such a timestamp names them.
 * They are in memory only, and may be lost at any time: that segment is then declined, and the source sends them again.
 */
final class AheadChanges {
    /** Several times the most that a commit waits for its changes to be sent. */
    private static final Duration LIFETIME = Duration.ofSeconds(30);

    private static final int CHANGE_OVERHEAD_BYTES = 100;

    private final Loop loop;
    private final long maxBytes;
    private final Map<Long, Transfer> transfers = new HashMap<>();
    private final AtomicLong bytes = new AtomicLong();

    private static final class Transfer {
        final List<List<RowChange>> chunks = new ArrayList<>();
        long bytes;
    }

    AheadChanges(Loop loop, long maxBytes) {
        this.loop = loop;
        this.maxBytes = maxBytes;
    }

    long bytes() {
        return bytes.get();
    }

    /** A transfer's chunks come one at a time, and perhaps more than once. */
    void add(AheadChunk chunk) {
        long id = chunk.getTransferId();
        Transfer known = transfers.get(id);
        int count = known == null ? 0 : known.chunks.size();
        if (chunk.getIndex() < count) {
            return;
        }
        if (chunk.getIndex() > count) {
            throw SqlState.UNAVAILABLE.error("the sample server no longer has the commit's earlier changes");
        }
        long size = chunk.getSerializedSize() + (long) CHANGE_OVERHEAD_BYTES * (chunk.getChangesCount() + 1);
        if (bytes.get() + size > maxBytes) {
            remove(id);
            throw SqlState.OVERLOADED.error("the sample server has no room for changes that come ahead");
        }
        Transfer transfer = known == null ? begin(id) : known;
        transfer.chunks.add(chunk.getChangesList());
        transfer.bytes += size;
        bytes.addAndGet(size);
    }

    private Transfer begin(long id) {
        var transfer = new Transfer();
        transfers.put(id, transfer);
        loop.schedule(LIFETIME, () -> remove(id));
        return transfer;
    }

    /**
     * The band with the changes that it names, or empty if some are not here. Their keys are locked at the source, and have no later
     * changes, so each key's stay in order.
     */
    Optional<BandChanges> complete(BandChanges band) {
        if (band.getSentAheadCount() == 0) {
            return Optional.of(band);
        }
        BandChanges.Builder whole = band.toBuilder().clearSentAhead();
        for (SentAhead named : band.getSentAheadList()) {
            Transfer transfer = transfers.get(named.getTransferId());
            if (transfer == null || transfer.chunks.size() != named.getChunkCount()) {
                return Optional.empty();
            }
            transfer.chunks.forEach(whole::addAllChanges);
        }
        return Optional.of(whole.build());
    }

    /** Frees the changes that the band names. */
    void release(BandChanges band) {
        band.getSentAheadList().forEach(named -> remove(named.getTransferId()));
    }

    private void remove(long id) {
        Transfer removed = transfers.remove(id);
        bytes.addAndGet(removed == null ? 0 : -removed.bytes);
    }
}
