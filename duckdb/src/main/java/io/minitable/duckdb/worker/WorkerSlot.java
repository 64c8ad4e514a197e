package io.minitable.duckdb.worker;

import io.minitable.core.SqlState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A place for one worker, which is started when a session needs it and ended when none does. */
final class WorkerSlot implements AutoCloseable {
    /** DuckDB cannot be interrupted while it plans. After this long, a worker that serves nobody else is killed. */
    private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(1);

    /** After this many such waits it is killed anyway, and the other sessions' queries start again. */
    private static final int MAX_CANCEL_WAITS = 15;

    private final Supplier<WorkerProcess> starter;
    private final ScheduledExecutorService timer;
    private final Duration idleLimit;
    private final boolean staysWarm;
    private final Set<Long> sessions = new HashSet<>();

    private @Nullable WorkerProcess worker;
    private @Nullable Future<?> idleEnd;
    private boolean isClosed;

    WorkerSlot(Supplier<WorkerProcess> starter, ScheduledExecutorService timer, Duration idleLimit, boolean staysWarm) {
        this.starter = starter;
        this.timer = timer;
        this.idleLimit = idleLimit;
        this.staysWarm = staysWarm;
    }

    synchronized WorkerProcess join(long session) {
        if (isClosed) {
            throw SqlState.UNAVAILABLE.error("the node is stopping");
        }
        if (idleEnd != null) {
            idleEnd.cancel(false);
        }
        WorkerProcess running = running();
        sessions.add(session);
        return running;
    }

    private WorkerProcess running() {
        if (worker == null || worker.isOver()) {
            sessions.clear();
            worker = starter.get();
            worker.ended().thenAccept(wasReady -> {
                if (wasReady) {
                    warm();
                }
            });
        }
        return worker;
    }

    /** Starts the worker ahead of its sessions, if it is to stay warm. */
    synchronized void warm() {
        if (staysWarm && !isClosed) {
            running();
        }
    }

    synchronized void leave(long session) {
        WorkerProcess left = worker;
        if (!sessions.remove(session) || left == null || isClosed) {
            return;
        }
        if (sessions.isEmpty() && !staysWarm) {
            idleEnd = timer.schedule(() -> endIfUnused(left), idleLimit.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void endIfUnused(WorkerProcess idle) {
        if (sessions.isEmpty()) {
            idle.kill();
        }
    }

    /** Sees to it that a worker stops working for a cancelled session, by force if need be. Its start does not count as such work. It never blocks. */
    void ensureStops(WorkerProcess busy, long session) {
        busy.whenReady(
                () -> timer.schedule(() -> watch(busy, session, 1), CANCEL_PATIENCE.toNanos(), TimeUnit.NANOSECONDS));
    }

    private synchronized void watch(WorkerProcess busy, long session, int waits) {
        if (isClosed || !busy.isWorkingFor(session)) {
            return;
        }
        if (waits == MAX_CANCEL_WAITS || Set.of(session).containsAll(sessions)) {
            busy.kill();
        } else {
            timer.schedule(() -> watch(busy, session, waits + 1), CANCEL_PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void close() {
        WorkerProcess last;
        synchronized (this) {
            isClosed = true;
            last = worker;
        }
        if (last != null) {
            last.kill();
            last.ended().join();
        }
    }
}
