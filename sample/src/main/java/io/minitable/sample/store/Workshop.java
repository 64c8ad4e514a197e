package io.minitable.sample.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.engine.Engine;
import io.minitable.engine.EngineSession;
import io.minitable.engine.Sql;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** What all the shards of a server share: the engine, the generations and the list of running reads. */
final class Workshop {
    private static final int MAX_ATTEMPTS = 200;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final int MAX_BYTES_TAKEN_A_NANOSECOND = 4;

    private final Engine engine;
    private final long memoryBytes;
    private final Headroom headroom;
    private final Generations generations;
    private final Readers readers = new Readers();
    private final Timer folds;
    private final Timer replacements;
    private final Counter shortages;

    Workshop(Engine engine, long memoryBytes, long changeBudgetBytes, MeterRegistry meters) {
        this.engine = engine;
        this.memoryBytes = memoryBytes;
        this.headroom = new Headroom(engine, memoryBytes);
        this.folds = Timer.builder("minitable.sample.store.fold")
                .description("Time to fold a band, with its checkpoint")
                .register(meters);
        this.replacements = Timer.builder("minitable.sample.store.replace")
                .description("Time to store a chunk of a snapshot")
                .register(meters);
        this.shortages = Counter.builder("minitable.sample.store.memory_shortages")
                .description("Times that the store ran out of memory and stopped a query")
                .register(meters);
        this.generations = new Generations(this, changeBudgetBytes, meters);
    }

    /** Drops the spent generations. Any work also stops a query that has grown into the headroom, and this runs often. */
    void tidy() {
        run(_ -> generations.collect());
    }

    long memoryBytes() {
        return memoryBytes;
    }

    Engine engine() {
        return engine;
    }

    Generations generations() {
        return generations;
    }

    Readers readers() {
        return readers;
    }

    Timer folds() {
        return folds;
    }

    Timer replacements() {
        return replacements;
    }

    /**
     * Runs work that writes no table. It shares memory with queries and goes before them: when it runs short, the oldest
     * query is stopped and the work is tried again.
     */
    void run(Consumer<EngineSession> work) {
        despiteShortages(session -> {
            work.accept(session);
            return true;
        });
    }

    /**
     * Runs work in a transaction. Until the commit it has touched only the transaction's own storage, and is tried again
     * as by {@link #run}. The commit is tried once.
     */
    <T> T commit(Function<EngineSession, T> work) {
        return despiteShortages(session -> {
            session.begin();
            T result = work.apply(session);
            // The COMMIT of a transaction that has failed rolls it back without a word, where this says so.
            session.execute("SELECT 1");
            Supplier<T> commit = () -> once(() -> {
                session.commit();
                return result;
            });
            return queriesMayFillMemory() ? headroom.during(commit) : commit.get();
        });
    }

    /**
     * Compresses a file's new rows, frees deleted ones and empties its log. Durability does not need it. Returns false if
     * DuckDB refuses, as it does while certain transactions are open.
     */
    boolean checkpoint(String database) {
        return despiteShortages(session -> headroom.during(() -> once(() -> {
            try {
                session.execute("CHECKPOINT " + Sql.identifier(database));
                return true;
            } catch (MinitableException failure) {
                if (failure.getMessage().contains("Cannot CHECKPOINT")) {
                    return false;
                }
                throw failure;
            }
        })));
    }

    /**
     * Changing the limit makes DuckDB give its free pages back to the system, which is too dear for every commit. It is
     * done once the open reads have run long enough to fill the memory.
     */
    private boolean queriesMayFillMemory() {
        return readers.totalAge().toNanos() * MAX_BYTES_TAKEN_A_NANOSECOND >= memoryBytes;
    }

    /** A shortage leaves such a step half done, so it is reported as damage, which nobody tries again. */
    private static <T> T once(Supplier<T> step) {
        try {
            return step.get();
        } catch (MinitableException failure) {
            throw failure.is(SqlState.OUT_OF_MEMORY)
                    ? new MinitableException(SqlState.DATA_CORRUPTED, "out of memory during a commit", null, failure)
                    : failure;
        }
    }

    private <T> T despiteShortages(Function<EngineSession, T> work) {
        for (int attempt = 1; ; attempt++) {
            // Chosen first: if it ends during the attempt, the next oldest has done nothing wrong.
            Optional<Readers.Reader> suspect = readers.oldest();
            try (EngineSession session = engine.session()) {
                if (headroom.restore() || attempt == MAX_ATTEMPTS) {
                    return work.apply(session);
                }
            } catch (MinitableException failure) {
                if (!failure.is(SqlState.OUT_OF_MEMORY) || attempt == MAX_ATTEMPTS) {
                    throw failure;
                }
            }
            shortages.increment();
            suspect.ifPresent(reader -> readers.stopIfRunning(
                    reader,
                    SqlState.OUT_OF_MEMORY.error(
                            "the query was stopped because a sample server ran out of memory",
                            "Filter more rows out, or read a smaller sample.")));
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }
}
