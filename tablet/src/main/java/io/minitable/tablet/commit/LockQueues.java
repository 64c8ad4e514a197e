package io.minitable.tablet.commit;

import io.minitable.core.Key;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.LockedKey;
import io.minitable.protocol.Stage;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.CommitPart;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the stages that meet a lock wait at the tablet's leader, and hands each key to the oldest that wants it. A waiting stage
 * <em>claims</em> all its keys, and a younger commit takes a claim for a lock. Otherwise whoever asked at the right instant would get the
 * key, which is mostly the commit that follows the one that had it, and a stage of many keys might never find them all free.
 *
 * <p>It only saves work and keeps things fair. The log decides who has a lock, and a new leader begins with empty queues. On the loop only.
 */
public final class LockQueues {
    /** Then the stage is answered and sent again, before its client would take the leader for silent. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(400);

    private static final long MAX_BYTES = 32 << 20;
    private static final int BYTES_A_CLAIM = 150;

    private static final Comparator<Waiter> BY_AGE = Comparator.<Waiter>comparingLong(
                    waiter -> waiter.stage.getBeganAt())
            .thenComparingLong(waiter -> waiter.stage.getCommit().getHigh())
            .thenComparingLong(waiter -> waiter.arrival);

    private final Loop loop;
    private final Replicas replicas;
    private final Map<Long, Queue> byTablet = new HashMap<>();
    private long arrivals;
    private long bytes;

    public LockQueues(Loop loop, Replicas replicas) {
        this.loop = loop;
        this.replicas = replicas;
        replicas.onCommitsChange(
                replica -> Optional.ofNullable(byTablet.get(replica.id())).ifPresent(Queue::reviewSoon));
    }

    private static final class Waiter {
        final Stage stage;
        final List<Key> keys;
        final long arrival;
        final Supplier<CompletableFuture<WriteResponse>> submit;
        final CompletableFuture<WriteResponse> answer = new CompletableFuture<>();
        boolean isSubmitted;

        Waiter(WriteRequest request, long arrival, Supplier<CompletableFuture<WriteResponse>> submit) {
            this.stage = request.getStage();
            this.keys = request.getMutationsList().stream()
                    .map(mutation -> Key.from(mutation.getKey()))
                    .toList();
            this.arrival = arrival;
            this.submit = submit;
        }

        boolean mayWaitFor(LockedKey lock) {
            return lock.getDecided()
                    || switch (stage.getWaitsFor()) {
                        case ANY -> true;
                        case YOUNGER -> lock.getBeganAt() >= stage.getBeganAt();
                        case DECIDED, UNRECOGNIZED -> false;
                    };
        }
    }

    /** Submits a stage once nothing seems to be in its way, or answers for it that something is. A whole commit takes no lock, and no turn. */
    public CompletableFuture<WriteResponse> admit(
            WriteRequest request, Supplier<CompletableFuture<WriteResponse>> submit) {
        Replica replica = request.getStage().getWhole() ? null : leader(request.getTabletId());
        if (replica == null
                || replica.tableId() != request.getTableId()
                || (replica.tablet().parts().isEmpty() && !byTablet.containsKey(replica.id()))) {
            return submit.get();
        }
        Queue queue = byTablet.getOrDefault(replica.id(), new Queue(replica.id()));
        var waiter = new Waiter(request, ++arrivals, submit);
        LockedKey obstacle = queue.obstacleOf(waiter, replica);
        if (obstacle == null) {
            return submit.get();
        }
        long cost = request.getSerializedSize() + (long) BYTES_A_CLAIM * waiter.keys.size();
        if (!waiter.mayWaitFor(obstacle) || bytes + cost > MAX_BYTES) {
            return CompletableFuture.completedFuture(refusal(obstacle));
        }
        bytes += cost;
        queue.add(waiter);
        Loop.Timer timer = loop.schedule(LONGEST_WAIT, () -> queue.review(waiter, false));
        return waiter.answer.whenComplete((_, _) -> {
            timer.cancel();
            bytes -= cost;
            queue.remove(waiter);
        });
    }

    private @Nullable Replica leader(long tabletId) {
        Replica replica = replicas.serving(tabletId);
        return replica != null && replica.leading() ? replica : null;
    }

