package io.minitable.client;

import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the writes to a key in the order given while a chain has yet to send one, or a commit is not settled. Such a key has a line, in which every write to
 * it takes a place when it is given, and only the first in line may be queued. A chain takes all its places at once, so no two
 * can wait for each other.
 *
 * <p>So does a commit. It may keep its places for as long as a tablet is silent, so whoever is behind one waits only for the timeout. On the
 * loop only.
 */
final class KeyLines {
    private final Loop loop;
    private final Duration timeout;
    private final Map<Key, Deque<Place>> lines = new HashMap<>();

    /** How many of the places in a key's line are those of commits, if any. */
    private final Map<Key, Integer> commits = new HashMap<>();

    /** Turns that are due. One may end a chain and so bring on others, which must not nest. */
    private final Deque<Runnable> due = new ArrayDeque<>();

    private boolean isCalling;

    KeyLines(Loop loop, Duration timeout) {
        this.loop = loop;
        this.timeout = timeout;
    }

    final class Place {
        private final Key key;
        private final boolean isOfCommit;
        private final boolean isBehindCommit;
        private Loop.@Nullable Timer expiry;
        private @Nullable Runnable onTurn;
        private boolean hasLeft;

        private Place(Key key, boolean isOfCommit) {
            this.key = key;
            this.isOfCommit = isOfCommit;
            this.isBehindCommit = commits.containsKey(key);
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

        /** The same for a write. If that has waited too long behind a commit, it leaves the line and gets the error. */
        void atTurn(Runnable task, Consumer<MinitableException> giveUp) {
            if (isBehindCommit && !isFirst()) {
                expiry = loop.schedule(timeout, () -> {
                    leave();
                    giveUp.accept(waitedTooLong());
                });
            }
            atTurn(task);
        }

        MinitableException waitedTooLong() {
            return SqlState.OVERLOADED.error(
                    "the write to key (" + key + ") waited too long behind others to that key, and was not sent",
                    "Nothing was written. Try again.");
        }

        /** Its write is in a request, or will never be. Only the first call counts. */
        void leave() {
            if (hasLeft) {
                return;
            }
            hasLeft = true;
            stopWaiting();
            if (isOfCommit) {
                commits.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
            }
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
            stopWaiting();
            if (task != null) {
                run(task);
            }
        }

        private void stopWaiting() {
            onTurn = null;
            if (expiry != null) {
                expiry.cancel();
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
        return add(new Place(key, false));
    }

    Place joinForCommit(Key key) {
        var place = new Place(key, true);
        commits.merge(key, 1, Integer::sum);
        return add(place);
    }

    private Place add(Place place) {
        lines.computeIfAbsent(place.key, _ -> new ArrayDeque<>(2)).add(place);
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
