package io.minitable.tablet.tail;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.minitable.core.TableSchema;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TailsCopy;
import io.minitable.protocol.TailsCopyRequest;
import io.minitable.protocol.TailsKept;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.replica.Replica;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The calls by which the replicas of a tablet share its tails, so that only one of them ever scans it. For use on the loop. */
record TailCopies(Environment environment) {
    /** A panel may be waiting, and another replica may have them too. */
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A follower is behind its leader by about a tick. */
    private static final Duration PAUSE = Duration.ofMillis(10);

    private static final int MAX_REQUESTS = 30;

    /** The addresses of the other voters, the leader's first. */
    private List<String> peersOf(Replica replica) {
        long leaderId = replica.route().getLeaderId();
        return replica.group().members().getVotersList().stream()
                .filter(peer -> peer.getId() != environment.self().getId())
                .sorted(Comparator.comparing(peer -> peer.getId() != leaderId))
                .map(NodeRef::getAddress)
                .toList();
    }

    /** Tells the other replicas of these tablets that there are tails to copy. One that misses it is told again later. */
    void announce(long tableId, TableSchema schema, List<Replica> led) {
        TailsKept kept = TailsKept.newBuilder()
                .setTableId(tableId)
                .setSchema(Messages.of(schema))
                .build();
        led.stream()
                .flatMap(replica -> peersOf(replica).stream())
                .distinct()
                .forEach(peer -> environment.rpc().send(peer, QueryMethods.TAILS_KEPT, kept));
    }

    /** The tablet's tails as of the entry that the replica has applied now, or of a later one. Empty if no other replica gives them. */
    CompletableFuture<Optional<TailsCopy>> fetch(Replica replica, TableSchema schema) {
        TailsCopyRequest request = TailsCopyRequest.newBuilder()
                .setTabletId(replica.id())
                .setKeys(Messages.of(replica.range()))
                .setColumnCount(schema.columns().size())
                .setAppliedIndex(replica.appliedIndex())
                .build();
        return askInTurn(new ArrayDeque<>(peersOf(replica)), request, MAX_REQUESTS);
    }

    private CompletableFuture<Optional<TailsCopy>> askInTurn(Queue<String> peers, TailsCopyRequest request, int left) {
        String peer = peers.poll();
        if (peer == null || left == 0) {
            return completedFuture(Optional.empty());
        }
        return environment
                .rpc()
                .call(peer, QueryMethods.COPY_TAILS, request, TIMEOUT)
                .exceptionally(_ -> TailsCopy.getDefaultInstance())
                .thenCompose(copy -> {
                    if (copy.getColumnsCount() > 0) {
                        return completedFuture(Optional.of(copy));
                    } else if (!copy.getIsBehind()) {
                        return askInTurn(peers, request, left - 1);
                    }
                    peers.add(peer);
                    return environment.loop().after(PAUSE).thenCompose(_ -> askInTurn(peers, request, left - 1));
                });
    }
}
