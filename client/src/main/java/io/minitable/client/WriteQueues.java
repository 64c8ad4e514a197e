package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteRequest.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table's writes, queued by key range. A write leaves at the next turn, unless the range's window is full, which makes
 * batches grow with the load. The ranges follow the tablets: a queue is divided as soon as a
 * boundary is known, and queues are joined when they have nothing in flight. On the loop only.
 */
final class WriteQueues {
    static final int MAX_REQUEST_BYTES = 512 * 1024;
    private static final int MAX_REQUEST_WRITES = 2_000;

    private final Servers servers;
    private final Routes routes;
    private final Writer writer;
    private final SendTurns turns;
    private final KeyLines lines;
    private final ParkedWrites parked;
    private final RangeIndex<RangeQueue> queues;

    WriteQueues(Servers servers, Routes routes, Writer writer, SendTurns turns) {
        this.servers = servers;
        this.routes = routes;
        this.writer = writer;
        this.turns = turns;
        this.lines = new KeyLines(servers.loop(), writer.timeout());
        this.parked = new ParkedWrites(servers.loop(), writer.timeout(), this::enqueue);
        this.queues = new RangeIndex<>(new RangeQueue(KeyRange.ALL));
    }

    void add(PendingWrite write) {
        if (!lines.hasLine(write.write.key())) {
            enqueue(write);
            return;
        }
        write.place = lines.join(write.write.key());
        write.place.atTurn(
                () -> {
                    write.deadlineNanos =
                            servers.loop().nanoTime() + writer.timeout().toNanos();
                    enqueue(write);
                },
                write.result::completeExceptionally);
    }

    void add(WriteChain chain) {
        // A session gives its next write only once its list has ended or is cancelled, and has no order with other
        // sessions.
        chain.start(writer.servesSessions() ? new KeyLines(servers.loop(), writer.timeout()) : lines);
    }

    /** Takes a write whose turn in the line of its key has come. */
    void enqueue(PendingWrite write) {
        number(write);
        queueOf(write.write.key()).add(write);
    }

    private void number(PendingWrite write) {
        if (write.number == 0) {
            write.number = writer.nextWriteNumber();
        }
    }

    private RangeQueue queueOf(Key key) {
        return queues.get(key);
    }

    /** Whether a request that has so many writes takes no more. */
    static boolean isFull(int writes, int bytes) {
        return writes >= MAX_REQUEST_WRITES || bytes >= MAX_REQUEST_BYTES;
    }

    /** Takes a place for a commit, behind which later writes to the key wait. */
    KeyLines.Place lineUp(Key key) {
        return lines.joinForCommit(key);
    }

    /** False if no unfinished write to the key has been queued. */
    boolean mayHaveWriteTo(Key key) {
        RangeQueue queue = queueOf(key);
        return !queue.waiting.isEmpty()
                || !queue.unsettled.isEmpty()
                || queue.window.hasWriteTo(key)
                || parked.has(key);
    }

    /** A future for each write to these keys up to the number, which completes once that has succeeded or failed. */
    Stream<CompletableFuture<?>> endsOfWrites(Set<Key> keys, long lastNumber) {
        Predicate<PendingWrite> wanted = write -> write.number <= lastNumber && keys.contains(write.write.key());
        List<RangeQueue> ranges = keys.stream().map(this::queueOf).distinct().toList();
        Stream<PendingWrite> unsent = Stream.concat(
                ranges.stream().flatMap(range -> range.waiting.stream()),
                keys.stream().flatMap(parked::waitingFor));
        return Stream.concat(
                unsent.filter(wanted).map(write -> write.result.handle((_, _) -> true)),
                ranges.stream().flatMap(RangeQueue::windows).flatMap(window -> window.endsOf(wanted)));
    }

    /** Whether a write to one of these keys up to the number waits for a lock. */
    boolean hasParked(Set<Key> keys, long lastNumber) {
        return keys.stream().flatMap(parked::waitingFor).anyMatch(write -> write.number <= lastNumber);
    }

    /** Has a request that goes past the queues rule out late copies of the writes to these keys that were given up. */
    void nameGivenUp(KeyRange keys, WriteRequest.Builder request) {
        var givenUp = new GivenUpRequests(writer);
        for (RangeQueue range : queues.overlapping(keys)) {
            range.windows().forEach(window -> givenUp.addAll(window.givenUp()));
        }
        givenUp.addTo(request);
    }

    private final class RangeQueue {
        private final KeyRange keys;
        private final Routes.Bookmark bookmark;
        private final Deque<PendingWrite> waiting = new ArrayDeque<>(2);
        private final RequestWindow window = new RequestWindow(writer, new QueueTime(servers.loop(), writer), parked);

        /** Windows that had these keys before, and whose writes to them are not settled. Nothing may pass those. */
        private final Set<RequestWindow> unsettled = new LinkedHashSet<>();

        private boolean hasTurn;

