package io.minitable.query.fetch;

import io.minitable.client.Table;
import io.minitable.core.MinitableException;
import io.minitable.protocol.PinResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The tables that one snapshot pins only in case they are read later. One that cannot be pinned is left out, and the others stay. */
final class ExtraTables {
    /** A table that may never be read holds a step up for no longer than this. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Set<Long> ids;
    private final Set<Long> leftOut = new HashSet<>();
    private final long beganNanos = System.nanoTime();

    ExtraTables(Set<Long> ids) {
        this.ids = ids;
    }

    boolean isLeftOut(Table table) {
        return leftOut.contains(table.id());
    }

    /** Notes that the table makes the snapshot begin again. An extra one may do so only for a while. */
    void noteSetback(Table table) {
        if (ids.contains(table.id()) && System.nanoTime() - beganNanos > PATIENCE.toNanos()) {
            leftOut.add(table.id());
        }
    }

    /** The answer to a step at one of the table's tablets, or an empty one if the table is left out. */
    PinResponse await(Table table, CompletableFuture<PinResponse> call, long sentNanos, Cancellation cancellation) {
        if (!ids.contains(table.id())) {
            return cancellation.await(call);
        }
        Duration left = PATIENCE.minusNanos(System.nanoTime() - sentNanos);
        if (!isLeftOut(table) && (call.isDone() || cancellation.awaitAny(List.of(call), left))) {
            if (!call.isCompletedExceptionally()) {
                return call.resultNow();
            }
            MinitableException refusal = MinitableException.from(call.exceptionNow());
            if (Pinning.isForWantOfRoom(refusal)) {
                noteSetback(table);
                throw refusal;
            }
        }
        leftOut.add(table.id());
        return PinResponse.getDefaultInstance();
    }
}
