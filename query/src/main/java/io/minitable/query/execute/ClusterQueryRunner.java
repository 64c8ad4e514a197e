package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.client.MinitableClient;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Settings;
import io.minitable.estimate.KeySurvey.Verdict;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.SourceReader;
import io.minitable.query.fetch.Spools;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.fragment.ConstantFolder;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs queries on a cluster. A gateway has one. */
public final class ClusterQueryRunner implements QueryRunner {

    /** The source reads so many rows in about the time that a panel is allowed. */
    private static final long NARROW_ROWS = 50_000;

    private final Cluster cluster;
    private final Engines engines;
    private final WatermarkReader watermarks;
    private final SampleFetcher samples;
    private final StandingResults standing;
    private final SourceReader source;
    private final PlanReader plans;
    private final long maxDimensionRows;
    private final TailFetcher tailFetcher;
    private final Admission admission;
    private final PlanCache planCache;
    private final Set<Surveyor.ValueRead> surveyed = Surveyor.newMemory();
    private final Map<Surveyor.ValueRead, LoneGroups> surveyedKeys = Surveyor.newKeyMemory();
    private final RateChoices choices = new RateChoices(Ticker.systemTicker());
    private final VainLookups vainLookups = new VainLookups();
    private final SampleChoice sampleChoice = new SampleChoice();
    private final ConstantFolder constants = new ConstantFolder();
    private final int twoRoundRows;
    private final QueryRun.Meters runMeters;

    /** Starts an engine that spills to the directory. */
    public ClusterQueryRunner(Environment environment, Cluster cluster, MinitableClient client, Path directory) {
        Settings settings = environment.settings();
        MeterRegistry meters = environment.meters();
        this.cluster = cluster;
        this.engines = new Engines(directory, environment.memory(), settings, meters);
        this.watermarks = new WatermarkReader(environment, cluster);
        this.twoRoundRows = settings.orZero().count("gateway.two_round_rows", Rounds.DEFAULT_FEW_ROWS);
        Spools spools = engines.spools();
        this.samples = new SampleFetcher(environment.rpc(), spools, meters);
        this.standing = new StandingResults(environment.memory(), settings, meters);
        this.source = new SourceReader(environment, cluster, client, spools);
        this.plans = new PlanReader(engines, settings, meters);
        this.maxDimensionRows = settings.orZero().count("gateway.dimension_rows", 3_000_000);
        this.tailFetcher = new TailFetcher(environment, cluster.clock(), client);
        this.admission = new Admission(
                settings,
                meters,
                threads -> environment
                        .newBackgroundWorker("gateway-dear-query", threads)
                        .asExecutor());
        this.planCache = new PlanCache(environment.memory().setAside(settings, "gateway.plan_memory", 20), meters);
        this.runMeters = QueryRun.Meters.in(meters);
        PanelRehearsal.beginIfWorthIt(environment, watermarks, this, runMeters.panelTime()::count);
    }

    /** The most that one row of a result may take. */
    public int maxRowBytes() {
        return engines.maxRowBytes();
    }

    @Override
    public QueryResult open(BoundQuery bound, QueryContext context) {
        Supplier<QueryShape.Instance> shape = shapeOf(bound);
        return context.settings().sample() == null
                ? open(bound, bound, shape, context)
                : SampleChoice.amongLatest(bound, cluster::catalog, () -> choose(bound, shape, context));
    }

    private Answer choose(BoundQuery bound, Supplier<QueryShape.Instance> shape, QueryContext context) {
        return offerFor(shape, context)
                .map(offer -> sampleChoice.answer(
                        bound,
                        shape.get().shape().hashCode(),
                        offer,
                        form -> open(bound, form, form.equals(bound) ? shape : shapeOf(form), context)))
                .orElseGet(() -> open(bound, bound, shape, context));
    }

    /** Empty unless the query may read a sample by site. */
    private Optional<SampleChoice.Offer> offerFor(Supplier<QueryShape.Instance> shape, QueryContext context) {
        return Optional.ofNullable(context.settings().sample())
                .map(_ -> new SampleChoice.Offer(
                        Origins.storedTables(shape.get().shape().scans()),
                        context.settings(),
                        cluster.catalog(),
                        dimensions(context)))
                .filter(offer -> offer.hasSites()
                        && shape.get().shape().scans().stream().allMatch(scan -> scan.samplePercent() == null));
    }

