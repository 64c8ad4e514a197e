package io.minitable.vector.derive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.EngineVector;
import io.minitable.protocol.VectorExpression;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.ByteValues;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Form;
import io.minitable.vector.scan.Unsupported;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes one query's expressions, in place or by calls to the engine. Several threads use it at once, and any thread may cancel it.
 *
 * <p>The engine fails a whole call for one value, so a call that fails is halved until that value is found. A query with
 * many such values is left to the engine, which meets only those that matter.
 */
final class Evaluator {
    /** How often a query that waits for another's work looks whether it was cancelled. */
    static final Duration WAIT_STEP = Duration.ofMillis(20);

    /** A call by itself costs as much as several thousand short strings do. */
    private static final int CALL_BYTES = 2 << 20;

    private static final int MAX_CALL_ROWS = 64 << 10;

    /** With the largest values that a row may have, a call overshoots its size by this many megabytes. */
    private static final int STEP_ROWS = 16;

    private static final int MAX_FAILED_CALLS = 200;

    /** A function can make strings of any length, so a first call for so few shows how many the next may ask for. */
    private static final int FIRST_STRING_ROWS = 64;

    private static final int REPLY_BYTES = 4 << 20;

    /** The classes of SQLSTATE that say nothing about a value: a lack of resources, a cancellation, a broken system. */
    private static final Set<String> NOT_OF_A_VALUE = Set.of("53", "57", "58");

    /** Of the values that were computed. */
    record Counts(Counter inPlace, Counter inEngine) {}

    private final EngineWorkers workers;
    private final LongResults longResults;
    private final Counts counts;
    private final long maxStringBytes;
    private final Set<WorkerSession> running = ConcurrentHashMap.newKeySet();
    private final AtomicInteger failedCalls = new AtomicInteger();
    private volatile @Nullable MinitableException cancelled;

    Evaluator(EngineWorkers workers, LongResults longResults, Counts counts, long maxStringBytes) {
        this.longResults = longResults;
        this.workers = workers;
        this.counts = counts;
        this.maxStringBytes = maxStringBytes;
    }

    /** The outcome for each of the rows, with strings as codes in the dictionary. */
    Outcomes evaluate(Derivation derivation, List<BlockColumn> inputs, int[] rows, Dictionary strings) {
        return evaluate(derivation, inputs, rows, strings, null, _ -> {});
    }

    /** For one column, until it is complete. */
    LongResults.Making making() {
        return longResults.new Making(this::throwIfCancelled);
    }

    /** As the other {@code evaluate}, and tells the listener of the bytes of results as they come. Strings that are computed in place go to their rows of {@code plain}, if that is given. */
    Outcomes evaluate(
            Derivation derivation,
            List<BlockColumn> inputs,
            int[] rows,
            Dictionary strings,
            @Nullable ByteValues plain,
            IntConsumer listener) {
        if (!derivation.isInPlace) {
            return inEngine(derivation, inputs, rows, strings, listener);
        }
        var outcomes = new Outcomes(rows.length, derivation.result, strings);
        if (plain != null) {
            outcomes.keepPlain(plain, rows);
        }
        outcomes.onGrowth(bytes -> {
            listener.accept(bytes);
            requireShort(outcomes);
        });
        int[] declined = new InPlace(derivation, inputs, rows).run(outcomes, this::throwIfCancelled);
        counts.inPlace.increment(rows.length - declined.length);
        if (declined.length > 0) {
            int[] theirRows =
                    Arrays.stream(declined).map(position -> rows[position]).toArray();
            outcomes.setAll(declined, inEngine(derivation, inputs, theirRows, strings, listener));
        }
        return outcomes;
    }

    private Outcomes inEngine(
            Derivation derivation, List<BlockColumn> inputs, int[] rows, Dictionary strings, IntConsumer listener) {
        var job = new Job(derivation, inputs, rows, strings, true);
        job.replyListener = listener;
        job.run(0, rows.length);
        return job.outcomes;
    }

    private void requireShort(Outcomes outcomes) {
        if (outcomes.stringBytes() > maxStringBytes) {
            throw new Unsupported("long results");
        }
    }

