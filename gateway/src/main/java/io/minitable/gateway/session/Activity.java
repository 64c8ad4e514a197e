package io.minitable.gateway.session;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.OpenSessions;
import io.minitable.gateway.statement.StatementText;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a session is running now, so that a cancel request, a time limit or a lost client can stop it. */
final class Activity implements OpenSessions.Work {
    /** More than one while a statement reads a cursor. */
    private final Deque<Cancellation> running = new ArrayDeque<>();

    private final Runnable waker;
    private long deadlineNanos;
    private boolean hasDeadline;
    private long aheadNanos;
    private volatile StatementText statement = StatementText.NONE;
    private volatile @Nullable MinitableException termination;

    /** The waker ends the session's wait for its client. */
    Activity(Runnable waker) {
        this.waker = waker;
    }

    /** Runs work that the cancellation can stop. A zero timeout is none. Nested work keeps the outer time limit. */
    <T extends @Nullable Object> T run(Cancellation cancellation, Duration timeout, Supplier<T> work) {
        enter(cancellation, timeout);
        try {
            return work.get();
        } finally {
            leave();
        }
    }

    /** As {@link #run}, for a wait whose time is taken from the limit of the work that follows. */
    void runAhead(Cancellation cancellation, Duration timeout, Runnable wait) {
        long startNanos = System.nanoTime();
        boolean _ = run(cancellation, timeout, () -> {
            wait.run();
            return true;
        });
        synchronized (this) {
            aheadNanos = running.isEmpty() ? System.nanoTime() - startNanos : 0;
        }
    }

    synchronized void forgetTimeAhead() {
        aheadNanos = 0;
    }

    /** With {@link #leave}, the two halves of {@link #run}, for work that does not wait on a thread. */
    synchronized void enter(Cancellation cancellation, Duration timeout) {
        requireAlive();
        if (running.isEmpty()) {
            hasDeadline = !timeout.isZero();
            deadlineNanos = System.nanoTime() + timeout.toNanos() - aheadNanos;
            aheadNanos = 0;
        }
        running.push(cancellation);
    }

    synchronized void leave() {
        running.pop();
    }

    void begin(String text) {
        statement = StatementText.startingNow(text);
    }

    @Override
    public StatementText statement() {
        return statement;
    }

    /** Throws once the session has been terminated. */
    void requireAlive() {
        MinitableException reason = termination;
        if (reason != null) {
            throw reason;
        }
    }

    synchronized void check() {
        requireAlive();
        running.forEach(Cancellation::check);
    }

    @Override
    public synchronized boolean isRunning() {
        return !running.isEmpty();
    }

    @Override
    public void terminate(MinitableException reason) {
        termination = reason;
        cancel(reason);
        waker.run();
    }

    @Override
    public synchronized void cancel(MinitableException reason) {
        running.forEach(cancellation -> cancellation.cancel(reason));
    }

    synchronized void cancelIfOverdue(long nowNanos) {
        if (!running.isEmpty() && hasDeadline && nowNanos - deadlineNanos >= 0) {
            cancel(SqlState.QUERY_CANCELED.error(
                    "canceling statement due to statement timeout", "SET statement_timeout changes the limit."));
        }
    }
}