    /** {@code bound} is the form of the {@code written} query that samples are asked. */
    private Answer open(
            BoundQuery written, BoundQuery bound, Supplier<QueryShape.Instance> shape, QueryContext context) {
        return automatic(written, bound, shape, context)
                .map(AutomaticRate::answer)
                .orElseGet(() -> new Steps(bound, shape, withoutAuto(context), false).run());
    }

    private static Supplier<QueryShape.Instance> shapeOf(BoundQuery bound) {
        return Suppliers.memoize(() -> QueryShape.of(bound.relation()));
    }

    /** A query that leaves an automatic rate no choice runs as the user's ceiling has it, or else on the source. */
    private static QueryContext withoutAuto(QueryContext context) {
        ReadSettings.Auto auto = context.settings().auto();
        return auto == null ? context : context.at(auto.ceiling());
    }

    /** Empty unless the rate is automatic, and there is something to choose. */
    private Optional<AutomaticRate> automatic(
            BoundQuery written, BoundQuery bound, Supplier<QueryShape.Instance> shape, QueryContext context) {
        ReadSettings.Auto auto = context.settings().auto();
        if (auto == null) {
            return Optional.empty();
        }
        List<Relation.Scan> scans = shape.get().shape().scans();
        List<Table.Stored> tables = Origins.storedTables(scans);
        Catalog known = cluster.catalog();
        Catalog catalog = tables.stream().allMatch(table -> Origins.hasSample(table, known))
                ? known
                : context.cancellation().await(cluster.refreshCatalog());
        List<Table.Stored> sampled = tables.stream()
                .filter(table -> Origins.hasSample(table, catalog))
                .toList();
        List<Rate> rates = AutomaticRate.ratesOf(sampled, catalog, auto.ceiling());
        if (tables.isEmpty()
                || (rates.isEmpty() && auto.ceiling() != null)
                || scans.stream().anyMatch(scan -> scan.samplePercent() != null)) {
            return Optional.empty();
        }
        return Optional.of(new AutomaticRate(
                new AutoReads(written, bound, shape, sampled, context),
                choices,
                bound,
                shape.get().shape(),
                rates,
                context));
    }

    private boolean isNarrowRead(Read read, QueryContext context) {
        var sizes = new RangeSizes(watermarks, samples, context);
        return source.isNarrow(
                read,
                NARROW_ROWS,
                (table, ranges) -> sizes.surelyExceed(table, ranges, NARROW_ROWS),
                context.cancellation());
    }

    private final class AutoReads implements AutomaticRate.Reads {
        private final BoundQuery written;
        private final BoundQuery bound;
        private final Supplier<QueryShape.Instance> shape;
        private final List<Table.Stored> sampled;
        private final List<Long> sampledIds;
        private final QueryContext context;

        AutoReads(
                BoundQuery written,
                BoundQuery bound,
                Supplier<QueryShape.Instance> shape,
                List<Table.Stored> sampled,
                QueryContext context) {
            this.written = written;
            this.bound = bound;
            this.shape = shape;
            this.sampled = sampled;
            this.sampledIds = sampled.stream().map(Table.Stored::id).distinct().toList();
            this.context = context;
        }

        @Override
        public List<Rate> ready(List<Rate> rates) {
            WatermarkReading reading = context.cancellation()
                    .await(watermarks.read(sampledIds, WatermarkChoice.patienceOf(context.settings())));
            return rates.stream()
                    .filter(rate -> sampled.stream()
                            .allMatch(table -> reading.isReady(table.id(), new Sample(table.by(), rate))))
                    .toList();
        }

        @Override
        public Answer sample(BoundQuery query, QueryContext fixed) {
            return new Steps(query, query.equals(bound) ? shape : shapeOf(query), fixed, false).run();
        }

