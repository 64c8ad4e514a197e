package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.core.ValueRange;
import io.minitable.duckdb.Engine;
import io.minitable.duckdb.EngineSession;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.duckdb.emit.FragmentSql;
import io.minitable.duckdb.worker.EngineWorkers;
import io.minitable.duckdb.worker.WorkerOptions;
import io.minitable.estimate.ColumnLimits;
import io.minitable.estimate.ColumnTail;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.Findings;
import io.minitable.estimate.GaugedQuery;
import io.minitable.estimate.Inquiry;
import io.minitable.estimate.SitePlanner;
import io.minitable.estimate.SourceExtremes;
import io.minitable.estimate.StoredColumn;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.RowBatch;
import io.minitable.protocol.TailRow;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.Spools;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.FixedNamespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.digits.ExactDigits;
import io.minitable.sql.fragment.ConstantFolder;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.sampling.SamplingHash;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tables in memory, cut into a given number of parts, on which queries run through the real planner and engine. Its
 * {@link #unsplit} twin gives the engine the bound query as it is.
 */
final class LocalTables implements AutoCloseable {
    private final Engine engine;
    private final EngineWorkers workers;
    private final MemoryAccount memory = new MemoryAccount(Runtime.getRuntime().maxMemory());
    private final Spools spools;
    private final ConstantFolder constants = new ConstantFolder();
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final Dataflows dataflows = new Dataflows(Runtime.getRuntime().maxMemory() / 8, memory.caches(), meters);
    private final Map<String, Stored> tables = new LinkedHashMap<>();
    private final CatalogState.Builder catalog = CatalogState.newBuilder();
    private final Map<StoredColumn, ColumnTail> tails = new HashMap<>();
    private ZoneId zone = ZoneOffset.UTC;
    private Rate surveyRate = Rate.WHOLE;
    private Dimensions dimensions = Dimensions.NONE;
    private long maxSideBytes = Long.MAX_VALUE;
    private @Nullable Function<Read.Partial, Feed> samples;
    private @Nullable Map<List<?>, List<EngineSession>> keptParts;
    private int maxRows = Integer.MAX_VALUE;
    private long rowsShipped;
    private String samplesRead = "";

    private List<Notice> notices = List.of();
    private boolean isEngineOnly;
    private boolean testsAddends;
    private boolean knowsLimits = true;
    private @Nullable Execution lastExecution;

    private record Stored(Table.Stored table, TreeMap<Key, List<@Nullable Object>> rows) {
        void add(List<@Nullable Object> row) {
            rows.put(table.schema().keyOf(row), Trees.append(row, (long) rows.size() + 1));
        }
    }

    LocalTables(Path directory) {
        spools = new Spools(directory, memory, Settings.defaults(), new SimpleMeterRegistry());
        engine = Engine.open(directory, 512L << 20, 2);
        workers = new EngineWorkers(
                directory.resolve("workers"),
                new WorkerOptions(512L << 20, 2, Duration.ofMinutes(1), true, List.of(Engines.Setup.class)),
                Thread::startVirtualThread,
                new SimpleMeterRegistry(),
                "gateway");
    }

    void create(String name, TableSchema schema, boolean hasSample, Stream<List<@Nullable Object>> rows) {
        create(new Table.Stored(name, tables.size() + 1, schema), hasSample, rows);
    }

    /** The key begins with the time. Unlike a cluster's, it holds all the rows of each time, so that it has exact answers. */
    void createHistory(String name, TableSchema schema, Stream<List<@Nullable Object>> rows) {
        create(Table.Stored.history(name, tables.size() + 1, schema), true, rows);
    }

    private void create(Table.Stored table, boolean hasSample, Stream<List<@Nullable Object>> rows) {
        String name = table.name();
        TableSchema schema = table.schema();
        var stored = new Stored(table, new TreeMap<>());
        rows.forEach(stored::add);
        tables.put(name, stored);
        catalog.addTablesBuilder()
                .setId(stored.table.id())
                .setName(name)
                .setSchema(Messages.of(schema))
                .addAllSampleRates(hasSample ? List.of("100%") : List.of());
    }

    void replaceRows(String name, List<List<@Nullable Object>> rows) {
        Stored stored = requireNonNull(tables.get(name));
        stored.rows.clear();
        rows.forEach(stored::add);
        tails.clear();
    }

    void setTimeZone(ZoneId replacement) {
        zone = replacement;
    }

    /** Replaces a table's samples by one for each of these lists of columns. An empty text stands for rows. */
    void sampleBy(String name, String... samplings) {
        Table.Stored table = requireNonNull(tables.get(name)).table;
        int index = (int) table.id() - 1;
        catalog.setTables(
                index,
                Messages.withSamples(
                        catalog.getTables(index),
                        Stream.of(samplings)
                                .map(by -> new Sample(
                                        Sampling.of(
                                                table.schema(), by.isEmpty() ? List.of() : List.of(by.split(",", -1))),
                                        Rate.WHOLE))
                                .toList()));
    }

    /** As {@link #run}, on the samples that a gateway would choose. */
    List<List<@Nullable Object>> choosing(String sql, String rate) {
        return chosen(sql, rate, form -> form);
    }

    /** The answer to one of a query's forms for samples by site, when it is given all the rows. */
    List<List<@Nullable Object>> inForm(String sql, SitePlanner.Extent extent) {
        BoundQuery bound = bind(sql);
        Relation form = SitePlanner.plan(bound.relation(), bound.variables(), offerFor(bound, "1%"), extent)
                .orElse(bound.relation());
        return run(
                PreparedQuery.of(
                        new BoundQuery(form, bound.parameterTypes(), bound.variables()),
                        ReadSettings.DEFAULTS,
                        new Catalog(catalog.build()),
                        dimensions,
                        testsAddends),
                2);
    }

    private SampleChoice.Offer offerFor(BoundQuery bound, String rate) {
        return offerFor(bound, ReadSettings.DEFAULTS.withSample(Rate.parse(rate)));
    }

    SampleChoice.Offer offerFor(BoundQuery bound, ReadSettings settings) {
        return new SampleChoice.Offer(
                Origins.storedTables(Trees.scans(bound.relation())),
                settings,
                new Catalog(catalog.build()),
                dimensions);
    }

    /** As {@link #choosing}, with the bounds that an automatic rate asks for. */
    List<List<@Nullable Object>> trial(String sql, String rate) {
        return chosen(sql, rate, form -> GaugedQuery.of(form).query());
    }

    private List<List<@Nullable Object>> chosen(String sql, String rate, UnaryOperator<BoundQuery> asked) {
        BoundQuery bound = bind(sql);
        SampleChoice.Offer offer = offerFor(bound, rate);
        return SampleChoice.first(newPanels().recognize(bound), offer, form -> {
            PreparedQuery query = PreparedQuery.of(
                    asked.apply(form.bound()), offer.settings(), offer.catalog(), dimensions, testsAddends);
            requireSamples(query.origins().rates().keySet(), offer);
            samplesRead = query.origins().rates().keySet().stream()
                    .map(table -> table.by().isRows() ? "rows" : table.by().describe(table.schema()))
                    .distinct()
                    .sorted()
                    .collect(joining(" "));
            return run(surveyed(query, 2), 2);
        });
    }

    static void requireSamples(Collection<Table.Stored> read, SampleChoice.Offer offer) {
        if (read.stream()
                .anyMatch(
                        table -> !table.isHistory() && !offer.samplingsOf(table).contains(table.by()))) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error("there is no such sample");
        }
    }

    static Panels newPanels() {
        return new Panels(32 << 20, Ticker.systemTicker());
    }

    /** As a change to some other table does. */
    void raiseCatalogVersion() {
        catalog.setVersion(catalog.getVersion() + 1);
    }

    /** The kinds of samples that were chosen last, such as {@code host rows}. */
    String samplesRead() {
        return samplesRead;
    }

    /** The read as a gateway sends it, with its constant parts computed. */
    Read.Partial folded(Read.Partial read) {
        return read.with(constants.fold(
                read.fragment(), query -> runLocally(new Plan(List.of(), query)).getFirst()));
    }

    void forEachTable(BiConsumer<Table.Stored, List<List<@Nullable Object>>> reader) {
        tables.values()
                .forEach(stored -> reader.accept(
                        stored.table,
                        stored.rows.values().stream()
                                .map(row -> row.subList(0, row.size() - 1))
                                .toList()));
    }

    /** How many rows the reads of the last query brought to the gateway, without those of its surveys. */
    long rowsShipped() {
        return rowsShipped;
    }

    /** Whether the last answer said that some figure in it rests on few sampled rows, or on none. */
    boolean ownedUpToFewRows() {
        return notices.stream().anyMatch(notice -> notice.message().contains(" rests on "));
    }

    PreparedQuery prepare(String sql, @Nullable String rate) {
        return PreparedQuery.of(
                bind(sql),
                ReadSettings.DEFAULTS.withSample(rate == null ? null : Rate.parse(rate)),
                new Catalog(catalog.build()),
                dimensions,
                testsAddends);
    }

    /** As {@link #surveyed}, by way of a gateway's kept plans. */
    PreparedQuery surveyed(Panels plans, String sql, String rate) {
        if (testsAddends) {
            return surveyed(sql, rate, 2);
        }
        return surveyed(prepare(plans, sql, rate), 2);
    }

    PreparedQuery prepare(Panels plans, String sql, String rate) {
        return new Preparer(new SimpleMeterRegistry())
                .prepare(
                        plans.recognize(bind(sql)),
                        ReadSettings.DEFAULTS.withSample(Rate.parse(rate)),
                        new Catalog(catalog.build()),
                        dimensions);
    }

    /** With the tails and surveys that its bounds ask for. */
    PreparedQuery surveyed(String sql, @Nullable String rate, int parts) {
        return surveyed(prepare(sql, rate), parts);
    }

    private PreparedQuery surveyed(PreparedQuery query, int parts) {
        return new Surveyor((table, _) ->
                        catalog.getTables((int) table.id() - 1).getSampleRatesCount() == 0 ? null : surveyRate)
                .inform(query, tails(query), read -> partial(read, parts), this::runLocallyOver);
    }

    /** Lets these tables be read whole when they are joined to others. */
    void allowDimensions(String... names) {
        dimensions = table -> List.of(names).contains(table.name())
                        && table.by().isRows()
                ? OptionalLong.of(requireNonNull(tables.get(table.name())).rows.size())
                : OptionalLong.empty();
    }

    /** With 0, every join is made at the gateway. */
    void limitSides(long bytes) {
        maxSideBytes = bytes;
    }

    /** Makes surveys read a sample, as on a cluster. */
    void surveyAt(String rate) {
        surveyRate = Rate.parse(rate);
    }

    List<@Nullable Object[]> runLocally(Plan plan) {
        return Surveyor.run(plan, execution());
    }

    List<@Nullable Object[]> runLocallyOver(Plan plan, Function<Read.Virtual, Feed> virtualRows) {
        return Surveyor.runOver(plan, execution(), virtualRows);
    }

    Execution execution() {
        return new Execution(workers.session(), spools, dataflows, new Cancellation());
    }

    /** The tails and limits that the query asks for. */
    SourceExtremes tails(PreparedQuery query) {
        Inquiry asked = query.estimates().inquiry();
        return new SourceExtremes(
                asked.columns().stream()
                        .collect(toMap(column -> column, column -> tails.computeIfAbsent(column, this::tail))),
                asked.limitedColumns().stream()
                        .filter(_ -> knowsLimits)
                        .collect(toMap(column -> column, this::limits)));
    }

    /** Runs some queries whose partial reads are made elsewhere. */
    <T> T readingFrom(Function<Read.Partial, Feed> reader, Supplier<T> queries) {
        samples = reader;
        try {
            return queries.get();
        } finally {
            samples = null;
        }
    }

    /** Runs a query again, as a gateway does, if a sum of floats is not finite. */
    <T> T retryingSums(Supplier<T> query) {
        try {
            return query.get();
        } catch (MinitableException failure) {
            if (!Numbers.isOverflow(failure)) {
                throw failure;
            }
            testsAddends = true;
            return query.get();
        } finally {
            testsAddends = false;
        }
    }

    /** Runs some queries as a cluster does whose tablets have not been scanned in time. */
    <T> T withoutLimits(Supplier<T> queries) {
        knowsLimits = false;
        try {
            return queries.get();
        } finally {
            knowsLimits = true;
        }
    }

    private ColumnLimits limits(StoredColumn column) {
        return ColumnLimits.of(
                column,
                requireNonNull(tables.get(column.table().name())).rows.values().stream()
                        .reduce(
                                ValueRange.EMPTY,
                                (range, row) -> range.with(row.get(column.position())),
                                ValueRange::union));
    }

    private ColumnTail tail(StoredColumn column) {
        TableSchema schema = column.table().schema();
        List<TailRow> rows = new ArrayList<>();
        requireNonNull(tables.get(column.table().name())).rows.forEach((key, row) -> {
            double size = row.get(column.position()) instanceof Number value ? TailRows.size(value, key.hash()) : 0;
            if (size > 0) {
                rows.add(TailRow.newBuilder()
                        .setKey(key.toByteString())
                        .setValue(schema.encode(row.subList(0, row.size() - 1)))
                        .setSize(size)
                        .setPriority(TailRows.priority(size, key.hash()))
                        .build());
            }
        });
        return ColumnTail.of(schema, column.position(), TailRows.thinnedApart(rows, TailRows.MAX_BYTES), null);
    }

    /** The rows of any plan, with no checks. */
    List<List<@Nullable Object>> runBare(Plan plan) {
        try (var execution = execution()) {
            plan.reads().forEach(read -> execution.add(read, feed(read, 2)));
            lastExecution = execution;
            if (isEngineOnly) {
                execution.useEngine();
            }
            return execution.query(plan.finalQuery()).toList().stream()
                    .map(Arrays::<@Nullable Object>asList)
                    .toList();
        }
    }

    BoundQuery bind(String sql) {
        var namespace = new FixedNamespace(
                tables.values().stream().map(Stored::table).toList(), zone, Crawl.START.plus(Duration.ofDays(3)));
        return Binder.bindQuery(Parser.parseQuery(sql), namespace, Parameters.NONE);
    }

    List<List<@Nullable Object>> run(String sql, @Nullable String rate, int parts) {
        return run(surveyed(sql, rate, parts), parts);
    }

    /** Reads no row after the first, as a client that has been sent one. */
    List<List<@Nullable Object>> firstRow(String sql, String rate) {
        maxRows = 1;
        try {
            return run(sql, rate, 1);
        } finally {
            maxRows = Integer.MAX_VALUE;
        }
    }

    List<List<@Nullable Object>> run(PreparedQuery query, int parts) {
        return run(query, query.joinedPlans(1), () -> query.plan(1L), parts);
    }

    /** As a gateway answers once the states of counted values have proved too large. */
    List<List<@Nullable Object>> runWithoutRoom(String sql) {
        PreparedQuery query = prepare(sql, null);
        return run(query, query.withoutRoom().plan(1L), 2);
    }

    List<List<@Nullable Object>> run(PreparedQuery query, Plan plan, int parts) {
        return run(query, List.of(), () -> plan, parts);
    }

    private List<List<@Nullable Object>> run(
            PreparedQuery query, List<Supplier<Optional<JoinedPlan>>> joined, Supplier<Plan> plain, int parts) {
        return execute(query, feeding(query, joined, plain, parts));
    }

    /** The answer of the sample that an automatic rate is trying. The caller closes it. */
    Answer open(BoundQuery bound, ReadSettings settings) {
        PreparedQuery query =
                surveyed(PreparedQuery.of(bound, settings, new Catalog(catalog.build()), dimensions, testsAddends), 1);
        return open(query, feeding(query, query.joinedPlans(1), () -> query.plan(1L), 1));
    }

    private Function<Execution, Relation> feeding(
            PreparedQuery query, List<Supplier<Optional<JoinedPlan>>> joined, Supplier<Plan> plain, int parts) {
        rowsShipped = 0;
        var sides = new Sides(
                query,
                new SideRoom(maxSideBytes, new MemoryAccount(Long.MAX_VALUE)),
                Map.of(),
                read -> read instanceof Read.Virtual virtual
                        ? query.virtualRows().apply(virtual)
                        : feed(read, parts),
                _ -> {},
                work -> work.apply(execution()));
        return execution -> Sides.feedFirstFit(execution, joined, plain, plan -> {
                    plan.stages().forEach(PlanChecker::check);
                    sides.feed(execution, plan);
                })
                .finalQuery();
    }

    /** The answer without any planning, on the source or on the rows that TABLESAMPLE names. */
    List<List<@Nullable Object>> unsplit(String sql) {
        return inEngine(() -> unplanned(sql));
    }

    /** Has the engine run the final steps of some queries, even where Java could. */
    <T> T inEngine(Supplier<T> queries) {
        isEngineOnly = true;
        try {
            return queries.get();
        } finally {
            isEngineOnly = false;
        }
    }

    /** Why final steps of queries on samples were left to the engine, since the last call. */
    List<String> takeFallbacks() {
        List<String> reasons = meters.find("minitable.gateway.fallbacks").counters().stream()
                .map(counter -> counter.getId().getTag("reason"))
                .toList();
        meters.clear();
        return reasons;
    }

    /** Whether the last query's final step ran in the engine. */
    boolean usedEngine() {
        return lastExecution != null && lastExecution.usesEngine();
    }

    /** As {@link #unsplit}, but in Java where that is possible. */
    List<List<@Nullable Object>> unplanned(String sql) {
        BoundQuery bound = bind(sql);
        List<Read.Rows> reads = new ArrayList<>();
        List<Feed> feeds = new ArrayList<>();
        Relation relation = Trees.rewrite(bound.relation(), operator -> {
            if (!(operator instanceof Scan scan)) {
                return operator;
            }
            Table.Stored table = (Table.Stored) scan.table();
            reads.add(new Read.Rows("t" + reads.size(), table, List.of(), false, List.of(), 0, false));
            feeds.add(Feed.of(new Feed.Chunk.Decoded(
                    types(table),
                    rows(
                            table,
                            List.of(KeyRange.ALL),
                            scan.samplePercent() == null ? null : new Rate(scan.samplePercent())))));
            return new Relation.Raw(reads.getLast().name(), scan.columns());
        });
        var query = new PreparedQuery(
                Estimates.of(Values.ONE_ROW, bound.variables(), Rate.WHOLE, _ -> false, Findings.NONE),
                new ExactDigits(relation),
                bound.variables(),
                new Origins(Map.of(), Set.of()),
                relation.columns(),
                _ -> {
                    throw new AssertionError("an exact query has no surveys");
                });
        return execute(query, execution -> {
            IntStream.range(0, reads.size()).forEach(i -> execution.add(reads.get(i), feeds.get(i)));
            return relation;
        });
    }

    private List<List<@Nullable Object>> execute(PreparedQuery query, Function<Execution, Relation> feeding) {
        try (Answer answer = open(query, feeding)) {
            return rowsOf(answer);
        }
    }

    List<List<@Nullable Object>> rowsOf(Answer answer) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (var row = answer.next(); row != null && rows.size() < maxRows; row = answer.next()) {
            rows.add(Arrays.asList(row));
        }
        return rows;
    }

    private Answer open(PreparedQuery query, Function<Execution, Relation> feeding) {
        var cancellation = new Cancellation();
        var execution = new Execution(workers.session(), spools, dataflows, cancellation);
        try {
            Relation finalQuery = feeding.apply(execution);
            lastExecution = execution;
            if (isEngineOnly) {
                execution.useEngine();
            }
            var answer = new Answer(
                    execution,
                    PreparedQuery.withAge(finalQuery, null),
                    query,
                    () -> Surveyor.ofKeys(
                            query,
                            new HashMap<>(),
                            (table, rate) ->
                                    entries(table, List.of(KeyRange.ALL), rate).count(),
                            read -> partial(read, 2)),
                    cancellation);
            answer.computeAhead();
            answer.noteWeakRows();
            notices = answer.notices();
            return answer;
        } catch (RuntimeException failure) {
            execution.close();
            throw failure;
        }
    }

    private Feed feed(Read read, int parts) {
        return switch (read) {
            case Read.Virtual virtual -> Feed.of(virtual);
            case Read.Rows whole -> {
                List<@Nullable Object[]> rows = rows(whole.table(), whole.ranges(), null).stream()
                        .limit(whole.limit())
                        .<@Nullable Object[]>map(row -> whole.positions().stream()
                                .map(position -> row[position])
                                .toArray())
                        .toList();
                rowsShipped += rows.size();
                yield Feed.of(new Feed.Chunk.Decoded(
                        whole.positions().stream()
                                .map(types(whole.table())::get)
                                .toList(),
                        rows));
            }
            case Read.Partial partial when samples != null -> samples.apply(partial);
            case Read.Partial partial -> new RowShards(parts, round -> answers(round, parts)).fetch(partial, memory);
        };
    }

    Feed partial(Read.Partial read, int parts) {
        return Feed.of(answers(read, parts));
    }

    List<Feed> answers(Read.Partial read, int parts) {
        String columns = IntStream.range(0, read.table().schema().columns().size())
                .mapToObj(i -> "c" + i + ", ")
                .collect(joining());
        String sql = FragmentSql.select(
                Fragments.decode(Fragments.encode(read.fragment())), "part AS t(" + columns + "_commit_ts, _hash)");
        List<EngineSession> sessions = keptParts == null
                ? loadParts(read, parts)
                : keptParts.computeIfAbsent(
                        Arrays.asList(read.table(), read.ranges(), read.rate(), parts), _ -> loadParts(read, parts));
        try {
            List<Feed> answers = new ArrayList<>();
            for (EngineSession session : sessions) {
                FragmentSql.loadSides(read.fragment(), session::load);
                RowBatch batch = session.query(sql).nextBatch(Integer.MAX_VALUE);
                rowsShipped += batch.getRowCount();
                answers.add(Feed.of(new Feed.Chunk.Encoded(batch)));
            }
            return answers;
        } finally {
            if (keptParts == null) {
                sessions.forEach(EngineSession::close);
            }
        }
    }

    /** Makes repeated reads cheap, by leaving their rows in the engine. The tables must not change afterwards. */
    void keepLoadedParts() {
        keptParts = new HashMap<>();
    }

    /** Each session has its share of the read's rows in a table named "part". */
    private List<EngineSession> loadParts(Read.Partial read, int parts) {
        List<@Nullable Object[]> rows = entries(read.table(), read.ranges(), read.rate())
                .<@Nullable Object[]>map(row -> Trees.append(
                                row.getValue(),
                                SamplingHash.by(read.table().by()).of(row.getKey()))
                        .toArray())
                .toList();
        List<String> types =
                Trees.append(types(read.table()).stream().map(DuckDbSql::type).toList(), "BIGINT");
        List<EngineSession> sessions = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            sessions.add(engine.session());
            sessions.getLast()
                    .load("part", types, rows.subList(rows.size() * part / parts, rows.size() * (part + 1) / parts));
        }
        return sessions;
    }

    private List<@Nullable Object[]> rows(Table.Stored table, List<KeyRange> ranges, @Nullable Rate rate) {
        return entries(table, ranges, rate)
                .<@Nullable Object[]>map(row -> row.getValue().toArray())
                .toList();
    }

    private Stream<Map.Entry<Key, List<@Nullable Object>>> entries(
            Table.Stored table, List<KeyRange> ranges, @Nullable Rate rate) {
        SamplingHash hash = SamplingHash.by(table.by());
        HashBand hashes = rate == null ? HashBand.ALL : rate.hashes();
        return requireNonNull(tables.get(table.name())).rows.entrySet().stream()
                .filter(row -> ranges.stream().anyMatch(range -> range.contains(row.getKey()))
                        && hashes.contains(hash.of(row.getKey())));
    }

    private static List<SqlType> types(Table table) {
        return table.columns().stream().map(Table.Field::type).toList();
    }

    @Override
    public void close() {
        if (keptParts != null) {
            keptParts.values().forEach(sessions -> sessions.forEach(EngineSession::close));
        }
        workers.close();
        engine.close();
    }
}
