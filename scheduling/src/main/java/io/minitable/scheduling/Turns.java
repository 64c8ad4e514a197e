package io.minitable.scheduling;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when queries begin. Any thread may call.
 *
 * <ul>
 *   <li>A few <em>seats</em> keep a burst in order, so that it ends sooner on average. A query leaves its seat when it
 *       ends or has run for a while, so nobody waits for the end of a slow one, and while it {@linkplain Turn#aside stands aside}.
 *   <li>A user's <em>load</em> is the number of their running queries. It may grow only while it is below the room that all
 *       loads leave. So one user takes half of the room at most, two take a third each, and some is left for a newcomer.
 *   <li>Of the users who may begin a query, the one with the least load goes first. Each user's go in order, except
 *       that each may be passed by a few from sessions whose last query was quick, or else from new sessions in turn.
 * </ul>
 */
public final class Turns {

    private static final int MAX_OVERTAKES = 8;
    private static final int SEAT_TIMES_OF_A_QUICK_QUERY = 10;
    private static final int MAX_KNOWN_SESSIONS = 10_000;

    private final int seats;
    private final long seatNanos;
    private final int room;
    private final LongSupplier nanoTime;
    private final BiConsumer<Duration, Runnable> timer;
    private final Map<String, User> users = new HashMap<>();
    private final SequencedSet<User> waitingUsers = new LinkedHashSet<>();
    private final SequencedSet<Turn> seated = new LinkedHashSet<>();
    private final SequencedMap<Requester, Boolean> wasQuickBySession = new LinkedHashMap<>();
    private int load;
    private int waiting;
    private boolean isTimerSet;

    private static final class User {
        private final String name;
        private final SequencedSet<Turn> queue = new LinkedHashSet<>();

        /** Those in the queue that will probably be quick. */
        private final SequencedSet<Turn> quick = new LinkedHashSet<>();

        /** Those in the queue whose session has not ended a query yet. The session that was served last comes last. */
        private final SequencedMap<Requester, SequencedSet<Turn>> untried = new LinkedHashMap<>();

        private int overtakes;
        private int load;

        User(String name) {
            this.name = name;
        }

        Turn next() {
            if (overtakes >= MAX_OVERTAKES || (quick.isEmpty() && untried.isEmpty())) {
                return queue.getFirst();
            }
            return (quick.isEmpty() ? untried.firstEntry().getValue() : quick).getFirst();
        }

        void dequeueToBegin(Turn turn) {
            overtakes = turn.equals(queue.getFirst()) ? 0 : overtakes + 1;
            dequeue(turn);
        }

        /** Says whether it was waiting. */
        boolean dequeue(Turn turn) {
            quick.remove(turn);
            SequencedSet<Turn> ofSession = untried.get(turn.requester);
            if (ofSession != null && ofSession.remove(turn)) {
                untried.remove(turn.requester);
                if (!ofSession.isEmpty()) {
                    untried.put(turn.requester, ofSession);
                }
            }
            return queue.remove(turn);
        }

        boolean isWaiting() {
            return !queue.isEmpty();
        }
    }

    /** The timer runs a task after a delay, and may be called from any thread. */
    public Turns(int seats, Duration seatTime, int room, LongSupplier nanoTime, BiConsumer<Duration, Runnable> timer) {
        this.seats = seats;
        this.seatNanos = seatTime.toNanos();
        this.room = room;
        this.nanoTime = nanoTime;
        this.timer = timer;
    }

    /** One query's place. Closing it ends its turn, or its wait. */
    public final class Turn implements AutoCloseable {
        private final User user;
        private final Requester requester;

        private final CompletableFuture<Turn> begun = new CompletableFuture<>();
        private final long askedNanos = nanoTime.getAsLong();
        private long begunNanos;
        private long seatedNanos;
        private boolean isClosed;

        private Turn(User user, Requester requester) {
            this.requester = requester;
            this.user = user;
        }

        /** Completes on the thread that asked, that ended another turn, or that runs the timer's tasks. */
        public CompletableFuture<Turn> begun() {
            return begun;
        }

        /** Lends its seat out during a wait for other machines. It then sits down again at once, even if that makes one too many. */
        public <T> T aside(Supplier<T> wait) {
            if (!standUp(this)) {
                return wait.get();
            }
            try {
                beginNext();
                return wait.get();
            } finally {
                sitDown(this);
            }
        }

        @Override
        public void close() {
            leave(this);
            beginNext();
        }
    }

    /** Asks for a turn, which must be closed. */
    public Turn request(Requester requester) {
        Turn turn = enter(requester);
        beginNext();
        return turn;
    }

    /** The most that can run at once. */
    public int room() {
        return room;
    }

    public synchronized int waiting() {
        return waiting;
    }

    /** How many of a user's queries are waiting, and for how long the first has been. */
    public record Backlog(int queries, Duration age) {}

    public synchronized Backlog backlogOf(String name) {
        User user = users.get(name);
        return (user == null || !user.isWaiting())
                ? new Backlog(0, Duration.ZERO)
                : new Backlog(
                        user.queue.size(), Duration.ofNanos(nanoTime.getAsLong() - user.queue.getFirst().askedNanos));
    }

    public synchronized int running() {
        return load;
    }

    private synchronized Turn enter(Requester requester) {
        var turn = new Turn(users.computeIfAbsent(requester.user(), User::new), requester);
        turn.user.queue.add(turn);
        if (!wasQuickBySession.containsKey(requester)) {
            turn.user
                    .untried
                    .computeIfAbsent(requester, _ -> new LinkedHashSet<>())
                    .add(turn);
        } else if (wasQuickBySession.getOrDefault(requester, false)) {
            turn.user.quick.add(turn);
        }
        waitingUsers.add(turn.user);
        waiting++;
        return turn;
    }

    private synchronized void leave(Turn turn) {
        if (turn.isClosed) {
            return;
        }
        turn.isClosed = true;
        if (turn.user.dequeue(turn)) {
            waiting--;
        } else {
            noteTime(turn);
            seated.remove(turn);
            addLoad(turn, -1);
        }
        if (!turn.user.isWaiting()) {
            waitingUsers.remove(turn.user);
            if (turn.user.load == 0) {
                users.remove(turn.user.name);
            }
        }
    }

    private synchronized boolean standUp(Turn turn) {
        return seated.remove(turn);
    }

    private synchronized void sitDown(Turn turn) {
        if (!turn.isClosed) {
            turn.seatedNanos = nanoTime.getAsLong();
            seated.add(turn);
        }
    }

    private void noteTime(Turn ended) {
        wasQuickBySession.putLast(
                ended.requester, nanoTime.getAsLong() - ended.begunNanos <= SEAT_TIMES_OF_A_QUICK_QUERY * seatNanos);
        if (wasQuickBySession.size() > MAX_KNOWN_SESSIONS) {
            wasQuickBySession.pollFirstEntry();
        }
    }

    private void addLoad(Turn turn, int change) {
        load += change;
        turn.user.load += change;
    }

    private void beginNext() {
        takeNext().forEach(turn -> turn.begun.complete(turn));
    }

    private synchronized List<Turn> takeNext() {
        vacateSeats();
        List<Turn> taken = new ArrayList<>();
        for (Turn turn = next(); turn != null; turn = next()) {
            turn.user.dequeueToBegin(turn);
            waiting--;
            waitingUsers.remove(turn.user);
            if (turn.user.isWaiting()) {
                waitingUsers.add(turn.user);
            }
            addLoad(turn, 1);
            turn.begunNanos = nanoTime.getAsLong();
            sitDown(turn);
            taken.add(turn);
        }
        if (waiting > 0 && seated.size() >= seats && !isTimerSet) {
            isTimerSet = true;
            timer.accept(Duration.ofNanos(Math.max(0, nanosLeft(seated.getFirst()))), this::timeIsUp);
        }
        return taken;
    }

    private void timeIsUp() {
        synchronized (this) {
            isTimerSet = false;
        }
        beginNext();
    }

    private long nanosLeft(Turn turn) {
        return turn.seatedNanos + seatNanos - nanoTime.getAsLong();
    }

    private void vacateSeats() {
        while (!seated.isEmpty() && nanosLeft(seated.getFirst()) <= 0) {
            seated.removeFirst();
        }
    }

    private @Nullable Turn next() {
        Turn best = null;
        for (User user : waitingUsers) {
            Turn ready = best == null || user.load < best.user.load ? readyTurnOf(user) : null;
            if (ready != null && user.load == 0) {
                return ready;
            }
            best = ready == null ? best : ready;
        }
        return best;
    }

    private @Nullable Turn readyTurnOf(User user) {
        return user.load < room - load && seated.size() < seats ? user.next() : null;
    }
}
