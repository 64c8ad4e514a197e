package io.minitable.replication.group;

import io.minitable.core.SqlState;
import io.minitable.replication.consensus.Consensus;
import io.minitable.rpc.NotLeaderException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The reads of one term as the leader. Those that come while one round trip is under way share the next. */
final class ReadBarriers {
    private static final int MAX_WAITING = 1 << 16;

    private final Consensus consensus;
    private final Applier<?> applier;
    private List<CompletableFuture<Void>> waiting = new ArrayList<>();
    private List<CompletableFuture<Void>> confirming = new ArrayList<>();

    ReadBarriers(Consensus consensus, Applier<?> applier) {
        this.consensus = consensus;
        this.applier = applier;
    }

    CompletableFuture<Void> add() {
        if (waiting.size() >= MAX_WAITING) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("too many reads are waiting for the leader"));
        }
        waiting.add(new CompletableFuture<>());
        return waiting.getLast();
    }

    /** Begins a round if one is due. The leader must have committed an entry of its term. */
    void confirm() {
        if (confirming.isEmpty() && !waiting.isEmpty()) {
            confirming = waiting;
            waiting = new ArrayList<>();
            consensus.confirmLeadership(this::confirmed);
        }
    }

    void fail() {
        List<CompletableFuture<Void>> all =
                Stream.concat(confirming.stream(), waiting.stream()).toList();
        confirming = new ArrayList<>();
        waiting = new ArrayList<>();
        all.forEach(barrier -> barrier.completeExceptionally(new NotLeaderException(null)));
    }

    private void confirmed(long index) {
        if (index == 0 || !applier.hasState()) {
            fail();
            return;
        }
        List<CompletableFuture<Void>> confirmed = confirming;
        confirming = new ArrayList<>();
        confirm();
        confirmed.forEach(barrier -> applier.awaitApplied(index, barrier));
    }
}
