package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.SqlState;
import io.minitable.protocol.WriteRequest.Order;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * A table's writes, queued by key range. A write leaves at the next turn, unless the range's window is full, which makes
 * batches grow with the load. The ranges follow the tablets: queues are divided or joined when they have nothing in flight. On the
 * loop only.
 */
final class WriteQueues {
    private static final int MAX_REQUEST_BYTES = 512 * 1024;
    private static final int MAX_REQUEST_WRITES = 2_000;

    private final Servers servers;
    private final Routes routes;
    private final Writer writer;
    private final SendTurns turns;
    private final KeyRangeMap<RangeQueue> queues = new KeyRangeMap<>();

    WriteQueues(Servers servers, Routes routes, Writer writer, SendTurns turns) {
        this.servers = servers;
        this.routes = routes;
        this.writer = writer;
        this.turns = turns;
        queues.put(KeyRange.ALL, new RangeQueue(KeyRange.ALL));
    }

    void add(PendingWrite write) {
        Objects.requireNonNull(queues.get(write.write.key())).add(write);
    }

    private final class RangeQueue {
        private final KeyRange keys;
        private final Deque<PendingWrite> waiting = new ArrayDeque<>();
        private final RequestWindow window = new RequestWindow(writer);
        private boolean hasTurn;

        RangeQueue(KeyRange keys) {
            this.keys = keys;
        }

        void add(PendingWrite write) {
            waiting.add(write);
            sendSoon();
        }

        private void sendSoon() {
            if (!hasTurn && !waiting.isEmpty() && window.hasRoom()) {
                hasTurn = true;
                turns.atNextTurn(this::takeTurn);
            }
        }

        private void takeTurn() {
            hasTurn = false;
            dropExpired();
            if (waiting.isEmpty()) {
                return;
            }
            KeyRange tablet = routes.tabletAround(keys);
            if (tablet == null) {
                if (window.isEmpty()) {
                    replace(List.of(this), routes.pieces(keys));
                }
            } else if ((tablet.equals(keys) || !join(tablet)) && !sendChain()) {
                send(takeBatch(), Order.TOGETHER);
            }
        }

        /** Sends the first write with those behind it in its chain, if they fill a request as well as the queue would. */
        private boolean sendChain() {
            PendingWrite first = waiting.peek();
            if (first == null || first.chain == null) {
                return false;
            }
            int followers = first.chain.countFollowers(
                    keys::contains, MAX_REQUEST_WRITES - 1, MAX_REQUEST_BYTES - first.write.bytes());
            if (followers < waiting.size()) {
                return false;
            }
            List<PendingWrite> run = new ArrayList<>(List.of(waiting.remove()));
            while (run.size() <= followers) {
                run.add(first.chain.take());
            }
            send(run, first.chain.order());
            sendSoon();
            return true;
        }

        private void send(List<PendingWrite> batch, Order order) {
            RequestWindow.Request request = window.open(batch, order);
            Runnable stopTimer = turns.timeRequest();
            new WriteDelivery(servers, routes, writer, request, () -> {
                        stopTimer.run();
                        window.finish(request);
                        sendSoon();
                    })
                    .start();
        }

        private void dropExpired() {
            long nowNanos = servers.loop().nanoTime();
            while (!waiting.isEmpty() && waiting.element().deadlineNanos - nowNanos <= 0) {
                Key key = waiting.element().write.key();
                waiting.remove()
                        .result
                        .completeExceptionally(SqlState.OVERLOADED.error(
                                "the write to key (" + key + ") waited too long behind others, and was not sent"));
            }
        }

        private List<PendingWrite> takeBatch() {
            List<PendingWrite> batch = new ArrayList<>();
            int bytes = 0;
            while (!waiting.isEmpty() && bytes < MAX_REQUEST_BYTES && batch.size() < MAX_REQUEST_WRITES) {
                batch.add(waiting.remove());
                bytes += batch.getLast().write.bytes();
            }
            return batch;
        }
    }

    /** Gives a tablet one queue in place of several, if those have no other keys and nothing in flight. */
    private boolean join(KeyRange tablet) {
        List<RangeQueue> parts =
                queues.overlapping(tablet).stream().map(KeyRangeMap.Part::value).toList();
        boolean canJoin = parts.stream().allMatch(part -> tablet.encloses(part.keys) && part.window.isEmpty());
        if (canJoin) {
            replace(parts, List.of(tablet));
        }
        return canJoin;
    }

    private void replace(List<RangeQueue> idle, List<KeyRange> ranges) {
        for (KeyRange keys : ranges) {
            var queue = new RangeQueue(keys);
            idle.forEach(earlier -> queue.window.succeed(earlier.window));
            queues.put(keys, queue);
        }
        for (RangeQueue earlier : idle) {
            earlier.waiting.forEach(this::add);
            earlier.waiting.clear();
        }
    }
}
