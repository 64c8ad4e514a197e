package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.MinitableException;
import io.minitable.duckdb.LoneRow;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.estimate.Refusal;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.Read;
import io.minitable.protocol.RowBatch;
import io.minitable.query.exchange.LargeGroups;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.FeedRows;
import io.minitable.query.fetch.ParkedRows;
import io.minitable.query.fetch.Rows;
import io.minitable.query.fetch.Spools;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.rewrite.CheckFloatSums;
import io.minitable.sql.rewrite.MergeProjections;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Page;
import io.minitable.vector.parallel.SpareCores;
import io.minitable.vector.relational.Dataflow;
import io.minitable.vector.relational.ForeignFunctions;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a plan, which owns the feeds of its reads and its session in a worker. */
final class Execution implements AutoCloseable {

    /** With fewer kept groups, what the variants of a probe share is worth more than threads. */
    private static final int ROWS_FOR_THREADS = 50_000;

    private final WorkerSession session;
    private final Cancellation cancellation;
    private final Spools spools;
    private final Dataflows dataflows;
    private final Inputs inputs;
    private final Claim rowsAhead;

    private final Map<String, MinitableException> failedReads = new LinkedHashMap<>();
    /** The reads that are no inputs, since only what their owners compute from them is. */
    private final Map<String, LargeGroups> onOwners = new LinkedHashMap<>();

    private final Map<String, Broadcast> sides = new HashMap<>();
    private final Queue<Map.Entry<String, Supplier<Feed>>> ofOtherHalves = new ArrayDeque<>();
    private @Nullable EngineResult result;
    private @Nullable FeedRows listed;

    /** The first runs every query, but for those that {@link #queryAll} runs beside it. */
    private final List<Dataflows.Loan> loans = new ArrayList<>();
    /** What the dataflows hold together. The lock of {@link #inputs} guards it. */
    private long computedBytes;

    private @Nullable Object panel;
    private boolean mayHaveSubquery = true;
    private boolean usesEngine;
    private boolean readsByKey;

