package io.minitable.duckdb;

import io.minitable.core.MinitableException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * Stops whatever a connection is doing, and remembers why.
 *
 * <p>The driver's own {@code Statement.cancel} does nothing while a statement is being prepared or
 * while a streamed result is being fetched, and either can run without end. So this calls the
 * native interrupt directly. DuckDB forgets an interrupt when a statement starts, so it is repeated
 * for as long as the connection is busy.
 */
final class Interrupter {
    private static final long REPEAT_MILLIS = 10;
    private static final VarHandle NATIVE_CONNECTION;
    private static final MethodHandle INTERRUPT;

    static {
        try {
            var driver = MethodHandles.privateLookupIn(DuckDBConnection.class, MethodHandles.lookup());
            NATIVE_CONNECTION = driver.findVarHandle(DuckDBConnection.class, "connRef", ByteBuffer.class);
            INTERRUPT = driver.findStatic(
                    driver.findClass("org.duckdb.DuckDBNative"),
                    "duckdb_jdbc_interrupt",
                    MethodType.methodType(void.class, ByteBuffer.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This version of the DuckDB driver is not supported", e);
        }
    }

    private final DuckDBConnection connection;
    private final ScheduledExecutorService timer;
    private volatile @Nullable MinitableException reason;
    private boolean busy;

    Interrupter(DuckDBConnection connection, ScheduledExecutorService timer) {
        this.connection = connection;
        this.timer = timer;
    }

    /** Marks the start of a call into DuckDB, unless the connection was stopped. */
    synchronized void enter() {
        throwIfStopped();
        busy = true;
    }

    synchronized void leave() {
        busy = false;
    }

    void throwIfStopped() {
        MinitableException stopped = reason;
        if (stopped != null) {
            throw stopped;
        }
    }

    synchronized void stop(MinitableException why) {
        if (reason == null) {
            reason = why;
            interruptWhileBusy();
        }
    }

    private synchronized void interruptWhileBusy() {
        if (!busy) {
            return;
        }
        try {
            INTERRUPT.invokeExact((ByteBuffer) NATIVE_CONNECTION.get(connection));
        } catch (Throwable e) {
            throw new IllegalStateException("Could not interrupt a query", e);
        }
        if (!timer.isShutdown()) {
            timer.schedule(this::interruptWhileBusy, REPEAT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