        /** A table without a sample is read at the source in any case. */
        @Override
        public boolean isNarrow(QueryContext context) {
            List<Read> reads = new Steps(written, shapeOf(written), context.at(null), true)
                    .prepare(false).within(cheapKeysOf(written, vainLookups, context)).plan(0L).reads().stream()
                            .filter(read -> switch (read) {
                                case Read.Rows rows ->
                                    sampledIds.contains(rows.table().id());
                                case Read.Partial partial ->
                                    sampledIds.contains(partial.table().id());
                                case Read.Virtual _ -> false;
                            })
                            .toList();
            boolean isNarrow = reads.stream().allMatch(read -> isNarrowRead(read, context));
            if (!isNarrow && !context.settings().allowLargeScans()) {
                reads.forEach(read -> source.requireScannable(read, context.cancellation()));
            }
            return isNarrow;
        }

        @Override
        public Answer source() {
            return new Steps(written, shapeOf(written), context.at(null), true).run();
        }
    }

    private final class Steps implements QueryRun.Steps {
        private final BoundQuery bound;
        private final QueryContext context;
        private final Supplier<QueryShape.Instance> shape;

        /** Whether an exact answer is to have a watermark. */
        private final boolean isDated;

        private final Supplier<KeyLookups> lookups;

        Steps(BoundQuery bound, Supplier<QueryShape.Instance> shape, QueryContext context, boolean isDated) {
            this.bound = bound;
            this.context = context;
            this.shape = shape;
            this.isDated = isDated;
            this.lookups = Suppliers.memoize(() -> lookupsOf(bound));
        }

        Answer run() {
            try (var run = new QueryRun(this, runMeters, context)) {
                return run.answer();
            }
        }

        @Override
        public PreparedQuery prepare(boolean testsAddends) {
            Dimensions dimensions = dimensions(context);
            Function<Catalog, PreparedQuery> preparer =
                    catalog -> context.settings().sample() == null || testsAddends
                            ? PreparedQuery.of(bound, context.settings(), catalog, dimensions, testsAddends)
                            : planCache.prepare(bound, shape.get(), context.settings(), catalog, dimensions);
            return inLatestCatalog(preparer, context);
        }

        @Override
        public QueryRun.Samples await(PreparedQuery query) {
            TailFetcher.Scans tails = tailFetcher.awaitScans(
                    query.estimates().inquiry(),
                    context.fixedWatermark(),
                    context.settings().maxStaleness(),
                    context.cancellation());
            var choice = new WatermarkChoice(watermarks, query.origins().rates(), context);
            tails.awaitedWatermark().ifPresent(choice::awaitBriefly);
            choice.awaitEarlierReads();
            ShapeCosts.Shape cost =
                    admission.costs().of(shape.get().shape(), query.origins().largestRate());
            return new QueryRun.Samples(tails, new SampleAttempts(admission, cost, choice, context));
        }

        @Override
        public Answer readSource(PreparedQuery query, long allowanceMillis) {
            if (isDated) {
                return new DatedSourceRead(
                                source, watermarks, cluster.catalog(), bound.relation(), lookups.get(), context)
                        .run(new DatedSourceRead.Reader(
                                (view, pinned) -> {
                                    PreparedQuery narrow =
                                            query.within(lookups.get().keys(pinned));
                                    return engines.start(
                                                    pinned.cancellation(),
                                                    execution ->
                                                            ofSamples(narrow, view, allowanceMillis, execution, pinned))
                                            .answer();
                                },
                                pinned -> ofSource(query.within(lookups.get().keys(pinned)), pinned)));
            }
            return lookups.get().read(context, (keys, pinned) -> ofSource(query.within(keys), pinned));
        }

        @Override
        public QueryRun.Answered readSamples(QueryRun.SampleRead read) {
            SampleView view = read.view();
            return engines.start(context.cancellation(), execution -> {
                PreparedQuery informed = Surveyor.of(view.reading())
                        .remembering(context.fixedWatermark().isEmpty() ? surveyed : new HashSet<>())
                        .inform(
                                read.query(),
                                read.tails().at(view.watermark()),
                                survey -> samples.fetch(survey, view, context.cancellation()),
                                plan -> engines.start(context.cancellation(), local -> Surveyor.run(plan, local)));
                return ofSamples(
                        read.hasRoom() ? informed : informed.withoutRoom(),
                        view,
                        read.allowanceMillis(),
                        execution,
                        read.context());
            });
        }

