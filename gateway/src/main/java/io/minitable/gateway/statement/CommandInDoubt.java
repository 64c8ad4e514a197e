package io.minitable.gateway.statement;

import io.minitable.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Whether a client has given up a change of definitions that may still be made. Its own gateway keeps later statements behind that. But a
 * pooler may move the client to another, so its {@linkplain SentWrites receipt} bears a mark. No time would do, since a command can lie in the
 * controllers' log for as long as they have no majority. A session that is handed the mark resolves no name until they have answered.
 */
public final class CommandInDoubt {
    /** Far above any time, and within the digits that a receipt has. */
    private static final long MARK = 1L << 56;

    /** Stands in for a receipt of 0, since a pooler tells its clients apart only by what they carry. As a time it is long past. */
    private long tag = ThreadLocalRandom.current().nextLong(1, Integer.MAX_VALUE);

    private CompletableFuture<?> outcome = Futures.done();
    private boolean isHandedOver;

    /** Notes a command of this session, with what completes once its outcome is known. */
    void note(CompletableFuture<?> known) {
        outcome = known;
    }

    /** What the client carries, given the receipt for its writes. */
    public long marked(long receipt) {
        return isHandedOver || !outcome.isDone() ? MARK | (receipt == 0 ? tag : receipt) : receipt;
    }

    /** Takes what the session's next client carries, and gives the receipt for its writes. */
    public long takeOver(long carried) {
        outcome = Futures.done();
        isHandedOver = (carried & MARK) != 0;
        tag = isHandedOver ? carried & ~MARK : ThreadLocalRandom.current().nextLong(1, Integer.MAX_VALUE);
        return carried & ~MARK;
    }

    /** Whether the command was given through another session, so that this gateway's catalog may lack it. */
    public boolean isHandedOver() {
        return isHandedOver;
    }

    /** Call it once the controllers have confirmed this gateway's catalog. */
    void settle() {
        isHandedOver = false;
    }
}