    Execution(WorkerSession session, Spools spools, Dataflows dataflows, Cancellation cancellation) {
        this.dataflows = dataflows;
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

    /** Says that its queries read samples and may come again. Panels whose names are equal share a dataflow, if their reads allow. */
    void treatAsPanel(Object name, boolean hasSubquery) {
        panel = name;
        mayHaveSubquery = hasSubquery;
    }

    void add(Read read, Feed feed) {
        readsByKey |= read instanceof Read.Rows rows && rows.isPoints();
        add(read.name(), feed);
    }

    /** Leaves a read's groups with the owners of their partitions, if those can reduce them for the queries that are expected. */
    void add(Read read, LargeGroups groups, List<Relation> expected) {
        if (groups.reduced(expected, this::addLate).isPresent()) {
            onOwners.put(read.name(), groups);
        } else {
            add(read, groups.whole());
        }
    }

    /** The same query over what the owners have computed. A read that they cannot reduce for it is fetched after all. */
    private Relation overReductions(Relation query) {
        Relation reduced = query;
        for (var read : List.copyOf(onOwners.entrySet())) {
            Optional<List<Relation>> rest = read.getValue().reduced(List.of(reduced), this::addLate);
            if (rest.isPresent()) {
                read.getValue().requireNoRefusalIn(rest.get().getFirst());
                reduced = rest.get().getFirst();
            } else {
                fetchWhole(read.getKey());
            }
        }
        return reduced;
    }

    private void fetchWhole(String name) {
        LargeGroups groups = onOwners.remove(name);
        if (groups != null) {
            addLate(name, groups);
        }
    }

    private void addLate(String name, Feed feed) {
        changeInputs(() -> inputs.add(name, feed));
    }

    /** Gives a read that was added more rows. */
    void extend(String name, Feed more) {
        fetchWhole(name);
        changeInputs(() -> inputs.extend(name, more));
    }

    private void changeInputs(Runnable change) {
        endRun();
        change.run();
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

    void add(String name, Broadcast side) {
        inputs.add(name, Feed.of(side));
        sides.put(name, side);
    }

    /** Starts the last query over the feeds. Its values are still in the engine's forms. */
    Rows start(Relation finalQuery) {
        try {
            return deferringFailures(overReductions(finalQuery), this::startAsItIs);
        } finally {
            endRun();
        }
    }

    /** Runs a query that others will follow, and ends any earlier one. */
    Rows query(Relation query) {
        return deferringFailures(overReductions(query), this::queryAsItIs);
    }

    /**
     * The rows of several such queries. Over many groups they run side by side, each in a dataflow of its own, and the last in the one
     * that has the answer. If any of them fails there, all are run in the usual way, which decides what the failure means.
     */
    List<List<@Nullable Object[]>> queryAll(List<Relation> written) {
        // One request then serves them all.
        onOwners.values().forEach(groups -> {
            var _ = groups.reduced(written, this::addLate);
        });
        List<Relation> queries = written.stream().map(this::overReductions).toList();
        if (queries.size() > 1 && loans.isEmpty()) {
            List<@Nullable Object[]> last = query(queries.getLast()).toList();
            if (loans.isEmpty()) {
                return Trees.append(queryEach(queries.subList(0, queries.size() - 1)), last);
            }
        }
        if (queries.size() == 1 || !failedReads.isEmpty() || inputs.keptRows() < ROWS_FOR_THREADS) {
            return queryEach(queries);
        }
        while (loans.size() < queries.size()) {
            borrow();
        }
        try {
            return SpareCores.forRows(inputs.keptRows())
                    .map(
                            IntStream.range(0, queries.size()).boxed().toList(),
                            i -> Rows.of(loans.get(queries.size() - 1 - i)
                                            .result(queries.get(i))
                                            .rows())
                                    .toList());
        } catch (Unsupported | StackOverflowError | MinitableException _) {
            endRun();
            cancellation.check();
            return queryEach(queries);
        }
    }

    private List<List<@Nullable Object[]>> queryEach(List<Relation> queries) {
        return queries.stream().map(each -> query(each).toList()).toList();
    }

    private void borrow() {
        loans.add(
                panel == null
                        ? dataflows.forOneRun(new Host())
                        : dataflows.borrow(
                                List.of(panel, inputs.layout(), loans.size()), inputs.keptRows(), new Host()));
    }

    private Rows deferringFailures(Relation query, Function<Relation, Rows> runner) {
        var defer =
                new DeferFailures(failedReads, subquery -> queryAsItIs(subquery).drain());
        if (!mayHaveSubquery || !DeferFailures.hasSubquery(query)) {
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
        if (!usesEngine && Listing.is(finalQuery)) {
            return Listing.rows(finalQuery, this::list);
        }
        return inDataflow(finalQuery)
                .or(() -> overLoneRow(finalQuery))
                .orElseGet(() -> inEngine(CheckFloatSums.beforeFirstRow(finalQuery)));
    }

    private Rows list(String read) {
        listed = new FeedRows(inputs.feed(read), false, spools, cancellation);
        return listed;
    }

    private Rows queryAsItIs(Relation query) {
        return inDataflow(query).orElseGet(() -> inEngine(query));
    }

    /**
     * Empty if DuckDB has to answer. It also does so after an error in a value: that is rare, and which error a query meets, and after
     * which rows, then has one definition.
     */
    private Optional<Rows> inDataflow(Relation query) {
        if (usesEngine) {
            return Optional.empty();
        } else if (!inputs.holdAll()) {
            return fallBack("memory");
        }
        if (loans.isEmpty()) {
            borrow();
        }
        try {
            return Optional.of(new PageRows(loans.getFirst().result(query)));
        } catch (Unsupported cause) {
            return fallBack(cause.reason());
        } catch (StackOverflowError _) {
            return fallBack("size");
        } catch (MinitableException failure) {
            cancellation.check();
            if (failure instanceof Unsettled || !failure.state().code().matches("(2|0A|54).*")) {
                throw failure;
            }
            return fallBack("error");
        }
    }

    private Optional<Rows> fallBack(String reason) {
        endRun();
        if (panel != null) {
            dataflows.countFallback(reason);
        }
        return Optional.empty();
    }

    private void endRun() {
        computedBytes = 0;
        while (!loans.isEmpty()) {
            loans.removeLast().giveBack();
        }
    }

    /** Dataflows that run side by side take turns at what they share. */
    private final class Host implements Dataflow.Host {
        private final Map<String, Page> sidePages = new HashMap<>();
        private long ownBytes;

        @Override
        public List<Page> pagesOf(String read, List<SqlType> types) {
            Broadcast side = sides.get(read);
            synchronized (inputs) {
                return side == null || panel == null
                        ? inputs.pages(read, types)
                        : List.of(sidePages.computeIfAbsent(
                                read,
                                _ -> dataflows.pageOf(
                                        side,
                                        types,
                                        () -> inputs.pages(read, types).getFirst())));
            }
        }

        /** Values that were read by key seldom come again, so they are not worth remembering DuckDB's functions for. */
        @Override
        public ForeignFunctions functions() {
            return readsByKey
                    ? ForeignFunctions.NONE
                    : new EngineFunctions(query -> {
                        synchronized (inputs) {
                            return interruptibly(() -> Rows.of(session.queryValues(DuckDbSql.query(query)))
                                    .toList());
                        }
                    });
        }

        @Override
        public boolean hasRoom(long bytes) {
            synchronized (inputs) {
                if (!inputs.makeRoom(computedBytes - ownBytes + bytes)) {
                    return false;
                }
                computedBytes += bytes - ownBytes;
                ownBytes = bytes;
                return true;
            }
        }

        @Override
        public void throwIfCancelled() {
            cancellation.check();
        }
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
        Relation merged = panel == null ? query : MergeProjections.apply(query);
        return GuessedLengths.search(guesses -> inEngine(merged, guesses));
    }

    private Rows inEngine(Relation query, GuessedLengths guesses) {
        closeResult();
        String sql = DuckDbSql.query(ShortenSources.apply(query, this::count, guesses));
        EngineResult started = new EngineResult(session, query, sql, spools, cancellation);
        result = started;
        interruptibly(started::start);
        if (guesses.areUsed() || Trees.containsScalar(query, Refusal::mayBeRaisedBy)) {
            interruptibly(started::finish);
        }
        return () -> this.<@Nullable Object @Nullable []>interruptibly(started::next);
    }

    private long count(Relation rows) {
        String sql = "SELECT count(*) FROM (" + DuckDbSql.query(rows) + ")";
        return interruptibly(
                () -> (Long) requireNonNull(session.queryValues(sql).next()[0]));
    }

    ParkedRows newParkedRows() {
        return new ParkedRows(spools, cancellation);
    }

    /** See {@link QueryResult#rest}. */
    void rest() {
        if (result != null) {
            result.rest();
        } else if (listed != null) {
            listed.rest();
        }
    }

    private void closeResult() {
        if (listed != null) {
            listed.close();
            listed = null;
        }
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
        endRun();
        ofOtherHalves.clear();
        onOwners.clear();
        failedReads.clear();
        sides.clear();
        rowsAhead.close();
        closeResult();
        inputs.close();
    }

    @Override
    public void close() {
        try (session;
                inputs) {
            endRun();
            closeResult();
        }
    }
}