        @Override
        public SourceReader.Held hold(List<Read> reads) {
            return source.hold(reads, context.cancellation());
        }
    }

    /** A table may have got its first sample through another gateway a moment ago, so the lack of one is confirmed. */
    private PreparedQuery inLatestCatalog(Function<Catalog, PreparedQuery> preparer, QueryContext context) {
        Catalog known = cluster.catalog();
        PreparedQuery query = preparer.apply(known);
        Catalog latest =
                query.origins().hasSmallTable() ? context.cancellation().await(cluster.refreshCatalog()) : known;
        return latest.version() == known.version() ? query : preparer.apply(latest);
    }

    private Dimensions dimensions(QueryContext context) {
        Map<Table.Stored, OptionalLong> sizes = new HashMap<>();
        return table -> sizes.computeIfAbsent(table, _ -> {
            if (!table.by().isRows()
                    || cluster.catalog().table(table.id()).stream()
                            .noneMatch(known -> known.sampleRates().contains(Rate.WHOLE))) {
                return OptionalLong.empty();
            }
            WatermarkReading reading = new WatermarkChoice(
                            watermarks,
                            Map.of(table, requireNonNull(context.settings().sample())),
                            context)
                    .current();
            long rows = reading.approximateRows(table.id(), Rate.WHOLE);
            return reading.isReady(table.id(), Rate.WHOLE) && rows <= maxDimensionRows
                    ? OptionalLong.of(rows)
                    : OptionalLong.empty();
        });
    }

    private KeyLookups lookupsOf(BoundQuery bound) {
        return new KeyLookups(
                bound,
                source,
                (lookup, keys, context) -> ofSource(
                        PreparedQuery.of(lookup, context.settings(), cluster.catalog(), dimensions(context), false)
                                .within(keys),
                        context));
    }

    /** The keys that an exact query would read, as far as that is known without scanning a table that has a sample. */
    private Map<Relation.Scan, KeySelection> cheapKeysOf(
            BoundQuery bound, @Nullable VainLookups vain, QueryContext context) {
        var sizes = new RangeSizes(watermarks, samples, context);
        return lookupsOf(bound)
                .keys(
                        new KeyLookups.Effort(
                                (table, ranges) -> !Origins.hasSample(table, cluster.catalog())
                                        || source.holdsAtMost(
                                                table,
                                                ranges,
                                                NARROW_ROWS,
                                                (_, _) -> sizes.surelyExceed(table, ranges, NARROW_ROWS),
                                                context.cancellation()),
                                vain),
                        context.withoutSnapshot());
    }

    private Answer ofSource(PreparedQuery query, QueryContext context) {
        return engines.start(context.cancellation(), execution -> ofSource(query, execution, context));
    }

    private Answer ofSource(PreparedQuery query, Execution execution, QueryContext context) {
        Plan plan = query.plan(null);
        feed(execution, new JoinedPlan(plan), query, null, context);
        var answer = new Answer(
                execution,
                PreparedQuery.withAge(plan.finalQuery(), null),
                query,
                () -> Verdict.UNKNOWN,
                context.cancellation());
        if (execution.usesEngine()
                || plan.reads().stream()
                        .anyMatch(read -> read instanceof Read.Partial partial
                                && partial.fragment().aggregated())) {
            answer.computeAhead();
        }
        return answer;
    }

    private QueryRun.Answered ofSamples(
            PreparedQuery query, SampleView view, long allowanceMillis, Execution execution, QueryContext context) {
        Relation finalQuery = Sides.feedFirstFit(
                        execution,
                        query.joinedPlans(view.watermark()),
                        () -> query.plan(view.watermark()),
                        chosen -> feed(execution, chosen, query, view, context))
                .finalQuery();
        var age = new AnswerAge(
                view, context.settings(), finalQuery, allowanceMillis, row -> rowOf(row, context.cancellation()));
        var answer = new Answer(
                execution,
                PreparedQuery.withAge(finalQuery, age.assumed()),
                query,
                () -> Surveyor.ofKeys(
                        query,
                        context.fixedWatermark().isEmpty() ? surveyedKeys : new HashMap<>(),
                        (table, rate) -> view.reading().approximateRows(table.id(), rate),
                        read -> fetchSample(read, view, context.cancellation())),
                context.cancellation());
        return new QueryRun.Answered(answer, answer.certify(age));
    }