        RangeQueue(KeyRange keys) {
            this.keys = keys;
            this.bookmark = routes.new Bookmark(keys.start());
        }

        void add(PendingWrite write) {
            waiting.add(write);
            sendSoon();
        }

        Stream<RequestWindow> windows() {
            return Stream.concat(Stream.of(window), unsettled.stream());
        }

        void succeed(RequestWindow earlier) {
            if (unsettled.add(earlier)) {
                earlier.settled(keys).thenRun(() -> {
                    window.givenUp().addAll(earlier.givenUp());
                    window.time().follow(earlier.time());
                    unsettled.remove(earlier);
                    sendSoon();
                });
            }
        }

        private boolean maySend() {
            return window.hasRoom() && unsettled.isEmpty();
        }

        private void sendSoon() {
            if (!hasTurn && !waiting.isEmpty() && (maySend() || routes.tabletAround(keys) == null)) {
                hasTurn = true;
                turns.atNextTurn(bookmark::open, this::takeTurn);
            }
        }

        private void takeTurn() {
            hasTurn = false;
            if (maySend()) {
                dropExpired();
            }
            if (waiting.isEmpty()) {
                return;
            }
            var _ = bookmark.open();
            KeyRange tablet = routes.tabletAround(keys);
            if (tablet == null) {
                replace(List.of(this), routes.pieces(keys));
            } else if (maySend() && (tablet.equals(keys) || !join(tablet)) && !sendChain()) {
                List<PendingWrite> batch = takeBatch();
                if (!batch.isEmpty()) {
                    send(batch, Order.TOGETHER);
                }
            }
        }

        /** Sends the first write with those behind it in its chain, if they fill a request as well as the queue would. */
        private boolean sendChain() {
            PendingWrite first = waiting.peek();
            if (first == null || first.chain == null || parked.has(first.write.key())) {
                return false;
            }
            // When queues are joined, a write may come to stand behind a chain that was given after it.
            Set<Key> passed = waiting.stream()
                    .skip(1)
                    .limit(MAX_REQUEST_WRITES)
                    .map(pending -> pending.write.key())
                    .collect(Collectors.toSet());
            int followers = first.chain.countFollowers(
                    key -> keys.contains(key) && !passed.contains(key) && !parked.has(key),
                    MAX_REQUEST_WRITES - 1,
                    window.allowanceBytes() - first.write.bytes());
            if (followers < waiting.size()) {
                return false;
            }
            List<PendingWrite> run = new ArrayList<>(List.of(waiting.remove()));
            while (run.size() <= followers) {
                run.add(first.chain.take());
            }
            run.forEach(WriteQueues.this::number);
            run.forEach(PendingWrite::leaveLine);
            send(run, first.chain.order());
            sendSoon();
            return true;
        }

        private void send(List<PendingWrite> batch, Order order) {
            RequestWindow.Request request = window.open(batch, order);
            Runnable stopTimer = turns.timeRequest(batch.getFirst().isAwaited);
            new WriteDelivery(servers, routes, writer, request, this::sendSoon, () -> {
                        stopTimer.run();
                        window.finish(request);
                        sendSoon();
                    })
                    .start();
        }

        private void dropExpired() {
            while (!waiting.isEmpty() && window.time().hasWaitedTooLong(waiting.element())) {
                PendingWrite expired = waiting.remove();
                Key key = expired.write.key();
                expired.leaveLine();
                expired.result.completeExceptionally(SqlState.OVERLOADED.error(
                        "the write to key (" + key + ") waited too long behind others, and was not sent"));
            }
        }

        private List<PendingWrite> takeBatch() {
            List<PendingWrite> batch = new ArrayList<>(Math.min(waiting.size(), MAX_REQUEST_WRITES));
            int bytes = 0;
            while (!waiting.isEmpty() && batch.size() < MAX_REQUEST_WRITES && bytes < window.allowanceBytes()) {
                PendingWrite next = waiting.remove();
                if (!parked.divert(next)) {
                    batch.add(next);
                    bytes += next.write.bytes();
                }
                next.leaveLine();
            }
            return batch;
        }
    }

    /** Gives a tablet one queue in place of several, if those have no other keys and nothing in flight. */
    private boolean join(KeyRange tablet) {
        List<RangeQueue> parts = queues.overlapping(tablet);
        boolean canJoin = parts.stream().allMatch(part -> tablet.encloses(part.keys) && part.window.isEmpty());
        if (canJoin) {
            replace(parts, List.of(tablet));
        }
        return canJoin;
    }

    private void replace(List<RangeQueue> replaced, List<KeyRange> ranges) {
        for (KeyRange keys : ranges) {
            var queue = new RangeQueue(keys);
            for (RangeQueue earlier : replaced) {
                queue.succeed(earlier.window);
                earlier.unsettled.forEach(queue::succeed);
            }
            queues.put(keys, queue);
        }
        for (RangeQueue earlier : replaced) {
            earlier.waiting.forEach(this::enqueue);
            earlier.waiting.clear();
        }
    }
}