    private static WriteResponse refusal(LockedKey obstacle) {
        return WriteResponse.newBuilder().addLockedKeys(obstacle).build();
    }

    /** One tablet's waiters. One that is submitted keeps its claims until it has its answer, and so its locks. */
    private final class Queue {
        private final long tabletId;
        private final NavigableSet<Waiter> waiters = new TreeSet<>(BY_AGE);
        private final Map<Key, NavigableSet<Waiter>> claims = new HashMap<>();
        private boolean willReview;

        Queue(long tabletId) {
            this.tabletId = tabletId;
        }

        void add(Waiter waiter) {
            byTablet.put(tabletId, this);
            waiters.add(waiter);
            waiter.keys.forEach(key ->
                    claims.computeIfAbsent(key, _ -> new TreeSet<>(BY_AGE)).add(waiter));
        }

        void remove(Waiter waiter) {
            waiters.remove(waiter);
            waiter.keys.forEach(key -> claims.computeIfPresent(key, (_, line) -> {
                line.remove(waiter);
                return line.isEmpty() ? null : line;
            }));
            if (waiters.isEmpty()) {
                byTablet.remove(tabletId);
            } else {
                reviewSoon();
            }
        }

        void reviewSoon() {
            if (!willReview) {
                willReview = true;
                loop.execute(() -> {
                    willReview = false;
                    List.copyOf(waiters).forEach(waiter -> review(waiter, true));
                });
            }
        }

        void review(Waiter waiter, boolean hasTime) {
            if (waiter.isSubmitted || waiter.answer.isDone()) {
                return;
            }
            Replica replica = leader(tabletId);
            LockedKey obstacle = replica == null ? null : obstacleOf(waiter, replica);
            if (obstacle == null) {
                waiter.isSubmitted = true;
                Futures.done()
                        .thenCompose(_ -> waiter.submit.get())
                        .whenComplete((response, failure) -> Futures.settle(waiter.answer, response, failure));
            } else if (!hasTime || !waiter.mayWaitFor(obstacle)) {
                waiter.answer.complete(refusal(obstacle));
            }
        }

        /** A lock or a claim that is in its way, and one that it may not wait for if there is any. */
        @Nullable
        LockedKey obstacleOf(Waiter waiter, Replica replica) {
            LockedKey found = replica.tablet().parts().tableLockBefore(waiter.stage);
            if (found != null) {
                return found;
            }
            for (int i = 0; i < waiter.keys.size(); i++) {
                LockedKey obstacle = obstacleAt(i, waiter, replica);
                if (obstacle != null
                        && (waiter.stage.getWaitsFor() == Stage.Rivals.ANY || !waiter.mayWaitFor(obstacle))) {
                    return obstacle;
                }
                found = found == null ? obstacle : found;
            }
            return found;
        }

        private @Nullable LockedKey obstacleAt(int index, Waiter waiter, Replica replica) {
            Key key = waiter.keys.get(index);
            CommitPart owner = replica.tablet().parts().contest(key, waiter.stage.getCommit());
            if (owner != null && owner.id().equals(waiter.stage.getCommit())) {
                return null;
            }
            // Whoever claims the key may be waiting for this commit's other locks, and it gives those up for nobody.
            boolean passesClaims = (waiter.stage.getHasLocksInTable() && waiter.stage.getWaitsFor() == Stage.Rivals.ANY)
                    || replica.tablet().parts().hasTableLock(waiter.stage.getCommit());
            NavigableSet<Waiter> line = claims.isEmpty() || passesClaims ? null : claims.get(key);
            Stage eldest = line == null || BY_AGE.compare(line.first(), waiter) >= 0 ? null : line.first().stage;
            if (eldest != null && !eldest.getCommit().equals(waiter.stage.getCommit())) {
                return lock(index, eldest.getCommit(), eldest.getBeganAt(), false);
            }
            return owner == null ? null : lock(index, owner.id(), owner.beganAt(), owner.isDecided());
        }
    }

    private static LockedKey lock(int index, CommitId commit, long beganAt, boolean isDecided) {
        return LockedKey.newBuilder()
                .setIndex(index)
                .setCommit(commit)
                .setBeganAt(beganAt)
                .setDecided(isDecided)
                .build();
    }
}
