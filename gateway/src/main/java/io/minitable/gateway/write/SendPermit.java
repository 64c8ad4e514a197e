package io.minitable.gateway.write;

import io.minitable.gateway.statement.SendWindows;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import org.jspecify.annotations.Nullable;

/** A write's turn at its table, and the memory for its batches under way. It is waited for before the first row is sent, and not after. */
final class SendPermit implements AutoCloseable {
    private final Claim claim;
    private final SendWindows.@Nullable Place place;
    private final long batchBytes;

    private SendPermit(Claim claim, SendWindows.@Nullable Place place, long batchBytes) {
        this.claim = claim;
        this.place = place;
        this.batchBytes = batchBytes;
    }

    static SendPermit await(StatementContext context, long tableId, Batches changes) {
        long bytes = changes.heapBytes(Sender.BATCHES_IN_FLIGHT);
        SendWindows.Place place = Use.CHANGES.isSmall(bytes)
                ? null
                : context.services()
                        .sendWindows()
                        .request(tableId, context.session().user(), bytes);
        var permit = new SendPermit(context.services().memory().claim(Use.CHANGES), place, changes.heapBytes(1));
        try {
            if (place != null) {
                place.await(context.cancellation());
            }
            context.cancellation().obtain(permit.claim, bytes);
            return permit;
        } catch (RuntimeException failure) {
            permit.close();
            throw failure;
        }
    }

    /** Notes that the tablets have answered for a batch. */
    void noteBatch() {
        if (place != null) {
            place.wrote(batchBytes);
        }
    }

    @Override
    public void close() {
        claim.close();
        if (place != null) {
            place.close();
        }
    }
}
