package io.minitable.gateway.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.statement.InParallel;
import io.minitable.gateway.statement.Plan;
import io.minitable.gateway.statement.QueryRows;
import io.minitable.gateway.statement.Result;
import io.minitable.gateway.wire.Formats;
import io.minitable.query.fetch.Cancellation;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and what is left of its rows once it has started. A cursor is one too. */
final class Portal implements AutoCloseable {
    private final Cancellation cancellation = new Cancellation();
    private @Nullable Statement statement;
    private Supplier<Parameters> parameters;
    private long parameterBytes = -1;
    private final Formats formats;
    private final @Nullable Prepared prepared;
    private @Nullable List<Table.Field> columns;
    private @Nullable Result result;
    private @Nullable Object @Nullable [] current;
    private @Nullable FetchedRows lastFetch;
    private @Nullable MinitableException failure;
    private boolean hasEnded;
    private boolean closed;
    private boolean isDeclared;

    /** With {@code prepared}, the columns are known already and must stay as they are, and the statement is taken from it when it is needed. */
    Portal(@Nullable Statement statement, Parameters parameters, Formats formats, @Nullable Prepared prepared) {
        this.statement = statement;
        this.parameters = () -> parameters;
        this.formats = formats;
        this.prepared = prepared;
        this.columns = prepared == null ? null : prepared.columns();
    }

    @Nullable
    Statement statement() {
        if (statement == null && prepared != null) {
            statement = prepared.statement();
        }
        return statement;
    }

    /** Null for a statement of a query string or a cursor, whose text the session knows. */
    @Nullable
    Prepared prepared() {
        return prepared;
    }

    Parameters parameters() {
        return parameters.get();
    }

    /** Lets the values of its parameters go when the heap is short. The decoder gives them again. */
    void keepOnly(Supplier<Parameters> decoder) {
        parameterBytes = parameterBytes();
        SoftReference<Parameters> decoded = new SoftReference<>(parameters());
        parameters = () -> requireNonNullElseGet(decoded.get(), decoder);
    }

    List<@Nullable Object> values() {
        return requireNonNull(parameters().values());
    }

    long parameterBytes() {
        if (parameterBytes < 0) {
            parameterBytes = parameters().values() == null ? 0 : InParallel.sizeBytes(values().toArray());
        }
        return parameterBytes;
    }

    Formats formats() {
        return formats;
    }

    Cancellation cancellation() {
        return cancellation;
    }

    @Nullable
    List<Table.Field> columns() {
        return columns;
    }

    /** Makes it a cursor, which starts at {@code DECLARE} or Bind, and sends no row until a later message asks. */
    void markDeclared() {
        isDeclared = true;
    }

    boolean isDeclared() {
        return isDeclared;
    }

    /** Keeps the error of a start that came ahead of its Execute. */
    void failLater(MinitableException error) {
        failure = error;
    }

    void requireSound() {
        if (failure != null) {
            throw failure;
        }
    }

    boolean hasStarted() {
        return result != null;
    }

    void start(Plan plan) {
        if (prepared != null) {
            prepared.requireSameColumns(plan.columns());
        }
        columns = plan.columns();
        result = plan.action().get();
    }

    @Nullable
    Object @Nullable [] next() {
        if (hasEnded) {
            return null;
        }
        if (closed) {
            throw new SqlState("34000").error("the cursor was closed before these rows were read");
        }
        // A statement without rows has done all its work by now, and a cancel comes too late.
        if (columns != null) {
            cancellation.check();
        }
        @Nullable Object[] row = requireNonNull(result).rows().next();
        current = row;
        if (row == null) {
            hasEnded = true;
            close();
        }
        return row;
    }

    /** Notes that its next rows are promised to this FETCH. */
    void promiseTo(FetchedRows fetch) {
        lastFetch = fetch;
    }

    /** Goes past the rows of the last FETCH, which its client may have read only in part. */
    void finishFetch() {
        if (lastFetch != null) {
            lastFetch.setAside();
            lastFetch = null;
        }
    }

    /** Before it is closed: lets the last FETCH keep its rows, if they can still be read. */
    void finishOpenFetch() {
        if (lastFetch != null && lastFetch.isOpen()) {
            finishFetch();
        }
    }

    /** The row that was taken last. There is none before the first, and after the end. */
    List<@Nullable Object[]> current() {
        var row = result != null && result.rows() instanceof QueryRows query ? query.current() : current;
        return row == null ? List.of() : List.<@Nullable Object[]>of(row);
    }

    /** Says that its client may pause for long. */
    void rest() {
        if (result != null && !closed && result.rows() instanceof QueryRows query) {
            current = null;
            query.rest();
        }
    }

    String tag(long rowsSent) {
        return requireNonNull(result).tag().apply(rowsSent);
    }

    @Override
    public void close() {
        if (result != null && !closed) {
            closed = true;
            result.rows().close();
        }
    }
}
