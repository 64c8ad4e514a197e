package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.WriteRequest.Order;
import io.minitable.rpc.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The requests that one tablet may yet apply. They may arrive in any order, so a write names the last one to its key in
 * an earlier request, and the tablet turns it away until that one is applied.
 *
 * <p>Requests leave the window in the order in which they came. So once a write names no earlier one, its request tells
 * the tablet that those are finished, and a late copy of one that was given up cannot overwrite it.
 */
final class RequestWindow {
    /** Tablets remember 16 requests of a client. */
    static final int MAX_REQUESTS = 8;

    /** Past this, the tablet has enough to do, and one large request serves it better than several small ones. */
    private static final int ENOUGH_BYTES = 64 * 1024;

    private final Deque<Request> requests = new ArrayDeque<>();
    private final Map<Key, Latest> latest = new HashMap<>();
    private int bytes;
    private boolean leftInDoubt;

    private record Latest(long sequence, int position) {
        Mutation.Place toPlace() {
            return Mutation.Place.newBuilder()
                    .setSequence(sequence)
                    .setPosition(position)
                    .build();
        }
    }

    /** A request, until it and all before it have finished. */
    final class Request {
        final long sequence;
        final List<PendingWrite> writes;
        final Order order;
        final long fingerprint;

        /** Completes once all the requests before this one have finished. */
        final CompletableFuture<Void> oldest = new CompletableFuture<>();

        private boolean finished;

        private Request(long sequence, List<PendingWrite> writes, Order order, long fingerprint) {
            this.fingerprint = fingerprint;
            this.order = order;
            this.sequence = sequence;
            this.writes = writes;
        }

        /** Whether a later request writes one of this one's keys. */
        boolean isFollowed() {
            return writes.stream()
                    .anyMatch(pending -> Objects.requireNonNull(latest.get(pending.write.key())).sequence != sequence);
        }

        /** Notes that it is given up while an attempt may yet be applied. */
        void leaveInDoubt() {
            leftInDoubt = true;
        }

        /** No request with a lower sequence number will be sent again. */
        long finishedBelow() {
            return requests.getFirst().sequence;
        }
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Whether a late copy of a request that has left the window could still be applied. */
    boolean hasLeftInDoubt() {
        return leftInDoubt;
    }

    boolean hasRoom() {
        return requests.size() < MAX_REQUESTS && bytes < ENOUGH_BYTES;
    }

    /** Gives each write its position, and the write that it follows. */
    Request open(long sequence, List<PendingWrite> writes, Order order, long fingerprint) {
        int position = 0;
        for (PendingWrite pending : writes) {
            pending.position = position++;
            Latest before = latest.put(pending.write.key(), new Latest(sequence, pending.position));
            // Within one request, a key's later writes never leave ahead of its first.
            if (before != null && before.sequence != sequence) {
                pending.follows = before.toPlace();
            }
            bytes += pending.write.bytes();
        }
        Request request = new Request(sequence, writes, order, fingerprint);
        requests.addLast(request);
        Futures.complete(requests.getFirst().oldest);
        return request;
    }

    void finish(Request request) {
        request.finished = true;
        while (!requests.isEmpty() && requests.getFirst().finished) {
            Request gone = requests.removeFirst();
            for (PendingWrite pending : gone.writes) {
                latest.remove(pending.write.key(), new Latest(gone.sequence, pending.position));
                bytes -= pending.write.bytes();
            }
        }
        if (!requests.isEmpty()) {
            Futures.complete(requests.getFirst().oldest);
        }
    }
}