    /** The one row of a query that reads no table. */
    private @Nullable Object[] rowOf(Relation query, Cancellation cancellation) {
        return engines.start(cancellation, local -> Surveyor.run(new Plan(List.of(), query), local))
                .getFirst();
    }

    private void feed(
            Execution execution,
            JoinedPlan plan,
            PreparedQuery query,
            @Nullable SampleView view,
            QueryContext context) {
        ReadSettings settings = context.settings();
        var options = new SourceReader.Options(
                settings.readAt(), context.snapshot(), settings.allowLargeScans(), context.trace());
        OptionalLong watermark = view == null ? OptionalLong.empty() : OptionalLong.of(view.watermark());
        try (var reading = source.new Reading(plan.allReads(), watermark, options, context.cancellation())) {
            plans.feed(
                    execution,
                    plan,
                    query,
                    reading,
                    read -> fetch(read, view, reading, context),
                    context.cancellation());
            reading.requireAsAtWatermark();
        }
    }

    private Feed fetch(Read read, @Nullable SampleView view, SourceReader.Reading reading, QueryContext context) {
        return switch (read) {
            case Read.Virtual virtual -> Feed.of(virtual);
            case Read.Rows rows -> reading.fetch(rows);
            case Read.Partial partial when partial.rate() == null -> reading.fetch(partial);
            case Read.Partial partial -> fetchSample(partial, requireNonNull(view), context.cancellation());
        };
    }

    private Feed fetchSample(Read.Partial read, SampleView view, Cancellation cancellation) {
        Fragment folded = constants.fold(read.fragment(), query -> rowOf(query, cancellation));
        return new Rounds(twoRoundRows, standing, samples.shards(view, cancellation))
                .fetch(
                        read.with(folded),
                        view.reading()
                                .approximateRows(
                                        read.table().id(),
                                        new Sample(read.table().by(), requireNonNull(read.rate()))));
    }

    @Override
    public BlockSnapshot pin(Relation query, QueryContext context) {
        return source.pin(query, context.settings().readAt(), context.cancellation());
    }

    @Override
    public List<String> explain(BoundQuery bound, QueryContext context) {
        Supplier<QueryShape.Instance> shape = shapeOf(bound);
        return offerFor(shape, context)
                .map(offer -> sampleChoice.first(
                        bound, shape.get().shape().hashCode(), offer, form -> explainForm(form, context)))
                .orElseGet(() -> explainForm(bound, context));
    }

    private List<String> explainForm(BoundQuery bound, QueryContext context) {
        AutomaticRate automatic =
                automatic(bound, bound, shapeOf(bound), context).orElse(null);
        if (automatic == null) {
            return explainFixed(bound, withoutAuto(context));
        }
        List<String> lines = new ArrayList<>(
                List.of("Automatic rate: this is the last choice, or else the smallest sample. The rows decide."));
        try {
            lines.addAll(explainFixed(bound, context.at(automatic.first().orElse(null))));
        } catch (Unsettled _) {
            lines.addAll(explainFixed(bound, withoutAuto(context)));
        }
        return lines;
    }

    private List<String> explainFixed(BoundQuery bound, QueryContext context) {
        PreparedQuery query = inLatestCatalog(
                catalog -> PreparedQuery.of(bound, context.settings(), catalog, dimensions(context), false), context);
        Map<Table.Stored, Rate> rates = query.origins().rates();
        if (rates.isEmpty()) {
            return Explanation.of(
                    query,
                    List.of(),
                    List.of(),
                    new JoinedPlan(
                            query.within(cheapKeysOf(bound, null, context)).plan(0L)),
                    cluster.catalog());
        }
        WatermarkReading reading = new WatermarkChoice(watermarks, rates, context).current();
        return Explanation.of(
                query,
                Surveyor.of(reading).reads(query).values(),
                Surveyor.of(reading).valueReads(query).values(),
                query.joinedPlan(0).orElseGet(() -> new JoinedPlan(query.plan(0L))),
                reading.catalog());
    }

    @Override
    public void close() {
        engines.close();
    }
}
