package io.minitable.client;

import io.minitable.core.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writes to a key in the order given while a chain has yet to send one. Such a key has a line, in which every write to
 * it takes a place when it is given, and only the first in line may be queued. A chain takes all its places at once, so no two
 * can wait for each other. On the loop only.
 */
final class KeyLines {
    private final Map<Key, Deque<Place>> lines = new HashMap<>();

    /** Turns that are due. One may end a chain and so bring on others, which must not nest. */
    private final Deque<Runnable> due = new ArrayDeque<>();

    private boolean isCalling;

    final class Place {
        private final Key key;
        private @Nullable Runnable onTurn;
        private boolean hasLeft;

        private Place(Key key) {
            this.key = key;
        }

        boolean hasLeft() {
            return hasLeft;
        }

        boolean isFirst() {
            return line().getFirst().equals(this);
        }

        void atTurn(Runnable task) {
            if (isFirst()) {
                task.run();
            } else {
                onTurn = task;
            }
        }

        /** Its write is in a request, or will never be. Only the first call counts. */
        void leave() {
            if (hasLeft) {
                return;
            }
            hasLeft = true;
            Deque<Place> line = line();
            while (!line.isEmpty() && line.getFirst().hasLeft) {
                line.removeFirst();
            }
            if (line.isEmpty()) {
                lines.remove(key);
            } else {
                line.getFirst().call();
            }
        }

        private void call() {
            Runnable task = onTurn;
            onTurn = null;
            if (task != null) {
                run(task);
            }
        }

        private Deque<Place> line() {
            return Objects.requireNonNull(lines.get(key));
        }
    }

    boolean hasLine(Key key) {
        return !lines.isEmpty() && lines.containsKey(key);
    }

    Place join(Key key) {
        var place = new Place(key);
        lines.computeIfAbsent(key, _ -> new ArrayDeque<>(2)).add(place);
        return place;
    }

    private void run(Runnable turn) {
        due.add(turn);
        if (!isCalling) {
            isCalling = true;
            while (!due.isEmpty()) {
                due.remove().run();
            }
            isCalling = false;
        }
    }
}
