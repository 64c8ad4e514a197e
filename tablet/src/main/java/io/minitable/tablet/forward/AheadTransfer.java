package io.minitable.tablet.forward;

import io.minitable.core.KeyRange;
import io.minitable.protocol.AheadChunk;
import io.minitable.protocol.Branch;
import io.minitable.protocol.SentAhead;
import io.minitable.rpc.history.Lineages;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One sending of a large commit's changes to one feed's replica, in chunks of keys. It counts only once all have been taken. */
final class AheadTransfer {
    private final long id;
    private final KeyRange keys;
    /** A merge begins a new branch, and may bring keys whose share of the commit is in the change log already. */
    private final Branch branch;

    private @Nullable KeyRange unsent;
    private int chunkCount;
    private boolean isUnderWay;

    AheadTransfer(long id, Feed.Source source) {
        this.id = id;
        this.keys = source.keys();
        this.branch = Lineages.tip(source.tablet().lineage());
        this.unsent = keys;
    }

    /** Whether it is of the source as that is now. */
    boolean isOf(Feed.Source source) {
        return keys.equals(source.keys())
                && branch.equals(Lineages.tip(source.tablet().lineage()));
    }

    boolean isComplete() {
        return unsent == null;
    }

    /** The keys to send next, unless a chunk is unanswered. After one has failed, nothing more is sent. */
    Optional<KeyRange> due() {
        return isUnderWay ? Optional.empty() : Optional.ofNullable(unsent);
    }

    AheadChunk.Builder beginChunk() {
        isUnderWay = true;
        return AheadChunk.newBuilder().setTransferId(id).setIndex(chunkCount);
    }

    void taken(KeyRange sent) {
        isUnderWay = false;
        chunkCount++;
        unsent = keys.after(sent).orElse(null);
    }

    SentAhead name() {
        return SentAhead.newBuilder()
                .setTransferId(id)
                .setChunkCount(chunkCount)
                .build();
    }
}
