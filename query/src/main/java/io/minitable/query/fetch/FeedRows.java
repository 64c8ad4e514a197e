package io.minitable.query.fetch;

import io.minitable.protocol.RowBatch;
import io.minitable.types.batch.RowBatches;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The rows of a feed, for a reader who may pause for long. Closing it leaves the feed open. */
public final class FeedRows implements Rows, AutoCloseable {
    private final Feed feed;
    private final boolean hasLists;
    private final Spools spools;
    private final ParkedRows parked;
    private Iterator<@Nullable Object[]> ofChunk = Collections.emptyIterator();

    /** The spool that counts the current chunk, if that is a large one. */
    private Spools.@Nullable Spool holder;

    private boolean hasEnded;

    /** With {@code hasLists}, encoded chunks are the engine's pages of values. */
    public FeedRows(Feed feed, boolean hasLists, Spools spools, Cancellation cancellation) {
        this.feed = feed;
        this.hasLists = hasLists;
        this.spools = spools;
        this.parked = new ParkedRows(spools, cancellation);
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        var row = parked.next();
        while (row == null && !ofChunk.hasNext() && !hasEnded) {
            Feed.Chunk chunk = feed.next();
            hasEnded = chunk == null;
            holder = chunk == null ? null : spools.holderOf(chunk).orElse(null);
            ofChunk = switch (chunk) {
                case null -> Collections.emptyIterator();
                case Feed.Chunk.Encoded(RowBatch batch) -> RowBatches.iterator(batch, hasLists);
                default -> chunk.iterator();
            };
        }
        return row != null || hasEnded ? row : ofChunk.next();
    }

    /** Whether {@link #rest} would touch the feed's spool. */
    public boolean holdsLargeChunk() {
        return holder != null;
    }

    /** Moves what is left of a large chunk to the disk. */
    public void rest() {
        if (holder != null) {
            ofChunk.forEachRemaining(parked::add);
            ofChunk = Collections.emptyIterator();
        }
        if (parked.rest() && holder != null) {
            holder.releaseTaken();
            holder = null;
        }
    }

    @Override
    public void close() {
        holder = null;
        ofChunk = Collections.emptyIterator();
        parked.close();
    }
}
