package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.WriteRequest.Order;
import io.minitable.rpc.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that one range of keys may yet apply. They may arrive in any order, and tablets may split, merge or be
 * forced meanwhile. One rule keeps the writes to a key in order: a request names whatever could still come after it. A
 * write names the last one to its key in the window, and the tablet turns it away until that one is applied or has left.
 * A request names those that were given up, and the tablet refuses their late copies.
 *
 * <p>No other window ever sends under this one's ids, so what it says is finished is so on every tablet. A window that
 * takes over some of its keys waits until they are {@link #settled}, and takes over only what it gave up.
 *
 * <p>A write that meets a lock is {@linkplain #park parked}, with all that come after it. No tablet applies those while their requests
 * are in the window, nor once they have all left it. So these requests leave together.
 */
final class RequestWindow {
    /** Tablets remember 16 requests of a client. */
    static final int MAX_REQUESTS = 8;

    /** Past this, the tablet has enough to do, and one large request serves it better than several small ones. */
    private static final int ENOUGH_BYTES = 64 * 1024;

    /** Behind two requests, of which one has waited this long, writes gather for one more. A saturated server pays mostly by the request. */
    private static final long GATHERING_NANOS = Duration.ofMillis(400).toNanos();

    private static final int LEAST_ALLOWANCE_BYTES = 4 * 1024;

    /** An allowance that was halved is back after six requests. */
    private static final int ALLOWANCE_PARTS = 8;

    private final Deque<Request> requests = new ArrayDeque<>();
    private final Map<Key, Latest> latest = new HashMap<>();

    /** By this window, or by one before it. */
    private final GivenUpRequests givenUp;

    private final QueueTime time;
    private final Writer writer;
    private final ParkedWrites parked;
    private long clientId;
    private int bytes;

    /**
     * The size at which a new request is full. A tablet refuses what it cannot begin within a second, and by then the bytes have been sent
     * and parsed. So its clients shrink their requests until all fit that second, and the rest waits in their queues, where it costs nothing.
     */
    private int allowanceBytes = WriteQueues.MAX_REQUEST_BYTES;

    /** The first and the last request that have a parked write, or 0. */
    private long firstParked;

    private long lastParked;

    private record Latest(long sequence, PendingWrite write) {
        Mutation.Place toPlace() {
            return Mutation.Place.newBuilder()
                    .setSequence(sequence)
                    .setPosition(write.position)
                    .build();
        }
    }

    RequestWindow(Writer writer, QueueTime time, ParkedWrites parked) {
        this.parked = parked;
        this.time = time;
        this.writer = writer;
        this.givenUp = new GivenUpRequests(writer);
        this.clientId = writer.newId();
    }

    /** A request, until it and all before it have finished. */
    final class Request {
        final long sequence;
        final List<PendingWrite> writes;
        final Order order;
        final long fingerprint;

        /** Completes once all the requests before this one have finished. They may yet stay in the window for a parked write. */
        final CompletableFuture<Void> oldest = new CompletableFuture<>();

        private final CompletableFuture<Void> gone = new CompletableFuture<>();
        private final List<Long> idsGivenUp = new ArrayList<>();
        private final long openedNanos = time.nowNanos();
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
                    .anyMatch(pending -> !pending.isParked()
                            && Objects.requireNonNull(latest.get(pending.write.key())).sequence != sequence);
        }

        /** Notes that it has failed under this id. Even if it was refused, the network may yet deliver a copy. */
        void giveUp(long id) {
            idsGivenUp.add(id);
        }

        RequestWindow window() {
            return RequestWindow.this;
        }
    }

    long clientId() {
        return clientId;
    }

    /** Takes a new id for the requests to come, unless it has since it had this one. */
    void abandon(long usedId) {
        if (clientId == usedId) {
            clientId = writer.newId();
        }
    }

    /** No request with a lower sequence number will be sent again. */
    long finishedBelow() {
        return requests.getFirst().sequence;
    }

    QueueTime time() {
        return time;
    }

    GivenUpRequests givenUp() {
        return givenUp;
    }

    /** Completes once each of its writes to these keys has succeeded, is among those {@link #givenUp}, or is parked for good. */
    CompletableFuture<Void> settled(KeyRange keys) {
        return CompletableFuture.allOf(requests.stream()
                .flatMap(request -> request.writes.stream()
                        .filter(pending -> keys.contains(pending.write.key()))
                        .map(pending -> CompletableFuture.anyOf(endOf(pending, request), request.gone)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** For each of these writes, a future that completes once it has succeeded or is among those {@link #givenUp}. */
    Stream<CompletableFuture<Void>> endsOf(Predicate<PendingWrite> wanted) {
        return requests.stream()
                .flatMap(request -> request.writes.stream().filter(wanted).map(pending -> endOf(pending, request)));
    }

    private static CompletableFuture<Void> endOf(PendingWrite pending, Request request) {
        return pending.result.thenRun(() -> {}).exceptionallyCompose(_ -> request.gone);
    }

    boolean hasWriteTo(Key key) {
        return latest.containsKey(key);
    }

    boolean hasParked() {
        return lastParked != 0;
    }

    /** Parks writes that a tablet has refused for a lock, the later ones to their keys, and those behind any of them in a chain. */
    void park(Set<PendingWrite> refused) {
        Set<Key> keys = new HashSet<>();
        latest.clear();
        for (Request request : requests) {
            PendingWrite ahead = null;
            for (PendingWrite pending : request.writes) {
                Key key = pending.write.key();
                if (!pending.isParked()
                        && !pending.result.isDone()
                        && ((ahead != null && ahead.isParked()) || refused.contains(pending) || keys.contains(key))) {
                    keys.add(key);
                    firstParked = firstParked == 0 ? request.sequence : Math.min(firstParked, request.sequence);
                    lastParked = Math.max(lastParked, request.sequence);
                    parked.add(pending.park(ahead, request.order));
                } else if (!pending.isParked()) {
                    latest.put(key, new Latest(request.sequence, pending));
                }
                ahead = request.order == Order.TOGETHER ? null : pending;
            }
        }
        List.copyOf(requests).forEach(request -> request.writes.forEach(PendingWrite::announceParking));
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    boolean hasRoom() {
        return requests.size() < MAX_REQUESTS && bytes < Math.min(ENOUGH_BYTES, allowanceBytes) && !gathers();
    }

    /** One slow request says little of its server, and must not hold up the tablet's other keys. */
    private boolean gathers() {
        Request oldest = firstUnfinished();
        return oldest != null
                && time.nowNanos() - oldest.openedNanos >= GATHERING_NANOS
                && requests.stream().filter(request -> !request.finished).count() > 1;
    }

    int allowanceBytes() {
        return allowanceBytes;
    }

    /** Notes that the tablet was too busy for a request of this size. */
    void noteRefused(int requestBytes) {
        allowanceBytes = Math.clamp(requestBytes / 2, LEAST_ALLOWANCE_BYTES, allowanceBytes);
    }

    /** Notes that the tablet has answered some writes. */
    void noteServed() {
        time.noteServed();
        allowanceBytes = Math.min(WriteQueues.MAX_REQUEST_BYTES, allowanceBytes + allowanceBytes / ALLOWANCE_PARTS);
    }

    /** Gives each write its position, and the write that it follows. */
    Request open(List<PendingWrite> writes, Order order) {
        long sequence = writer.nextSequence();
        int position = 0;
        for (PendingWrite pending : writes) {
            pending.position = position++;
            Latest before = latest.put(pending.write.key(), new Latest(sequence, pending));
            // Within one request, a key's later writes never leave ahead of its first.
            if (before != null && before.sequence != sequence) {
                pending.follows = before.toPlace();
                pending.followedResult = before.write.result;
            }
            bytes += pending.write.bytes();
        }
        Request request = new Request(sequence, writes, order, writer.fingerprint(writes));
        requests.addLast(request);
        Futures.complete(requests.getFirst().oldest);
        return request;
    }

    void finish(Request request) {
        request.finished = true;
        Request unfinished = firstUnfinished();
        long leavingBelow = unfinished == null ? Long.MAX_VALUE : unfinished.sequence;
        if (lastParked >= leavingBelow) {
            leavingBelow = Math.min(leavingBelow, firstParked);
        } else {
            firstParked = 0;
            lastParked = 0;
        }
        while (!requests.isEmpty() && requests.getFirst().sequence < leavingBelow) {
            Request first = requests.removeFirst();
            first.idsGivenUp.forEach(id -> givenUp.add(id, first.sequence));
            for (PendingWrite pending : first.writes) {
                latest.remove(pending.write.key(), new Latest(first.sequence, pending));
                bytes -= pending.write.bytes();
            }
            Futures.complete(first.gone);
        }
        if (unfinished != null) {
            Futures.complete(unfinished.oldest);
        }
    }

    private @Nullable Request firstUnfinished() {
        for (Request request : requests) {
            if (!request.finished) {
                return request;
            }
        }
        return null;
    }
}
