package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.engine.LoneRow;
import io.minitable.engine.worker.WorkerSession;
import io.minitable.protocol.RowBatch;
import io.minitable.query.evaluate.Evaluator;
import io.minitable.query.evaluate.Rows;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Spools;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.emit.DuckDbSql;
import io.minitable.sql.estimate.Refusal;
import io.minitable.sql.plan.Read;
import io.minitable.sql.rewrite.CheckFloatSums;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a plan, which owns the feeds of its reads and its session in a worker. */
final class Execution implements AutoCloseable {
    /** A function of another's value takes a run more. */
    private static final int MAX_RUNS = 4;

    private final WorkerSession session;
    private final Cancellation cancellation;
    private final Spools spools;
    private final Inputs inputs;
    private final Claim rowsAhead;

    private final Map<String, MinitableException> failedReads = new LinkedHashMap<>();
    private final Queue<Map.Entry<String, Supplier<Feed>>> ofOtherHalves = new ArrayDeque<>();
    private @Nullable EngineResult result;

    private boolean usesEngine;
    private boolean readsByKey;

    Execution(WorkerSession session, Spools spools, Cancellation cancellation) {
        this.spools = spools;
        this.inputs = new Inputs(spools.memory());
        this.rowsAhead = spools.memory().claim(Use.SPARE);

        this.session = session;
        this.cancellation = cancellation;
    }

    /** Whether the rows are computed by the engine as they are read. */
    boolean usesEngine() {
        return usesEngine;
    }

    /** For the rows that are computed before they are asked for. They outlast a run that has ended well. */
    Claim rowsAhead() {
        return rowsAhead;
    }

    void add(Read read, Feed feed) {
        readsByKey |= read instanceof Read.Rows rows && rows.isPoints();
        add(read.name(), feed);
    }

    /** Gives a read that was added more rows. */
    void extend(String name, Feed more) {
        inputs.extend(name, more);
        if (usesEngine) {
            inputs.drainTo(session::load);
        }
    }

    /** Notes rows of a read that only the {@linkplain Probe#OTHER_HALVES other halves} have, and that few queries need. */
    void addForOtherHalves(Read read, Supplier<Feed> rows) {
        ofOtherHalves.add(Map.entry(read.name(), rows));
    }

    void fetchOtherHalves() {
        for (var rows = ofOtherHalves.poll(); rows != null; rows = ofOtherHalves.poll()) {
            extend(rows.getKey(), rows.getValue().get());
        }
    }

    /** Notes that a read met an error in a value, which is the query's only if some row needs that read. */
    void addFailed(Read read, MinitableException failure) {
        failedReads.put(read.name(), failure);
    }

    void add(String name, Feed feed) {
        inputs.add(name, feed);
    }

    /** Starts the last query over the feeds. Its values are still in the engine's forms. */
    Rows start(Relation finalQuery) {
        return deferringFailures(finalQuery, this::startAsItIs);
    }

    /** Runs a query that others will follow, and ends any earlier one. */
    Rows query(Relation query) {
        return deferringFailures(query, this::queryAsItIs);
    }

    private Rows deferringFailures(Relation query, Function<Relation, Rows> runner) {
        var defer =
                new DeferFailures(failedReads, subquery -> queryAsItIs(subquery).drain());
        if (!DeferFailures.hasSubquery(query)) {
            return runner.apply(failedReads.isEmpty() ? query : defer.apply(query));
        }
        inputs.catchFailures(failedReads::put);
        if (!usesEngine && !inputs.holdAll()) {
            useEngine();
        }
        if (failedReads.isEmpty()) {
            try {
                return runner.apply(query);
            } catch (MinitableException failure) {
                if (!DeferFailures.isOfValue(failure)) {
                    throw failure;
                }
            }
        }
        return runner.apply(defer.apply(query));
    }

    private Rows startAsItIs(Relation finalQuery) {
        Optional<Evaluator> evaluator = evaluatorOf(finalQuery);
        if (evaluator.isPresent() && evaluator.get().isListing()) {
            return evaluator.get().stream(inputs::stream);
        }
        return evaluator
                .flatMap(first -> evaluate(finalQuery, first))
                .or(() -> overLoneRow(finalQuery))
                .orElseGet(() -> inEngine(CheckFloatSums.beforeFirstRow(finalQuery)));
    }

