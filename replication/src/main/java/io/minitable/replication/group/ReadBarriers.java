package io.minitable.replication.group;

import io.minitable.core.SqlState;
import io.minitable.replication.consensus.Leader;
import io.minitable.rpc.NotLeaderException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The reads of one term as the leader. All that a node has in one turn share a round, whatever their groups. */
final class ReadBarriers {
    private static final int MAX_WAITING = 1 << 16;

    private final Leader leader;
    private final Applier<?> applier;
    private final Deque<Barrier> waiting = new ArrayDeque<>(0);

    private record Barrier(long round, long index, CompletableFuture<Void> result) {}

    ReadBarriers(Leader leader, Applier<?> applier) {
        this.leader = leader;
        this.applier = applier;
    }

    CompletableFuture<Void> add(long commitIndex) {
        if (waiting.size() >= MAX_WAITING) {
            return CompletableFuture.failedFuture(
                    SqlState.OVERLOADED.error("too many reads are waiting for the leader"));
        }
        long index = Math.max(commitIndex, leader.firstIndex());
        waiting.add(new Barrier(leader.beginRound(), index, new CompletableFuture<>()));
        return waiting.getLast().result();
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Passes on the reads whose round is confirmed. */
    void release() {
        if (!applier.hasState()) {
            fail();
        }
        while (!waiting.isEmpty() && waiting.getFirst().round() <= leader.confirmedRound()) {
            Barrier barrier = waiting.removeFirst();
            applier.awaitApplied(barrier.index(), barrier.result());
        }
    }

    void fail() {
        for (Barrier barrier = waiting.poll(); barrier != null; barrier = waiting.poll()) {
            barrier.result().completeExceptionally(new NotLeaderException(null));
        }
    }
}
