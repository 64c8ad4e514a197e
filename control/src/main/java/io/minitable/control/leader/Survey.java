package io.minitable.control.leader;

import com.google.common.collect.Iterables;
import io.minitable.control.state.TableTablets;
import io.minitable.control.state.TabletDirectory.Place;
import io.minitable.protocol.TabletEntry;
import io.minitable.rpc.Futures;
import io.minitable.rpc.NotLeaderException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Walks over all the tablets, or all the replicas, a slice to a task. The watermark keeper shares the loop, and a walk
 * over a large cluster in one task would add its whole length to the age of every answer.
 *
 * <p>Walks take turns, with a pause after each slice. So ten at once take no more of the loop than one does, only longer.
 */
final class Survey {
    static final int TABLETS_PER_TASK = 256;

    /** A replica costs a few lookups, which is far less than a tablet. */
    private static final int REPLICAS_PER_TASK = 2_048;

    private final Term term;
    private final Duration pause;
    private final Queue<Walk> waiting = new ArrayDeque<>();
    private boolean hasNextTurn;
    private boolean closed;

    /** @param slice visits the next few items, and says whether any are left */
    private record Walk(BooleanSupplier slice, CompletableFuture<Void> done) {}

    Survey(Term term, Duration pause) {
        this.term = term;
        this.pause = pause;
    }

    /** Visits the tablets by table and in key order, each as it is when its turn comes. */
    CompletableFuture<Void> tablets(BiConsumer<TableTablets, TabletEntry> visitor) {
        return tablets(Place.FIRST, Integer.MAX_VALUE, visitor).thenAccept(_ -> {});
    }

    /** The same for at most this many. Gives the place at which to go on, if any tablets are left. */
    CompletableFuture<Optional<Place>> tablets(Place from, int count, BiConsumer<TableTablets, TabletEntry> visitor) {
        Cursor cursor = new Cursor(from, count, visitor);
        return begin(cursor::advance).thenApply(_ -> cursor.next);
    }

    private final class Cursor {
        private final BiConsumer<TableTablets, TabletEntry> visitor;
        private Optional<Place> next;
        private int left;

        Cursor(Place from, int count, BiConsumer<TableTablets, TabletEntry> visitor) {
            this.next = Optional.of(from);
            this.left = count;
            this.visitor = visitor;
        }

        boolean advance() {
            int count = Math.min(left, TABLETS_PER_TASK);
            List<TabletEntry> entries = term.directory().slice(next.orElseThrow(), count + 1);
            for (TabletEntry entry : Iterables.limit(entries, count)) {
                term.directory().table(entry.getTablet().getTableId()).ifPresent(table -> visitor.accept(table, entry));
            }
            left -= count;
            next = entries.size() > count
                    ? Optional.of(Place.of(entries.getLast().getTablet()))
                    : Optional.empty();
            return next.isPresent() && left > 0;
        }
    }

    /** Visits a copy of the items. Each is as much work as so many replicas. */
    <T> CompletableFuture<Void> each(Collection<T> items, ToIntFunction<T> replicas, Consumer<T> visitor) {
        Iterator<T> rest = new ArrayList<>(items).iterator();
        return begin(() -> {
            for (int visited = 0; visited < REPLICAS_PER_TASK && rest.hasNext(); ) {
                T item = rest.next();
                visited += replicas.applyAsInt(item);
                visitor.accept(item);
            }
            return rest.hasNext();
        });
    }

    /** Completes when the caller may do a slice's worth of work. The next turn is a pause later, even if nobody waits for it yet. */
    CompletableFuture<Void> turn() {
        CompletableFuture<Void> turn = begin(() -> false);
        if (!hasNextTurn) {
            hasNextTurn = true;
            term.environment().loop().schedule(pause, this::takeTurn);
        }
        return turn;
    }

    int walksUnderWay() {
        return waiting.size();
    }

    boolean isClosed() {
        return closed;
    }

    /** Fails the walks that are under way. */
    void close() {
        closed = true;
    }

    /** A walk that has the survey to itself begins at once, so a small cluster's is over when this returns. */
    private CompletableFuture<Void> begin(BooleanSupplier slice) {
        Walk walk = new Walk(slice, new CompletableFuture<>());
        waiting.add(walk);
        if (!hasNextTurn) {
            takeTurn();
        }
        return walk.done;
    }

    private void takeTurn() {
        Walk walk = waiting.poll();
        hasNextTurn = walk != null;
        if (walk == null) {
            return;
        }
        boolean goesOn = !closed && walk.slice.getAsBoolean();
        if (goesOn) {
            waiting.add(walk);
        }
        hasNextTurn = !waiting.isEmpty();
        if (hasNextTurn) {
            term.environment().loop().schedule(pause, this::takeTurn);
        }
        if (closed) {
            walk.done.completeExceptionally(new NotLeaderException(null));
        } else if (!goesOn) {
            Futures.complete(walk.done);
        }
    }
}
