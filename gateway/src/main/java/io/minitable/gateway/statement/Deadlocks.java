package io.minitable.gateway.statement;

import io.minitable.client.MinitableClient;
import io.minitable.core.Gate;
import io.minitable.gateway.peers.Gateways;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LockWait;
import io.minitable.protocol.LockWaitList;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.GatewayMethods;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Finds the transactions that wait for each other's locks, on this gateway and on the others. Of each such cycle the youngest gives way.
 * A program's commits are not listed. They wait only for younger ones, but may still close a cycle, so nobody waits long for one unbroken.
 */
public final class Deadlocks {
    /** Most waits end sooner, and never cost a question to the other gateways. Their answers are shared for as long. */
    private static final Duration REMOTE_DELAY = Duration.ofMillis(100);

    /** Longer than the locks of a dead gateway last. */
    private static final Duration UNLISTED_PATIENCE = Duration.ofSeconds(5);

    private static final Comparator<LockWait> BY_AGE =
            Comparator.comparingLong(LockWait::getBeganAt).thenComparingLong(LockWait::getId);

    private final Cluster cluster;
    private final MinitableClient client;
    private final Gateways gateways;
    private CompletableFuture<List<LockWaitList>> remote = CompletableFuture.completedFuture(List.of());
    private long askedNanos = System.nanoTime();

    public Deadlocks(Environment environment, Cluster cluster, MinitableClient client, Gateways gateways) {
        this.cluster = cluster;
        this.client = client;
        this.gateways = gateways;
        environment.rpc().serve(GatewayMethods.LIST_LOCK_WAITS, _ -> client.lockWaits());
    }

    private synchronized CompletableFuture<List<LockWaitList>> remoteWaits() {
        if (remote.isDone()
                && System.nanoTime() - askedNanos > REMOTE_DELAY.toNanos()
                && Gate.TRANSACTION_LOCKS.isOpenAt(cluster.version())) {
            askedNanos = System.nanoTime();
            remote = gateways.askAll(GatewayMethods.LIST_LOCK_WAITS, Empty.getDefaultInstance())
                    .thenApply(Gateways.Replies::replies);
        }
        return remote;
    }

    /** @param transactionId is known only once its first request has left */
    Watch watch(LongSupplier transactionId) {
        return new Watch(transactionId);
    }

    /** One wait of one transaction. */
    final class Watch {
        private final LongSupplier transactionId;
        private final long startNanos = System.nanoTime();

        /** Since when it has been waiting for each rival that no gateway lists. */
        private final Map<Long, Long> unlistedNanos = new HashMap<>();

        private boolean hasRival;

        private Watch(LongSupplier transactionId) {
            this.transactionId = transactionId;
        }

        /** Whether another's lock was in its way when {@link #mustGiveWay} last looked. */
        boolean hasRival() {
            return hasRival;
        }

        boolean mustGiveWay(Cancellation cancellation) {
            Map<Long, LockWait> waits = new HashMap<>();
            cancellation.await(client.lockWaits()).getWaitsList().forEach(wait -> waits.put(wait.getId(), wait));
            long id = transactionId.getAsLong();
            LockWait own = waits.get(id);
            hasRival = own != null && own.getRivalsCount() > 0;
            if (own == null) {
                return false;
            }
            long now = System.nanoTime();
            if (!waits.keySet().containsAll(reachedThroughOlder(own, waits))
                    && now - startNanos > REMOTE_DELAY.toNanos()) {
                cancellation
                        .await(remoteWaits())
                        .forEach(list -> list.getWaitsList().forEach(wait -> waits.putIfAbsent(wait.getId(), wait)));
            }
            List<Long> unlisted = own.getRivalsList().stream()
                    .filter(rival -> !waits.containsKey(rival))
                    .toList();
            unlistedNanos.keySet().retainAll(unlisted);
            unlisted.forEach(rival -> unlistedNanos.putIfAbsent(rival, now));
            return reachedThroughOlder(own, waits).contains(id)
                    || (own.getHasLocks()
                            && unlistedNanos.values().stream()
                                    .anyMatch(since -> now - since > UNLISTED_PATIENCE.toNanos()));
        }
    }

    /** Those that it waits for, directly or through older ones. */
    private static Set<Long> reachedThroughOlder(LockWait own, Map<Long, LockWait> waits) {
        Set<Long> reached = new HashSet<>();
        for (var open = new ArrayDeque<>(own.getRivalsList()); !open.isEmpty(); ) {
            long rival = open.pop();
            LockWait wait = waits.get(rival);
            if (reached.add(rival) && wait != null && BY_AGE.compare(wait, own) < 0) {
                open.addAll(wait.getRivalsList());
            }
        }
        return reached;
    }
}
