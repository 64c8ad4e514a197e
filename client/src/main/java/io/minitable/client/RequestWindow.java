package io.minitable.client;

import io.minitable.core.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The requests that one tablet may yet apply. No two of them share a key, so they may arrive in any order.
 *
 * <p>They leave in the order in which they came. So by the time a key is free, new requests tell the tablet that the
 * key's last one is finished, and a late copy of one that was given up cannot overwrite them.
 */
final class RequestWindow {
    /** Tablets remember 16 requests of a client. */
    static final int MAX_REQUESTS = 8;

    /** Past this, the tablet has enough to do, and one large request serves it better than several small ones. */
    private static final int ENOUGH_BYTES = 64 * 1024;

    private final Deque<Request> requests = new ArrayDeque<>();
    private final Set<Key> keys = new HashSet<>();
    private int bytes;

    /** A request, until it and all before it have finished. */
    static final class Request {
        private final long sequence;
        private final List<PendingWrite> writes;
        private boolean finished;

        private Request(long sequence, List<PendingWrite> writes) {
            this.sequence = sequence;
            this.writes = writes;
        }
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    boolean hasRoom() {
        return requests.size() < MAX_REQUESTS && bytes < ENOUGH_BYTES;
    }

    boolean holds(Key key) {
        return keys.contains(key);
    }

    long oldestSequence() {
        return requests.getFirst().sequence;
    }

    Request open(long sequence, List<PendingWrite> writes) {
        for (PendingWrite pending : writes) {
            keys.add(pending.write.key());
            bytes += pending.write.bytes();
        }
        requests.addLast(new Request(sequence, writes));
        return requests.getLast();
    }

    void finish(Request request) {
        request.finished = true;
        while (!requests.isEmpty() && requests.getFirst().finished) {
            for (PendingWrite pending : requests.removeFirst().writes) {
                keys.remove(pending.write.key());
                bytes -= pending.write.bytes();
            }
        }
    }
}
