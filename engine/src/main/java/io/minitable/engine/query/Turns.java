package io.minitable.engine.query;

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
import org.jspecify.annotations.Nullable;

/**
 * Decides when queries begin. Any thread may call.
 *
 * <ul>
 *   <li>A few <em>seats</em> keep a burst in order, so that it ends sooner on average. A query leaves its seat when it
 *       ends or has run for a while, so nobody waits for the end of a slow one.
 *   <li>A user's <em>load</em> is the weight of their running queries. It may grow only while it is below the room that all
 *       loads leave. So one user takes half of the room at most, two take a third each, and some is left for a newcomer.
 *   <li>Of the users who may begin a query, the one with the least load goes first. Each user's go in order, except
 *       that each may be passed by a few from sessions whose last query was quick, or else from new sessions in turn.
 *   <li>A query that is known to be dear weighs more than 1. It takes no seat, and a user's dear queries take a third of
 *       the room at most. While some wait, the user may have only a few others running, which could be dear too.
 * </ul>
 */
public final class Turns {
    private static final int BESIDE_WAITING_DEAR = 3;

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
        private final SequencedSet<Turn> ordinary = new LinkedHashSet<>();
        private final SequencedSet<Turn> dear = new LinkedHashSet<>();

        /** Those of the ordinary ones that will probably be quick. */
        private final SequencedSet<Turn> quick = new LinkedHashSet<>();

        /** Those of the ordinary ones whose session has not ended a query yet. The session that was served last comes last. */
        private final SequencedMap<Requester, SequencedSet<Turn>> untried = new LinkedHashMap<>();

        private int overtakes;
        private int load;
        private int dearLoad;

        User(String name) {
            this.name = name;
        }

        Turn nextOrdinary() {
            if (overtakes >= MAX_OVERTAKES || (quick.isEmpty() && untried.isEmpty())) {
                return ordinary.getFirst();
            }
            return (quick.isEmpty() ? untried.firstEntry().getValue() : quick).getFirst();
        }

        void dequeueToBegin(Turn turn) {
            if (turn.weight == 1) {
                overtakes = turn.equals(ordinary.getFirst()) ? 0 : overtakes + 1;
            }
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
            return turn.queue().remove(turn);
        }

        boolean isWaiting() {
            return !ordinary.isEmpty() || !dear.isEmpty();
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
        private final int weight;
        private final CompletableFuture<Turn> begun = new CompletableFuture<>();
        private long begunNanos;
        private boolean isClosed;

        private Turn(User user, Requester requester, int weight) {
            this.requester = requester;
            this.user = user;
            this.weight = weight;
        }

        /** Completes on the thread that asked, that ended another turn, or that runs the timer's tasks. */
        public CompletableFuture<Turn> begun() {
            return begun;
        }

        private SequencedSet<Turn> queue() {
            return weight > 1 ? user.dear : user.ordinary;
        }

        @Override
        public void close() {
            leave(this);
            beginNext();
        }
    }

    /** Asks for a turn, which must be closed. */
    public Turn request(Requester requester, int weight) {
        Turn turn = enter(requester, weight);
        beginNext();
        return turn;
    }

    /** The greatest weight that a turn is given. */
    public int heaviest() {
        return Math.max(2, room / 3);
    }

    public synchronized int waiting() {
        return waiting;
    }

    /** The weight of the running queries that have left their seats, or never took one. */
    public synchronized int slowLoad() {
        vacateSeats();
        return load - seated.size();
    }

    private synchronized Turn enter(Requester requester, int weight) {
        var turn =
                new Turn(users.computeIfAbsent(requester.user(), User::new), requester, Math.min(weight, heaviest()));
        turn.queue().add(turn);
        if (turn.weight == 1 && !wasQuickBySession.containsKey(requester)) {
            turn.user
                    .untried
                    .computeIfAbsent(requester, _ -> new LinkedHashSet<>())
                    .add(turn);
        } else if (turn.weight == 1 && wasQuickBySession.getOrDefault(requester, false)) {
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
            addLoad(turn, -turn.weight);
        }
        if (!turn.user.isWaiting()) {
            waitingUsers.remove(turn.user);
            if (turn.user.load == 0) {
                users.remove(turn.user.name);
            }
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
        turn.user.dearLoad += turn.weight > 1 ? change : 0;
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
            addLoad(turn, turn.weight);
            turn.begunNanos = nanoTime.getAsLong();
            if (turn.weight == 1) {
                seated.add(turn);
            }
            taken.add(turn);
        }
        if (waiting > 0 && seated.size() == seats && !isTimerSet) {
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
        return turn.begunNanos + seatNanos - nanoTime.getAsLong();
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
        int free = room - load;
        if (!user.dear.isEmpty() && user.dearLoad < free && user.dearLoad + user.dear.getFirst().weight <= heaviest()) {
            return user.dear.getFirst();
        }
        boolean hasRoom = user.load < free && (user.dear.isEmpty() || user.load - user.dearLoad < BESIDE_WAITING_DEAR);
        return hasRoom && !user.ordinary.isEmpty() && seated.size() < seats ? user.nextOrdinary() : null;
    }
}