    /** As {@link #evaluate}, but empty if any row fails. */
    Optional<Outcomes> attempt(Derivation derivation, List<BlockColumn> inputs, int[] rows, Dictionary strings) {
        var job = new Job(derivation, inputs, rows, strings, false);
        try {
            return job.run(0, rows.length) ? Optional.of(job.outcomes) : Optional.empty();
        } catch (Unsupported tooLarge) {
            return Optional.empty();
        }
    }

    private final class Job {
        private final Derivation derivation;
        private final List<InputVector> inputs;
        private final int[] rows;
        private final boolean findsFailures;
        private final Outcomes outcomes;
        private IntConsumer replyListener = _ -> {};
        private int callRows;

        Job(Derivation derivation, List<BlockColumn> columns, int[] rows, Dictionary strings, boolean findsFailures) {
            this.derivation = derivation;
            this.rows = rows;
            this.findsFailures = findsFailures;
            this.callRows = derivation.result.form() == Form.BYTES ? FIRST_STRING_ROWS : MAX_CALL_ROWS;
            this.outcomes = new Outcomes(rows.length, derivation.result, strings);

            this.inputs = IntStream.range(0, columns.size())
                    .mapToObj(i -> new InputVector(
                            derivation.inputs.get(i), columns.get(i), Math.min(rows.length, MAX_CALL_ROWS)))
                    .toList();
        }

        /** Returns whether every position in the range got its outcome. */
        boolean run(int from, int to) {
            for (int start = from; start < to; ) {
                int end = gather(start, Math.min(to, start + callRows));
                try {
                    EngineVector reply = call(request(end - start));
                    outcomes.add(start, end - start, reply);
                    int replyBytes = Math.max(1, reply.getSerializedSize());
                    callRows = Math.clamp((long) REPLY_BYTES * (end - start) / replyBytes, 1, MAX_CALL_ROWS);
                    replyListener.accept(replyBytes);
                } catch (MinitableException failure) {
                    throwIfCancelled();
                    if (!findsFailures) {
                        return false;
                    }
                    findFailures(start, end, failure);
                }
                requireShort(outcomes);
                start = end;
            }
            return true;
        }

        private int gather(int from, int to) {
            int end = from;
            for (int bytes = 0; end < to && bytes < CALL_BYTES; ) {
                int count = Math.min(STEP_ROWS, to - end);
                bytes = 0;
                for (int i = 0; i < inputs.size(); i++) {
                    inputs.get(i).add(rows, end, count);
                    bytes += inputs.get(i).sizeBytes();
                }
                end += count;
            }
            return end;
        }

        private VectorExpression request(int rowCount) {
            var request = VectorExpression.newBuilder().setSql(derivation.sql).setRowCount(rowCount);
            inputs.forEach(input -> request.addInputs(input.take()));
            return request.build();
        }

        private void findFailures(int from, int to, MinitableException failure) {
            if (failure.is(SqlState.OUT_OF_MEMORY)) {
                // It may have been spent on a row that the query would not have used.
                throw new Unsupported("memory for a function");
            } else if (NOT_OF_A_VALUE.contains(failure.state().code().substring(0, 2))) {
                throw failure;
            } else if (failedCalls.incrementAndGet() > MAX_FAILED_CALLS) {
                throw new Unsupported("many failing values");
            } else if (to - from == 1) {
                outcomes.fail(from, failure);
            } else {
                int middle = (from + to) >>> 1;
                run(from, middle);
                run(middle, to);
            }
        }
    }

    private EngineVector call(VectorExpression request) {
        counts.inEngine.increment(request.getRowCount());
        try (WorkerSession session = workers.session()) {
            running.add(session);
            try {
                throwIfCancelled();
                return session.isolating(() -> session.evaluate(request));
            } finally {
                running.remove(session);
            }
        }
    }

    /** Takes a lock that another query may hold while it calls the engine. */
    void lock(Lock lock) {
        while (!Uninterruptibles.tryLockUninterruptibly(lock, WAIT_STEP)) {
            throwIfCancelled();
        }
    }

    void cancel(MinitableException reason) {
        if (cancelled == null) {
            cancelled = reason;
        }
        running.forEach(session -> session.cancel(reason));
    }

    void throwIfCancelled() {
        MinitableException reason = cancelled;
        if (reason != null) {
            throw reason;
        }
    }
}