    private Rows queryAsItIs(Relation query) {
        return evaluatorOf(query).flatMap(first -> evaluate(query, first)).orElseGet(() -> inEngine(query));
    }

    private Optional<Evaluator> evaluatorOf(Relation query) {
        return usesEngine ? Optional.empty() : Evaluator.of(query);
    }

    /** Values that were read by key seldom come again, so they are not worth remembering the engine's functions for. */
    private Optional<Rows> evaluate(Relation query, Evaluator first) {
        Evaluator evaluator = first;
        Optional<Rows> rows = readsByKey && !first.isSelfSufficient() ? Optional.empty() : evaluate(first);
        for (int runs = 1; rows.isEmpty() && runs < MAX_RUNS && evaluator.learns(this::aside); runs++) {
            evaluator = Evaluator.of(query).orElseThrow();
            rows = evaluate(evaluator);
        }
        return rows;
    }

    /** The rows of a query that needs no reads. */
    private List<@Nullable Object[]> aside(Relation query) {
        return interruptibly(
                () -> Rows.of(session.queryValues(DuckDbSql.query(query))).toList());
    }

    @SuppressWarnings(
            "ThreadPriorityCheck") // Sessions run on virtual threads, which nothing else takes off their cores.
    private Optional<Rows> evaluate(Evaluator evaluator) {
        if (!inputs.holdAll()) {
            return Optional.empty();
        }
        Optional<List<@Nullable Object[]>> rows =
                evaluator.run(inputs::parts, inputs.heldCells(), inputs::makeRoom, () -> {
                    cancellation.check();
                    Thread.yield();
                });
        cancellation.check();
        return rows.map(all -> Rows.of(all.iterator()));
    }

    private Optional<Rows> overLoneRow(Relation query) {
        Optional<RowBatch> row = !usesEngine && LoneRowQuery.canRun(query) ? inputs.loneRow() : Optional.empty();
        return row.flatMap(LoneRow::of)
                .map(lone -> LoneRowQuery.sql(query, lone))
                .map(sql -> Rows.of(interruptibly(() -> session.queryLoneRow(sql, row.orElseThrow()))
                        .iterator()));
    }

    /** Gives the feeds to the engine, which then runs every query. */
    void useEngine() {
        if (!usesEngine) {
            usesEngine = true;
            inputs.drainTo(session::load);
        }
    }

    private Rows inEngine(Relation query) {
        useEngine();
        closeResult();
        String sql = DuckDbSql.query(ShortenSources.apply(query, this::count));
        EngineResult started = new EngineResult(session, query, sql, spools.new Spool(cancellation));
        result = started;
        interruptibly(started::start);
        if (Trees.containsScalar(query, Refusal::mayBeRaisedBy)) {
            interruptibly(started::finish);
        }
        return () -> this.<@Nullable Object @Nullable []>interruptibly(started::next);
    }

    private long count(Relation rows) {
        String sql = "SELECT count(*) FROM (" + DuckDbSql.query(rows) + ")";
        return interruptibly(
                () -> (Long) requireNonNull(session.queryValues(sql).next()[0]));
    }

    private void closeResult() {
        if (result != null) {
            result.close();
            result = null;
        }
    }

    private <T extends @Nullable Object> T interruptibly(Supplier<T> work) {
        try {
            return cancellation.interruptibly(session::cancel, work);
        } catch (MinitableException failure) {
            throw Refusal.restored(failure);
        }
    }

    /** From now on only the last query's rows are read, at the client's pace. */
    void handOver() {
        if (result != null) {
            result.spoolIfSlow();
        }
    }

    /** Ends this run, and leaves the session for another. */
    void closeFeeds() {
        ofOtherHalves.clear();
        failedReads.clear();
        rowsAhead.close();
        closeResult();
        inputs.close();
    }

    @Override
    public void close() {
        try (session;
                inputs) {
            closeResult();
        }
    }
}
